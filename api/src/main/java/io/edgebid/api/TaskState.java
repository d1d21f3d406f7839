package io.edgebid.api;

/** The lifecycle state of a task, as recorded by its origin. */
public enum TaskState {
    PENDING,
    RUNNING,
    /** Cancelled, but it may still be working, since its host has not acknowledged the stop. */
    CANCELLING,
    COMPLETED,
    CANCELLED
}
