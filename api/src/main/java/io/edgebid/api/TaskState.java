package io.edgebid.api;

import com.fasterxml.jackson.annotation.JsonEnumDefaultValue;

/** The lifecycle state of a task, as recorded by its origin. */
public enum TaskState {
    PENDING,
    RUNNING,
    /** Cancelled, but it may still be working, since its host has not acknowledged the stop. */
    CANCELLING,
    COMPLETED,
    /** Cancelled and stopped. */
    CANCELLED,
    /** A state of a later release. */
    @JsonEnumDefaultValue
    UNRECOGNIZED
}
