package io.edgebid.client;

/** A clock and its timers. Every method and scheduled action runs on one thread. */
public interface Scheduler {
    long nanoTime();

    /** Returns what cancels {@code action}. */
    Runnable schedule(long delayNanos, Runnable action);
}
