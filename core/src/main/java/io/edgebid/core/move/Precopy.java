package io.edgebid.core.move;

import io.edgebid.core.model.SavedState;
import io.edgebid.core.model.Timing;
import java.util.function.LongSupplier;

/**
 * Brings a destination close enough to its running source, like the pre-copy of a virtual machine. In each round the
 * source takes a checkpoint and the destination restores it. What the task does during the last round is restored after
 * its stop, so that round must be short.
 *
 * @param revision names the restore of {@code sentState}
 * @param checkpointRequestId 0 unless the source has been asked for a checkpoint
 */
public record Precopy(
        long revision,
        SavedState sentState,
        long checkpointRequestId,
        int roundCount,
        long roundStartNanos,
        boolean finished) {
    /** Half of the service gap that a chat may have, on top of the round trips. */
    private static final long SHORT_ROUND_DURATION = Timing.fromMillis(50);

    /** A state that changes as fast as it travels never gives a short round. Others need at most three. */
    private static final int MAX_ROUND_COUNT = 5;

    public static Precopy start(long revision, SavedState state) {
        return new Precopy(revision, state, 0, 0, Timing.NEVER, false);
    }

    /**
     * Finishes, or starts a round, now that the destination has restored {@link #revision}.
     *
     * @param rttNanos the sum of the round trips to the source and to the destination
     */
    public Precopy handleRestore(boolean catchUpRequired, long rttNanos, LongSupplier ids, long nowNanos) {
        if (checkpointRequestId != 0) {
            return this;
        }
        boolean caughtUp =
                roundCount >= MAX_ROUND_COUNT || nowNanos - roundStartNanos <= rttNanos + SHORT_ROUND_DURATION;
        return !catchUpRequired || caughtUp
                ? new Precopy(revision, sentState, 0, roundCount, roundStartNanos, true)
                : new Precopy(revision, sentState, ids.getAsLong(), roundCount + 1, nowNanos, false);
    }

    /** Finishes if the requested checkpoint has the state that was sent, and else makes it the next revision. */
    public Precopy handleCheckpoint(SavedState state, LongSupplier ids) {
        boolean unchanged = state.equals(sentState);
        return new Precopy(unchanged ? revision : ids.getAsLong(), state, 0, roundCount, roundStartNanos, unchanged);
    }
}
