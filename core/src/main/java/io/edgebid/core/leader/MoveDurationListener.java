package io.edgebid.core.leader;

import io.edgebid.core.proto.TaskKind;

/** Receives what an origin's leader measures of its tasks' moves, on its own clock. No decision depends on it. */
@FunctionalInterface
public interface MoveDurationListener {
    MoveDurationListener NONE = (_, _, _) -> {};

    enum Measure {
        /** From the report of a ready task's stop for a move to the report that it is ready again. */
        SERVICE_GAP,
        /** From an offload's first attempt until the source is told to free the task's capacity. */
        SOURCE_RELEASE,
        /** From a submission's or an offload's first attempt to the report that the task is ready at the winner. */
        TIME_TO_READY
    }

    void onDuration(Measure measure, TaskKind kind, long durationNanos);
}
