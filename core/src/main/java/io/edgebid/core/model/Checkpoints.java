package io.edgebid.core.model;

import io.edgebid.core.proto.Checkpoint;

/** The rule by which a host and an origin replace a stored checkpoint. */
public final class Checkpoints {
    /** The largest state that a message or a ledger row contains. A larger one is a blob. */
    public static final int MAX_INLINE_BYTES = 4096;
    /** The largest state of a task. */
    public static final int MAX_STATE_BYTES = 1 << 20;

    private Checkpoints() {}

    /** Returns whether the state travels apart from its message, which may then arrive seconds late. */
    public static boolean hasBlob(Checkpoint checkpoint) {
        return checkpoint.hasBlob();
    }

    /** Statuses can arrive out of order, and most have no state. */
    public static boolean hasNewerState(Checkpoint reported, Checkpoint stored) {
        return !reported.getState().isEmpty()
                && reported.getElapsedMs() > stored.getElapsedMs()
                && !reported.getState().equals(stored.getState());
    }
}
