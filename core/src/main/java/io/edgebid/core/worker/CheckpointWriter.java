package io.edgebid.core.worker;

import com.google.protobuf.ByteString;
import io.edgebid.core.model.Checkpoints;
import io.edgebid.core.model.Timing;
import io.edgebid.core.proto.BlobReference;
import io.edgebid.core.proto.Checkpoint;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** Turns the states of one execution into checkpoints: a small one as it is, and a large one once it is a blob. */
final class CheckpointWriter {
    /** Every fourth periodic checkpoint. The rest of the 10 s that a crash may lose is for the way to the origin. */
    private static final long BLOB_INTERVAL = Timing.fromMillis(3500);

    private final BlobStore store;

    private final LongConsumer onWritten;
    /** The newest state that a status can have: at most one of these two. */
    private ByteString inlineState = ByteString.EMPTY;

    private @Nullable BlobReference blob;
    /** The newest state that has been taken, which may still be being written. */
    private ByteString takenState = ByteString.EMPTY;

    private boolean writing;
    private long writeNanos = Timing.NEVER;

    /** {@code onWritten} gets the time whenever the write of a blob has ended. */
    CheckpointWriter(BlobStore store, LongConsumer onWritten) {
        this.store = store;

        this.onWritten = onWritten;
    }

    /** Replaces a state that cannot be stored with an error that says why. */
    TaskExecutor.Progress limitState(TaskExecutor.Progress progress) {
        return progress.state().size() > Checkpoints.MAX_STATE_BYTES
                ? progress.withoutState(Checkpoints.TOO_LARGE_ERROR)
                : progress;
    }

    /** Takes a running execution's state, unless it is large and the previous large one is recent. */
    void offerState(ByteString state, long nowNanos) {
        if (state.size() <= Checkpoints.MAX_INLINE_BYTES || nowNanos - writeNanos >= BLOB_INTERVAL) {
            var _ = takeState(state, nowNanos);
        }
    }

    /** Returns whether {@link #createCheckpoint} now has this state. If not, call it again once a write has ended. */
    boolean takeState(ByteString state, long nowNanos) {
        if (writing || state.isEmpty() || state.equals(takenState)) {
            return !writing;
        }
        takenState = state;
        if (state.size() <= Checkpoints.MAX_INLINE_BYTES) {
            inlineState = state;
            blob = null;
            return true;
        }
        writing = true;
        writeNanos = nowNanos;
        store.storeState(state, (written, endNanos) -> {
            writing = false;
            inlineState = ByteString.EMPTY;
            blob = written;
            onWritten.accept(endNanos);
        });
        return false;
    }

    Checkpoint createCheckpoint(RunningTime runningTime) {
        // The running time only compares states, and a digest compares as its state does.
        return blob == null
                ? runningTime.createCheckpoint(inlineState)
                : runningTime.createCheckpoint(blob.getSha256()).toBuilder()
                        .clearState()
                        .setBlob(blob)
                        .build();
    }

    @Nullable
    BlobReference getBlob() {
        return blob;
    }
}
