package io.edgebid.core.model;

/**
 * How soon one machine can serve one task. The durations are estimates. The load and the transfer overlap, and the others follow them.
 *
 * @param preparationRequired it cannot serve the task at once, and its executor can prepare it while the source still runs
 * @param loadNanos until the model is loaded; 0 if it is
 * @param transferNanos until its state has left its source, behind those of earlier moves
 * @param queueNanos until the restores that were admitted earlier on its devices have ended
 * @param restoreNanos for its own restore, as the task has reported it
 */
public record Readiness(
        boolean preparationRequired, long loadNanos, long transferNanos, long queueNanos, long restoreNanos) {
    /** A shorter wait for a turn is not worth a worse fit or another bid. */
    public static final long NEGLIGIBLE_QUEUE = Timing.TICK_INTERVAL;

    /** For a bid, which knows nothing of the source's uplink. */
    public Readiness(boolean preparationRequired, long loadNanos, long queueNanos, long restoreNanos) {
        this(preparationRequired, loadNanos, 0, queueNanos, restoreNanos);
    }

    public Readiness withTransfer(long newTransferNanos) {
        return new Readiness(preparationRequired, loadNanos, newTransferNanos, queueNanos, restoreNanos);
    }

    /** Returns whether a restore is so long that the previous task's cutover on its device must not wait for it, and goes first. */
    public static boolean awaitsCutovers(long restoreNanos) {
        return restoreNanos > Timing.HANDOVER_BUDGET;
    }

    /** Returns the part that differs between machines. */
    public long getWaitNanos() {
        return loadNanos + queueNanos;
    }

    public long getReadyNanos() {
        return Math.max(loadNanos, transferNanos) + queueNanos + restoreNanos;
    }

    /**
     * Returns the time from which a move that may wait takes its deadline. Nothing bounds a transfer or a long restore, since
     * others share the link and the device, and a stop would not shorten either (journal/timed-bids.md).
     */
    public long getMaxReadyNanos() {
        return transferNanos > 0 || awaitsCutovers(queueNanos + restoreNanos)
                ? Cutovers.MAX_PREPARATION
                : getReadyNanos();
    }

    public boolean isImmediate() {
        return loadNanos == 0 && queueNanos <= NEGLIGIBLE_QUEUE;
    }
}
