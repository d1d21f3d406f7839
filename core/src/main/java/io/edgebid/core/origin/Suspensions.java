package io.edgebid.core.origin;

import static java.util.Objects.requireNonNull;

import io.edgebid.core.leader.LeaderContext;
import io.edgebid.core.lease.SiteLeaseGrantor;
import io.edgebid.core.lease.WorkerLeases;
import io.edgebid.core.ledger.TaskTable;
import io.edgebid.core.model.Checkpoints;
import io.edgebid.core.model.Cutovers;
import io.edgebid.core.model.Readiness;
import io.edgebid.core.model.Timing;
import io.edgebid.core.origin.MoveState.CuttingOver;
import io.edgebid.core.origin.MoveState.Negotiating;
import io.edgebid.core.origin.MoveState.Preparing;
import io.edgebid.core.origin.MoveState.Starting;
import io.edgebid.core.origin.MoveState.Suspending;
import io.edgebid.core.proto.Decline;
import io.edgebid.core.proto.DeclineReason;
import io.edgebid.core.proto.MoveCause;
import io.edgebid.core.proto.OpenRequest;
import io.edgebid.core.proto.Placement;
import io.edgebid.core.proto.PlacementPhase;
import io.edgebid.core.proto.PlacementStatus;
import io.edgebid.core.proto.RefusalReason;
import io.edgebid.core.proto.SiteMessage;
import io.edgebid.core.proto.TaskRecord;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Takes a move from its award to its decision, which for a running task waits in {@link Suspending}. */
final class Suspensions {
    /** A stop that began late gets this long first, so that a busy origin's ordinary moves are not prepared. */
    private static final long MIN_STOP_TIMEOUT = Timing.fromMillis(300);

    private final LeaderContext context;
    private final MoveTable moves;
    private final Origin origin;
    private final RequestTable requests;
    private final WorkerLeases workers;
    private final SiteLeaseGrantor leases;
    /** When each site last declined a task only because of holds. */
    private final Map<String, Long> heldDeclineNanosBySite = new HashMap<>();

    Suspensions(
            LeaderContext context,
            MoveTable moves,
            Origin origin,
            RequestTable requests,
            WorkerLeases workers,
            SiteLeaseGrantor leases) {
        this.context = context;
        this.moves = moves;
        this.origin = origin;
        this.requests = requests;
        this.workers = workers;
        this.leases = leases;
    }

    void recordDecline(String site, Decline decline) {
        if (decline.getReason() == DeclineReason.DECLINE_REASON_HELD) {
            heldDeclineNanosBySite.put(site, context.getNowNanos());
        }
    }

    /** Places the task if it runs nowhere, and otherwise has the winner prepare it or its host suspend it. */
    void handOver(Move move, Placement awarded, Readiness readiness) {
        Placement.Builder placement = awarded.toBuilder().setCause(move.demand.cause());
        Placement winner = (move.isUpdate() ? placement.setSpec(move.spec) : placement).build();
        TaskRecord task = moves.getTask(move);
        RefusalReason reason = context.getAge(move.startNanos) >= Timing.SUSPENSION_DEADLINE
                ? RefusalReason.REFUSAL_REASON_DEADLINE_EXCEEDED
                : findRefusalReason(move, task, winner);
        if (reason != null) {
            origin.releaseHold(move.spec.getId(), winner);
            moves.refuse(move, reason, List.of());
            return;
        }
        Runnable onTrialWon = move.onTrialWon;
        if (onTrialWon != null) {
            move.onRefused = _ -> onTrialWon.run();
            origin.releaseHold(move.spec.getId(), winner);
            moves.refuse(move, RefusalReason.REFUSAL_REASON_TASK_BUSY, List.of());
            return;
        }
        if (task.hasPreparation()) {
            task = origin.getPreparations().abortPreparation(task, AbortCause.REPLACED);
        }
        // Only a negotiation that began while the task was pending has shown that the old version lacks room.
        if (move.request == null
                && (task.hasPlacement() || move.demand.preferredSpec() == null)
                && Placements.isForFailedUpdate(task, winner)) {
            if (!task.hasPlacement() || !tryPrepare(move, task, winner, readiness.readyNanos())) {
                origin.releaseHold(move.spec.getId(), winner);
                moves.refuse(move, RefusalReason.REFUSAL_REASON_TASK_BUSY, List.of());
            }
        } else if (!task.hasPlacement()) {
            place(move, task.toBuilder(), winner);
        } else if (!readiness.preparationRequired() || !tryPrepare(move, task, winner, readiness.readyNanos())) {
            // Another site reports a task's first readiness only with its next lease renewal.
            if (readiness.preparationRequired()
                    && !task.getPlacement().getReady()
                    && !context.isLocal(task.getPlacement().getSite())
                    && context.getNowNanos() < move.cutoverNanos) {
                move.skippedPreparation = readiness;
            }
            suspend(move, task, winner);
        }
    }

