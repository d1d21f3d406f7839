package io.edgebid.api;

/** The type of inference that a task performs. */
public enum TaskKind {
    CAMERA,
    CHAT
}
