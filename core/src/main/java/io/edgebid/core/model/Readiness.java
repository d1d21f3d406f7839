package io.edgebid.core.model;

/**
 * How soon one machine can serve one task.
 *
 * @param preparationRequired it cannot serve the task at once, and its executor can prepare it while the source still runs
 * @param readyNanos the estimated time until the model is loaded; 0 if it is
 */
public record Readiness(boolean preparationRequired, long readyNanos) {}
