package io.edgebid.core.model;

import io.edgebid.core.proto.Checkpoint;
import io.edgebid.core.proto.StateVersion;

/**
 * Identifies the newest state that is stored for a task. The reconciler never sees its bytes.
 *
 * @param sequenceNumber orders the states of the execution with {@code fencingToken}
 * @param large it is a blob, which a message that names it waits for, perhaps for longer than a hold lasts
 * @param stored it is in the state store, from which a winner should get it while the task still works
 */
public record SavedState(long fencingToken, long sequenceNumber, boolean large, boolean stored) {
    public static final SavedState NONE = new SavedState(0, 0, false, false);

    public static SavedState of(Checkpoint checkpoint) {
        StateVersion version = Checkpoints.getVersion(checkpoint);
        return Checkpoints.hasState(checkpoint)
                ? new SavedState(
                        version.getFencingToken(), version.getElapsedMs(), checkpoint.hasBlob(), checkpoint.hasStored())
                : NONE;
    }
}
