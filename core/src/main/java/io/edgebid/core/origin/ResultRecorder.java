package io.edgebid.core.origin;

import io.edgebid.core.leader.LeaderContext;
import io.edgebid.core.ledger.TaskTable;
import io.edgebid.core.model.Checkpoints;
import io.edgebid.core.model.FencingToken;
import io.edgebid.core.proto.Checkpoint;
import io.edgebid.core.proto.PlacementStatus;
import io.edgebid.core.proto.Reservation;
import io.edgebid.core.proto.StateVersion;
import io.edgebid.core.proto.TaskRecord;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Stores the states that reach an origin late or through a witness. An epoch identifies their placement, even once that is gone. */
public final class ResultRecorder {
    private final LeaderContext context;
    private final TaskWriter writer;
    private final TaskTable tasks;

    ResultRecorder(LeaderContext context, TaskWriter writer) {
        this.context = context;
        this.writer = writer;
        this.tasks = context.getLedger().getTasks();
    }

    /** Returns whether the status has a newer state from which the task can still continue. Its placement may be gone. */
    public boolean needsState(PlacementStatus status) {
        TaskRecord task = findLiveTask(status);
        if (task == null) {
            return false;
        }
        Checkpoint reported = status.getCheckpoint();
        return status.getEpoch() == task.getEpoch()
                ? Checkpoints.hasNewerState(reported, task.getCheckpoint())
                : Checkpoints.hasNewerLateState(reported, task.getCheckpoint()) && !hasRestarted(task, reported);
    }

    /** A leader of release 0.5.0 may have left a fallback: an earlier blob, for a voter whose disk was slow. */
    public void removeFallback(TaskRecord task) {
        writer.saveTask(task.toBuilder().clearFallbackCheckpoint());
    }

    /** Makes the task's fallback its stored state, unless it has a newer one. */
    public void restoreFallback(String taskId) {
        TaskRecord task = tasks.findById(taskId);
        if (task != null
                && task.hasFallbackCheckpoint()
                && (!Checkpoints.hasState(task.getCheckpoint())
                        || Checkpoints.hasNewerState(task.getFallbackCheckpoint(), task.getCheckpoint()))) {
            writer.saveTask(task.toBuilder()
                    .setCheckpoint(Checkpoints.raiseElapsed(
                            task.getFallbackCheckpoint(), task.getCheckpoint().getElapsedMs())));
        }
    }

    /** Stores the state and the progress, or shows a checkpoint error if the task has lost that state. */
    void recordResults(PlacementStatus status) {
        TaskRecord task = findLiveTask(status);
        if (task == null) {
            return;
        }
        TaskRecord.Builder changed = task.toBuilder();
        boolean placed = task.hasPlacement() && status.getEpoch() == task.getEpoch();
        // Only the attempt of a late result has no id.
        boolean late = !placed || status.getAttempt().getId() == 0;
        // A witness that has lost the state of a stop reports only its versions. Another may still deliver it.
        boolean stopped = !late && Checkpoints.isStopped(status);
        if (needsState(status)) {
            changed.setCheckpoint(Checkpoints.raiseElapsed(
                            status.getCheckpoint(), task.getCheckpoint().getElapsedMs()))
                    .clearStateAwaited();
            if ((!task.hasPlacement() || stopped) && task.getCheckpointError().equals(Checkpoints.LATE_STATE_ERROR)) {
                changed.clearCheckpointError();
            }
        } else if ((late || stopped)
                && Checkpoints.isLoss(status.getCheckpoint(), task.getCheckpoint())
                && recordLoss(changed, status)) {
            changed.setCheckpointError(Checkpoints.LATE_STATE_ERROR);
            markLocalReservation(task);
        }
        if (mayLackFinalState(status, changed.getCheckpoint())) {
            changed.setCheckpointError(Checkpoints.LATE_STATE_ERROR);
        }
        // That error keeps a running task from a move that would lose its state.
        if (task.hasPlacement() && Checkpoints.isTooLarge(task.getCheckpointError())) {
            changed.setCheckpointError(task.getCheckpointError());
        }
        if (placed) {
            changed.setPlacement(ReportedStatus.mergeProgress(task.getPlacement(), status, changed.getCheckpoint()));
        }
        if (!changed.build().equals(task)) {
            writer.saveTask(changed);
        }
    }

