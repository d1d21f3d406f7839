package io.edgebid.core.model;

/**
 * How soon one machine can serve one task. The durations are estimates. The load and the transfer overlap, and the others follow them.
 *
 * @param preparationRequired it cannot serve the task at once, and its executor can prepare it while the source still runs
 * @param loadNanos until the model is loaded; 0 if it is
 * @param transferNanos until its state has left its source, at that site's declared or measured uplink
 * @param maxTransferNanos the same if that uplink is congested, and the states of concurrent moves go first
 * @param queueNanos until the restores that were admitted earlier on its devices have ended
 * @param restoreNanos for its own restore, as the task has reported it
 */
public record Readiness(
        boolean preparationRequired,
        long loadNanos,
        long transferNanos,
        long maxTransferNanos,
        long queueNanos,
        long restoreNanos) {
    /** A shorter wait for a turn is not worth a worse fit or another bid. */
    public static final long NEGLIGIBLE_QUEUE = Timing.TICK_INTERVAL;

    /** For a bid, which knows nothing of the source's uplink. */
    public Readiness(boolean preparationRequired, long loadNanos, long queueNanos, long restoreNanos) {
        this(preparationRequired, loadNanos, 0, 0, queueNanos, restoreNanos);
    }

    public Readiness withTransfer(long newTransferNanos, long newMaxTransferNanos) {
        return new Readiness(
                preparationRequired, loadNanos, newTransferNanos, newMaxTransferNanos, queueNanos, restoreNanos);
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

    /** Returns the same for the slowest transfer. A move that may wait takes its deadline from this. */
    public long getMaxReadyNanos() {
        return Math.max(loadNanos, maxTransferNanos) + queueNanos + restoreNanos;
    }

    public boolean isImmediate() {
        return loadNanos == 0 && queueNanos <= NEGLIGIBLE_QUEUE;
    }
}
