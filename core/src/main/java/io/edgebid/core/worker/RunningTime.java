package io.edgebid.core.worker;

import com.google.protobuf.ByteString;
import io.edgebid.core.proto.Checkpoint;
import io.edgebid.core.worker.TaskExecutor.Activity;

/** A task's running time, as one execution adds to it. */
final class RunningTime {
    private final long initialMs;
    private long workingNanos;
    private long unknownNanos;
    private boolean hasExcludedTime;
    private long reportedMs;
    private ByteString reportedState;

    RunningTime(Checkpoint initial) {
        initialMs = initial.getElapsedMs();
        reportedMs = initialMs;
        reportedState = initial.getState();
    }

    void addTime(Activity activity, long durationNanos) {
        switch (activity) {
            case WORKING -> {
                hasExcludedTime |= unknownNanos > 0;
                unknownNanos = 0;
                workingNanos += durationNanos;
            }
            case IDLE -> hasExcludedTime = true;
            case UNKNOWN -> unknownNanos += durationNanos;
        }
    }

    long getElapsedMs() {
        return initialMs + (workingNanos + unknownNanos) / 1_000_000;
    }

    /**
     * Checkpoints are ordered by their elapsed time. So it never falls, and rises with each new state even while the
     * running time stands still or catches up.
     */
    Checkpoint createCheckpoint(ByteString state) {
        boolean newState = !state.isEmpty() && !state.equals(reportedState);
        if (newState) {
            reportedState = state;
        }
        reportedMs = Math.max(getElapsedMs(), reportedMs + (newState && hasExcludedTime ? 1 : 0));
        return Checkpoint.newBuilder().setElapsedMs(reportedMs).setState(state).build();
    }
}
