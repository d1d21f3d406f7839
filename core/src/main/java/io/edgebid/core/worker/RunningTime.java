package io.edgebid.core.worker;

import com.google.protobuf.ByteString;
import io.edgebid.core.model.Timing;
import io.edgebid.core.proto.Checkpoint;

/** A task's running time, as one execution adds to it. */
final class RunningTime {
    private final long initialMs;
    private long workingNanos;
    private long reportedMs;
    private ByteString reportedState;

    RunningTime(Checkpoint initial) {
        initialMs = initial.getElapsedMs();
        reportedMs = initialMs;
        reportedState = initial.getState();
    }

    void addTime(long durationNanos) {
        workingNanos += durationNanos;
    }

    long getElapsedMs() {
        return initialMs + (long) Timing.toMillis(workingNanos);
    }

    /**
     * Checkpoints are ordered by their elapsed time. So it rises with each new state, even while the running time
     * stands still.
     */
    Checkpoint createCheckpoint(ByteString state) {
        boolean newState = !state.isEmpty() && !state.equals(reportedState);
        if (newState) {
            reportedState = state;
        }
        reportedMs = Math.max(getElapsedMs(), reportedMs + (newState ? 1 : 0));
        return Checkpoint.newBuilder().setElapsedMs(reportedMs).setState(state).build();
    }
}