    /** Returns false for a late result whose loss has been reported, which a restored host sends again. */
    private boolean recordLoss(TaskRecord.Builder task, PlacementStatus status) {
        long fencingToken = Checkpoints.getVersion(status.getCheckpoint()).getFencingToken();
        if (status.getAttempt().getId() != 0 || fencingToken == 0) {
            return true;
        }
        List<Long> tokens = List.copyOf(task.getLostStateFencingTokensList());
        if (tokens.contains(fencingToken)) {
            return false;
        }
        // It covers as many executions as a checkpoint's versions do. An earlier loss is reported again.
        int firstIndex = Math.max(0, tokens.size() + 1 - Checkpoints.MAX_VERSION_COUNT);
        task.clearLostStateFencingTokens()
                .addAllLostStateFencingTokens(tokens.subList(firstIndex, tokens.size()))
                .addLostStateFencingTokens(fencingToken);
        return true;
    }

    /** Shows a checkpoint error if the execution of {@code status} was confirmed before the stored or awaited state arrived. */
    static void checkStart(TaskRecord.Builder task, PlacementStatus status) {
        StateVersion stored = Checkpoints.getVersion(task.getCheckpoint());
        if (task.getStateAwaited()
                || (stored.getFencingToken() < status.getFencingToken()
                        && stored.getElapsedMs() > status.getCheckpoint().getElapsedMs())) {
            task.setCheckpointError(Checkpoints.LATE_STATE_ERROR).clearStateAwaited();
        }
    }

    /** Shows a checkpoint error if an update continues without the final state of the completion in {@code status}. */
    static void checkCompletion(TaskRecord.Builder task, PlacementStatus status) {
        Checkpoint last = Checkpoints.merge(task.getCheckpoint(), status.getCheckpoint());
        StateVersion version = Checkpoints.getVersion(last);
        boolean lost = (version.getFencingToken() == status.getFencingToken()
                        && last.getVersionsCount() > 0
                        && !version.getIsFinal())
                || mayLackFinalState(status, last)
                || Checkpoints.isLoss(status.getCheckpoint(), last);
        if (lost && task.getCheckpointError().isEmpty()) {
            task.setCheckpointError(Checkpoints.LATE_STATE_ERROR);
        }
    }

    /** A task may report its only state as it exits. */
    private static boolean mayLackFinalState(PlacementStatus completion, Checkpoint stored) {
        StateVersion version = Checkpoints.getVersion(stored);
        return completion.getExitUnknown()
                && (version.getFencingToken() < completion.getFencingToken()
                        || (version.getFencingToken() == completion.getFencingToken() && !version.getIsFinal()));
    }

    /** Also true if {@link #checkStart} could not tell a start without {@code late} from one with it. */
    private static boolean hasRestarted(TaskRecord task, Checkpoint late) {
        return task.hasPlacement()
                && (FencingToken.getEpoch(task.getPlacement().getFencingToken()) == task.getEpoch()
                        || Checkpoints.getVersion(late).getElapsedMs()
                                <= task.getCheckpoint().getElapsedMs());
    }

    /** A site sends itself no renewals, so only a change of the reservation's error clears that of the task. */
    private void markLocalReservation(TaskRecord task) {
        Reservation reservation = context.getLedger()
                .getReservations()
                .findByAttempt(
                        context.getSiteId(), Placements.toAttempt(task.getSpec().getId(), task.getPlacement()));
        if (context.isLocal(task.getPlacement().getSite())
                && reservation != null
                && reservation.hasCheckpointError()
                && reservation.getCheckpointError().isEmpty()) {
            context.writeReservation(reservation.toBuilder().setCheckpointError(Checkpoints.LATE_STATE_ERROR));
        }
    }

    private @Nullable TaskRecord findLiveTask(PlacementStatus status) {
        TaskRecord task = tasks.findById(status.getAttempt().getTaskId());
        return task != null
                        && !TaskTable.hasEnded(task)
                        && status.getEpoch() != 0
                        && Placements.describesTask(task, status)
                        && status.getEpoch() <= task.getEpoch()
                ? task
                : null;
    }
}
