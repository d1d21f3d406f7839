package io.edgebid.core.origin;

import static java.util.Objects.requireNonNullElse;

import io.edgebid.core.leader.LeaderContext;
import io.edgebid.core.ledger.TaskCounts;
import io.edgebid.core.ledger.TaskTable;
import io.edgebid.core.model.Checkpoints;
import io.edgebid.core.model.Cutovers;
import io.edgebid.core.model.NotReadyReasons;
import io.edgebid.core.model.Replies;
import io.edgebid.core.model.Timing;
import io.edgebid.core.negotiation.Demand;
import io.edgebid.core.origin.MoveState.Suspending;
import io.edgebid.core.proto.ClientReply;
import io.edgebid.core.proto.MoveCause;
import io.edgebid.core.proto.MoveTarget;
import io.edgebid.core.proto.OpenRequest;
import io.edgebid.core.proto.OwedMove;
import io.edgebid.core.proto.Placement;
import io.edgebid.core.proto.RefusalReason;
import io.edgebid.core.proto.RequestClass;
import io.edgebid.core.proto.TaskRecord;
import io.edgebid.core.proto.TaskSpec;
import io.edgebid.core.proto.TaskState;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Decides whether a request for an existing task starts a move, needs none, or is refused. */
public final class MoveRequests {
    private final LeaderContext context;
    private final MoveCoordinator coordinator;
    private final MoveTable moves;
    private final Suspensions suspensions;
    private final Origin origin;
    private final RequestTable requests;

    MoveRequests(
            LeaderContext context,
            MoveCoordinator coordinator,
            MoveTable moves,
            Suspensions suspensions,
            Origin origin,
            RequestTable requests) {
        this.context = context;
        this.coordinator = coordinator;
        this.moves = moves;
        this.suspensions = suspensions;
        this.origin = origin;
        this.requests = requests;
    }

    /** Moves a task off the site where it runs: to any other for an offload, and to this one for a recall. */
    public void moveTask(
            TaskRecord task, MoveCause cause, OpenRequest request, long firstSentNanos, long cutoverNanos) {
        if (refuseIfExpired(task, cause, request, firstSentNanos)) {
            return;
        }
        if (request.getRequestClass() == RequestClass.REQUEST_CLASS_SHED
                && !context.isLocal(task.getPlacement().getSite())) {
            // The task has left since the shed was planned, and an offload could bring it back.
            moves.refuse(
                    coordinator.createMove(task, cause, request, firstSentNanos),
                    TaskTable.hasEnded(task)
                            ? RefusalReason.REFUSAL_REASON_TASK_ENDED
                            : RefusalReason.REFUSAL_REASON_TASK_BUSY,
                    List.of());
            return;
        }
        // Its answer would replace the update that is owed.
        boolean updating = task.getOwedMove().hasSpec();
        if (!updating) {
            endUnrequestedMove(task);
        }
        Move move = coordinator.createMove(task, cause, request, firstSentNanos);
        move.cutoverNanos = cutoverNanos;
        boolean inPlace = task.getPlacement().getSite().equals(move.demand.targetSite());
        RefusalReason reason = findRefusalReason(move, task, inPlace);
        if (reason != null || updating || (cause == MoveCause.MOVE_CAUSE_OFFLOAD && isAwaitingOwedStart(task))) {
            moves.refuse(move, requireNonNullElse(reason, RefusalReason.REFUSAL_REASON_TASK_BUSY), List.of());
        } else if (!inPlace) {
            startOffloadOrRecall(move, task);
        } else if (isRunning(task)) {
            origin.answerInPlace(dropWinner(task), request);
        } else {
            moves.refuse(move, RefusalReason.REFUSAL_REASON_TASK_BUSY, List.of());
        }
    }

