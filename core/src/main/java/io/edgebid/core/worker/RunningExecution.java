package io.edgebid.core.worker;

import com.google.protobuf.ByteString;
import io.edgebid.core.model.Checkpoints;
import io.edgebid.core.model.ExecutionDigests;
import io.edgebid.core.model.Timing;
import io.edgebid.core.proto.Assignment;
import io.edgebid.core.proto.BlobReference;
import io.edgebid.core.proto.Checkpoint;
import io.edgebid.core.proto.ExecutionPhase;
import io.edgebid.core.proto.ExecutionStatus;
import io.edgebid.core.proto.StopReason;
import io.edgebid.core.state.StateStore;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** A worker's state for an execution that has started and not yet ended. */
final class RunningExecution {
    /** A longer gap between steps was a pause, which does not count as running time. */
    private static final long MAX_STEP_DURATION = 2 * Timing.TICK_INTERVAL;
    /** Every second heartbeat. This limits the ledger writes that a task can cause. */
    private static final long CHECKPOINT_INTERVAL = 2 * Timing.WORKER_HEARTBEAT_INTERVAL - Timing.TICK_INTERVAL;

    private static final String INTERRUPTED_STOP_ERROR =
            "its lease ended before it had stopped, so any work after its last checkpoint is lost";

    final Assignment assignment;
    final TaskExecutor.Execution execution;
    final HeldLeases.@Nullable SiteLease siteLease;
    /** Set once the worker has asked the execution to end. */
    @Nullable
    StopReason stopReason;
    /** A cancellation can follow a stop for another reason. */
    boolean cancelled;

    private final CheckpointWriter checkpoints;
    private final RunningTime runningTime;
    /** What the task lost when it started, or empty. It shows until the task's next checkpoint. */
    private final String initialLoss;

    private boolean awaitingTurn;
    private boolean announcedAfterKill;
    private long stepNanos;
    /** As of {@link #stepNanos}. The step in which a process becomes ready is not running time. */
    private boolean wasWorking;

    private long checkpointNanos;
    private long revision;
    private boolean ended;
    private boolean killed;
    private boolean killedWhileStopping;
    private boolean completionTaken;
    private boolean hasBeenReady;
    private boolean described;
    private long reportedElapsedMs;
    private long reportedHash;
    /** Of the newest state in a status, and the running time with which that was first reported. */
    private long stateHash;

    private long stateElapsedMs;
    /** {@link #reportedHash} as of the latest heartbeat that listed this execution. */
    private long listedHash;

    private long requestId;
    private long answeredRequestId;
    /** The executor's reply to {@link #requestId}, until it is written. */
    private @Nullable ByteString requestedState;
    /** The state when a lease ended the execution. A model server can still answer its stop with another. */
    private @Nullable ByteString stateAtLeaseEnd;
    /** That of {@link #describeEnd}. */
    private @Nullable Checkpoint endCheckpoint;
    /** The progress that {@link #revision} stands for. */
    private TaskExecutor.Progress revisedProgress;

    private long revisedFirstStateBytes;

    RunningExecution(
            Assignment assignment,
            TaskExecutor.Execution execution,
            HeldLeases.@Nullable SiteLease siteLease,
            RunningTime runningTime,
            CheckpointWriter checkpoints,
            String initialLoss,
            long nowNanos) {
        this.initialLoss = initialLoss;
        this.checkpoints = checkpoints;
        this.assignment = assignment;
        this.execution = execution;
        this.siteLease = siteLease;
        this.runningTime = runningTime;
        this.stepNanos = nowNanos;
        this.wasWorking = execution.isWorking();
        this.checkpointNanos = nowNanos;
        this.revisedProgress = getProgress();
    }

    void advance(long nowNanos, long expiryNanos) {
        if (!isKilled() && !ended) {
            if (wasWorking && execution.isWorking()) {
                runningTime.addTime(Math.min(nowNanos - stepNanos, MAX_STEP_DURATION));
            }
            stepNanos = nowNanos;
            execution.advance(nowNanos, expiryNanos);
            wasWorking = execution.isWorking();
        }
        saveAnnouncedState();
    }

    /** Returns whether the execution has ended, and only its last state is still being written. */
    boolean hasEnded() {
        return ended;
    }

