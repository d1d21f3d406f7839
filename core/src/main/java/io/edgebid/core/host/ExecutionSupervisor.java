package io.edgebid.core.host;

import static java.util.Objects.requireNonNull;

import io.edgebid.core.health.MachineSelector;
import io.edgebid.core.health.Quarantines;
import io.edgebid.core.leader.LeaderContext;
import io.edgebid.core.leader.SlicedJob;
import io.edgebid.core.leader.TimeSlice;
import io.edgebid.core.lease.SiteLeaseHolder;
import io.edgebid.core.lease.WorkerCommands;
import io.edgebid.core.lease.WorkerLeases;
import io.edgebid.core.ledger.Admission;
import io.edgebid.core.ledger.ReservationTable;
import io.edgebid.core.model.Checkpoints;
import io.edgebid.core.model.Cutovers;
import io.edgebid.core.model.FencingToken;
import io.edgebid.core.model.Timing;
import io.edgebid.core.model.WorkLimits;
import io.edgebid.core.negotiation.ClaimTable;
import io.edgebid.core.peer.PeerTable;
import io.edgebid.core.proto.Attempt;
import io.edgebid.core.proto.BlobReference;
import io.edgebid.core.proto.Checkpoint;
import io.edgebid.core.proto.ConfirmedRequest;
import io.edgebid.core.proto.ExecutionPhase;
import io.edgebid.core.proto.ExecutionStatus;
import io.edgebid.core.proto.LeaseGrant;
import io.edgebid.core.proto.MoveCause;
import io.edgebid.core.proto.Reservation;
import io.edgebid.core.proto.ReservationState;
import io.edgebid.core.proto.StopReason;
import io.edgebid.core.proto.WorkerReport;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Makes the workers run what the ledger has confirmed, and tells the origins.
 *
 * <p>An execution is recorded before it may start, and cleared only once its worker reports it stopped or that
 * worker's lease is over. So a reservation never has two executions, and its capacity is never freed under one.
 */
public final class ExecutionSupervisor {

    private final LeaderContext context;
    private final WorkerCommands commands;
    private final WorkerLeases workers;
    private final SiteLeaseHolder siteLeases;
    private final ReservationTable reservations;
    private final RelocationHolds relocations;

    private final ExecutionTable executions;
    private final StatusReporter reporter;
    private final RestartPlanner restarts;
    private final Assignments assignments;
    private final PreparationTable preparations;
    private final CheckpointRequests checkpoints;
    private final ExecutionRecorder recorder;
    private final LateResults lateResults;
    private final SavedExecutionRecorder savedExecutions;
    private final Relocator relocator;
    private final IdleReservations idleReservations;
    private final SlicedJob retries;
    /** Reservations that wait for a worker or a lease, by hold id. */
    private final Map<Long, Long> retryDueNanos = new LinkedHashMap<>();

    public ExecutionSupervisor(
            LeaderContext context,
            PeerTable peers,
            WorkerLeases workers,
            SiteLeaseHolder siteLeases,
            MachineSelector selector,
            ClaimTable claims,
            Quarantines quarantines) {
        this.context = context;
        this.commands = workers.getCommands();
        this.workers = workers;
        this.siteLeases = siteLeases;
        this.reservations = context.getLedger().getReservations();
        this.relocations = new RelocationHolds(context);
        RestartBackoff backoff = new RestartBackoff(context);
        this.executions = new ExecutionTable(context);
        TaskHealthTracker health = new TaskHealthTracker(context, executions, quarantines);
        this.assignments = new Assignments(context, workers, siteLeases, health);
        this.preparations =
                new PreparationTable(context, workers, executions, assignments, this::handlePreparationResult);
        this.checkpoints = new CheckpointRequests(workers, executions);
        this.reporter =
                new StatusReporter(context, workers, siteLeases, executions, relocations, preparations, backoff, peers);
        this.restarts = new RestartPlanner(context, workers, siteLeases, selector, claims, backoff);

        this.recorder = new ExecutionRecorder(
                context, executions, relocations, preparations, checkpoints, backoff, health, reporter);
        this.idleReservations = new IdleReservations(context, siteLeases, this::update);
        this.retries = new SlicedJob(context, this::retryDueReservations);
        this.lateResults = new LateResults(context, reporter);
        this.savedExecutions = new SavedExecutionRecorder(context, lateResults, this::update, this::reportStatus);
        this.relocator = new Relocator(
                context, workers, selector, restarts, executions, relocations, preparations, checkpoints, running -> {
                    instructWorker(running);
                    reportStatus(running);
                });
    }

