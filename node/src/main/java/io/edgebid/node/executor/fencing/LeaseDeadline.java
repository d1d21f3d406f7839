package io.edgebid.node.executor.fencing;

import io.edgebid.core.model.Timing;

/** Has the watchdog enforce one task's lease until the task can no longer publish. Callable from any thread. */
public final class LeaseDeadline {
    /** How long before the end of a lease the kernel kills the watchdog, and so all of this node's tasks. */
    static final long WATCHDOG_MARGIN = Timing.fromMillis(150);
    /** A running worker kills just the affected task, at least 150 ms before that. */
    public static final long KILL_MARGIN = Timing.fromMillis(400);
    /** A model server has the first half of those 150 ms to stop the task, and the node the second to kill the server. */
    public static final long SERVER_KILL_MARGIN = (KILL_MARGIN - Timing.TICK_INTERVAL + WATCHDOG_MARGIN) / 2;

    private final Watchdog watchdog;
    private long expiryNanos;
    private boolean removed;

    public LeaseDeadline(Watchdog watchdog) {
        this.watchdog = watchdog;
    }

    public synchronized void setExpiry(long newExpiryNanos) {
        expiryNanos = newExpiryNanos;
        if (!removed) {
            watchdog.setDeadline(this, expiryNanos - WATCHDOG_MARGIN);
        }
    }

    public synchronized long getExpiryNanos() {
        return expiryNanos;
    }

    public synchronized boolean isRemoved() {
        return removed;
    }

    /** The task must have stopped or never start, or the kernel must have accepted its SIGKILL. */
    public synchronized void remove() {
        removed = true;
        watchdog.removeDeadline(this);
    }
}
