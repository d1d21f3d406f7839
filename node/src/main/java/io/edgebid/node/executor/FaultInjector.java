package io.edgebid.node.executor;

import io.edgebid.core.proto.Assignment;
import io.edgebid.core.proto.TaskSpec;
import java.util.List;

/** Decides, as each execution of a {@link SimulatedExecutor} starts, how it misbehaves. */
@FunctionalInterface
public interface FaultInjector {
    Fault chooseFault(Assignment assignment, List<Integer> slots);

    /** Returns how long after its creation a preparation fails, or {@link Fault#NEVER}. */
    default long choosePreparationFailureDelayNanos(Assignment assignment) {
        return Fault.NEVER;
    }

    /** Asked at each step. An execution fails once the input of its task is missing. */
    default boolean isSourceOffline(TaskSpec spec) {
        return false;
    }

    /**
     * Both delays count from the execution's start, and take effect at the worker's next step.
     *
     * @param notReadyDelayNanos from then on it is not ready; with 0 it never gets ready
     * @param failureDelayNanos then it fails
     */
    record Fault(long notReadyDelayNanos, long failureDelayNanos) {
        public static final long NEVER = Long.MAX_VALUE;
        public static final Fault NONE = new Fault(NEVER, NEVER);
    }
}
