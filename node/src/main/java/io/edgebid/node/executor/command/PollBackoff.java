package io.edgebid.node.executor.command;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.concurrent.atomic.AtomicInteger;

/**
 * The intervals at which one thread reads /proc while it waits for a process. They add at most a tenth to the wait. Their
 * limit grows with the number of waits, since each read takes processor time from the node's event loop.
 */
final class PollBackoff implements AutoCloseable {
    private static final long MIN_INTERVAL = MILLISECONDS.toNanos(2);
    /** While there are few waits. */
    private static final long MAX_INTERVAL = MILLISECONDS.toNanos(50);

    private static final AtomicInteger OPEN_COUNT = new AtomicInteger();

    private final long startNanos = System.nanoTime();

    PollBackoff() {
        OPEN_COUNT.incrementAndGet();
    }

    long computeIntervalNanos() {
        return Math.clamp(
                (System.nanoTime() - startNanos) / 10,
                MIN_INTERVAL,
                Math.max(MAX_INTERVAL, OPEN_COUNT.get() * MIN_INTERVAL));
    }

    @Override
    public void close() {
        OPEN_COUNT.decrementAndGet();
    }
}
