package io.edgebid.api;

import com.fasterxml.jackson.annotation.JsonEnumDefaultValue;
import com.fasterxml.jackson.annotation.JsonFormat;

/** The lifecycle state of a task, as recorded by its origin. */
@JsonFormat(with = JsonFormat.Feature.READ_UNKNOWN_ENUM_VALUES_USING_DEFAULT_VALUE)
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