    /** Prepares the task after all if its host has kept it running, since it has become ready. */
    void reviewSkippedPreparation(Move move) {
        Readiness readiness = move.skippedPreparation;
        if (readiness == null || !(move.getState() instanceof Suspending(Placement winner, long _))) {
            return;
        }
        TaskRecord task = moves.getTask(move);
        if (task.getPlacement().getReady() && context.getAge(move.startNanos) < Timing.SUSPENSION_DEADLINE) {
            move.skippedPreparation = null;
            if (validate(move, task, winner) && !tryPrepare(move, task, winner, readiness.readyNanos())) {
                sendSuspend(move, task);
            }
        }
    }

    /** Returns whether the requested move has taken over the task's preparation, whose winner suits it. */
    boolean tryAdoptWinner(Move move, TaskRecord task) {
        Placement winner = task.getPreparation().getWinner().toBuilder()
                .setCause(move.demand.cause())
                .build();
        if (!origin.getPreparations().canAdoptWinner(task)) {
            return false;
        }
        move.setState(new Negotiating());
        moves.accept(move, new Preparing(winner), winner);
        origin.getDriver().adoptWinner(task, winner, requireNonNull(move.describeRequest()), move.cutoverNanos);
        return true;
    }

    /** Returns whether the winner now prepares the task. */
    private boolean tryPrepare(Move move, TaskRecord task, Placement winner, long readyNanos) {
        Preparations preparations = origin.getPreparations();
        MoveCause cause = move.demand.cause();
        long nowNanos = context.getNowNanos();
        // An owed move may be overdue, but its task is not stopped unprepared for a site that has failed to prepare it.
        long cutoverNanos = move.request == null
                        && cause == task.getOwedMove().getCause()
                        && preparations.getFailedWinners().containsSite(task, winner)
                ? Math.max(move.cutoverNanos, nowNanos + Cutovers.getDefaultMaxPreparation(cause))
                : move.cutoverNanos;
        // Another task waits for the room, which it should not do for a cutover that is forced anyway.
        long minDurationNanos = cause == MoveCause.MOVE_CAUSE_MAKE_ROOM ? readyNanos : 0;
        if (nowNanos + minDurationNanos >= cutoverNanos
                || !(origin.getDriver().mayServe(task, /* startExpected= */ move.request != null && !move.isUpdate())
                        || Placements.isForFailedUpdate(task, winner))
                || !origin.isSettled(task)) {
            return false;
        }
        moves.accept(move, new Preparing(winner), winner);
        origin.getDriver().start(task, winner, move.describeRequest(), cutoverNanos);
        return true;
    }

    private void suspend(Move move, TaskRecord task, Placement winner) {
        move.setState(new Suspending(
                winner,
                Math.max(move.startNanos + Timing.PREPARATION_DEADLINE, context.getNowNanos() + MIN_STOP_TIMEOUT)));
        if (move.request != null) {
            requests.getAdmission().recordStop(move.request.getIdempotencyKey(), winner.getRttMs());
        }
        // Only a decided move commits the forwarding uplink, which another move could otherwise take during the stop.
        if (requiresForwardingUplink(task, winner) && tryCommitWinner(move, /* early= */ true)) {
            return;
        }
        OpenRequest request = move.describeRequest();
        if (request != null) {
            origin.getPreparations().saveUndecidedMove(task, winner, request);
        }
        sendSuspend(move, task);
        context.schedule(isOnAbsentMachine(task) ? 0 : Timing.REPLY_TIMEOUT, () -> reviewSuspension(move));
    }

