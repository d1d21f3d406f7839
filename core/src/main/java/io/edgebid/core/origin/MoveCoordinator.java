package io.edgebid.core.origin;

import io.edgebid.core.leader.LeaderContext;
import io.edgebid.core.lease.SiteLeaseGrantor;
import io.edgebid.core.lease.WorkerLeases;
import io.edgebid.core.ledger.Admission;
import io.edgebid.core.ledger.TaskTable;
import io.edgebid.core.model.Checkpoints;
import io.edgebid.core.model.Cutovers;
import io.edgebid.core.model.Timing;
import io.edgebid.core.negotiation.CapacityPolicy;
import io.edgebid.core.negotiation.Demand;
import io.edgebid.core.negotiation.Manager;
import io.edgebid.core.negotiation.NegotiationResult;
import io.edgebid.core.negotiation.Refusals;
import io.edgebid.core.origin.MoveState.AwaitingCapacity;
import io.edgebid.core.origin.MoveState.Negotiating;
import io.edgebid.core.proto.Announcement;
import io.edgebid.core.proto.Decline;
import io.edgebid.core.proto.DeclineReason;
import io.edgebid.core.proto.FailedRoomPlan;
import io.edgebid.core.proto.MoveCause;
import io.edgebid.core.proto.OpenRequest;
import io.edgebid.core.proto.Placement;
import io.edgebid.core.proto.PlacementPhase;
import io.edgebid.core.proto.PlacementStatus;
import io.edgebid.core.proto.RefusalReason;
import io.edgebid.core.proto.Reservation;
import io.edgebid.core.proto.ReservationState;
import io.edgebid.core.proto.SubmitTask;
import io.edgebid.core.proto.TaskRecord;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Takes a task from a request up to the decision: finds a site, and passes it to {@link Suspensions}. These are the
 * undecided {@linkplain MoveState states}: nothing here is durable, so it can refuse without hearing from anyone.
 */
public final class MoveCoordinator {
    private final LeaderContext context;
    private final Manager manager;
    private final CapacityPolicy capacity;
    private final Origin origin;
    private final RequestTable requests;
    private final WorkerLeases workers;
    private final TaskTable tasks;
    private final MoveTable moves;
    private final Suspensions suspensions;
    private final MoveRequests moveRequests;
    private final List<Move> unplacedMoves = new ArrayList<>();

    public MoveCoordinator(
            LeaderContext context,
            Manager manager,
            CapacityPolicy capacity,
            Origin origin,
            RequestTable requests,
            WorkerLeases workers,
            SiteLeaseGrantor leases,
            EventRecorder events) {
        this.context = context;
        this.manager = manager;
        this.capacity = capacity;
        this.origin = origin;
        this.requests = requests;
        this.workers = workers;
        this.moves = new MoveTable(context, capacity, origin, requests, events);
        this.suspensions = new Suspensions(context, moves, origin, requests, workers, leases);
        this.moveRequests = new MoveRequests(context, this, moves, suspensions, origin, requests);
        this.tasks = context.getLedger().getTasks();
        tasks.viewAll().forEach(task -> manager.recordTask(task.getSpec()));
    }

    public boolean isMoving(String taskId) {
        return moves.findMove(taskId) != null;
    }

    /** Places a new task here if it fits, and otherwise elsewhere, unless it is pinned to a site or a machine. */
    public void submit(SubmitTask submission, OpenRequest request, long firstSentNanos) {
        Demand demand = Demand.ofSubmission(submission, context.getSiteId(), firstSentNanos + Timing.DECISION_DEADLINE);
        Move move = new Move(
                demand.spec(), demand, request.toBuilder().setSubmission(true).build());
        manager.recordTask(move.spec);
        if (isMoving(move.spec.getId()) || tasks.containsLive(move.spec.getId())) {
            // Not a conflict, since the earlier submission may still be refused, and an ended task is about to stop.
            moves.refuse(move, RefusalReason.REFUSAL_REASON_TASK_BUSY, List.of());
        } else if (tasks.isFull()) {
            moves.refuse(move, RefusalReason.REFUSAL_REASON_OVERLOADED, List.of());
        } else {
            start(move);
        }
    }

    public MoveRequests getMoveRequests() {
        return moveRequests;
    }

