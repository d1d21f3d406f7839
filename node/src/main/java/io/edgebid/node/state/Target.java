package io.edgebid.node.state;

import io.edgebid.core.model.NodeId;
import io.edgebid.core.model.StateReferences;
import io.edgebid.core.model.Timing;
import io.edgebid.core.proto.StateKey;
import io.edgebid.core.proto.StatePosition;
import io.edgebid.core.proto.StateReference;
import io.edgebid.core.proto.StateRefusal;
import io.edgebid.core.proto.StateRequest;
import io.edgebid.core.state.StateStatus;
import io.edgebid.core.state.StateStore;
import io.edgebid.node.platform.EventLoop;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Brings one other node's copy of one task's state up to this node's newest. This is the only replication loop. */
final class Target {
    /** After this, a query follows a frame that needs a reply. Its reply shows what was lost. */
    private static final long REPLY_TIMEOUT = Timing.fromMillis(400);

    /** Finds a target that has lost its copy, if its own notice was lost too. */
    static final long IDLE_QUERY_INTERVAL = Timing.fromMillis(5000);

    private final TaskStates task;
    private final NodeId node;
    private final UploadScheduler scheduler;
    private final EventLoop loop;
    /** The node has subscribed, since it is about to run the task. */
    private boolean winner;

    private boolean urgent;
    private boolean copyOptional;
    private boolean available = true;

    /** The start of the latest upload. */
    private long uploadNanos = Timing.NEVER;

    /** A round has found a periodic upload due, which has not started yet. */
    private boolean periodicDue;
    /** Since when the node has had a state that is not durable, without making any durable. */
    private long unsyncedNanos = Timing.NEVER;

    private @Nullable Cutover cutover;
    private @Nullable Upload upload;
    private StatePosition position = StatePosition.getDefaultInstance();
    /** The target has answered a query without a refusal, and has refused nothing since for lack of room. */
    private boolean accepting;

    private long positionSentNanos;
    private long exchangeNanos = Timing.NEVER;
    /** The target's state is not what its reference says, so the next upload has every chunk. */
    private boolean baseRejected;

    private String error = "";

    Target(TaskStates task, NodeId node, UploadScheduler scheduler, EventLoop loop) {
        this.task = task;
        this.node = node;
        this.scheduler = scheduler;
        this.loop = loop;
    }

    StateKey getKey() {
        return task.getKey();
    }

    NodeId getNode() {
        return node;
    }

    StateStatus.Copy describeCopy() {
        return new StateStatus.Copy(findReceived(), findDurable(), available);
    }

    /** Returns whether the task runs nowhere until this node has its newest state. */
    boolean isAwaited() {
        return winner && (urgent || isFinal(task.findNewest()));
    }

    boolean isWinner() {
        return winner;
    }

    boolean isSilent() {
        return scheduler.isSilent(node);
    }

    /** As of the latest {@link #updateAvailability}. */
    boolean isAvailable() {
        return available;
    }

    /** Returns whether {@link #isAvailable} has changed. */
    boolean updateAvailability() {
        boolean previous = available;
        available = !isSilent()
                && error.isEmpty()
                && (unsyncedNanos == Timing.NEVER || loop.nanoTime() - unsyncedNanos < Timing.OUTAGE_TIMEOUT);
        return available != previous;
    }

    private @Nullable StateReference findDurable() {
        return position.hasDurable() ? position.getDurable() : null;
    }

    /** Returns why the target has refused a state that it is meant to store, or an empty string. */
    String getError() {
        return error;
    }

    /** Returns whether this winner gets no state before its cutover, since the next save would replace every chunk. */
    boolean isCopyDeferred() {
        return winner && copyOptional && task.getChanges().isWhollyRewritten();
    }

    /** The first request's position saves the round trip of a query. */
    void subscribe(StateRequest request) {
        urgent = request.getUrgent();
        copyOptional = request.getCopyOptional();
        if (!winner && upload == null) {
            position = request.getPosition();
            accepting = true;
            exchangeNanos = loop.nanoTime();
        }
        winner = true;
        task.requestTick();
        review();
    }