    private void sendSuspend(Move move, TaskRecord task) {
        if (context.isAwaitingPeers()) {
            // The task could not start again meanwhile, so the move continues as after a slow stop.
            return;
        }
        boolean refusable = move.request != null;
        SiteMessage.Builder message = Placements.createSuspend(task, refusable);
        message.getSuspendBuilder().setUnlessReady(move.skippedPreparation != null);
        context.send(task.getPlacement().getSite(), message);
    }

    private boolean requiresForwardingUplink(TaskRecord task, Placement winner) {
        return task.getSpec().getForwardingMbps() > task.getSpec().getUplinkMbps()
                && context.isLocal(task.getPlacement().getSite())
                && !context.isLocal(winner.getSite());
    }

    /** Repeats the suspend until the host has reported, or the move is prepared or overdue. */
    private void reviewSuspension(Move move) {
        if (!(move.getState() instanceof Suspending(Placement winner, long commitNanos))) {
            return;
        }
        TaskRecord task = moves.getTask(move);
        long nowNanos = context.getNowNanos();
        long overdueNanos = move.startNanos + Timing.SUSPENSION_DEADLINE;
        long dueNanos = Math.min(commitNanos, overdueNanos);
        // A site limits each origin's holds, so these would keep the rest of a burst out for a whole second.
        boolean obstructing = heldDeclineNanosBySite.getOrDefault(winner.getSite(), Timing.NEVER) >= move.startNanos;
        boolean due = nowNanos >= dueNanos || isOnAbsentMachine(task);
        if (!validate(move, task, winner) || ((due || obstructing) && tryCommitWinner(move, /* early= */ !due))) {
            return;
        }
        if (!task.hasPlacement()) {
            place(move, task.toBuilder(), winner);
            return;
        }
        if (nowNanos >= overdueNanos) {
            moves.refuse(move, RefusalReason.REFUSAL_REASON_DEADLINE_EXCEEDED, List.of());
            return;
        }
        // A message to this site cannot be lost.
        if (!context.isLocal(task.getPlacement().getSite())) {
            sendSuspend(move, task);
        }
        context.scheduleAt(
                Math.min(nowNanos + Timing.REPLY_TIMEOUT, nowNanos < dueNanos ? dueNanos : overdueNanos),
                () -> reviewSuspension(move));
    }

    /**
     * Returns whether the move was waiting for a stop, and is now decided. After a pause of this leader the hold may have
     * expired, but a request that has stopped its task is not refused.
     */
    boolean tryCommitWinner(Move move, boolean early) {
        TaskRecord task = moves.getTask(move);
        if (!(move.getState() instanceof Suspending(Placement winner, long _))
                || (move.request == null && context.getAge(move.startNanos) >= Timing.START_DEADLINE)
                || !origin.isSettled(task)
                || findRefusalReason(move, task, winner) != null) {
            return false;
        }
        if (move.skippedPreparation != null && origin.getPreparations().isHostSilent(task)) {
            // The task may have become ready. If it has stopped instead, that status begins the cutover.
            moves.accept(move, new Preparing(winner), winner);
            origin.getDriver().start(task, winner, move.describeRequest(), move.cutoverNanos);
            return true;
        }
        moves.accept(move, new CuttingOver(winner), winner);
        origin.getPreparations().commitWinner(task, winner, move.describeRequest(), early);
        return true;
    }

    /** Returns whether the move can still go ahead, and refuses it if not. */
    private boolean validate(Move move, TaskRecord task, Placement winner) {
        RefusalReason reason = findRefusalReason(move, task, winner);
        if (reason != null) {
            moves.refuse(move, reason, List.of());
        }
        return reason == null;
    }

