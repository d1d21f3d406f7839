package io.edgebid.core.model;

import io.edgebid.core.proto.Checkpoint;
import io.edgebid.core.proto.StateVersion;

/**
 * Identifies the newest state that is stored for a task. The reconciler never sees its bytes.
 *
 * @param sequenceNumber orders the states of the execution with {@code fencingToken}
 * @param large it travels apart from the messages that name it, and may take longer than a hold lasts
 */
public record SavedState(long fencingToken, long sequenceNumber, boolean large) {
    public static final SavedState NONE = new SavedState(0, 0, false);

    public static SavedState of(Checkpoint checkpoint) {
        StateVersion version = Checkpoints.getVersion(checkpoint);
        return Checkpoints.hasState(checkpoint)
                ? new SavedState(version.getFencingToken(), version.getElapsedMs(), checkpoint.hasBlob())
                : NONE;
    }
}