    /**
     * Keeps a ready execution working until the rest of its state can be sent to its winner at once. Returns false if it has no
     * such state. Otherwise {@code onTurn} runs then, and a repeated call does nothing.
     */
    boolean awaitTurn(LongSupplier clock, Runnable onTurn) {
        if (stopReason != null
                || !checkpoints.usesStore()
                || getProgress().phase() != ExecutionPhase.EXECUTION_PHASE_READY) {
            return false;
        }
        if (!awaitingTurn) {
            awaitingTurn = true;
            checkpoints.startCutover(new StateStore.MovingTask() {
                @Override
                public void requestSave() {
                    if (stopReason == null && !ended) {
                        saveForCutover(clock.getAsLong());
                    }
                }

                @Override
                public void requestStop() {
                    onTurn.run();
                }
            });
        }
        return true;
    }

    private void saveForCutover(long nowNanos) {
        execution.requestCheckpoint(nowNanos, takenNanos -> {
            saveAnnouncedState();
            checkpoints.saveForCutover(getProgress().state(), takenNanos);
        });
    }

    private void saveAnnouncedState() {
        TaskExecutor.AnnouncedState announced = execution.takeAnnouncedState();
        if (announced != null) {
            announcedAfterKill = killed;
            checkpoints.takeFile(announced);
        }
    }

    boolean isKilled() {
        return killed;
    }

    /** Ends the execution because a lease is over. A task that has completed stays so. */
    void kill() {
        killed = true;
        // It is no longer ready, although its executor may take long to see the exit.
        revision++;
        if (hasCompleted()) {
            stopReason = StopReason.STOP_REASON_COMPLETED;
        } else if (stopReason == null) {
            stopReason = StopReason.STOP_REASON_LEASE_EXPIRED;
            stateAtLeaseEnd = getProgress().state();
        } else {
            killedWhileStopping = !cancelled && !execution.getProgress().hasEnded();
        }
        execution.kill();
    }

    /** Returns true once, when the task has completed, although its process may still be exiting. */
    boolean takeCompletion() {
        boolean first = !completionTaken && hasCompleted();
        completionTaken |= first;
        return first;
    }

    boolean isComplete() {
        return runningTime.getElapsedMs() >= assignment.getSpec().getDurationMs();
    }

    /** Returns whether the next status would have a new revision, or be its first, or the first after it became ready. */
    boolean hasChanged() {
        TaskExecutor.Progress progress = getProgress();
        return !described
                || isNewRevision(progress)
                || isFirstReadiness(progress)
                || (!completionTaken && hasCompleted());
    }

    /** Returns true once, when the execution is first ready. */
    boolean takeFirstReadiness() {
        boolean first = isFirstReadiness(execution.getProgress());
        hasBeenReady |= first;
        return first;
    }

    @Nullable
    BlobReference getBlob() {
        return checkpoints.getBlob();
    }

    /** Returns whether a leader that has this execution's latest status needs another with the next heartbeat. */
    private boolean isHeartbeatDue() {
        long elapsedMs = runningTime.getElapsedMs();
        return !described
                || reportedHash != listedHash
                || stopReason != null
                || completionTaken
                // A new state has the running time too.
                || (Checkpoints.countRunningTimeIntervals(elapsedMs - stateElapsedMs) > 0
                        && Checkpoints.countRunningTimeIntervals(elapsedMs)
                                > Checkpoints.countRunningTimeIntervals(reportedElapsedMs));
    }

    /** Returns this execution's part of the {@linkplain ExecutionDigests digest}. */
    long getReportedHash() {
        return reportedHash;
    }

    private void offerState(int executionCount, long nowNanos) {
        if (!ended) {
            checkpoints.offerState(getProgress().state(), executionCount, nowNanos);
            if (hasBeenReady) {
                checkpoints.refreshHolders();
            }
        }
    }

    /**
     * Returns null if the leader needs no status. Only a heartbeat takes the periodic checkpoint, since it replaces any status that
     * has not been sent.
     *
     * @param digestMatched the leader has had every earlier status and state
     * @param required the status is listed even if it is unchanged
     */
    @Nullable
    ExecutionStatus describeForHeartbeat(int executionCount, boolean digestMatched, boolean required, long nowNanos) {
        boolean checkpointDue = nowNanos - checkpointNanos >= CHECKPOINT_INTERVAL;
        if (checkpointDue) {
            checkpointNanos = nowNanos;
            offerState(executionCount, nowNanos);
        }
        // The leader copies a blob only for as long as statuses name it.
        boolean withState =
                checkpoints.hasUnreportedState() || (checkpointDue && (!digestMatched || getBlob() != null));
        if (digestMatched && !required && !withState && !isHeartbeatDue()) {
            return null;
        }
        ExecutionStatus status = describeProgress(withState);
        listedHash = reportedHash;
        return status;
    }