    /** Resumes the previous leader's work. Other origins get their statuses with the next lease renewal. */
    public void start() {
        for (String origin : reservations.listHostedOrigins()) {
            for (Reservation reservation : reservations.listHosted(origin)) {
                scheduleRetry(reservation);
                if (reservation.getFailureCount() > 0) {
                    context.writeReservation(TaskHealthTracker.migrateFailures(reservation, context.getSiteId()));
                    context.endTransaction();
                }
            }
        }
        reporter.queueReports(reservations.listHosted(context.getSiteId()));
    }

    public void handleWorkerReport(int node, WorkerReport report) {
        if (workers.handleReport(node, report)) {
            handleStatuses(node, report);
            if (report.hasExecutionDigest()) {
                commands.setDigestMatched(node, executions.checkDigest(node, report.getExecutionDigest()));
            }
            preparations.handleReport(node, report.getPreparationsList());
        }
        if (report.getLeaseReleased()) {
            recoverLapsedMachines();
            context.requireLeadership();
            commands.acknowledgeRelease(node, report);
        }
    }

    private void handleStatuses(int node, WorkerReport report) {
        for (ExecutionStatus status : report.getExecutionsList()) {
            Reservation reservation = reservations.findByExecutionId(status.getExecutionId());
            boolean running = status.getPhase() == ExecutionPhase.EXECUTION_PHASE_STARTED
                    || status.getPhase() == ExecutionPhase.EXECUTION_PHASE_READY;
            if (status.hasAssignment()) {
                handleCompletion(node, status, report.getShuttingDown());
                context.endTransaction();
            } else if (reservation == null && running && context.isReconciling()) {
                // Nothing starts until it has stopped, and a kill could take its model server's other tasks with it.
                // The worker answers each stop with a status, so only a heartbeat repeats it.
                if (report.getHeartbeat()) {
                    commands.stopUnknownExecution(node, status.getExecutionId());
                }
            } else if (reservation == null) {
                commands.forgetExecution(node, status.getExecutionId());
            } else if (running) {
                recorder.recordProgress(reservation, status);
            } else {
                update(recorder.endExecution(reservation, status));
                context.endTransaction();
            }
        }
    }

    private void handleCompletion(int node, ExecutionStatus status, boolean shuttingDown) {
        Reservation current = reservations.findByExecutionId(status.getExecutionId());
        Reservation ended = reservations.findByHoldId(status.getAssignment().getHoldId());
        // The origin may have given up the placement, and then releases the reservation whatever its state.
        boolean late = true;
        if (current != null) {
            late = current.getState() != ReservationState.RESERVATION_STATE_CONFIRMED;
            update(recorder.endExecution(current, status));
        } else if (ended != null
                && ended.getExecutionId() == 0
                && FencingToken.of(ended.getEpoch(), ended.getStartCount())
                        == status.getAssignment().getFencingToken()) {
            late = ended.getState() != ReservationState.RESERVATION_STATE_COMPLETED;
            update(ended.toBuilder().setState(ReservationState.RESERVATION_STATE_COMPLETED));
        }
        if (late) {
            lateResults.addResult(
                    status, /* completed= */ true, () -> commands.forgetExecution(node, status.getExecutionId()));
        }
        // A worker releases its lease only once its statuses fit in one frame, which must not depend on another site.
        if (!late || shuttingDown) {
            commands.forgetExecution(node, status.getExecutionId());
        }
    }

    public StateSender getStateSender() {
        return reporter.getStateSender();
    }

    LateResults getLateResults() {
        return lateResults;
    }

    /** Takes one of the report's saved executions, whose blob this site has stored. */
    public void handleSavedExecution(int node, long incarnation, ExecutionStatus status) {
        savedExecutions.recordExecution(
                status, () -> commands.acknowledgeSavedExecution(node, incarnation, status.getExecutionId()));
    }

    /** Takes the completion of a saved execution whose blob is not stored yet, since the task could run again meanwhile. */
    public void handleSavedCompletion(ExecutionStatus status) {
        Checkpoint.Builder runningTime =
                Checkpoint.newBuilder().setElapsedMs(status.getCheckpoint().getElapsedMs());
        savedExecutions.recordExecution(
                status.toBuilder().setCheckpoint(runningTime).build(), () -> {});
    }

