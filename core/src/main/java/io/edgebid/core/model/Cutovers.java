package io.edgebid.core.model;

import io.edgebid.core.proto.MoveCause;

/** How long a task may keep running at its source while its destination prepares. Durations are in nanoseconds. */
public final class Cutovers {

    /** The limit of max_preparation_s. It is above the load time of the largest models. */
    public static final long MAX_PREPARATION = Timing.fromMillis(600_000);

    /** An overloaded site must have its capacity back within 10 s, which leaves 1 s for the stop and the release. */
    private static final long URGENT_PREPARATION = Timing.fromMillis(9000);

    /** The failure of a preparation whose machine is lost. An origin compares it, so it is part of the protocol. */
    public static final String MACHINE_LOST_FAILURE = "the machine is silent or shutting down";

    /** A bid's estimate leaves out the rounds of catching up, and the work of tasks that report no cost. */
    private static final double ESTIMATE_MARGIN = 1.1;

    private Cutovers() {}

    /** Returns whether a winner that expects to be ready in {@code readyNanos} is likely to be prepared in {@code timeoutNanos}. */
    public static boolean isPreparedWithin(long readyNanos, long timeoutNanos) {
        return ESTIMATE_MARGIN * readyNanos + Timing.HANDOVER_BUDGET <= timeoutNanos;
    }

    /** Returns whether such a winner is likely to miss the default deadline of an offload. */
    public static boolean isSlow(long readyNanos) {
        return !isPreparedWithin(readyNanos, URGENT_PREPARATION);
    }

    /** Returns how long a move waits for such a winner if it may. The slack costs nothing unless the winner is late. */
    public static long computeMaxPreparation(long readyNanos) {
        return Math.clamp(2 * readyNanos, URGENT_PREPARATION, MAX_PREPARATION);
    }

    /** Returns the time from the start of a move to its cutover deadline, unless its request or eviction has another. */
    public static long getDefaultMaxPreparation(MoveCause cause) {
        return switch (cause) {
            case MOVE_CAUSE_RETURN, MOVE_CAUSE_RECALL, MOVE_CAUSE_DRAIN, MOVE_CAUSE_UPDATE -> MAX_PREPARATION;
            case MOVE_CAUSE_OFFLOAD, MOVE_CAUSE_WATERMARK, MOVE_CAUSE_LATENCY, MOVE_CAUSE_UNSPECIFIED, UNRECOGNIZED ->
                URGENT_PREPARATION;
            case MOVE_CAUSE_MAKE_ROOM -> Timing.DECISION_DEADLINE - Timing.HANDOVER_BUDGET;
            // The task produces no results where it is.
            case MOVE_CAUSE_SUBMISSION, MOVE_CAUSE_RECOVERY, MOVE_CAUSE_FAILURE -> 0;
        };
    }
}