    /** A task that waits for its turn has been told to stop, and now has no link to wait for. */
    void unsubscribe() {
        if (cutover != null) {
            cutover.requestStop(loop.nanoTime());
        }
        cutover = null;
        winner = false;
        review();
    }

    /** No task stops on the word of a winner that has been silent since. */
    void startCutover(StateStore.MovingTask movingTask) {
        cutover = new Cutover(movingTask);
        if (upload == null && accepting) {
            accepting = false;
            sendQuery();
        }
        review();
    }

    void recordSave() {
        if (cutover != null) {
            cutover.recordSave();
        }
    }

    void close() {
        endUpload();
        scheduler.remove(this);
    }

    void startRound() {
        // Rounds are not exactly periodic.
        periodicDue = isBehind(task.findNewest())
                && loop.nanoTime() - uploadNanos >= task.getUploadIntervalNanos() - StateService.ROUND_INTERVAL / 2;
    }

    void tick() {
        boolean replyDue = !accepting || isSilent() || (upload != null && upload.hasFrameInFlight());
        // A query also announces a final state that waits for the link, so that no fetch gives up on it.
        boolean awaited = unsyncedNanos != Timing.NEVER || (isFinal(task.findNewest()) && isBehind(task.findNewest()));
        long intervalNanos = awaited ? Timing.READINESS_TIMEOUT : IDLE_QUERY_INTERVAL - StateService.ROUND_INTERVAL / 2;
        if (loop.nanoTime() - exchangeNanos >= (replyDue ? REPLY_TIMEOUT : intervalNanos)) {
            sendQuery();
        }
        if (cutover != null || (upload == null && isBehind(task.findNewest()))) {
            review();
        }
        if (replyDue || upload != null || winner) {
            task.requestTick();
        }
    }

    /** {@code answered} is the upload of the frame to which {@code newPosition} replies, if that had chunks. */
    void handlePosition(StatePosition newPosition, long sentNanos, @Nullable Upload answered) {
        if (sentNanos != 0 && sentNanos < positionSentNanos) {
            return;
        }
        positionSentNanos = Math.max(positionSentNanos, sentNanos);
        exchangeNanos = loop.nanoTime();
        StateRefusal refusal = newPosition.getRefusal();
        boolean mismatch = refusal == StateRefusal.STATE_REFUSAL_BASE_MISMATCH;
        boolean unchanged = position.getReceived().equals(newPosition.getReceived());
        baseRejected = unchanged && (baseRejected || (mismatch && upload != null && upload.equals(answered)));
        boolean synced = !position.getDurable().equals(newPosition.getDurable());
        position = newPosition;
        if (!StateReferences.isNewer(findReceived(), findDurable())) {
            unsyncedNanos = Timing.NEVER;
        } else if (synced || unsyncedNanos == Timing.NEVER) {
            unsyncedNanos = loop.nanoTime();
        }
        if (refusal != StateRefusal.STATE_REFUSAL_NONE) {
            accepting &= mismatch;
        } else if (sentNanos != 0) {
            accepting |= answered == null;
        }
        if (refusal == StateRefusal.STATE_REFUSAL_NOT_STORED) {
            error = "node " + node + " lacks the latest state: " + newPosition.getDetail();
        } else if (!unchanged || !isBehind(task.findNewest())) {
            error = "";
        }
        if (upload != null
                && (!StateReferences.isNewer(upload.getState(), findReceived())
                        || (refusal != StateRefusal.STATE_REFUSAL_NONE && upload.equals(answered))
                        // The target has restarted, and forgotten the earlier frames.
                        || !(upload.hasFrameDue() || upload.hasFrameInFlight()))) {
            endUpload();
        }
        review();
    }

    /** Puts this target in the scheduler's queue for what it needs next. */
    void review() {
        Manifest newest = task.findNewest();
        if (cutover != null
                && !isFinal(newest)
                && cutover.isRoundObsolete(task.getChanges(), scheduler.getWindow(), loop.nanoTime())) {
            endUpload();
        }
        if (!accepting) {
            scheduler.remove(this);
        } else if (upload != null) {
            enqueueIf(upload.hasFrameDue(), upload.getUnsentBytes(), newest);
        } else if (cutover != null && (newest == null || !newest.state.getIsFinal())) {
            reviewCutover(cutover, newest);
        } else {
            // A periodic copy does not need the size, which takes a pass over the manifest.
            enqueueIf(
                    isBehind(newest) && isUploadDue(newest),
                    winner || !position.hasReceived() ? measureUnsentBytes(newest) : 0,
                    newest);
        }
    }

