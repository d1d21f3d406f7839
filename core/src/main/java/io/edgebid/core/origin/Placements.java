package io.edgebid.core.origin;

import io.edgebid.core.ledger.TaskCounts;
import io.edgebid.core.model.Checkpoints;
import io.edgebid.core.proto.Answer;
import io.edgebid.core.proto.Attempt;
import io.edgebid.core.proto.MoveCause;
import io.edgebid.core.proto.MoveTarget;
import io.edgebid.core.proto.OpenRequest;
import io.edgebid.core.proto.Outcome;
import io.edgebid.core.proto.OwedMove;
import io.edgebid.core.proto.Placement;
import io.edgebid.core.proto.PlacementPhase;
import io.edgebid.core.proto.PlacementStatus;
import io.edgebid.core.proto.Release;
import io.edgebid.core.proto.SiteMessage;
import io.edgebid.core.proto.Suspend;
import io.edgebid.core.proto.TaskRecord;
import io.edgebid.core.proto.TaskRecordOrBuilder;
import io.edgebid.core.proto.TaskSpec;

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

    /** Returns the spec that the task has, or is owed. */
    public static TaskSpec getDeclaredSpec(TaskRecord task) {
        return task.getOwedMove().hasSpec() ? task.getOwedMove().getSpec() : task.getSpec();
    }

    /** Returns whether the task is owed an update to another spec. */
    static boolean isOwedNewSpec(TaskRecordOrBuilder task) {
        return task.getOwedMove().hasSpec() && !task.getOwedMove().getSpec().equals(task.getSpec());
    }

    /** Returns whether the task is pending, and its recovery tries the owed version first, since that has not failed. */
    public static boolean prefersOwedSpec(TaskRecord task) {
        return !task.hasPlacement()
                && isOwedNewSpec(task)
                && !task.getOwedMove().getPreparationFailed();
    }

    /** Returns the spec that a pending task's recovery tries first. */
    public static TaskSpec getRecoverySpec(TaskRecord task) {
        return prefersOwedSpec(task) ? task.getOwedMove().getSpec() : task.getSpec();
    }

    /** Returns whether the task is owed an update whose request named a site or machine, which a later one lifts. */
    static boolean isOwedPinnedUpdate(TaskRecord task) {
        return task.getOwedMove().hasTarget() && !task.getOwedMove().getTarget().getRecall();
    }

    /** Returns whether a fault delays an update that only one site or machine may take. */
    public static boolean isPinnedUpdateDelayed(TaskRecord task) {
        return isOwedPinnedUpdate(task) && !TaskCounts.isPreparing(task);
    }

    /** Returns the spec under which the task runs at {@code winner}. */
    static TaskSpec getSpecAt(TaskRecordOrBuilder task, Placement winner) {
        return winner.hasSpec() ? winner.getSpec() : task.getSpec();
    }

    /** Returns whether a start at the task's placement completes the move that it is owed. */
    public static boolean completesOwedMove(TaskRecordOrBuilder task, String origin) {
        OwedMove move = task.getOwedMove();
        String site = task.getPlacement().getSite();
        if (move.hasSpec()) {
            return move.getSpec().equals(task.getSpec())
                    && !site.equals(move.getSourceSite())
                    && (!move.hasTarget() || isAtTarget(task.getPlacement(), move.getTarget()));
        }
        return move.getCause() == MoveCause.MOVE_CAUSE_RECALL
                ? site.equals(origin)
                : !site.equals(move.getSourceSite());
    }

    public static boolean isAtTarget(Placement placement, MoveTarget target) {
        return placement.getSite().equals(target.getSite())
                && (!target.hasMachine() || placement.getMachine() == target.getMachine());
    }

    /** Returns whether {@code winner} is for an owed update that a winner has failed to prepare. */
    static boolean isForFailedUpdate(TaskRecordOrBuilder task, Placement winner) {
        return task.getOwedMove().getPreparationFailed()
                && task.getOwedMove().getSpec().equals(winner.getSpec());
    }

    /** {@code refusable} means that the move's request is still open. */
    static SiteMessage.Builder createSuspend(TaskRecord task, boolean refusable) {
        SiteMessage.Builder message =
                createSuspend(toAttempt(task.getSpec().getId(), task.getPlacement()), task.getEpoch());
        message.getSuspendBuilder().setRefusable(refusable);
        return message;
    }

    static SiteMessage.Builder createSuspend(Attempt attempt, long epoch) {
        return SiteMessage.newBuilder()
                .setSuspend(Suspend.newBuilder().setAttempt(attempt).setEpoch(epoch));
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
        return completesCurrentVersion(task, status) && !isOwedNewSpec(task);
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
                && isOwedNewSpec(task)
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

    /** Only a task that has started has a token and an endpoint that a client may use. */
    static Answer.Builder describeWinner(String taskId, Placement winner, boolean started) {
        return Answer.newBuilder()
                .setTaskId(taskId)
                .setOutcome(Outcome.OUTCOME_PLACED)
                .setStarted(started)
                .setSite(winner.getSite())
                .setMachine(winner.getMachine())
                .setFencingToken(started ? winner.getFencingToken() : 0)
                .setEndpoint(started ? winner.getEndpoint() : "")
                .setRttMs(winner.getRttMs());
    }

    /** Returns the request that waits for the task's decided move, or the default instance. */
    static OpenRequest getOpenRequest(TaskRecord task) {
        return task.hasPreparation() ? task.getPreparation().getRequest() : task.getRequest();
    }

    /** The task's current placement, if it has one, becomes its source. */
    static TaskRecord.Builder replacePlacement(TaskRecord.Builder task, Placement placement) {
        if (task.hasPlacement()) {
            task.setSource(task.getPlacement());
        }
        return task.setPlacement(placement);
    }
}
