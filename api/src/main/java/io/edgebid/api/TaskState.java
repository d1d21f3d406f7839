package io.edgebid.api;

/** The lifecycle state of a task, as recorded by its origin. */
public enum TaskState {
    PENDING,
    RUNNING,
    COMPLETED,
    CANCELLED
}
