package io.edgebid.node.platform;

/**
 * An event loop's totals since its start.
 *
 * @param processorNanos on a core
 * @param runQueueNanos ready to run, but not on a core
 * @param ownContentionNanos the longest time for which the other threads of its process can have occupied all of its cores
 */
public record LoopTimes(long processorNanos, long runQueueNanos, long ownContentionNanos) {}
