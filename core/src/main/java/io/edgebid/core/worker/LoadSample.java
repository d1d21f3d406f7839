package io.edgebid.core.worker;

/**
 * One measurement of a model server's load, in the unit of its model's {@code load_metric}.
 *
 * @param taskCount its executions and preparations
 * @param high above it, the server is overloaded
 * @param low at or below it, the server has recovered
 */
public record LoadSample(ModelStore.Key key, int taskCount, double load, double high, double low) {}
