package io.edgebid.core.model;

/**
 * Decides when a prepared destination is close enough to its source, like the pre-copy of a virtual machine. In each
 * round the source takes a checkpoint and the destination restores it. What the task does during the last round is
 * restored after its stop, so that round must be short.
 */
public final class CatchUp {
    /** Half of the service gap that a chat may have, on top of the round trips. */
    private static final long SHORT_ROUND_DURATION = Timing.fromMillis(50);

    /** A state that changes as fast as it travels never gives a short round. Others need at most three. */
    private static final int MAX_ROUND_COUNT = 5;

    private int roundCount;
    private long roundStartNanos = Timing.NEVER;

    /** Call it when the source is asked for a checkpoint. */
    public void startRound(long nowNanos) {
        roundCount++;
        roundStartNanos = nowNanos;
    }

    /**
     * Returns whether to cut over, now that the destination has restored the latest checkpoint that it was sent.
     *
     * @param rttNanos the sum of the round trips to the source and to the destination
     */
    public boolean isComplete(long nowNanos, long rttNanos) {
        return roundCount >= MAX_ROUND_COUNT || nowNanos - roundStartNanos <= rttNanos + SHORT_ROUND_DURATION;
    }
}
