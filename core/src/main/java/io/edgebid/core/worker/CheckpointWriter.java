package io.edgebid.core.worker;

import com.google.protobuf.ByteString;
import io.edgebid.core.model.Checkpoints;
import io.edgebid.core.model.Timing;
import io.edgebid.core.proto.Assignment;
import io.edgebid.core.proto.BlobReference;
import io.edgebid.core.proto.Checkpoint;
import io.edgebid.core.proto.StoredState;
import io.edgebid.core.state.StateStore;
import java.util.Objects;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Turns the states of one execution into checkpoints: a small one as it is, and a large one once it is in the state store. It is
 * a blob instead if the city has a node of release 0.5.0, or if the store fails.
 */
final class CheckpointWriter {
    /** Every fourth periodic checkpoint. The rest of the 10 s that a crash may lose is for the way to the origin. */
    private static final long LARGE_STATE_INTERVAL = Timing.fromMillis(3500);

    private final BlobStore blobs;
    private final @Nullable TaskStateStore states;
    private final Assignment assignment;
    private final RunningTime runningTime;
    private final LongConsumer onWritten;
    private @Nullable StateSaver saver;
    /** The newest state that a status can have, unless the saver has one: at most one of these two. */
    private ByteString inlineState = ByteString.EMPTY;

    private @Nullable BlobReference blob;
    /** The newest state that has been taken, which may still be being written. */
    private ByteString takenState = ByteString.EMPTY;
    /** That of the latest checkpoint that was created. */
    private @Nullable StoredState reportedPointer;

    private boolean inlineStateUnreported;
    private boolean storeFailed;
    private boolean writingBlob;
    /** A status waits for the saver. Otherwise its result leaves with the next heartbeat. */
    private boolean awaited;

    private boolean finalStateTaken;
    private boolean hasOwnState;
    private long writeNanos = Timing.NEVER;
    private long inlineNanos = Timing.NEVER;

    /**
     * @param states null if the node has no state store
     * @param onWritten gets the time whenever a write that was waited for has ended
     */
    CheckpointWriter(
            BlobStore blobs,
            @Nullable TaskStateStore states,
            Assignment assignment,
            RunningTime runningTime,
            LongConsumer onWritten) {
        this.blobs = blobs;
        this.runningTime = runningTime;
        this.onWritten = onWritten;
        this.states = states;
        this.assignment = assignment;
        if (states != null && assignment.getStateStore()) {
            saver = createSaver(states);
        }
    }

    private StateSaver createSaver(TaskStateStore store) {
        return new StateSaver(store, assignment, runningTime, nowNanos -> {
            if (awaited) {
                awaited = false;
                onWritten.accept(nowNanos);
            }
        });
    }

    /** Replaces a state that cannot be stored with an error that says why. */
    TaskExecutor.Progress limitState(TaskExecutor.Progress progress) {
        return progress.state().size() > Checkpoints.MAX_STATE_BYTES
                ? progress.withoutState(Checkpoints.TOO_LARGE_ERROR)
                : progress;
    }

    /** Returns why the store lacks a copy that it should have, or an empty string. */
    String describeError() {
        // A state in the heap is about to become a blob instead.
        return saver == null || saver.isFailing(Timing.NEVER) ? "" : saver.describeError();
    }

    /** Returns whether the task has reported a state since it started, which is now its checkpoint. */
    boolean hasOwnCheckpoint() {
        return hasOwnState && (blob != null || !inlineState.isEmpty() || reportedPointer != null);
    }

    boolean usesStore() {
        return saver != null && saver.isInUse();
    }

    long getLateFirstStateBytes() {
        return saver == null ? 0 : saver.getLateFirstStateBytes();
    }

    /** Returns whether {@link #createCheckpoint} has a small or stored state that no earlier call has returned. */
    boolean hasUnreportedState() {
        return inlineStateUnreported || (saver != null && !Objects.equals(saver.findPointer(), reportedPointer));
    }

    /**
     * Takes a ready execution's state, unless the previous one is recent. Each small one is a ledger write on every voter, so
     * the node's {@code executionCount} tasks share one a tick, down to the rate of large ones (journal/full-size-runs.md).
     */
    void offerState(ByteString state, int executionCount, long nowNanos) {
        boolean due = requiresStore(state)
                ? nowNanos - writeNanos >= LARGE_STATE_INTERVAL
                : nowNanos - inlineNanos >= Math.min(LARGE_STATE_INTERVAL, executionCount * Timing.TICK_INTERVAL);
        if (due) {
            enterStoreIfPossible(state);
            var _ = writeState(state, nowNanos);
        }
    }