    /** Takes a status that has waited for its blob. */
    public void handleStoredStatus(ExecutionStatus status, boolean running) {
        Reservation reservation = reservations.findByExecutionId(status.getExecutionId());
        if (reservation != null && !running) {
            update(recorder.endExecution(reservation, status));
        } else if (reservation != null) {
            recorder.recordBlob(reservation, status);
        }
    }

    /** Forgets a state that no longer exists. The task is suspended, so that its origin resumes it from its own copy. */
    public void dropCheckpoint(Reservation reservation, String error) {
        Reservation.Builder changed = reservation.toBuilder().setCheckpointError(error);
        changed.getCheckpointBuilder().clearBlob();
        Reservation stored = context.writeReservation(changed);
        if (stored.getState() == ReservationState.RESERVATION_STATE_CONFIRMED) {
            suspend(stored);
        } else {
            reportStatus(stored);
        }
    }

    /** See {@link LateResults#dropBlob}. */
    public void dropLateStates(BlobReference blob) {
        lateResults.dropBlob(blob);
    }

    public void handleLeaseGrant(String grantor, LeaseGrant grant) {
        idleReservations.recordGrant(grantor, grant);
        reporter.recordGrant(grantor, grant);
        if (siteLeases.handleGrant(grantor, grant)
                && reservations.isHosting(grant.getLease().getOrigin())) {
            workers.renewAll();
            // After a failover, a confirm's lease counts from the previous leader's clock, so its task is waiting for
            // this one.
            for (Reservation reservation :
                    reservations.listHosted(grant.getLease().getOrigin())) {
                if (reservation.getState() == ReservationState.RESERVATION_STATE_CONFIRMED
                        && reservation.getExecutionId() == 0) {
                    update(reservation.toBuilder());
                    context.endTransaction();
                }
            }
        }
    }

    void handleLeaderChange(String origin) {
        reporter.handleLeaderChange(origin);
    }

    /** Restarts a failing task here, since no other site takes it. */
    public void handleEvictionRefusal(String origin, Attempt attempt) {
        Reservation reservation = reservations.findByAttempt(origin, attempt);
        if (reservation != null) {
            restarts.handleEvictionRefusal(reservation);
        }
    }

    public void tick() {
        workers.tick();
        recoverLapsedMachines();
        scheduleStopsBeforeQuorumLoss();
        preparations.tick();
        relocator.tick();
        idleReservations.tick();
        reporter.tick();
        retries.run();
    }

    private boolean retryDueReservations(TimeSlice slice) {
        int retryCount = 0;
        for (Long holdId : List.copyOf(retryDueNanos.keySet())) {
            if (retryCount < WorkLimits.MAX_TASKS_PER_TICK
                    && retryDueNanos.getOrDefault(holdId, Long.MAX_VALUE) <= context.getNowNanos()) {
                retryCount++;
                retryDueNanos.remove(holdId);
                Reservation reservation = reservations.findByHoldId(holdId);
                if (reservation != null) {
                    update(reservation.toBuilder());
                    context.endTransaction();
                }
                if (slice.isOver()) {
                    return false;
                }
            }
        }
        return true;
    }

    /**
     * Moves a confirmed task off a machine that is draining or shutting down, to another of this site, where it continues
     * under a higher token. Returns false, and changes nothing, if the task is in another state or no other machine fits.
     * A call during the move returns true.
     */
    public boolean relocate(Reservation reservation, MoveCause cause) {
        return relocate(
                reservation, cause, context.getNowNanos() + Cutovers.getDefaultMaxPreparation(cause), _ -> true);
    }

    /** The same to an eligible machine. The task stops at {@code cutoverNanos} even if that is not prepared. */
    public boolean relocate(Reservation reservation, MoveCause cause, long cutoverNanos, IntPredicate isEligible) {
        if (isRelocating(reservation)) {
            return true;
        }
        if (!canRelocate(reservation)) {
            return false;
        }
        if (reservation.getExecutionId() != 0) {
            return relocator.startMove(reservation, cause, cutoverNanos, isEligible);
        }
        if (restarts.admitElsewhere(reservation, isEligible) instanceof Admission.Admitted(int machine)) {
            update(restarts.assignMachine(
                    reservation.toBuilder().setId(context.generateId()), machine, reservation.getFailures()));
            return true;
        }
        return false;
    }