    /**
     * Changes a task that has not ended to {@code spec}, by a move that may stay at its site.
     *
     * @param target where it must start; null if the request names no site or machine
     */
    public void updateTask(
            TaskRecord task, TaskSpec spec, @Nullable MoveTarget target, OpenRequest request, long firstSentNanos) {
        if (refuseIfExpired(task, MoveCause.MOVE_CAUSE_UPDATE, request, firstSentNanos)) {
            return;
        }
        OwedMove owed = task.getOwedMove();
        OwedMove location = describeLocation(owed, target);
        boolean atTarget = location.hasTarget()
                ? Placements.isAtTarget(task.getPlacement(), location.getTarget())
                : !task.getPlacement().getSite().equals(location.getSourceSite());
        boolean repeated = spec.equals(Placements.getDeclaredSpec(task))
                && (target == null
                        ? !Placements.isPinnedUpdateDelayed(task)
                        : (owed.hasSpec()
                                ? owed.getTarget().toBuilder()
                                        .clearRecall()
                                        .build()
                                        .equals(target)
                                : atTarget));
        // An update takes over an owed offload or recall only after a failure, which the update may repair.
        boolean blocked =
                (owed.getCause() == MoveCause.MOVE_CAUSE_OFFLOAD || owed.getCause() == MoveCause.MOVE_CAUSE_RECALL)
                        && owed.getPreparing();
        boolean inPlace = spec.equals(task.getSpec()) && atTarget && isRunning(task);
        if (!repeated && !blocked) {
            endUnrequestedMove(task);
        }
        Move move = coordinator.createMove(
                task.toBuilder()
                        .setSpec(spec)
                        .setOwedMove(location)
                        .clearFailures()
                        .build(),
                MoveCause.MOVE_CAUSE_UPDATE,
                location.hasTarget()
                        ? request.toBuilder().setTarget(location.getTarget()).build()
                        : request,
                firstSentNanos);
        move.cutoverNanos = firstSentNanos + Cutovers.getDefaultMaxPreparation(MoveCause.MOVE_CAUSE_UPDATE);
        RefusalReason reason =
                blocked ? RefusalReason.REFUSAL_REASON_TASK_BUSY : findRefusalReason(move, task, inPlace);
        if (repeated) {
            answerUnchanged(task, target, request);
        } else if (reason != null) {
            moves.refuse(move, reason, List.of());
        } else if (inPlace) {
            origin.answerInPlace(dropWinner(task), request);
        } else if (!owed.hasSpec() && isRetryingWinner(task)) {
            // Retries would otherwise keep the room from the update that repairs the task.
            replaceWinner(move, task);
        } else {
            coordinator.start(move);
        }
    }

    /** Its client has given up, so it must not replace a move that a later request has been promised. */
    private boolean refuseIfExpired(TaskRecord task, MoveCause cause, OpenRequest request, long firstSentNanos) {
        boolean expired = context.getAge(firstSentNanos) >= Timing.REQUEST_TIMEOUT;
        if (expired) {
            moves.refuse(
                    coordinator.createMove(task, cause, request, firstSentNanos),
                    RefusalReason.REFUSAL_REASON_DEADLINE_EXCEEDED,
                    List.of());
        }
        return expired;
    }

    /** Returns where an update must take the task: to its own target, or else where an owed offload or recall would. */
    private OwedMove describeLocation(OwedMove owed, @Nullable MoveTarget target) {
        OwedMove.Builder location = OwedMove.newBuilder();
        if (target != null) {
            location.setTarget(target);
        } else if (owed.getCause() == MoveCause.MOVE_CAUSE_RECALL
                || owed.getTarget().getRecall()) {
            location.getTargetBuilder().setSite(context.getSiteId()).setRecall(true);
        } else {
            location.setSourceSite(owed.getSourceSite());
        }
        return location.build();
    }

    /**
     * Returns whether the task is placed at the winner of an owed offload or recall, with no report of a start. The site that
     * another offload must avoid is then unknown: it is the winner if the task has started there, and else the source.
     */
    private static boolean isAwaitingOwedStart(TaskRecord task) {
        String sourceSite = task.getOwedMove().getSourceSite();
        return !sourceSite.isEmpty()
                && task.hasPlacement()
                && task.getPlacement().getFencingToken() == 0
                && !task.getPlacement().getSite().equals(sourceSite);
    }

    /** A preparation goes on until the request has another winner, since the request may be refused. */
    private void startOffloadOrRecall(Move move, TaskRecord task) {
        Placement winner = task.getPreparation().getWinner();
        String targetSite = move.demand.targetSite();
        if (!task.hasPreparation() || (targetSite != null && !targetSite.equals(winner.getSite()))) {
            coordinator.start(move);
        } else if (!suspensions.tryAdoptWinner(move, task)) {
            replaceWinner(move, task);
        }
    }

    /** Frees the capacity of the task's winner first, since the move may need it. */
    private void replaceWinner(Move move, TaskRecord task) {
        move.replacedWinner = task.getPreparation().getWinner();
        origin.getPreparations().abortPreparation(task, AbortCause.REPLACED);
        coordinator.start(move);
    }