    /** Decides or refuses the request's move, unless that has been decided. */
    void decideOverdue(String taskId, OpenRequest request) {
        Move move = moves.findMove(taskId);
        if (move != null
                && move.request != null
                && move.request.getIdempotencyKey().equals(request.getIdempotencyKey())
                && !suspensions.tryCommitWinner(move, /* early= */ false)) {
            moves.refuse(move, RefusalReason.REFUSAL_REASON_DEADLINE_EXCEEDED, List.of());
        }
    }

    public void handleDecline(String site, Decline decline) {
        suspensions.recordDecline(site, decline);
        manager.handleDecline(site, decline);
    }

    /** Completes the move that is waiting for this status, or else passes it to the origin. */
    public void handleStatus(String site, PlacementStatus status, boolean stale) {
        origin.recordHistory(site, status, stale);
        if (!suspensions.handleSuspension(site, status)) {
            origin.handleStatus(site, status, stale);
        }
        Move move = moves.findMove(status.getAttempt().getTaskId());
        if (move != null && status.getPhase() == PlacementPhase.PLACEMENT_PHASE_READY) {
            suspensions.reviewSkippedPreparation(move);
        } else if (move != null
                && status.getPhase() == PlacementPhase.PLACEMENT_PHASE_GONE
                && move.replacedWinner != null
                && Placements.matches(move.replacedWinner, site, status.getAttempt())) {
            endReleaseWait(move);
        }
    }

    public boolean isMovable(TaskRecord task) {
        return isIdle(task) && canHandOver(task);
    }

    /** The same for a move that replaces the task's preparation once it has a winner. */
    public boolean isMovableDuringPreparation(TaskRecord task) {
        return isPreparationReplaceable(task) && canHandOver(task);
    }

    private boolean canHandOver(TaskRecord task) {
        return !suspensions.isOnSilentMachine(task) && !Checkpoints.isTooLarge(task.getCheckpointError());
    }

    /** Returns whether the task's preparations have failed so often, or so recently, that a move which no client asks for must wait. */
    public boolean isBackingOff(TaskRecord task, MoveCause cause) {
        return origin.getPreparations().getLostWinners().isWaiting(task, cause)
                || origin.getPreparations().getFailedWinners().isBackingOff(task, cause);
    }

    /** Returns whether neither another move nor an unreachable host is in the way of a move. */
    boolean isIdle(TaskRecord task) {
        return origin.isSettled(task) && !isMoving(task.getSpec().getId()) && !isHostUnreachable(task);
    }

    /** Returns whether only a preparation that no request waits for is in the way of a move. */
    boolean isPreparationReplaceable(TaskRecord task) {
        return origin.isRunningForMove(task)
                && !task.getPreparation().hasRequest()
                && !isMoving(task.getSpec().getId())
                && !isHostUnreachable(task);
    }

    public int getMoveCount() {
        return moves.getMoveCount();
    }

    /** Finds a site for a pending or movable task although no client asked. */
    public void relocate(TaskRecord task, MoveCause cause, Consumer<RefusalReason> onRefused) {
        // An owed move keeps its deadline when its winner is replaced. No site waits for the capacity of an update's
        // source.
        boolean owed = task.hasCutoverDeadline()
                && task.getOwedMove().getCause() == cause
                && cause != MoveCause.MOVE_CAUSE_UPDATE;
        relocate(
                task,
                cause,
                owed ? tasks.getCutoverNanos(task) : context.getNowNanos() + Cutovers.getDefaultMaxPreparation(cause),
                onRefused);
    }

    /** The same, with the time at which the source stops even if the winner is not prepared. */
    public void relocate(TaskRecord task, MoveCause cause, long cutoverNanos, Consumer<RefusalReason> onRefused) {
        Move move = createUnrequestedMove(task, cause, onRefused);
        move.cutoverNanos = cutoverNanos;
        start(move);
    }

    /** Finds out whether a site has room for the task's owed update, and changes nothing. Runs one of the callbacks. */
    public void startUpdateTrial(TaskRecord task, Runnable onWon, Consumer<RefusalReason> onRefused) {
        Move move = createUnrequestedMove(task, MoveCause.MOVE_CAUSE_UPDATE, onRefused);
        move.onTrialWon = onWon;
        start(move);
    }

