package io.edgebid.core.move;

import io.edgebid.core.proto.RefusalReason;

/** Why the origin drops the winner of a handover. */
public enum DropCause {
    WINNER_UNREACHABLE("the winner is unreachable"),
    CAPACITY_LOST("the winner no longer has the capacity"),
    PREPARATION_FAILED("the preparation has failed"),
    LATENCY_LIMIT("the winner is no longer within latency_limit_ms"),
    UPDATE_UNPREPARED("the update has failed to prepare before, and is not prepared yet"),
    STATE_AWAITED("the task waits for its last state from a witness"),
    VERSION_COMPLETED("the version that it prepared has completed"),
    STATE_OVERSIZED("the checkpoint is too large for the winner"),
    NO_STATE_STORE("the winner has a node of release 0.5.0, which cannot take the state"),
    NO_FORWARDING_UPLINK("the origin has no uplink left for forwarding_mbps"),
    ORIGIN_SHUTDOWN("the origin is shutting down, and no witness would renew the lease"),
    REPLACED("a later request replaces the move"),
    TASK_ENDED("the task has ended");

    private final String detail;

    DropCause(String detail) {
        this.detail = detail;
    }

    String getDetail() {
        return detail;
    }

    public RefusalReason getRefusalReason() {
        return switch (this) {
            case STATE_OVERSIZED -> RefusalReason.REFUSAL_REASON_CHECKPOINT_TOO_LARGE;
            case NO_FORWARDING_UPLINK -> RefusalReason.REFUSAL_REASON_NO_FORWARDING_UPLINK;
            case ORIGIN_SHUTDOWN -> RefusalReason.REFUSAL_REASON_TASK_BUSY;
            case TASK_ENDED -> RefusalReason.REFUSAL_REASON_TASK_ENDED;
            default -> RefusalReason.REFUSAL_REASON_DEADLINE_EXCEEDED;
        };
    }
}
