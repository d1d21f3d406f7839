package io.edgebid.api;

import com.fasterxml.jackson.annotation.JsonEnumDefaultValue;

/** What a {@link TaskEvent} reports. */
public enum EventType {
    /** The origin committed a move to {@code site}. With a {@code delay}, the task has not stopped at its source. */
    PLACED,
    /** The source of a placement with a {@code delay} is asked to stop. */
    CUTOVER,
    /** That source has stopped, and the task is pending at {@code site}. */
    HANDED_OVER,
    /** The winner of a placement with a {@code delay} is dropped, for the reason in {@code detail}. */
    PREPARATION_ABORTED,
    /** An execution started under a higher fencing token: after a move, or as a restart within its site. */
    STARTED,
    /** The task can produce results, from now on or again. */
    READY,
    /** A move failed after it suspended the task, which starts again at {@code site}. */
    RESUMED,
    /** The task lost its site and waits for another. */
    PENDING,
    COMPLETED,
    CANCELLED,
    /** A submission or a move did not happen. */
    REFUSED,
    /** The task can no longer produce results, for the reason in {@code detail}. */
    NOT_READY,
    /** An execution ended without being asked to, for the reason in {@code detail}. */
    FAILED,
    /** The task is cancelled, and may work until {@link #CANCELLED}. */
    CANCELLING,
    /** The origin has lost contact with {@code site}, which hosts the task. */
    HOST_UNREACHABLE,
    HOST_REACHABLE,
    /** The task's latest checkpoint was not stored, for the reason in {@code detail}. */
    CHECKPOINT_DROPPED,
    /** A machine of this site, or some of its slots, takes no tasks. The event has no {@code task}. */
    QUARANTINED,
    QUARANTINE_ENDED,
    /** Stream only: the events before this line do not lead up to those after it. */
    GAP,
    /** Stream only: every matching event up to {@code cursor} has been sent. */
    HEARTBEAT,
    /** A type of a later release. */
    @JsonEnumDefaultValue
    UNRECOGNIZED
}