    private Move createUnrequestedMove(TaskRecord task, MoveCause cause, Consumer<RefusalReason> onRefused) {
        TaskRecord moved = cause == MoveCause.MOVE_CAUSE_UPDATE
                ? task.toBuilder()
                        .setSpec(Placements.getDeclaredSpec(task))
                        .clearFailures()
                        .build()
                : task;
        boolean recovering = cause == MoveCause.MOVE_CAUSE_UPDATE && Placements.prefersOwedSpec(task);
        Move move = createMove(moved, recovering ? MoveCause.MOVE_CAUSE_RECOVERY : cause, null, context.getNowNanos());
        move.appliesOwedSpec = recovering;
        if (move.isUpdate() && !task.hasPlacement() && task.getOwedMove().getPreparationFailed()) {
            move = new Move(move.spec, move.demand.withPreferredSpec(task.getSpec()), null);
        }
        move.onRefused = onRefused;
        return move;
    }

    /**
     * Returns the moves since the last call whose task runs nowhere and that no other site took. The caller must end each
     * with {@link #placeLocally} or {@link #refuseUnplaced}.
     */
    public List<Move> takeUnplacedMoves() {
        List<Move> taken = List.copyOf(unplacedMoves);
        unplacedMoves.clear();
        return taken;
    }

    /** Returns whether this site now has room for the task, and if so goes on with the move, or ends it for the preferred version. */
    public boolean placeLocally(Move move) {
        Announcement.Builder terms = move.demand.createAnnouncement();
        // A second try follows the refusal of the other sites.
        Admission admission = capacity.admit(
                context.getSiteId(), terms.setLastResort(terms.getLastResort() || move.localDecline != null));
        move.localDecline = admission instanceof Admission.Declined(DeclineReason reason) ? reason : null;
        if (move.localDecline == null && capacity.admitsPreferredSpec(context.getSiteId(), terms)) {
            moves.refuse(move, RefusalReason.REFUSAL_REASON_TASK_BUSY, List.of());
        } else if (admission instanceof Admission.Admitted(int machine)) {
            // A task that runs nowhere is confirmed in this same transaction, so it needs no hold.
            ReservationState state = moves.getTask(move).hasPlacement()
                    ? ReservationState.RESERVATION_STATE_AWARDED
                    : ReservationState.RESERVATION_STATE_SUSPENDED;
            Reservation reservation = context.writeReservation(
                    capacity.assignMachine(context.createReservation(move.demand.spec(), state), machine, terms)
                            .setCause(move.demand.cause()));
            suspensions.handOver(
                    move,
                    Placement.newBuilder()
                            .setSite(context.getSiteId())
                            .setAttemptId(reservation.getAttemptId())
                            .setHoldId(reservation.getHoldId())
                            .setMachine(machine)
                            .build(),
                    capacity.estimateReadiness(reservation));
        }
        return move.localDecline == null;
    }

    /** Stores the plan in the pending task's record, for later leaders. */
    public void recordFailedRoomPlan(TaskRecord task, FailedRoomPlan plan) {
        origin.saveFailedRoomPlan(task, plan);
    }

    public void refuseUnplaced(Move move) {
        if (move.result instanceof NegotiationResult.Refused refused) {
            moves.refuse(
                    move,
                    Refusals.combineReasons(move.demand, refused.reason(), move.localDecline),
                    refused.candidates());
        } else {
            moves.refuse(move, RefusalReason.REFUSAL_REASON_NO_FORWARDING_UPLINK, List.of());
        }
    }

    Move createMove(TaskRecord task, MoveCause cause, @Nullable OpenRequest request, long startNanos) {
        // A task at its origin has its periodic checkpoints in its reservation alone.
        Reservation local = context.isLocal(task.getPlacement().getSite())
                ? context.getLedger()
                        .getReservations()
                        .findByHoldId(task.getPlacement().getHoldId())
                : null;
        TaskRecord current = local != null
                        && local.getCheckpoint().hasBlob()
                                != task.getCheckpoint().hasBlob()
                ? task.toBuilder().setCheckpoint(local.getCheckpoint()).build()
                : task;
        Demand demand = Demand.ofTask(
                origin.getPreparations().getFailedWinners().applyPenalties(current),
                cause,
                context.getSiteId(),
                startNanos + Timing.DECISION_DEADLINE);
        String answeredSite = request == null && demand.targetSite() == null
                ? origin.getPreparations().getLostWinners().findSite(task, cause)
                : null;
        return new Move(task.getSpec(), answeredSite == null ? demand : demand.withTargetSite(answeredSite), request);
    }

