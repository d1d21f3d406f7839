package io.edgebid.core.worker;

import io.edgebid.core.proto.Assignment;
import io.edgebid.core.proto.StopReason;

/** Observes a worker. Each {@code nowNanos} is the clock reading that the worker checked its leases against. */
public interface ExecutionListener {
    default void onExecutionStarted(Assignment assignment, long nowNanos) {}

    /** The execution has its model and its state, and can produce results. Called at most once for each. */
    default void onExecutionReady(Assignment assignment, long nowNanos) {}

    /** The task has completed. Called at most once, and not if the execution stops as completed at the same moment. */
    default void onExecutionCompleted(Assignment assignment, long nowNanos) {}

    /** Every execution that has started and not stopped did work. */
    default void onStep(long nowNanos) {}

    default void onExecutionStopped(Assignment assignment, StopReason reason, long nowNanos) {}

    default void onModelChanged(ModelStore.Entry entry, long nowNanos) {}
}