    /** Sends one frame, once the scheduler has taken this target from a queue of uploads. */
    void sendFrame(ChunkBatch batch, int maxChunkCount) {
        if (upload == null) {
            Manifest newest = Objects.requireNonNull(task.findNewest());
            upload = new Upload(newest, findBaseNumber(newest));
            uploadNanos = loop.nanoTime();
            periodicDue = false;
            if (cutover != null) {
                cutover.recordRound(upload.getTotalBytes());
            }
        }
        try {
            scheduler.sendChunks(this, upload, upload.takeFrame(batch, maxChunkCount));
            exchangeNanos = loop.nanoTime();
        } catch (StateException e) {
            endUpload();
            task.handleCorruption(e);
        }
        review();
    }

    /** Called once the scheduler has taken this target from the queue of turns. */
    void startTurn() {
        Objects.requireNonNull(cutover).requestStop(loop.nanoTime());
    }

    private void reviewCutover(Cutover active, @Nullable Manifest newest) {
        long unsentBytes = measureUnsentBytes(newest);
        switch (active.chooseStep(task.getChanges(), unsentBytes, scheduler.getWindow(), loop.nanoTime())) {
            case SEND_CHANGES -> scheduler.enqueue(this, UploadScheduler.Priority.MOVE, unsentBytes);
            case AWAIT_TURN -> scheduler.enqueue(this, UploadScheduler.Priority.TURN, active.getRemainingBytes());
            case REQUEST_SAVE -> {
                scheduler.remove(this);
                active.requestSave();
            }
            case NONE -> scheduler.remove(this);
        }
    }

    private void enqueueIf(boolean due, long unsentBytes, @Nullable Manifest newest) {
        if (!due) {
            scheduler.remove(this);
            return;
        }
        task.requestTick();
        if (isAwaited()) {
            scheduler.enqueue(this, UploadScheduler.Priority.FINAL, unsentBytes);
        } else if (winner || isFinal(newest) || (!position.hasReceived() && task.isInSite(node))) {
            // A ledger names a first state, or a stop, only once another node has it.
            scheduler.enqueue(this, UploadScheduler.Priority.MOVE, unsentBytes);
        } else {
            scheduler.enqueue(this, UploadScheduler.Priority.PERIODIC, unsentBytes);
        }
    }

    private boolean isUploadDue(@Nullable Manifest newest) {
        if (winner) {
            return isAwaited() || !isCopyDeferred();
        }
        return periodicDue || isFinal(newest) || uploadNanos == Timing.NEVER || task.getUploadIntervalNanos() == 0;
    }

    private static boolean isFinal(@Nullable Manifest manifest) {
        return manifest != null && manifest.state.getIsFinal();
    }

    private boolean isBehind(@Nullable Manifest newest) {
        return StateReferences.isNewer(Manifest.findState(newest), findReceived());
    }

    private long measureUnsentBytes(@Nullable Manifest newest) {
        return newest != null && isBehind(newest)
                ? (long) newest.findChangedChunks(findBaseNumber(newest)).cardinality()
                        * ChunkFormat.NOMINAL_CHUNK_BYTES
                : 0;
    }

    private long findBaseNumber(Manifest manifest) {
        return baseRejected ? 0 : manifest.findBaseNumber(findReceived());
    }

    private @Nullable StateReference findReceived() {
        return position.hasReceived() ? position.getReceived() : null;
    }

    private void sendQuery() {
        exchangeNanos = loop.nanoTime();
        task.requestTick();
        scheduler.sendQuery(this, upload != null ? upload.getUnsentBytes() : measureUnsentBytes(task.findNewest()));
    }

    private void endUpload() {
        if (upload != null) {
            upload.end();
            upload = null;
        }
    }
}
