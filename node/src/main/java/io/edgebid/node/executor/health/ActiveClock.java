package io.edgebid.node.executor.health;

import io.edgebid.core.model.Timing;

/**
 * The clock of a process's timeouts. It stands still while the node is paused, since the node then reads no report and
 * no response. The worker reads it at each step, so a longer gap between two readings was a pause.
 */
public final class ActiveClock {
    private long readingNanos = System.nanoTime();
    private long activeNanos;

    public synchronized long readNanos() {
        long previousNanos = readingNanos;
        readingNanos = System.nanoTime();
        if (readingNanos - previousNanos <= 2 * Timing.TICK_INTERVAL) {
            activeNanos += readingNanos - previousNanos;
        }
        return activeNanos;
    }
}