    public boolean canRelocate(Reservation reservation) {
        return reservation.getState() == ReservationState.RESERVATION_STATE_CONFIRMED
                && !Checkpoints.isTooLarge(reservation.getCheckpointError());
    }

    /** Lists the tasks that stop by {@code cutoverNanos} to continue on another machine of this site. */
    public List<Reservation> listRelocating(long cutoverNanos) {
        return relocations.listSources().stream()
                .filter(source -> relocator.stopsBy(source, cutoverNanos))
                .toList();
    }

    /** Returns whether the task has capacity on another machine, for which it is being prepared or stopped. */
    public boolean isRelocating(Reservation reservation) {
        return relocations.findHold(reservation) != null;
    }

    /** Returns whether the task's execution is being stopped for a move. */
    public boolean isStopping(Reservation reservation) {
        return executions.isSuspending(reservation) || relocations.isStopping(reservation);
    }

    /** Returns whether the task's worker last reported it as ready. */
    public boolean isReady(Reservation reservation) {
        ExecutionProgress progress = executions.findProgress(reservation);
        return progress != null && progress.status().getPhase() == ExecutionPhase.EXECUTION_PHASE_READY;
    }

    /** Returns the newest status of the reservation's execution, or null if none is known. */
    public @Nullable ExecutionStatus findStatus(Reservation reservation) {
        ExecutionProgress progress = executions.findProgress(reservation);
        return progress == null ? null : progress.status();
    }

    /** Lists the tasks that are stopping because their origins move them. */
    public List<Reservation> listSuspending() {
        return executions.listSuspendingIds().stream()
                .flatMap(executionId -> Stream.ofNullable(reservations.findByExecutionId(executionId)))
                .toList();
    }

    /** Lists the hold ids of the preparations that the node may keep. */
    public List<Long> listPreparedHoldIds(int node) {
        return preparations.listHoldIds(node);
    }

    /** Stores a reservation that has a new revision, and has its machine prepare it. */
    void prepare(Reservation.Builder builder) {
        Reservation reservation = context.writeReservation(builder);
        preparations.prepareTask(reservation, reservation, reservation.getPreparationRevision());
    }

    void requestCheckpoint(Reservation reservation, long requestId) {
        checkpoints.requestCheckpoint(reservation, requestId, stored -> reporter.reportCheckpoint(stored, requestId));
    }

    private void handlePreparationResult(Reservation reservation) {
        if (reservation.getState() == ReservationState.RESERVATION_STATE_SUSPENDED) {
            reportStatus(reservation);
        } else {
            relocator.handlePreparationResult(reservation);
        }
    }

    /** Returns false if the task runs on capacity that its machine has lost since, and so would restart elsewhere. */
    boolean isStopReversible(Reservation reservation) {
        return reservation.getExecutionId() == 0 || restarts.reassignOnMachine(reservation.toBuilder());
    }

    void requestDecision(Reservation reservation) {
        reporter.requestDecision(reservation);
    }

    void suspend(Reservation reservation) {
        suspend(reservation, 0);
    }

    /** The task may keep working for {@code turnTimeoutNanos}, until the rest of its state can be sent at once. */
    void suspend(Reservation reservation, long turnTimeoutNanos) {
        if (reservation.getExecutionId() == 0) {
            update(reservation.toBuilder().setState(ReservationState.RESERVATION_STATE_SUSPENDED));
        } else if (executions.startSuspension(reservation, turnTimeoutNanos)) {
            instructWorker(reservation);
        } else {
            // The stop is slow, and an origin without a reply would take this site for silent.
            reportStatus(reservation);
        }
    }

