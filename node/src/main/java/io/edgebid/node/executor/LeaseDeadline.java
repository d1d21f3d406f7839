package io.edgebid.node.executor;

import io.edgebid.core.model.Timing;

/** Has the watchdog enforce one task's lease until the task can no longer publish. Callable from any thread. */
final class LeaseDeadline {
    /** How long before the end of a lease the kernel kills the watchdog, and so all of this node's tasks. */
    static final long WATCHDOG_MARGIN = Timing.fromMillis(150);
    /** A running worker kills just the affected task, at least 150 ms before that. */
    static final long KILL_MARGIN = Timing.fromMillis(400);
    /** A model server has the first half of those 150 ms to stop the task, and the node the second to kill the server. */
    static final long SERVER_KILL_MARGIN = (KILL_MARGIN - Timing.TICK_INTERVAL + WATCHDOG_MARGIN) / 2;

    private final ProcessContext context;
    private long expiryNanos;
    private boolean removed;

    LeaseDeadline(ProcessContext context) {
        this.context = context;
    }

    synchronized void setExpiry(long newExpiryNanos) {
        expiryNanos = newExpiryNanos;
        if (!removed) {
            context.watchdog().setDeadline(this, expiryNanos - WATCHDOG_MARGIN);
        }
    }

    synchronized long getExpiryNanos() {
        return expiryNanos;
    }

    synchronized boolean isRemoved() {
        return removed;
    }

    /** The task must have stopped or never start, or the kernel must have accepted its SIGKILL. */
    synchronized void remove() {
        removed = true;
        context.watchdog().removeDeadline(this);
    }
}