    private TaskRecord dropWinner(TaskRecord task) {
        return task.hasPreparation() ? origin.getPreparations().abortPreparation(task, AbortCause.REPLACED) : task;
    }

    /** Returns whether the task is being prepared at a site that has failed to prepare it. */
    private boolean isRetryingWinner(TaskRecord task) {
        return task.hasPreparation()
                && origin.getPreparations()
                        .getFailedWinners()
                        .containsSite(task, task.getPreparation().getWinner());
    }

    private void answerUnchanged(TaskRecord task, @Nullable MoveTarget target, OpenRequest request) {
        Move other = moves.findMove(task.getSpec().getId());
        boolean updating = task.getOwedMove().hasSpec();
        Placement placement = task.getPreparation().getWinner().hasSpec()
                ? task.getPreparation().getWinner()
                : task.getPlacement();
        // An owed update has no site between two winners. The old version's site has recorded no award for it.
        boolean placed = task.hasPlacement()
                && Placements.getSpecAt(task, placement).equals(Placements.getDeclaredSpec(task))
                && (target == null || Placements.isAtTarget(placement, target));
        boolean stopping = MoveState.of(task) instanceof MoveState.CuttingOver
                || (other != null && other.getState() instanceof Suspending);
        // An update whose request is still open may yet change the spec, or change it back.
        if ((other != null && other.isUpdate() && other.request != null)
                || (task.hasPreviousSpec() && task.hasRequest())
                || (task.getPreparation().getWinner().hasSpec()
                        && task.getPreparation().hasRequest())
                || !(updating ? placed : isRunning(task) && !stopping)) {
            requests.answer(
                    request,
                    Replies.createRefusal(task.getSpec(), RefusalReason.REFUSAL_REASON_TASK_BUSY, 0, List.of()));
            return;
        }
        if (target == null && Placements.isOwedPinnedUpdate(task) && Placements.isOwedNewSpec(task)) {
            origin.unpinUpdate(task);
        }
        requests.answer(
                request,
                ClientReply.newBuilder()
                        .setAnswer(Placements.describeWinner(task.getSpec().getId(), placement, !updating)
                                .setPreparing(updating && TaskCounts.isPreparing(task)))
                        .build());
    }

    /** Between two executions, or without a recent report from its machine, a task's fencing token may be stale. */
    private boolean isRunning(TaskRecord task) {
        return TaskCounts.getVisibleState(task) == TaskState.TASK_STATE_RUNNING
                && !suspensions.isOnSilentMachine(task)
                && !MoveCoordinator.isHostUnreachable(task)
                && !task.getPlacement().getNotReadyReason().equals(NotReadyReasons.UNOBSERVED);
    }

    /** A negotiation that no client waits for gives way to a request. */
    private void endUnrequestedMove(TaskRecord task) {
        Move unrequested = moves.findMove(task.getSpec().getId());
        if (unrequested != null
                && unrequested.request == null
                && !(unrequested.getState() instanceof Suspending)
                && (Demand.isBackground(unrequested.demand.cause()) || (task.hasOwedMove() && task.hasPlacement()))) {
            moves.refuse(unrequested, RefusalReason.REFUSAL_REASON_TASK_BUSY, List.of());
        }
    }

    private @Nullable RefusalReason findRefusalReason(Move move, TaskRecord task, boolean inPlace) {
        if (TaskTable.hasEnded(task)) {
            return RefusalReason.REFUSAL_REASON_TASK_ENDED;
        }
        if (MoveCoordinator.isHostUnreachable(task)) {
            return RefusalReason.REFUSAL_REASON_SITE_UNREACHABLE;
        }
        if (Checkpoints.isTooLarge(task.getCheckpointError()) && task.hasPlacement() && !inPlace) {
            return RefusalReason.REFUSAL_REASON_CHECKPOINT_TOO_LARGE;
        }
        boolean replacing =
                move.isUpdate() || move.demand.cause() != task.getOwedMove().getCause();
        // An update may be what lets a pending task fit.
        boolean idle = (move.isUpdate() && !task.hasPlacement())
                ? !coordinator.isMoving(task.getSpec().getId())
                : coordinator.isIdle(task) || (replacing && coordinator.isPreparationReplaceable(task));
        return idle && !suspensions.isBlockedByMachine(move, task) ? null : RefusalReason.REFUSAL_REASON_TASK_BUSY;
    }
}