    /** Stores the reservation if it has changed, and takes the next step that its state calls for. */
    void update(Reservation.Builder builder) {
        if (builder.getState() == ReservationState.RESERVATION_STATE_CONFIRMED && builder.getExecutionId() == 0) {
            restarts.assignExecution(builder);
        }
        Reservation reservation = builder.build();
        if (reservation.getState() == ReservationState.RESERVATION_STATE_RELEASING
                && reservation.getExecutionId() == 0) {
            if (context.isReconciling() && !context.isLocal(reservation.getOrigin())) {
                // The origin may still show it as ready, and is not told that it is gone until the reconciliation ends.
                reportStatus(reservation);
            }
            context.removeReservation(reservation);
            context.sendGone(reservation.getOrigin(), ReservationTable.toAttempt(reservation));
            return;
        }
        Reservation stored = requireNonNull(reservations.findByHoldId(reservation.getHoldId()));
        boolean changed = !reservation.equals(stored);
        if (changed) {
            recorder.recordIdleDrainProgress(stored, reservation);
            context.writeReservation(builder);
        }
        if (reservation.getExecutionId() != 0) {
            instructWorker(reservation);
        } else if (reservation.getState() == ReservationState.RESERVATION_STATE_CONFIRMED) {
            scheduleRetry(reservation);
        }
        boolean replaced = stored.getExecutionId() != 0 && stored.getExecutionId() != reservation.getExecutionId();
        if (replaced || (changed && reservation.getExecutionId() == 0)) {
            reportStatus(reservation);
        }
    }

    void reportStatus(Reservation reservation) {
        reporter.reportStatus(reservation);
    }

    /** See {@link ExecutionRecorder#describeRequest}. */
    public ConfirmedRequest describeRequest(Reservation reservation) {
        return recorder.describeRequest(reservation);
    }

    private void instructWorker(Reservation reservation) {

        if (reservation.getState() == ReservationState.RESERVATION_STATE_RELEASING) {
            commands.stopExecution(reservation, StopReason.STOP_REASON_CANCELLED);
        } else if (executions.mayAwaitTurn(reservation)) {
            commands.stopExecutionInTurn(reservation);
        } else if (isStopping(reservation)) {
            commands.stopExecution(reservation, StopReason.STOP_REASON_SUSPENDED);
        } else if (workers.getShutdowns().isLeaseLossImminent()) {
            commands.stopExecution(reservation, StopReason.STOP_REASON_SHUTDOWN);
        } else if (executions.findProgress(reservation) != null) {
            return;
        } else if (RestartPlanner.hasObsoleteEpoch(context, reservation)) {
            // Lost entries may have ended this execution, so it must not start again. A live worker reports it in time.
            if (workers.isAvailable(reservation.getMachine())
                    && context.getObservedAge(Timing.NEVER) > Timing.WORKER_LEASE) {
                suspend(reservation);
            }
        } else if (workers.isAvailable(reservation.getMachine())
                && SiteLeases.allowsStart(context, siteLeases, reservation)) {
            commands.startExecution(assignments.createStart(reservation));
        }
        scheduleRetry(reservation);
    }

    /** The end of a lease would kill these executions without their final states. */
    private void scheduleStopsBeforeQuorumLoss() {
        for (Reservation reservation : workers.getShutdowns().listExecutionsEndingWithQuorum()) {
            if (workers.getShutdowns().isLeaseLossImminent()
                    && retryDueNanos.putIfAbsent(reservation.getHoldId(), context.getNowNanos()) == null) {
                reportStatus(reservation);
                context.endTransaction();
            }
        }
    }

    private void recoverLapsedMachines() {
        List<Integer> machines = workers.listLapsedMachines();
        if (machines.isEmpty()) {
            return;
        }
        int endedCount = 0;
        for (int machine : machines) {
            boolean mayRunOwnTasks = workers.mayRunOwnTasks(machine);
            for (Reservation reservation : reservations.listHostedOnMachine(machine)) {
                if (reservation.getExecutionId() != 0
                        && !(mayRunOwnTasks && context.isLocal(reservation.getOrigin()))) {
                    if (endedCount++ == WorkLimits.MAX_TASKS_PER_TICK) {
                        return;
                    }
                    ExecutionProgress progress = executions.findProgress(reservation);
                    ExecutionStatus.Builder lastStatus =
                            progress == null ? ExecutionStatus.newBuilder() : progress.status().toBuilder();
                    // The reservation has that state, or a later one that waited for its blob or was saved.
                    Checkpoints.clearState(lastStatus.getCheckpointBuilder());
                    reportStatus(context.writeReservation(recorder.endExecution(reservation, lastStatus.build())));
                    retryDueNanos.put(reservation.getHoldId(), context.getNowNanos());
                    context.endTransaction();
                }
            }
        }
        workers.removeLapsedWorkers();
    }

    private void scheduleRetry(Reservation reservation) {
        retryDueNanos.put(reservation.getHoldId(), context.getNowNanos() + Timing.REPLY_TIMEOUT);
    }
}
