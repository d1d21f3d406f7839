package io.edgebid.lab.simulation.random;

import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeoutException;

/**
 * Limits a simulation, since an infinite loop inside one task stops virtual time. A simulation never blocks, so this counts only its
 * processor time, which a busy host does not prolong.
 */
final class ProcessorTimeLimit {
    private ProcessorTimeLimit() {}

    /**
     * Runs {@code simulation} on a daemon thread, which keeps running after a timeout: Java cannot stop a thread.
     *
     * @throws TimeoutException with the stack trace of that thread
     */
    static <T> T callWithTimeout(Callable<T> simulation, Duration timeout) throws ExecutionException, TimeoutException {
        FutureTask<T> result = new FutureTask<>(simulation);
        Thread thread = Thread.ofPlatform().daemon().start(result);
        try {
            while (!thread.join(timeout.dividedBy(10))) {
                if (ManagementFactory.getThreadMXBean().getThreadCpuTime(thread.threadId()) > timeout.toNanos()) {
                    TimeoutException failure =
                            new TimeoutException("still running after " + timeout.toMillis() + " ms of processor time");
                    failure.setStackTrace(thread.getStackTrace());
                    throw failure;
                }
            }
            return result.get();
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new IllegalStateException("interrupted while waiting for a simulation", e);
        }
    }
}