    void start(Move move) {
        if (!moves.tryAdd(move)) {
            moves.refuse(move, RefusalReason.REFUSAL_REASON_OVERLOADED, List.of());
            return;
        }
        if (move.replacedWinner == null) {
            enqueueMove(move);
        } else {
            // An announcement waits for no commit, so it would overtake the release and find that site still full.
            context.schedule(origin.getResendDelay(move.replacedWinner.getSite()), () -> endReleaseWait(move));
        }
    }

    private void endReleaseWait(Move move) {
        if (move.replacedWinner != null && !move.isClosed()) {
            move.replacedWinner = null;
            enqueueMove(move);
        }
    }

    private void enqueueMove(Move move) {
        if (move.request == null) {
            findSite(move, /* admitted= */ true);
        } else {
            requests.getAdmission()
                    .enqueue(
                            move.request.getIdempotencyKey(),
                            move.spec.getPriority(),
                            move.startNanos,
                            () -> findSite(move, /* admitted= */ true),
                            () -> refuseUnadmitted(move));
        }
    }

    /** The open requests of an origin that is cut off wait for the network, so its refusal names that cause. */
    private void refuseUnadmitted(Move move) {
        if (manager.isCutOff()) {
            findSite(move, /* admitted= */ false);
        } else {
            moves.refuse(move, RefusalReason.REFUSAL_REASON_OVERLOADED, List.of());
        }
    }

    private void findSite(Move move, boolean admitted) {
        move.setState(new Negotiating());
        String siteId = context.getSiteId();
        if (siteId.equals(move.demand.targetSite())) {
            if (!placeLocally(move)) {
                awaitWorkerReports(
                        move,
                        () -> moves.refuse(
                                move, Refusals.combineReasons(move.demand, null, move.localDecline), List.of()));
            }
        } else if (move.demand.targetSite() != null || siteId.equals(move.demand.sourceSite()) || !placeLocally(move)) {
            negotiate(move, admitted);
        }
    }

    /** A task that cannot leave must take no holds, or its retries could keep another task from the same room. */
    private void negotiate(Move move, boolean admitted) {
        if (!origin.canLeave(moves.getTask(move))) {
            handleNoWinner(move);
        } else if (admitted) {
            manager.negotiate(move.demand, result -> handleResult(move, result));
        } else {
            handleResult(move, manager.explainCutOff(move.demand));
        }
    }

    private void handleResult(Move move, NegotiationResult result) {
        move.result = result;
        if (result instanceof NegotiationResult.Awarded awarded) {
            if (move.isClosed()) {
                origin.releaseHold(move.spec.getId(), awarded.placement());
            } else {
                suspensions.handOver(move, awarded.placement(), awarded.readiness());
            }
        } else if (!move.isClosed()) {
            awaitWorkerReports(move, () -> handleNoWinner(move));
        }
    }

    /** A new leader does not know all of its room yet, so it tries a task that it has declined again before it gives up. */
    private void awaitWorkerReports(Move move, Runnable onDeclined) {
        if (move.localDecline == null || !workers.isAwaitingFirstReports()) {
            onDeclined.run();
            return;
        }
        context.schedule(Timing.TIMER_RESOLUTION, () -> {
            if (!move.isClosed() && !placeLocally(move)) {
                awaitWorkerReports(move, onDeclined);
            }
        });
    }

    private void handleNoWinner(Move move) {
        // No task is evicted for an update of one that runs.
        if (move.demand.sourceSite() == null
                && move.demand.allowsSite(context.getSite())
                && !moves.getTask(move).hasPlacement()) {
            move.setState(new AwaitingCapacity());
            unplacedMoves.add(move);
        } else if (!Demand.allowsLastResort(context.getSiteId(), move.localDecline, move.demand.createAnnouncement())
                || !placeLocally(move)) {
            refuseUnplaced(move);
        }
    }

    static boolean isHostUnreachable(TaskRecord task) {
        return task.getPlacement().getUnreachableSinceUnixMillis() != 0;
    }
}
