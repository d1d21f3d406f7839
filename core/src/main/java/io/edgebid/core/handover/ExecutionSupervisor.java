package io.edgebid.core.handover;

import io.edgebid.core.leader.LeaderContext;
import io.edgebid.core.lease.SiteLeaseHolder;
import io.edgebid.core.lease.WorkerLeases;
import io.edgebid.core.ledger.Admission;
import io.edgebid.core.ledger.ReservationTable;
import io.edgebid.core.model.FencingToken;
import io.edgebid.core.model.Resources;
import io.edgebid.core.model.Timing;
import io.edgebid.core.proto.Assignment;
import io.edgebid.core.proto.Attempt;
import io.edgebid.core.proto.ExecutionPhase;
import io.edgebid.core.proto.ExecutionStatus;
import io.edgebid.core.proto.LeaseGrant;
import io.edgebid.core.proto.PlacementPhase;
import io.edgebid.core.proto.PlacementStatus;
import io.edgebid.core.proto.Reservation;
import io.edgebid.core.proto.ReservationOrBuilder;
import io.edgebid.core.proto.ReservationState;
import io.edgebid.core.proto.SiteMessage;
import io.edgebid.core.proto.StopReason;
import io.edgebid.core.proto.WorkerReport;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Makes the workers run what the ledger has confirmed, and tells the origins.
 *
 * <p>An execution is recorded before it may start, and cleared only once its worker reports it stopped or that
 * worker's lease is over. So a reservation never has two executions, and its capacity is never freed under one.
 */
public final class ExecutionSupervisor {
    private static final long RESEND_INTERVAL = Timing.fromMillis(200);
    /** An execution with less of its site lease left would only stop again. */
    private static final long MIN_SITE_LEASE = Timing.fromMillis(500);

    private final LeaderContext context;
    private final WorkerLeases workers;
    private final SiteLeaseHolder siteLeases;
    private final ReservationTable reservations;
    private final Map<Long, ExecutionStatus> progressByExecutionId = new HashMap<>();
    /** Not durable: a later leader restarts what it finds stopped, and the origin asks again if it still needs to. */
    private final Set<Long> suspendingExecutionIds = new HashSet<>();
    /** Reservations that wait for a worker or a lease, by hold id. */
    private final Map<Long, Long> retryDueNanos = new LinkedHashMap<>();

    public ExecutionSupervisor(LeaderContext context, WorkerLeases workers, SiteLeaseHolder siteLeases) {
        this.context = context;
        this.workers = workers;
        this.siteLeases = siteLeases;
        this.reservations = context.getLedger().getReservations();
    }

    /** Resumes the previous leader's work. Other origins get their statuses with the next lease renewal. */
    public void start() {
        for (String origin : reservations.listHostedOrigins()) {
            reservations.listHosted(origin).forEach(this::scheduleRetry);
        }
        reservations.listHosted(context.getSiteId()).forEach(this::reportStatus);
    }

    public void handleWorkerReport(int node, WorkerReport report) {
        if (!workers.handleReport(node, report)) {
            return;
        }
        for (ExecutionStatus status : report.getExecutionsList()) {
            Reservation reservation = reservations.findByExecutionId(status.getExecutionId());
            boolean running = status.getPhase() == ExecutionPhase.EXECUTION_PHASE_STARTED
                    || status.getPhase() == ExecutionPhase.EXECUTION_PHASE_READY;
            if (reservation == null) {
                if (status.hasAssignment()) {
                    reportLateCompletion(status.getAssignment());
                }
                workers.forgetExecution(node, status.getExecutionId());
            } else if (running) {
                recordProgress(reservation, status);
            } else {
                update(endExecution(reservation, status));
                if (status.hasAssignment()) {
                    // Or the next heartbeat would repeat the completion as a late one.
                    workers.forgetExecution(node, status.getExecutionId());
                }
                context.endTransaction();
            }
        }
    }

    public void handleLeaseGrant(String grantor, LeaseGrant grant) {
        if (siteLeases.handleGrant(grantor, grant)
                && reservations.isHosting(grant.getLease().getOrigin())) {
            workers.renewAll();
        }
    }

    public void tick() {
        recoverLapsedMachines(workers.tick());
        siteLeases.tick(this::describe);
        for (Long holdId : List.copyOf(retryDueNanos.keySet())) {
            if (retryDueNanos.getOrDefault(holdId, Long.MAX_VALUE) <= context.getNowNanos()) {
                retryDueNanos.remove(holdId);
                Reservation reservation = reservations.findByHoldId(holdId);
                if (reservation != null) {
                    update(reservation.toBuilder());
                    context.endTransaction();
                }
            }
        }
    }

