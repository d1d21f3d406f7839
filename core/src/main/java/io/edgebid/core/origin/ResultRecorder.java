package io.edgebid.core.origin;

import io.edgebid.core.leader.LeaderContext;
import io.edgebid.core.ledger.TaskTable;
import io.edgebid.core.model.Checkpoints;
import io.edgebid.core.model.Formats;
import io.edgebid.core.proto.Checkpoint;
import io.edgebid.core.proto.Placement;
import io.edgebid.core.proto.PlacementPhase;
import io.edgebid.core.proto.PlacementStatus;
import io.edgebid.core.proto.Reservation;
import io.edgebid.core.proto.TaskRecord;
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

    /** Returns whether the status has a newer state of the task's latest epoch, whose placement may be gone. */
    public boolean needsState(PlacementStatus status) {
        TaskRecord task = findLatestTask(status);
        return task != null && Checkpoints.hasNewerState(status.getCheckpoint(), task.getCheckpoint());
    }

    /** Stores the state and the progress of the task's latest epoch. */
    void recordResults(PlacementStatus status) {
        TaskRecord task = findLatestTask(status);
        if (task == null) {
            recordLostState(status);
            return;
        }
        TaskRecord.Builder changed = task.toBuilder();
        if (needsState(status)) {
            changed.setCheckpoint(status.getCheckpoint());
        }
        if (task.hasPlacement()) {
            changed.setPlacement(mergeProgress(task.getPlacement(), status, changed.getCheckpoint()));
        }
        if (!changed.build().equals(task)) {
            writer.saveTask(changed);
        }
    }

    /** Shows a checkpoint error if a host's late state comes after the task has restarted from a much older one. */
    public void recordLostState(PlacementStatus status) {
        TaskRecord task = tasks.findById(status.getAttempt().getTaskId());
        // Only a late result, whose attempt has no id, uses this phase for a planned stop alone.
        boolean plannedStop =
                status.getAttempt().getId() == 0 && status.getPhase() == PlacementPhase.PLACEMENT_PHASE_SUSPENDED;
        if (task != null
                && !TaskTable.hasEnded(task)
                && status.getEpoch() >= task.getFirstEpoch()
                && status.getEpoch() < task.getEpoch()
                && Checkpoints.isLoss(status.getCheckpoint(), plannedStop, task.getCheckpoint())) {
            writer.saveTask(task.toBuilder().setCheckpointError(Checkpoints.LATE_STATE_ERROR));
            markLocalReservation(task);
        }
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

    private @Nullable TaskRecord findLatestTask(PlacementStatus status) {
        TaskRecord task = tasks.findById(status.getAttempt().getTaskId());
        return task != null
                        && !TaskTable.hasEnded(task)
                        && status.getEpoch() != 0
                        && status.getEpoch() == task.getEpoch()
                ? task
                : null;
    }

    Placement mergeProgress(Placement placement, PlacementStatus status, Checkpoint stored) {
        return context.getLedger().hasFormat(Formats.RELEASE_0_5)
                ? ReportedStatus.mergeProgress(placement, status, stored)
                : placement;
    }
}