    /** {@code onTaken} gets the time once {@link #describeCheckpoint} is worth calling. A repeated id takes no new state. */
    void requestCheckpoint(long id, long nowNanos, LongConsumer onTaken) {
        if (id == answeredRequestId) {
            onTaken.accept(nowNanos);
        } else if (id != requestId) {
            requestId = id;
            requestedState = null;
            execution.requestCheckpoint(nowNanos, takenNanos -> {
                if (id == requestId) {
                    saveAnnouncedState();
                    requestedState = getProgress().state();
                    onTaken.accept(takenNanos);
                }
            });
        }
    }

    /** Returns a status with the newest written state, and writes the requested one if that is not it yet. */
    ExecutionStatus describeCheckpoint(long nowNanos) {
        if (requestedState != null && !ended && checkpoints.takeState(requestedState, nowNanos)) {
            requestedState = null;
            answeredRequestId = requestId;
        }
        return describeProgress(/* withState= */ true);
    }

    ExecutionStatus describeProgress(boolean withState) {
        described = true;
        TaskExecutor.Progress progress = getProgress();
        if (isNewRevision(progress)) {
            revisedProgress = progress;
            revisedFirstStateBytes = checkpoints.getLateFirstStateBytes();
            revision++;
        }
        ExecutionStatus status = createStatus(progress, revision)
                .setPhase(killed || progress.hasEnded() ? ExecutionPhase.EXECUTION_PHASE_STARTED : progress.phase())
                .setCheckpoint(withState ? createRunningCheckpoint() : runningTime.createCheckpoint(ByteString.EMPTY))
                .setCheckpointRequestId(withState ? answeredRequestId : 0)
                .setEndpoint(progress.endpoint())
                .setRestoreMs(execution.getRestoreMs())
                .setFirstStateBytes(revisedFirstStateBytes)
                .setCompleted(hasCompleted())
                .setNotReadyReason(progress.notReadyReason())
                .build();
        reportedElapsedMs = status.getCheckpoint().getElapsedMs();
        long newStateHash = ExecutionDigests.computeStateHash(status, stateHash);
        if (newStateHash != stateHash) {
            stateHash = newStateHash;
            stateElapsedMs = reportedElapsedMs;
        }
        reportedHash = ExecutionDigests.computeHash(status, stateHash);
        return status;
    }

    /** The cost of a restore travels with the state, so the origin of a guest has it too. */
    private Checkpoint createRunningCheckpoint() {
        Checkpoint checkpoint = checkpoints.createCheckpoint();
        // The store's flag also says that no ledger would drop the field.
        return execution.getRestoreMs() > 0 && assignment.getStateStore() && Checkpoints.hasState(checkpoint)
                ? checkpoint.toBuilder().setRestoreMs(execution.getRestoreMs()).build()
                : checkpoint;
    }

    /** Returns null until the execution has ended and its last state, if another may continue from it, is written. */
    @Nullable
    ExecutionStatus describeEnd(long nowNanos) {
        TaskExecutor.Progress progress = getProgress();
        ended = progress.hasEnded();
        if (!ended) {
            return null;
        }
        boolean completed = stopReason == StopReason.STOP_REASON_COMPLETED
                || progress.phase() == ExecutionPhase.EXECUTION_PHASE_COMPLETED;
        ExecutionStatus.Builder status = createStatus(progress, revision + 1);
        saveAnnouncedState();
        boolean inline = progress.state().size() <= Checkpoints.MAX_INLINE_BYTES && !checkpoints.usesStore();
        if (cancelled || (completed && inline)) {
            // It needs no blob, so it waits for none. An update may continue from the large state of a completion.
            status.setCheckpoint(runningTime.createCheckpoint(inline ? progress.state() : ByteString.EMPTY));
        } else if (checkpoints.takeFinalState(progress.state(), /* awaitCopy= */ !killed, nowNanos)) {
            status.setCheckpoint(checkpoints.createCheckpoint());
        } else {
            return null;
        }
        checkpoints.close();
        status.setCheckpointError(describeCheckpointError(getProgress()));
        if (hasEndedInOrder(progress)) {
            status.setCheckpoint(Checkpoints.markFinal(status.getCheckpoint()));
        }
        endCheckpoint = status.getCheckpoint();
        if (completed) {
            status.setPhase(ExecutionPhase.EXECUTION_PHASE_COMPLETED)
                    .setAssignment(assignment.toBuilder().clearCheckpoint());
        } else if (stopReason == null && !execution.isInterrupted()) {
            status.setPhase(ExecutionPhase.EXECUTION_PHASE_FAILED)
                    .setFailure(progress.failure())
                    .setServerFailed(execution.hasServerFailed());
        } else {
            status.setPhase(ExecutionPhase.EXECUTION_PHASE_STOPPED);
        }
        return status.build();
    }

