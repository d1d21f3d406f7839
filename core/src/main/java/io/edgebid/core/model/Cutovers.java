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

    private Cutovers() {}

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
