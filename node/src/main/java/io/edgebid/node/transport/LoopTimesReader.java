package io.edgebid.node.transport;

import com.sun.management.OperatingSystemMXBean;
import io.edgebid.node.platform.LoopTimes;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.lang.management.ManagementFactory;
import org.jspecify.annotations.Nullable;

/** Reads the {@link LoopTimes} of the thread that first calls it. */
final class LoopTimesReader implements AutoCloseable {
    private @Nullable RandomAccessFile threadFile;
    private int coreCount;
    private long runQueueNanos;

    /** Completes the times of a loop, which may also have run on another thread. */
    LoopTimes createTimes(long processorNanos, long loopRunQueueNanos) {
        long processNanos = ((OperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean()).getProcessCpuTime();
        return new LoopTimes(
                processorNanos, loopRunQueueNanos, (processNanos - processorNanos) / Math.max(1, coreCount));
    }

    long readRunQueueNanos() {
        try {
            if (coreCount == 0 && SchedulerCounters.isSupported()) {
                // Unlike the JVM's count, this does not depend on a quota or an option.
                int allowedCount = SchedulerCounters.readAllowedCores().cardinality();
                threadFile =
                        new RandomAccessFile(SchedulerCounters.findThreadFile().toFile(), "r");
                coreCount = allowedCount;
            } else if (coreCount == 0) {
                coreCount = Runtime.getRuntime().availableProcessors();
            }
            if (threadFile != null) {
                runQueueNanos = SchedulerCounters.readThreadTimes(threadFile).runnableNanos();
            }
        } catch (IOException _) {
            // A node that is out of file descriptors must keep running. It tries again at the next call.
        }
        return runQueueNanos;
    }

    @Override
    public void close() {
        try {
            if (threadFile != null) {
                threadFile.close();
            }
        } catch (IOException _) {
            // Nothing was written.
        }
    }
}
