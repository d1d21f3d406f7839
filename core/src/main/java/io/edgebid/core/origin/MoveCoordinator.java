package io.edgebid.core.origin;

import io.edgebid.core.leader.LeaderContext;
import io.edgebid.core.lease.SiteLeaseGrantor;
import io.edgebid.core.lease.WorkerLeases;
import io.edgebid.core.ledger.Admission;
import io.edgebid.core.ledger.TaskCounts;
import io.edgebid.core.ledger.TaskTable;
import io.edgebid.core.model.Checkpoints;
import io.edgebid.core.model.Replies;
import io.edgebid.core.model.Timing;
import io.edgebid.core.negotiation.CapacityPolicy;
import io.edgebid.core.negotiation.Demand;
import io.edgebid.core.negotiation.Manager;
import io.edgebid.core.negotiation.NegotiationResult;
import io.edgebid.core.negotiation.Refusals;
import io.edgebid.core.origin.MoveState.AwaitingCapacity;
import io.edgebid.core.origin.MoveState.Done;
import io.edgebid.core.origin.MoveState.Negotiating;
import io.edgebid.core.origin.MoveState.Preparing;
import io.edgebid.core.origin.MoveState.Starting;
import io.edgebid.core.origin.MoveState.Suspending;
import io.edgebid.core.proto.Announcement;
import io.edgebid.core.proto.Answer;
import io.edgebid.core.proto.CandidateView;
import io.edgebid.core.proto.Decline;
import io.edgebid.core.proto.DeclineReason;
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
import io.edgebid.core.proto.TaskState;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Takes a task from a request up to the decision: finds a site, then suspends the task where it runs. These are the
 * undecided {@linkplain MoveState states}: nothing here is durable, so it can refuse without hearing from anyone.
 */
public final class MoveCoordinator {
    private static final int MAX_MOVE_COUNT = 10_000;
    private static final long SUSPEND_RETRY_INTERVAL = Timing.fromMillis(200);
    /** A stop that began late gets this long first, so that a busy origin's ordinary moves are not prepared. */
    private static final long MIN_STOP_TIMEOUT = Timing.fromMillis(300);