    void suspend(Reservation reservation) {
        if (reservation.getExecutionId() == 0) {
            update(reservation.toBuilder().setState(ReservationState.RESERVATION_STATE_SUSPENDED));
        } else if (suspendingExecutionIds.add(reservation.getExecutionId())) {
            instructWorker(reservation);
        }
    }

    /** Stores the reservation if it has changed, and takes the next step that its state calls for. */
    void update(Reservation.Builder builder) {
        if (builder.getState() == ReservationState.RESERVATION_STATE_CONFIRMED && builder.getExecutionId() == 0) {
            assignExecution(builder);
        }
        Reservation reservation = builder.build();
        if (reservation.getState() == ReservationState.RESERVATION_STATE_RELEASING
                && reservation.getExecutionId() == 0) {
            context.removeReservation(reservation);
            context.sendGone(reservation.getOrigin(), ReservationTable.toAttempt(reservation));
            return;
        }
        boolean changed = !reservation.equals(reservations.findByHoldId(reservation.getHoldId()));
        if (changed) {
            context.writeReservation(builder);
        }
        if (reservation.getExecutionId() != 0) {
            instructWorker(reservation);
            return;
        }
        if (reservation.getState() == ReservationState.RESERVATION_STATE_CONFIRMED) {
            scheduleRetry(reservation);
        }
        if (changed) {
            reportStatus(reservation);
        }
    }

    void reportStatus(Reservation reservation) {
        if (!ReservationTable.isHold(reservation)) {
            context.send(reservation.getOrigin(), SiteMessage.newBuilder().setStatus(describe(reservation)));
        }
    }

    /** Gives a confirmed task a new execution, on another machine if need be, or returns it if its machine is dead. */
    private void assignExecution(Reservation.Builder reservation) {
        if (!workers.isAvailable(reservation.getMachine())) {
            // The reservation already has the uplink.
            Resources demand = new Resources(
                    reservation.getSpec().getAcceleratorSlots(),
                    reservation.getSpec().getMemoryMib(),
                    0);
            if (context.getLedger().getCapacity().admit(demand, workers::isAvailable)
                    instanceof Admission.Admitted(int machine)) {
                reservation.setId(context.generateId()).setMachine(machine);
            }
        }
        if (workers.isDead(reservation.getMachine()) || reservation.getStartCount() == FencingToken.MAX_START_COUNT) {
            reservation.setState(ReservationState.RESERVATION_STATE_RETURNED);
        } else if (workers.isAvailable(reservation.getMachine()) && hasSiteLease(reservation)) {
            reservation.setExecutionId(context.generateId()).setStartCount(reservation.getStartCount() + 1);
        }
    }

    private boolean hasSiteLease(ReservationOrBuilder reservation) {
        return context.isLocal(reservation.getOrigin())
                || siteLeases.getExpiryNanos(siteLeases.getLeaseId(reservation))
                        > context.getNowNanos() + MIN_SITE_LEASE;
    }

    private void instructWorker(Reservation reservation) {
        long executionId = reservation.getExecutionId();
        if (reservation.getState() == ReservationState.RESERVATION_STATE_RELEASING) {
            workers.stopExecution(reservation, StopReason.STOP_REASON_CANCELLED);
        } else if (suspendingExecutionIds.contains(executionId)) {
            workers.stopExecution(reservation, StopReason.STOP_REASON_SUSPENDED);
        } else if (progressByExecutionId.containsKey(executionId)) {
            return;
        } else if (workers.isAvailable(reservation.getMachine()) && hasSiteLease(reservation)) {
            Assignment.Builder assignment = Assignment.newBuilder()
                    .setExecutionId(executionId)
                    .setOrigin(reservation.getOrigin())
                    .setSpec(reservation.getSpec())
                    .setMachine(reservation.getMachine())
                    .setFencingToken(FencingToken.of(reservation.getEpoch(), reservation.getStartCount()))
                    .setCheckpoint(reservation.getCheckpoint());
            if (!context.isLocal(reservation.getOrigin())) {
                assignment.setLease(siteLeases.getLeaseId(reservation));
            }
            workers.startExecution(assignment.build());
        }
        scheduleRetry(reservation);
    }

    /** The worker was cut off until its lease was over. The status names no attempt, so it frees no capacity by itself. */
    private void reportLateCompletion(Assignment assignment) {
        context.send(
                assignment.getOrigin(),
                SiteMessage.newBuilder()
                        .setStatus(PlacementStatus.newBuilder()
                                .setAttempt(Attempt.newBuilder()
                                        .setTaskId(assignment.getSpec().getId()))
                                .setEpoch(FencingToken.getEpoch(assignment.getFencingToken()))
                                .setPhase(PlacementPhase.PLACEMENT_PHASE_COMPLETED)));
    }

