package io.edgebid.core.origin;

import io.edgebid.core.proto.RefusalReason;

/**
 * Why the origin drops the winner of a decided move.
 *
 * @param reason for the move's request, if that is still open
 * @param detail for the event
 */
record AbortCause(RefusalReason reason, String detail) {
    static final AbortCause WINNER_UNREACHABLE = ofFailure("the winner is unreachable");
    static final AbortCause CAPACITY_LOST = ofFailure("the winner no longer has the capacity");
    static final AbortCause TASK_ENDED = new AbortCause(RefusalReason.REFUSAL_REASON_TASK_ENDED, "the task has ended");
    static final AbortCause REPLACED =
            new AbortCause(RefusalReason.REFUSAL_REASON_TASK_BUSY, "a later request replaces the move");
    static final AbortCause CHECKPOINT_TOO_LARGE = new AbortCause(
            RefusalReason.REFUSAL_REASON_CHECKPOINT_TOO_LARGE, "the checkpoint is too large for the winner");
    static final AbortCause NO_FORWARDING_UPLINK = new AbortCause(
            RefusalReason.REFUSAL_REASON_NO_FORWARDING_UPLINK, "the origin has no uplink left for forwarding_mbps");

    static final AbortCause ORIGIN_SHUTDOWN = new AbortCause(
            RefusalReason.REFUSAL_REASON_TASK_BUSY,
            "the origin is shutting down, and no witness would renew the lease");
    static final AbortCause UPDATE_UNPREPARED =
            ofFailure("the update has failed to prepare before, and is not prepared yet");
    static final AbortCause LATENCY_LIMIT = ofFailure("the winner is no longer within latency_limit_ms");

    /** Returns whether only this winner is lost, so that another could take the task. */
    boolean isFault() {
        return reason == RefusalReason.REFUSAL_REASON_DEADLINE_EXCEEDED;
    }

    static AbortCause ofFailure(String detail) {
        return new AbortCause(RefusalReason.REFUSAL_REASON_DEADLINE_EXCEEDED, detail);
    }
}