    private final LeaderContext context;
    private final Manager manager;
    private final CapacityPolicy capacity;
    private final Origin origin;
    private final RequestTable requests;
    private final WorkerLeases workers;
    private final SiteLeaseGrantor leases;
    private final EventRecorder events;
    private final TaskTable tasks;
    private final Map<String, Move> movesByTaskId = new HashMap<>();
    private final List<Move> unplacedMoves = new ArrayList<>();
    /** When each site last declined a task only because of holds. */
    private final Map<String, Long> heldDeclineNanosBySite = new HashMap<>();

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
        this.leases = leases;
        this.events = events;
        this.tasks = context.getLedger().getTasks();
        tasks.viewAll().forEach(task -> manager.recordTask(task.getSpec()));
    }

    public boolean isMoving(String taskId) {
        return movesByTaskId.containsKey(taskId);
    }

    /** Places a new task here if it fits, and otherwise elsewhere, unless it is pinned to a site or a machine. */
    public void submit(SubmitTask submission, OpenRequest request, long firstSentNanos) {
        Demand demand = Demand.ofSubmission(submission, context.getSiteId(), firstSentNanos + Timing.DECISION_DEADLINE);
        Move move = new Move(demand, request.toBuilder().setSubmission(true).build());
        manager.recordTask(move.spec);
        if (isMoving(move.spec.getId())) {
            // Not a conflict, since the earlier submission may still be refused.
            refuse(move, RefusalReason.REFUSAL_REASON_TASK_BUSY, List.of());
        } else if (tasks.isFull()) {
            refuse(move, RefusalReason.REFUSAL_REASON_OVERLOADED, List.of());
        } else {
            start(move);
        }
    }

    /** Moves a task off the site where it runs: to any other for an offload, and to this one for a recall. */
    public void moveOnRequest(TaskRecord task, MoveCause cause, OpenRequest request, long firstSentNanos) {
        Move unrequested = movesByTaskId.get(task.getSpec().getId());
        if (unrequested != null
                && unrequested.request == null
                && !(unrequested.getState() instanceof Suspending)
                && (Demand.isBackground(unrequested.demand.cause()) || (task.hasOwedMove() && task.hasPlacement()))) {
            refuse(unrequested, RefusalReason.REFUSAL_REASON_TASK_BUSY, List.of());
        }
        Move move = new Move(createDemand(task, cause, firstSentNanos), request);
        if (TaskTable.hasEnded(task)) {
            refuse(move, RefusalReason.REFUSAL_REASON_TASK_ENDED, List.of());
        } else if (isHostUnreachable(task)) {
            refuse(move, RefusalReason.REFUSAL_REASON_SITE_UNREACHABLE, List.of());
        } else if (Checkpoints.isTooLarge(task.getCheckpointError())
                && task.hasPlacement()
                && !task.getPlacement().getSite().equals(move.demand.targetSite())) {
            refuse(move, RefusalReason.REFUSAL_REASON_CHECKPOINT_TOO_LARGE, List.of());
        } else if (!isIdle(task) || isBlockedByMachine(move, task)) {
            refuse(move, RefusalReason.REFUSAL_REASON_TASK_BUSY, List.of());
        } else if (!task.getPlacement().getSite().equals(move.demand.targetSite())) {
            start(move);
        } else if (TaskCounts.getVisibleState(task) == TaskState.TASK_STATE_RUNNING && !isOnSilentMachine(task)) {
            origin.answerInPlace(task, request);
        } else {
            // It is at home between two executions or on a silent machine, so its fencing token may be stale.
            refuse(move, RefusalReason.REFUSAL_REASON_TASK_BUSY, List.of());
        }
    }

    /** Prepares or refuses the request's move, unless that has been decided. */
    void decideOverdue(String taskId, OpenRequest request) {
        Move move = movesByTaskId.get(taskId);
        if (move != null
                && move.request != null
                && move.request.getIdempotencyKey().equals(request.getIdempotencyKey())
                && !tryPrepare(move)) {
            refuse(move, RefusalReason.REFUSAL_REASON_DEADLINE_EXCEEDED, List.of());
        }
    }

    public void handleDecline(String site, Decline decline) {
        if (decline.getReason() == DeclineReason.DECLINE_REASON_HELD) {
            heldDeclineNanosBySite.put(site, context.getNowNanos());
        }
        manager.handleDecline(site, decline);
    }

    /** Completes the move that is waiting for this status, or else passes it to the origin. */
    public void handleStatus(String site, PlacementStatus status, boolean stale) {
        origin.recordHistory(site, status, stale);
        if (!handleSuspension(site, status)) {
            origin.handleStatus(site, status, stale);
        }
    }

    /** Returns whether the status completed a move. */
    private boolean handleSuspension(String site, PlacementStatus status) {
        Move move = movesByTaskId.get(status.getAttempt().getTaskId());
        if (move == null
                || !(move.getState() instanceof Suspending(Placement winner, long _))
                || status.getPhase() != PlacementPhase.PLACEMENT_PHASE_SUSPENDED) {
            return false;
        }
        TaskRecord task = getTask(move);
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

    public boolean isMovable(TaskRecord task) {
        return isIdle(task) && !isOnSilentMachine(task) && !Checkpoints.isTooLarge(task.getCheckpointError());
    }

    /** Returns whether neither another move nor an unreachable host is in the way of a move. */
    private boolean isIdle(TaskRecord task) {
        return origin.isSettled(task) && !isMoving(task.getSpec().getId()) && !isHostUnreachable(task);
    }

    public int getMoveCount() {
        return movesByTaskId.size();
    }

    /** Finds a site for a pending or movable task although no client asked. */
    public void relocate(TaskRecord task, MoveCause cause, Consumer<RefusalReason> onRefused) {
        Move move = new Move(createDemand(task, cause, context.getNowNanos()), null);
        move.onRefused = onRefused;
        start(move);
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

    /** Returns whether this site now has room for the task, and if so goes on with the move. */
    public boolean placeLocally(Move move) {
        Announcement.Builder terms = move.demand.createAnnouncement();
        // A second try follows the refusal of the other sites.
        Admission admission = capacity.admit(
                context.getSiteId(), terms.setLastResort(terms.getLastResort() || move.localDecline != null));
        move.localDecline = admission instanceof Admission.Declined(DeclineReason reason) ? reason : null;
        if (admission instanceof Admission.Admitted(int machine)) {
            // A task that runs nowhere is confirmed in this same transaction, so it needs no hold.
            ReservationState state = getTask(move).hasPlacement()
                    ? ReservationState.RESERVATION_STATE_AWARDED
                    : ReservationState.RESERVATION_STATE_SUSPENDED;
            Reservation reservation = context.writeReservation(context.createReservation(move.spec, state)
                    .setMachine(machine)
                    .setCause(move.demand.cause()));
            handOver(
                    move,
                    Placement.newBuilder()
                            .setSite(context.getSiteId())
                            .setAttemptId(reservation.getAttemptId())
                            .setHoldId(reservation.getHoldId())
                            .setMachine(machine)
                            .build());
        }
        return move.localDecline == null;
    }

    public void refuseUnplaced(Move move) {
        if (move.result instanceof NegotiationResult.Refused refused) {
            refuse(
                    move,
                    Refusals.combineReasons(move.demand, refused.reason(), move.localDecline),
                    refused.candidates());
        } else {
            refuse(move, RefusalReason.REFUSAL_REASON_NO_FORWARDING_UPLINK, List.of());
        }
    }

    private Demand createDemand(TaskRecord task, MoveCause cause, long startNanos) {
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
        return Demand.ofTask(current, cause, context.getSiteId(), startNanos + Timing.DECISION_DEADLINE);
    }

    private void start(Move move) {
        if (movesByTaskId.size() >= MAX_MOVE_COUNT) {
            refuse(move, RefusalReason.REFUSAL_REASON_OVERLOADED, List.of());
            return;
        }
        movesByTaskId.put(move.spec.getId(), move);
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
            refuse(move, RefusalReason.REFUSAL_REASON_OVERLOADED, List.of());
        }
    }

    private void findSite(Move move, boolean admitted) {
        move.setState(new Negotiating());
        String siteId = context.getSiteId();
        if (siteId.equals(move.demand.targetSite())) {
            if (!placeLocally(move)) {
                refuse(move, Refusals.combineReasons(move.demand, null, move.localDecline), List.of());
            }
        } else if (move.demand.targetSite() != null || siteId.equals(move.demand.sourceSite()) || !placeLocally(move)) {
            negotiate(move, admitted);
        }
    }

    /** A task that cannot leave must take no holds, or its retries could keep another task from the same room. */
    private void negotiate(Move move, boolean admitted) {
        if (!origin.canLeave(getTask(move))) {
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
                handOver(move, awarded.placement());
            }
        } else if (!move.isClosed()) {
            handleNoWinner(move);
        }
    }

    private void handleNoWinner(Move move) {
        if (move.demand.sourceSite() == null && move.demand.allowsSite(context.getSite())) {
            move.setState(new AwaitingCapacity());
            unplacedMoves.add(move);
        } else if (!Demand.allowsLastResort(move.localDecline, move.demand.createAnnouncement())
                || !placeLocally(move)) {
            refuseUnplaced(move);
        }
    }

    /** Places the task if it runs nowhere, and otherwise asks its host to suspend it. */
    private void handOver(Move move, Placement awarded) {
        Placement winner = awarded.toBuilder().setCause(move.demand.cause()).build();
        TaskRecord task = getTask(move);
        RefusalReason reason = context.getAge(move.startNanos) >= Timing.SUSPENSION_DEADLINE
                ? RefusalReason.REFUSAL_REASON_DEADLINE_EXCEEDED
                : findRefusalReason(move, task, winner);
        if (reason != null) {
            origin.releaseHold(move.spec.getId(), winner);
            refuse(move, reason, List.of());
        } else if (task.hasPlacement()) {
            Suspending suspending = new Suspending(
                    winner,
                    Math.max(move.startNanos + Timing.PREPARATION_DEADLINE, context.getNowNanos() + MIN_STOP_TIMEOUT));
            move.setState(suspending);
            if (move.request != null) {
                // Otherwise tasks that are slow to stop would keep the rest of a large shed in the queue.
                requests.getAdmission()
                        .release(
                                move.request.getIdempotencyKey(),
                                Answer.newBuilder().setRttMs(winner.getRttMs()).build());
            }
            context.send(task.getPlacement().getSite(), Placements.createSuspend(task));
            context.schedule(isOnAbsentMachine(task) ? 0 : SUSPEND_RETRY_INTERVAL, () -> reviewSuspension(move));
        } else {
            place(move, task.toBuilder(), winner);
        }
    }

    /** Repeats the suspend until the host has reported, or the move is prepared or overdue. */
    private void reviewSuspension(Move move) {
        if (!(move.getState() instanceof Suspending(Placement winner, long prepareNanos))) {
            return;
        }
        TaskRecord task = getTask(move);
        long nowNanos = context.getNowNanos();
        long overdueNanos = move.startNanos + Timing.SUSPENSION_DEADLINE;
        long dueNanos = Math.min(prepareNanos, overdueNanos);
        // A site limits each origin's holds, so these would keep the rest of a burst out for a whole second.
        boolean obstructing = heldDeclineNanosBySite.getOrDefault(winner.getSite(), Timing.NEVER) >= move.startNanos;
        if (!validate(move, task, winner) || ((nowNanos >= dueNanos || isOnAbsentMachine(task) || obstructing) && tryPrepare(move))) {
            return;
        }
        if (!task.hasPlacement()) {
            place(move, task.toBuilder(), winner);
            return;
        }
        if (nowNanos >= overdueNanos) {
            refuse(move, RefusalReason.REFUSAL_REASON_DEADLINE_EXCEEDED, List.of());
            return;
        }
        // A message to this site cannot be lost.
        if (!context.isLocal(task.getPlacement().getSite())) {
            context.send(task.getPlacement().getSite(), Placements.createSuspend(task));
        }
        context.scheduleAt(
                Math.min(nowNanos + SUSPEND_RETRY_INTERVAL, nowNanos < dueNanos ? dueNanos : overdueNanos),
                () -> reviewSuspension(move));
    }

    /** Returns whether the move was waiting for a stop, and is now decided. After a pause of this leader it is too late. */
    private boolean tryPrepare(Move move) {
        TaskRecord task = getTask(move);
        if (!(move.getState() instanceof Suspending(Placement winner, long _))
                || context.getAge(move.startNanos) >= Timing.START_DEADLINE
                || !origin.isSettled(task)
                || findRefusalReason(move, task, winner) != null
                || !origin.getPreparations().canPrepare(task)) {
            return false;
        }
        close(move, new Preparing(winner));
        events.recordPlacement(describeDecision(move), winner);
        origin.getPreparations().prepareWinner(task, winner, move.describeRequest());
        return true;
    }

    /** Returns whether the move can still go ahead, and refuses it if not. */
    private boolean validate(Move move, TaskRecord task, Placement winner) {
        RefusalReason reason = findRefusalReason(move, task, winner);
        if (reason != null) {
            refuse(move, reason, List.of());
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
        if (isBlockedByMachine(move, task)) {
            return RefusalReason.REFUSAL_REASON_TASK_BUSY;
        }
        if (!origin.acceptsCheckpoint(task, winner)) {
            return RefusalReason.REFUSAL_REASON_CHECKPOINT_TOO_LARGE;
        }
        return origin.canForward(task, winner) ? null : RefusalReason.REFUSAL_REASON_NO_FORWARDING_UPLINK;
    }

    private void place(Move move, TaskRecord.Builder task, Placement winner) {
        close(move, new Starting(winner));
        OpenRequest request = move.describeRequest();
        if (request != null) {
            task.setRequest(request);
        }
        events.recordPlacement(describeDecision(move), winner);
        origin.place(task, winner);
    }

    private void refuse(Move move, RefusalReason reason, List<CandidateView> otherSites) {
        if (move.isClosed()) {
            return;
        }
        if (move.getState() instanceof Suspending(Placement winner, long _)) {
            origin.releaseHold(move.spec.getId(), winner);
        }
        close(move, new Done());
        List<CandidateView> candidates = new ArrayList<>(otherSites);
        if (move.localDecline != null) {
            candidates.addFirst(capacity.describeDecline(move.spec, move.localDecline));
        }
        events.recordRefusal(describeDecision(move), reason, candidates);
        if (move.request != null) {
            requests.answer(move.request, Replies.createRefusal(move.spec, reason, move.getRoundCount(), candidates));
        }
        move.onRefused.accept(reason);
    }

    private MoveDecision describeDecision(Move move) {
        return new MoveDecision(getTask(move), move.demand.cause(), move.request != null, move.startNanos, move.result);
    }

    private void close(Move move, MoveState decided) {
        move.setState(decided);
        movesByTaskId.remove(move.spec.getId(), move);
    }

    private static boolean isHostUnreachable(TaskRecord task) {
        return task.getPlacement().getUnreachableSinceUnixMillis() != 0;
    }

    /** A requested move is prepared instead, and completes when the machine answers or its lease is over. */
    private boolean isBlockedByMachine(Move move, TaskRecord task) {
        return isOnSilentMachine(task)
                && (move.request == null || !origin.getPreparations().canPrepare(task));
    }

    /** Unlike a machine that is only slow, this one is not worth waiting for before the move is prepared. */
    private boolean isOnAbsentMachine(TaskRecord task) {
        return isOnSilentMachine(task) && workers.isAbsent(task.getPlacement().getMachine());
    }

    /** Such a task cannot be suspended until the worker's lease is over, which is after any request's deadline. */
    private boolean isOnSilentMachine(TaskRecord task) {
        return context.isLocal(task.getPlacement().getSite())
                && workers.isSilent(task.getPlacement().getMachine());
    }

    /** Returns the task's record, or for a submission, the record that it starts from. */
    private TaskRecord getTask(Move move) {
        TaskRecord task = tasks.findById(move.spec.getId());
        return task != null
                ? task
                : TaskRecord.newBuilder()
                        .setSpec(move.spec)
                        .setEpoch(tasks.getEpochFloor())
                        .setFirstEpoch(tasks.getEpochFloor() + 1)
                        .build();
    }
}