    private @Nullable RefusalReason findRefusalReason(Move move, TaskRecord task, Placement winner) {
        if (TaskTable.hasEnded(task)) {
            return RefusalReason.REFUSAL_REASON_TASK_ENDED;
        }
        if (leases.isRevoked(winner.getSite())) {
            return RefusalReason.REFUSAL_REASON_DEADLINE_EXCEEDED;
        }
        // An update that was decided earlier can change the spec, and the winner holds capacity for the other one.
        if (isBlockedByMachine(move, task) || !(move.isUpdate() || move.spec.equals(task.getSpec()))) {
            return RefusalReason.REFUSAL_REASON_TASK_BUSY;
        }
        // The move that this one would replace has reached its cutover meanwhile.
        if (MoveState.of(task) instanceof CuttingOver
                || (MoveState.of(task) instanceof Starting && (task.hasPreviousSpec() || task.hasSource()))) {
            return RefusalReason.REFUSAL_REASON_TASK_BUSY;
        }

        if (origin.getPreparations().isLeaseLossImminent(task, winner)) {
            return RefusalReason.REFUSAL_REASON_TASK_BUSY;
        }
        return origin.canForward(task, winner) ? null : RefusalReason.REFUSAL_REASON_NO_FORWARDING_UPLINK;
    }

    private void place(Move move, TaskRecord.Builder task, Placement winner) {
        OpenRequest request = move.describeRequest();
        if (request != null) {
            task.setRequest(request);
        }
        moves.accept(move, new Starting(winner), winner);
        origin.place(task, winner);
    }

    /** Returns whether the status completed a move. */
    boolean handleSuspension(String site, PlacementStatus status) {
        if (status.getDecisionRequired()) {
            decideBeforeStop(site, status);
            return false;
        }
        Move move = moves.findMove(status.getAttempt().getTaskId());
        if (move == null
                || !(move.getState() instanceof Suspending(Placement winner, long _))
                || status.getPhase() != PlacementPhase.PLACEMENT_PHASE_SUSPENDED) {
            return false;
        }
        TaskRecord task = moves.getTask(move);
        if (!Placements.matches(task.getPlacement(), site, status.getAttempt())
                || status.getEpoch() != task.getEpoch()) {
            return false;
        }
        TaskRecord.Builder suspended =
                task.toBuilder().setCheckpoint(Checkpoints.merge(task.getCheckpoint(), status.getCheckpoint()));
        if (!validate(move, suspended.build(), winner)) {
            return false;
        }
        place(move, suspended, winner);
        return true;
    }

    /** An update is left to its timer, which answers it before the stop. */
    private void decideBeforeStop(String site, PlacementStatus status) {
        TaskTable tasks = context.getLedger().getTasks();
        String taskId = status.getAttempt().getTaskId();
        TaskRecord task = tasks.findById(taskId);
        if (task == null
                || !Placements.matches(task.getPlacement(), site, status.getAttempt())
                || status.getEpoch() != task.getEpoch()
                || Placements.isOwedNewSpec(task)) {
            return;
        }
        Move move = moves.findMove(taskId);
        if (move != null && !move.isUpdate()) {
            var _ = tryCommitWinner(move, /* early= */ true);
        }
        origin.getPreparations().markStopIrreversible(requireNonNull(tasks.findById(taskId)));
    }

    /** A requested move is prepared instead, and completes when the machine answers or its lease is over. */
    boolean isBlockedByMachine(Move move, TaskRecord task) {
        return isOnSilentMachine(task) && move.request == null;
    }

    /** Unlike a machine that is only slow, this one is not worth waiting for before the move is prepared. */
    private boolean isOnAbsentMachine(TaskRecord task) {
        return isOnSilentMachine(task) && workers.isAbsent(task.getPlacement().getMachine());
    }

    /** Such a task cannot be suspended until the worker's lease is over, which is after any request's deadline. */
    boolean isOnSilentMachine(TaskRecord task) {
        return context.isLocal(task.getPlacement().getSite())
                && workers.isSilent(task.getPlacement().getMachine());
    }
}