    /** Returns what {@link SavedExecutions} keeps, which has the state itself instead of a blob. */
    ExecutionStatus describeForDisk() {
        TaskExecutor.Progress progress = getProgress();
        return ExecutionStatus.newBuilder()
                .setExecutionId(assignment.getExecutionId())
                .setCompleted(hasCompleted())
                .setAssignment(assignment.toBuilder().clearCheckpoint())
                .setCheckpoint(describeStateForDisk(progress.state()))
                .setCheckpointError(describeCheckpointError(progress))
                .build();
    }

    /** Returns true once, if the last state is saved here and still waits for a copy. {@link #describeForDisk} then has it. */
    boolean takeUncopiedEnd() {
        Checkpoint local = ended && endCheckpoint == null ? checkpoints.createLocalCheckpoint() : null;
        if (local != null) {
            endCheckpoint = hasEndedInOrder(getProgress()) ? Checkpoints.markFinal(local) : local;
        }
        return local != null;
    }

    private boolean hasEndedInOrder(TaskExecutor.Progress progress) {
        boolean answeredStop = stateAtLeaseEnd != null
                && (execution.hasAcknowledgedStop() || !stateAtLeaseEnd.equals(progress.state()) || announcedAfterKill);
        return answeredStop
                || (!killed && (stopReason != null || progress.phase() == ExecutionPhase.EXECUTION_PHASE_COMPLETED));
    }

    private Checkpoint describeStateForDisk(ByteString state) {
        if (checkpoints.usesStore()) {
            return endCheckpoint == null ? checkpoints.createCheckpoint() : endCheckpoint;
        }
        // One state must not get two versions.
        return endCheckpoint == null
                ? runningTime.createCheckpoint(state)
                : endCheckpoint.toBuilder().clearBlob().setState(state).build();
    }

    private boolean hasCompleted() {
        return stopReason == StopReason.STOP_REASON_COMPLETED
                || execution.hasCompleted()
                || execution.getProgress().phase() == ExecutionPhase.EXECUTION_PHASE_COMPLETED;
    }

    private String describeCheckpointError(TaskExecutor.Progress progress) {
        return killedWhileStopping && progress.checkpointError().isEmpty()
                ? INTERRUPTED_STOP_ERROR
                : progress.checkpointError();
    }

    private TaskExecutor.Progress getProgress() {
        TaskExecutor.Progress progress = checkpoints.limitState(execution.getProgress());
        if (!progress.checkpointError().isEmpty()) {
            return progress;
        }
        String error =
                initialLoss.isEmpty() || checkpoints.hasOwnCheckpoint() ? checkpoints.describeError() : initialLoss;
        return error.isEmpty() ? progress : progress.withCheckpointError(error);
    }

    private ExecutionStatus.Builder createStatus(TaskExecutor.Progress progress, long statusRevision) {
        return ExecutionStatus.newBuilder()
                .setExecutionId(assignment.getExecutionId())
                .setRevision(statusRevision)
                .addAllSlots(progress.slots())
                .setCheckpointError(describeCheckpointError(progress));
    }

    private boolean isFirstReadiness(TaskExecutor.Progress progress) {
        return !hasBeenReady && !isKilled() && progress.phase() == ExecutionPhase.EXECUTION_PHASE_READY;
    }

    private boolean isNewRevision(TaskExecutor.Progress progress) {
        return progress.phase() != revisedProgress.phase()
                || checkpoints.getLateFirstStateBytes() != revisedFirstStateBytes
                || !progress.endpoint().equals(revisedProgress.endpoint())
                || !progress.notReadyReason().equals(revisedProgress.notReadyReason())
                || !progress.checkpointError().equals(revisedProgress.checkpointError());
    }
}
