package io.edgebid.lab.check;

import org.jspecify.annotations.Nullable;

/** The ways in which a record can break a promise. */
public enum Rule {
    OVERCOMMIT("P1"),
    INVALID_LEDGER_CHANGE("P1"),
    EXECUTION_WITHOUT_COMMITMENT("P1"),
    MEMORY_EXCEEDED("P1"),
    OVERLAPPING_EXECUTIONS("P2"),
    FENCING_TOKEN_ORDER("P2"),
    RUN_AFTER_CANCELLATION("P2"),
    RUN_AFTER_COMPLETION("P2"),
    LEDGER_DIVERGENCE("P3"),
    PLACED_WITHOUT_RESERVATION("P3"),
    PLACED_WITHOUT_START("P3"),
    NOT_STARTED_WITHOUT_FAULT("P3"),
    TASK_LOST("P3"),
    MOVE_DROPPED("P3"),
    RETURN_OVERDUE("P3"),
    STOPPED_WITHOUT_QUORUM("P3"),
    ANSWER_DEADLINE("P4"),
    LATENCY_LIMIT("P4"),
    OFFLOAD_TO_SAME_SITE("P4"),
    REFUSED_SUBMISSION_RAN("P4"),
    REFUSED_OFFLOAD_MOVED("P4"),
    HOLD_OVERDUE("P5"),
    ADMISSION_BEFORE_EXPIRY("P5"),
    CAPACITY_LEAK("P5"),
    SOURCE_RELEASE_LATE("service"),
    READY_WITHOUT_MODEL("service"),
    NEVER_READY("service"),
    DISTRICT_NOT_ALLOWED("policy"),
    RESERVE_USED("policy"),
    HOSTING_CAP_EXCEEDED("policy"),
    WATERMARK_EXCEEDED("policy"),
    ADMISSION_WHILE_DRAINING("policy"),
    MOVE_WITHIN_COOLDOWN("policy"),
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
                    LEDGER_DIVERGENCE -> true;
            default -> false;
        };
    }

    Violation createViolation(long timeUs, String site, @Nullable String task, String message) {
        return new Violation(promise, this, timeUs, site, task, message);
    }
}
