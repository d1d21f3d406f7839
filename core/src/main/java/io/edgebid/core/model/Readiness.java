package io.edgebid.core.model;

/**
 * How soon one machine can serve one task. The three durations are estimates, and follow each other.
 *
 * @param preparationRequired it cannot serve the task at once, and its executor can prepare it while the source still runs
 * @param loadNanos until the model is loaded; 0 if it is
 * @param queueNanos until the restores that were admitted earlier on its devices have ended
 * @param restoreNanos for its own restore, as the task has reported it
 */
public record Readiness(boolean preparationRequired, long loadNanos, long queueNanos, long restoreNanos) {
    /** A shorter wait for a turn is not worth a worse fit or another bid. */
    public static final long NEGLIGIBLE_QUEUE = Timing.TICK_INTERVAL;

    /** Returns whether a restore is so long that the previous task's cutover on its device must not wait for it, and goes first. */
    public static boolean awaitsCutovers(long restoreNanos) {
        return restoreNanos > Timing.HANDOVER_BUDGET;
    }

    /** Returns the part that differs between machines. */
    public long getWaitNanos() {
        return loadNanos + queueNanos;
    }

    public long getReadyNanos() {
        return getWaitNanos() + restoreNanos;
    }

    public boolean isImmediate() {
        return loadNanos == 0 && queueNanos <= NEGLIGIBLE_QUEUE;
    }
}
