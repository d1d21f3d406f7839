package io.edgebid.lab.usage;

import io.edgebid.node.transport.SchedulerCounters;
import io.edgebid.node.transport.SchedulerCounters.ThreadTimes;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/** Sums the times of an event loop that has several threads. Between two readings it counts the one that ran longest. */
final class LoopThreadTimes implements AutoCloseable {
    private static final ThreadTimes ZERO = new ThreadTimes(0, 0);

    private final List<RandomAccessFile> files = new ArrayList<>();
    private final List<ThreadTimes> previousTimes;
    private ThreadTimes total = ZERO;

    LoopThreadTimes(List<Path> threadFiles) throws IOException {
        for (Path file : threadFiles) {
            files.add(new RandomAccessFile(file.toFile(), "r"));
        }
        previousTimes = new ArrayList<>(Collections.nCopies(files.size(), ZERO));
    }

    ThreadTimes readTimes() throws IOException {
        ThreadTimes busiest = ZERO;
        for (int index = 0; index < files.size(); index++) {
            ThreadTimes times = SchedulerCounters.readThreadTimes(files.get(index));
            ThreadTimes previous = previousTimes.set(index, times);
            if (times.runningNanos() - previous.runningNanos() >= busiest.runningNanos()) {
                busiest = new ThreadTimes(
                        times.runningNanos() - previous.runningNanos(),
                        times.runnableNanos() - previous.runnableNanos());
            }
        }
        total = new ThreadTimes(
                total.runningNanos() + busiest.runningNanos(), total.runnableNanos() + busiest.runnableNanos());
        return total;
    }

    @Override
    public void close() throws IOException {
        for (RandomAccessFile file : files) {
            file.close();
        }
    }
}
