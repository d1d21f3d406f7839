package io.edgebid.lab.record;

import com.fasterxml.jackson.annotation.JsonEnumDefaultValue;

/** What a client learned. An error answer that changed nothing (4xx) is {@code REFUSED}. */
public enum RequestOutcome {
    PLACED,
    REFUSED,
    UNKNOWN,
    /** A cancel took effect, but the task may still be working. */
    CANCELLING,
    /** A cancel took effect, and the task has stopped. */
    CANCELLED,
    /** A cancel found the task completed. */
    COMPLETED,
    /** Any other success, such as a shed's. */
    @JsonEnumDefaultValue
    OK
}
