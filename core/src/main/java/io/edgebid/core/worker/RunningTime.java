package io.edgebid.core.worker;

import com.google.protobuf.ByteString;
import io.edgebid.core.model.Checkpoints;
import io.edgebid.core.model.Timing;
import io.edgebid.core.proto.Checkpoint;
import io.edgebid.core.proto.StateVersion;
import io.edgebid.core.proto.StoredState;
import java.util.List;

/** A task's running time, as one execution adds to it. */
final class RunningTime {
    private final Checkpoint initial;
    private final long fencingToken;
    private long workingNanos;
    private long reportedMs;
    private ByteString reportedState;
    private List<StateVersion> reportedVersions;

    RunningTime(Checkpoint initial, long fencingToken) {
        this.initial = initial;
        this.fencingToken = fencingToken;
        reportedMs = initial.getElapsedMs();
        reportedVersions = initial.getVersionsList();
        reportedState = initial.getState();
    }

    void addTime(long durationNanos) {
        workingNanos += durationNanos;
    }

    long getElapsedMs() {
        return initial.getElapsedMs() + (long) Timing.toMillis(workingNanos);
    }

    /**
     * An execution's checkpoints are ordered by their elapsed time. So it rises with each new state, even while the running time
     * stands still.
     */
    Checkpoint createCheckpoint(ByteString state) {
        boolean newState = !state.isEmpty() && !state.equals(reportedState);
        reportedMs = Math.max(getElapsedMs(), reportedMs + (newState ? 1 : 0));
        if (newState) {
            reportedState = state;
            reportedVersions = Checkpoints.appendVersion(
                    initial,
                    StateVersion.newBuilder()
                            .setFencingToken(fencingToken)
                            .setElapsedMs(reportedMs)
                            .build());
        }
        return Checkpoint.newBuilder()
                .setElapsedMs(reportedMs)
                .setState(state)
                .addAllVersions(state.isEmpty() ? List.of() : reportedVersions)
                .build();
    }

    /** Returns the versions of a new state that is about to be stored. */
    List<StateVersion> createVersions() {
        reportedMs = Math.max(getElapsedMs(), reportedMs + 1);
        return Checkpoints.appendVersion(
                initial,
                StateVersion.newBuilder()
                        .setFencingToken(fencingToken)
                        .setElapsedMs(reportedMs)
                        .build());
    }

    Checkpoint createCheckpoint(StoredState stored, List<StateVersion> versions) {
        return createCheckpoint(ByteString.EMPTY).toBuilder()
                .setStored(stored)
                .addAllVersions(versions)
                .build();
    }
}
