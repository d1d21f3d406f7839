package io.edgebid.lab.check;

import org.jspecify.annotations.Nullable;

/** The ways in which a record can break a promise. */
public enum Rule {
    /** Reservations exceed the slots or memory of a machine, or the uplink of the site. */
    OVERCOMMIT("P1"),
    /** A reservation is reused or released twice. */
    INVALID_LEDGER_CHANGE("P1"),
    /** A task runs without a reservation. */
    EXECUTION_WITHOUT_COMMITMENT("P1"),
    /** Ready tasks and resident models exceed the memory of a machine. */
    MEMORY_EXCEEDED("P1"),
    /** Two executions of a task overlap. */
    OVERLAPPING_EXECUTIONS("P2"),
    /** A later execution has no higher token. */
    FENCING_TOKEN_ORDER("P2"),
    /** A task works after {@code cancelled}, or after the stop of a {@code cancelling} was due. */
    RUN_AFTER_CANCELLATION("P2"),
    /** A task starts after it completed. */
    RUN_AFTER_COMPLETION("P2"),
    /** Replicas applied different changes at one log index. */
    LEDGER_DIVERGENCE("P3"),
    /** An answer has no matching reservation. */
    PLACED_WITHOUT_RESERVATION("P3"),
    /** An answer has no matching execution. */
    PLACED_WITHOUT_START("P3"),
    /**
     * {@code started} is false with no fault during the request or the 5 s before. A ready source, a slow stop or a
     * large checkpoint also allows {@code delay: preparing}.
     */
    NOT_STARTED_WITHOUT_FAULT("P3"),
    /** An acknowledged task does no work at the end. */
    TASK_LOST("P3"),
    /** An acknowledged move never completes. */
    MOVE_DROPPED("P3"),
    /** A {@code return} task does not run at its origin in time after a cut from its host. */
    RETURN_OVERDUE("P3"),
    /** A {@code failover} task does not run again within 12 s of its origin's outage. */
    FAILOVER_OVERDUE("P3"),
    /** A {@code failover} task at another site loses its lease, although only its origin has failed. */
    STOPPED_BY_ORIGIN_OUTAGE("P3"),
    /** The loss of two nodes of five or more stops a task of their own site on another machine. */
    STOPPED_BY_TWO_FAILURES("P3"),
    /** A task starts from bytes that were never its state. */
    STATE_CORRUPT("P3"),
    /** After a planned move, a task starts from another state than the one with which it stopped. */
    STATE_OUTDATED("P3"),
    /** No definite answer comes within 2 s. */
    ANSWER_DEADLINE("P4"),
    /** The mean round trip of a placement exceeds its limit. */
    LATENCY_LIMIT("P4"),
    /** An offload is placed where the task ran. */
    OFFLOAD_TO_SAME_SITE("P4"),
    /** A refused submission has an execution that nothing else explains. */
    REFUSED_SUBMISSION_RAN("P4"),
    /** A refused offload has an effect that nothing else explains. */
    REFUSED_OFFLOAD_MOVED("P4"),
    /** A hold lasts over 3 s. */
    HOLD_OVERDUE("P5"),
    /** A site admits something before it releases its overdue holds. */
    ADMISSION_BEFORE_EXPIRY("P5"),
    /** A commitment is unused for the last 3 s, with no fault in force. */
    CAPACITY_LEAK("P5"),
    /** The source of an offload still has the capacity after 11 s plus {@code max_stop_us}. */
    SOURCE_RELEASE_LATE("service"),
    /** A task is ready without its model. */
    READY_WITHOUT_MODEL("service"),
    /** A task is not ready 600 s after its start. */
    NEVER_READY("service"),
    /** This and the next five: a placement breaks that policy, applied to the declared capacity. */
    DISTRICT_NOT_ALLOWED("policy"),
    RESERVE_USED("policy"),
    HOSTING_CAP_EXCEEDED("policy"),
    WATERMARK_EXCEEDED("policy"),
    ADMISSION_WHILE_DRAINING("policy"),
    MOVE_WITHIN_COOLDOWN("policy"),
    /** No request or watermark explains a move. */
    MOVE_WITHOUT_CAUSE("policy");

    private final String promise;

    Rule(String promise) {
        this.promise = promise;
    }

    /** Returns whether no fault excuses a violation, so that the rule can be checked without a history. */
    public boolean isSafety() {
        return switch (this) {
            case OVERCOMMIT,
                    INVALID_LEDGER_CHANGE,
                    EXECUTION_WITHOUT_COMMITMENT,
                    MEMORY_EXCEEDED,
                    READY_WITHOUT_MODEL,
                    OVERLAPPING_EXECUTIONS,
                    FENCING_TOKEN_ORDER,
                    STATE_CORRUPT,
                    LEDGER_DIVERGENCE -> true;
            default -> false;
        };
    }

    Violation createViolation(long timeUs, String site, @Nullable String task, String message) {
        return new Violation(promise, this, timeUs, site, task, message);
    }
}
