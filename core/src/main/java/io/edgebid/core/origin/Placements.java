package io.edgebid.core.origin;

import io.edgebid.core.leader.LeaderContext;
import io.edgebid.core.ledger.Ledger;
import io.edgebid.core.ledger.TaskCounts;
import io.edgebid.core.model.Checkpoints;
import io.edgebid.core.proto.Attempt;
import io.edgebid.core.proto.Checkpoint;
import io.edgebid.core.proto.Placement;
import io.edgebid.core.proto.PlacementPhase;
import io.edgebid.core.proto.PlacementStatus;
import io.edgebid.core.proto.Release;
import io.edgebid.core.proto.Reservation;
import io.edgebid.core.proto.SiteMessage;
import io.edgebid.core.proto.TaskRecord;
import io.edgebid.core.proto.TaskRecordOrBuilder;
import io.edgebid.core.proto.TaskSpec;
import java.util.stream.Stream;

/** Messages and views derived from a task's placement. */
public final class Placements {
    private Placements() {}

    static Attempt toAttempt(String taskId, Placement placement) {
        return Attempt.newBuilder()
                .setTaskId(taskId)
                .setId(placement.getAttemptId())
                .setHoldId(placement.getHoldId())
                .build();
    }

    public static boolean matches(Placement placement, String site, Attempt attempt) {
        return placement.getSite().equals(site)
                && placement.getAttemptId() == attempt.getId()
                && placement.getHoldId() == attempt.getHoldId();
    }

    /** Returns whether the attempt is the task's placement, its source or its winner. */
    static boolean isNamedBy(TaskRecord task, String site, Attempt attempt) {
        return Stream.of(
                        task.getPlacement(),
                        task.getSource(),
                        task.getPreparation().getWinner(),
                        task.getUndecidedMove().getWinner())
                .anyMatch(placement -> matches(placement, site, attempt));
    }

    /** Returns the spec that the task has, or that its pending update has. */
    public static TaskSpec getDeclaredSpec(TaskRecord task) {
        return task.getPendingMove().hasSpec() ? task.getPendingMove().getSpec() : task.getSpec();
    }

    /** Returns whether the task has a pending update to another spec. */
    static boolean hasPendingUpdate(TaskRecordOrBuilder task) {
        return task.getPendingMove().hasSpec()
                && !task.getPendingMove().getSpec().equals(task.getSpec());
    }

    /** Returns the spec that a pending task's recovery tries first. */
    public static TaskSpec getRecoverySpec(TaskRecord task) {
        return task.hasPlacement() || task.getPendingMove().getPreparationFailed()
                ? task.getSpec()
                : getDeclaredSpec(task);
    }

    /** Returns whether a fault delays an update whose request has named a site or a machine. */
    public static boolean isPinnedUpdateDelayed(TaskRecord task) {
        return task.getPendingMove().hasTarget()
                && !task.getPendingMove().getTarget().getRecall()
                && !TaskCounts.isPreparing(task);
    }

    /** For an attempt that cannot be running. If the message is lost, a hold expires and a commitment is reported again. */
    static SiteMessage.Builder createRelease(Attempt attempt) {
        return SiteMessage.newBuilder().setRelease(Release.newBuilder().setAttempt(attempt));
    }

    /** As {@link #createRelease}, for a task that has not ended. Its host keeps a completion that the origin has missed. */
    static SiteMessage.Builder createActiveRelease(Attempt attempt) {
        return SiteMessage.newBuilder()
                .setRelease(Release.newBuilder().setAttempt(attempt).setTaskActive(true));
    }

    /** Returns whether the task has completed, although its execution may still be exiting. */
    public static boolean isCompletion(PlacementStatus status) {
        return status.getCompleted() || status.getPhase() == PlacementPhase.PLACEMENT_PHASE_COMPLETED;
    }

    /** Returns whether the status reports a completion that ends the task, so that nothing continues from its state. */
    public static boolean isEndedBy(TaskRecord task, String site, PlacementStatus status) {
        return matches(task.getPlacement(), site, status.getAttempt())
                ? status.getPhase() == PlacementPhase.PLACEMENT_PHASE_COMPLETED
                        && !continuesAfterCompletion(task, status)
                : isEndedByLateStatus(task, status);
    }

    /** Returns whether the status of an earlier placement reports the completion of the task's last version. */
    static boolean isEndedByLateStatus(TaskRecord task, PlacementStatus status) {
        return completesCurrentVersion(task, status) && !hasPendingUpdate(task);
    }

    static boolean completesCurrentVersion(TaskRecord task, PlacementStatus status) {
        return isCompletion(status) && describesTask(task, status) && status.getEpoch() >= task.getSpecEpoch();
    }

    /** Returns false for the status of an earlier task with the same id, or of a later one that a restore has forgotten. */
    static boolean describesTask(TaskRecord task, PlacementStatus status) {
        return status.getEpoch() >= task.getFirstEpoch()
                && (status.getFirstEpoch() == 0 || status.getFirstEpoch() == task.getFirstEpoch());
    }

    /** Returns whether an acknowledged later version continues from the checkpoint of the completion in {@code status}. */
    static boolean continuesAfterCompletion(TaskRecord task, PlacementStatus status) {
        return !task.hasRequest()
                && hasPendingUpdate(task)
                && status.getCheckpoint().getElapsedMs() < getDeclaredSpec(task).getDurationMs();
    }

    /** Returns the status that the host would have sent once the completed task's execution had exited. */
    static PlacementStatus describeCompletion(TaskRecord task) {
        Placement placement = task.getPlacement();
        return PlacementStatus.newBuilder()
                .setAttempt(toAttempt(task.getSpec().getId(), placement))
                .setEpoch(task.getEpoch())
                .setPhase(PlacementPhase.PLACEMENT_PHASE_COMPLETED)
                .setMachine(placement.getMachine())
                .setFencingToken(placement.getFencingToken())
                .setCheckpoint(Checkpoints.raiseElapsed(task.getCheckpoint(), placement.getRunningTimeMs()))
                .build();
    }

    /** Returns the task's checkpoint, or the stored state that its reservation alone names while it runs at its origin. */
    public static Checkpoint findLatestCheckpoint(LeaderContext context, TaskRecord task) {
        return findLatestCheckpoint(context.getLedger(), context.getSiteId(), task);
    }

    /** Returns the size of the task's state in the state store, also before a ledger names it, or 0. */
    static long findStoredBytes(LeaderContext context, TaskRecord task) {
        Checkpoint latest = findLatestCheckpoint(context, task);
        return latest.hasStored()
                ? latest.getStored().getState().getSizeBytes()
                : task.getPlacement().getFirstStateBytes();
    }

    /** As {@link #findLatestCheckpoint(LeaderContext, TaskRecord)}, for any replica of the ledger of {@code origin}. */
    public static Checkpoint findLatestCheckpoint(Ledger ledger, String origin, TaskRecord task) {
        Reservation local = origin.equals(task.getPlacement().getSite())
                ? ledger.getReservations().findByHoldId(task.getPlacement().getHoldId())
                : null;
        return local != null
                        && local.getCheckpoint().hasStored()
                        && Checkpoints.hasNewerState(local.getCheckpoint(), task.getCheckpoint())
                ? local.getCheckpoint()
                : task.getCheckpoint();
    }
}