    /** Ends the blob route of a task that started during an upgrade, so that its first move need not take it. */
    private void enterStoreIfPossible(ByteString state) {
        if (saver == null
                && !storeFailed
                && !writingBlob
                && !awaited
                && requiresStore(state)
                && states != null
                && states.acceptsRunningTask(assignment)) {
            saver = createSaver(states);
            blob = null;
            takenState = ByteString.EMPTY;
        }
    }

    /** Has a task that reports no new state still get copies at its current replicas. */
    void refreshHolders() {
        if (saver != null) {
            saver.refreshHolders();
        }
    }

    void takeFile(TaskExecutor.AnnouncedState announced) {
        if (saver == null || finalStateTaken) {
            announced.onSaved().run();
        } else {
            hasOwnState = true;
            takenState = ByteString.EMPTY;
            saver.saveFile(announced);
        }
    }

    /** Returns whether {@link #createCheckpoint} now has this state. If not, call it again once a write has ended. */
    boolean takeState(ByteString state, long nowNanos) {
        awaited = !writeState(state, nowNanos);
        return !awaited;
    }

    /** The same for the last state. Without {@code awaitCopy}, it does not wait until another node has it. */
    boolean takeFinalState(ByteString state, boolean awaitCopy, long nowNanos) {
        if (!finalStateTaken && saver != null) {
            finalStateTaken = true;
            saver.beginEnd(awaitCopy);
            if (isNew(state) && requiresStore(state)) {
                saveBytes(saver, state, /* isFinal= */ true, nowNanos);
            } else {
                saver.saveUnchanged(/* isFinal= */ true);
            }
        }
        return takeState(state, nowNanos);
    }

    /** Saves the current state for a winner, even if it has not changed. */
    void saveForCutover(ByteString state, long nowNanos) {
        if (saver == null || finalStateTaken) {
            return;
        }
        if (isNew(state)) {
            saveBytes(saver, state, /* isFinal= */ false, nowNanos);
        } else if (saver.hasConverged() || !state.isEmpty()) {
            saver.saveUnchanged(/* isFinal= */ false);
        }
    }

    void startCutover(StateStore.MovingTask task) {
        if (saver == null) {
            task.requestStop();
        } else {
            saver.startCutover(task);
        }
    }

    void close() {
        if (saver != null) {
            saver.end();
        }
    }

    Checkpoint createCheckpoint() {
        inlineStateUnreported = false;
        Checkpoint stored = saver == null ? null : saver.createCheckpoint();
        if (stored != null) {
            reportedPointer = stored.getStored();
            return stored;
        }
        // The running time only compares states, and a digest compares as its state does.
        return blob == null
                ? runningTime.createCheckpoint(usesStore() ? ByteString.EMPTY : inlineState)
                : runningTime.createCheckpoint(blob.getSha256()).toBuilder()
                        .clearState()
                        .setBlob(blob)
                        .build();
    }

    /** See {@link StateSaver#createLocalCheckpoint}. */
    @Nullable
    Checkpoint createLocalCheckpoint() {
        return saver == null ? null : saver.createLocalCheckpoint();
    }

    @Nullable
    BlobReference getBlob() {
        return blob;
    }

    private boolean writeState(ByteString state, long nowNanos) {
        if (saver != null && !state.isEmpty() && saver.isFailing(nowNanos)) {
            saver.end();
            saver = null;
            storeFailed = true;
            takenState = ByteString.EMPTY;
        }
        if (saver != null && requiresStore(state)) {
            if (isNew(state) && !finalStateTaken) {
                saveBytes(saver, state, /* isFinal= */ false, nowNanos);
            }
            return saver.hasConverged();
        }
        if (writingBlob || !isNew(state)) {
            return !writingBlob;
        }
        takenState = state;
        hasOwnState = true;
        if (state.size() <= Checkpoints.MAX_INLINE_BYTES) {
            inlineState = state;
            if (saver != null) {
                saver.setSmallState(state);
            }
            inlineNanos = nowNanos;
            inlineStateUnreported = true;
            blob = null;
            return true;
        }
        writingBlob = true;
        writeNanos = nowNanos;
        blobs.storeState(state, (written, endNanos) -> {
            writingBlob = false;
            inlineState = ByteString.EMPTY;
            blob = written;
            onWritten.accept(endNanos);
        });
        return false;
    }

    private void saveBytes(StateSaver open, ByteString state, boolean isFinal, long nowNanos) {
        takenState = state;
        hasOwnState = true;
        writeNanos = nowNanos;
        open.saveBytes(state, isFinal);
    }

    private boolean isNew(ByteString state) {
        return !state.isEmpty() && !state.equals(takenState);
    }

    /** A task stays in the store once it is there, so that its states keep one order. */
    private boolean requiresStore(ByteString state) {
        return usesStore() || state.size() > Checkpoints.MAX_INLINE_BYTES;
    }
}