    private void recordProgress(Reservation reservation, ExecutionStatus status) {
        ExecutionStatus previous = progressByExecutionId.get(status.getExecutionId());
        if (previous != null
                && previous.getCheckpoint().getElapsedMs()
                        > status.getCheckpoint().getElapsedMs()) {
            return;
        }
        progressByExecutionId.put(status.getExecutionId(), status);
        // Another origin learns of later phases with the next lease renewal.
        if (previous == null
                || (previous.getPhase() != status.getPhase() && context.isLocal(reservation.getOrigin()))) {
            reportStatus(reservation);
        }
    }

    /** Clears an execution that is certain to have ended. {@code lastStatus} has its latest known progress. */
    private Reservation.Builder endExecution(Reservation reservation, ExecutionStatus lastStatus) {
        Reservation.Builder ended = reservation.toBuilder().clearExecutionId();
        // A status of a running execution has no executor state, so merging keeps the stored one.
        ended.mergeCheckpoint(lastStatus.getCheckpoint());
        progressByExecutionId.remove(reservation.getExecutionId());
        boolean suspending = suspendingExecutionIds.remove(reservation.getExecutionId());
        if (reservation.getState() == ReservationState.RESERVATION_STATE_CONFIRMED) {
            if (lastStatus.getPhase() == ExecutionPhase.EXECUTION_PHASE_COMPLETED) {
                ended.setState(ReservationState.RESERVATION_STATE_COMPLETED);
            } else if (suspending) {
                ended.setState(ReservationState.RESERVATION_STATE_SUSPENDED);
            }
        }
        return ended;
    }

    private void recoverLapsedMachines(List<Integer> machines) {
        if (machines.isEmpty()) {
            return;
        }
        for (int machine : machines) {
            for (Reservation reservation : reservations.listHostedOnMachine(machine)) {
                if (reservation.getExecutionId() != 0) {
                    ExecutionStatus progress = progressByExecutionId.getOrDefault(
                            reservation.getExecutionId(), ExecutionStatus.getDefaultInstance());
                    reportStatus(context.writeReservation(endExecution(reservation, progress)));
                    retryDueNanos.put(reservation.getHoldId(), context.getNowNanos());
                    context.endTransaction();
                }
            }
        }
        workers.removeLapsedWorkers();
    }

    private void scheduleRetry(Reservation reservation) {
        retryDueNanos.put(reservation.getHoldId(), context.getNowNanos() + RESEND_INTERVAL);
    }

    private PlacementStatus describe(Reservation reservation) {
        PlacementStatus.Builder status = PlacementStatus.newBuilder()
                .setAttempt(ReservationTable.toAttempt(reservation))
                .setEpoch(reservation.getEpoch())
                .setMachine(reservation.getMachine());
        ExecutionStatus progress = progressByExecutionId.get(reservation.getExecutionId());
        if (progress != null) {
            boolean ready = progress.getPhase() == ExecutionPhase.EXECUTION_PHASE_READY;
            return status.setPhase(
                            ready ? PlacementPhase.PLACEMENT_PHASE_READY : PlacementPhase.PLACEMENT_PHASE_STARTED)
                    .setFencingToken(FencingToken.of(reservation.getEpoch(), reservation.getStartCount()))
                    .setCheckpoint(progress.getCheckpoint())
                    .build();
        }
        PlacementPhase phase = switch (reservation.getState()) {
            case RESERVATION_STATE_CONFIRMED, RESERVATION_STATE_RELEASING -> PlacementPhase.PLACEMENT_PHASE_CONFIRMED;
            case RESERVATION_STATE_SUSPENDED -> PlacementPhase.PLACEMENT_PHASE_SUSPENDED;
            case RESERVATION_STATE_COMPLETED -> PlacementPhase.PLACEMENT_PHASE_COMPLETED;
            case RESERVATION_STATE_RETURNED -> PlacementPhase.PLACEMENT_PHASE_RETURNED;
            case RESERVATION_STATE_HELD, RESERVATION_STATE_AWARDED, RESERVATION_STATE_FORWARDING, UNRECOGNIZED ->
                throw new IllegalStateException("a reservation in state " + reservation.getState() + " has no status");
        };
        if (phase == PlacementPhase.PLACEMENT_PHASE_COMPLETED) {
            status.setFencingToken(FencingToken.of(reservation.getEpoch(), reservation.getStartCount()));
        }
        return status.setPhase(phase).setCheckpoint(reservation.getCheckpoint()).build();
    }
}
