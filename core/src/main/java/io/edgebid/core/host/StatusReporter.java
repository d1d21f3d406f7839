package io.edgebid.core.host;

import io.edgebid.core.leader.LeaderContext;
import io.edgebid.core.lease.SiteLeaseHolder;
import io.edgebid.core.lease.WorkerLeases;
import io.edgebid.core.ledger.ReservationTable;
import io.edgebid.core.model.Checkpoints;
import io.edgebid.core.model.NotReadyReasons;
import io.edgebid.core.model.WorkLimits;
import io.edgebid.core.peer.PeerTable;
import io.edgebid.core.peer.RttEstimator;
import io.edgebid.core.proto.ExecutionStatus;
import io.edgebid.core.proto.LeaseGrant;
import io.edgebid.core.proto.LeaseRequest;
import io.edgebid.core.proto.PlacementPhase;
import io.edgebid.core.proto.PlacementStatus;
import io.edgebid.core.proto.PreparationStatus;
import io.edgebid.core.proto.Reservation;
import io.edgebid.core.proto.ReservationState;
import io.edgebid.core.proto.SiteMessage;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Tells origins about their tasks, and why one produces no results. */
final class StatusReporter {
    private final LeaderContext context;
    private final WorkerLeases workers;
    private final SiteLeaseHolder siteLeases;
    private final ExecutionTable executions;
    private final RelocationHolds relocations;
    private final PreparationTable preparations;
    private final RestartBackoff backoff;
    private final PeerTable peers;
    private final StateSender states;
    private final RenewalLists renewalLists;
    private final ProgressSender progressSender;
    private final ReservationTable reservations;
    private final Set<Integer> absentMachines = new HashSet<>();
    private final SequencedSet<Long> queuedHoldIds = new LinkedHashSet<>();

    StatusReporter(
            LeaderContext context,
            WorkerLeases workers,
            SiteLeaseHolder siteLeases,
            ExecutionTable executions,
            RelocationHolds relocations,
            PreparationTable preparations,
            RestartBackoff backoff,
            PeerTable peers) {
        this.peers = peers;
        this.states = new StateSender(context, peers, siteLeases);
        this.renewalLists = new RenewalLists(context, this::describeForRenewal, this::findSteadyProgress);
        this.progressSender = new ProgressSender(context);
        this.context = context;
        this.workers = workers;
        this.siteLeases = siteLeases;
        this.executions = executions;
        this.relocations = relocations;
        this.preparations = preparations;
        this.backoff = backoff;
        this.reservations = context.getLedger().getReservations();
    }

    StateSender getStateSender() {
        return states;
    }

    void reportStatus(Reservation reservation) {
        if (!ReservationTable.isHold(reservation)) {
            // The origin restarts such a task within a second, which is too soon for the periodic report of its state.
            PlacementStatus.Builder status =
                    states.isAwaitingLease(reservation) ? describeWithState(reservation) : describe(reservation);
            sendStatus(reservation.getOrigin(), status.build());
        }
    }

    /** Sends a completion or a last state through the witnesses too, if the origin is silent. */
    void sendStatus(String origin, PlacementStatus status) {
        context.send(origin, SiteMessage.newBuilder().setStatus(status));
        if (status.getCompleted()
                || status.getPhase() == PlacementPhase.PLACEMENT_PHASE_COMPLETED
                || Checkpoints.hasState(status.getCheckpoint())) {
            states.relayIfSilent(origin, status);
        }
    }

    static String describeLostMachine(LeaderContext context, int machine) {
        return "machine %d of site %s is silent or shutting down".formatted(machine, context.getSiteId());
    }

    /** Answers a refusable suspend of a task that keeps running, since it could not restart on its machine. */
    void requestDecision(Reservation reservation) {
        sendStatus(
                reservation.getOrigin(),
                describe(reservation).setDecisionRequired(true).build());
    }

    /** Answers a request for a checkpoint with the reservation's. */
    void reportCheckpoint(Reservation reservation, long requestId) {
        PlacementStatus.Builder status = describe(reservation).setCheckpointRequestId(requestId);
        long elapsedMs = Math.max(
                status.getCheckpoint().getElapsedMs(),
                reservation.getCheckpoint().getElapsedMs());
        status.setCheckpoint(reservation.getCheckpoint().toBuilder().setElapsedMs(elapsedMs));
        context.send(reservation.getOrigin(), SiteMessage.newBuilder().setStatus(status));
    }

    /** Reports an execution's first progress. Its record committed before it started, so only a history must wait. */
    void reportStart(Reservation reservation) {
        if (reservation.hasFailures() || reservation.hasCheckpointError()) {
            reportStatus(reservation);
        } else {
            context.sendCommittedStatus(
                    reservation.getOrigin(), SiteMessage.newBuilder().setStatus(describe(reservation)));
        }
    }

    /** Reports each task's status as of the next {@link #tick}, or of a later one if there are many. */
    void queueReports(List<Reservation> hosted) {
        hosted.forEach(reservation -> queuedHoldIds.add(reservation.getHoldId()));
    }

    /**
     * Returns whether the origin needs the status at once. Another origin learns of first readiness with a renewal, which saves a burst
     * one message for each move. A one-task command is exempt, since its launch costs a hundred times as much.
     */
    boolean isUrgent(Reservation reservation, ExecutionProgress previous, ExecutionStatus status) {
        return previous.status().getRevision() != status.getRevision()
                && (previous.hasBeenReady()
                        || context.isLocal(reservation.getOrigin())
                        || !workers.getCapabilities()
                                .keepsModel(
                                        reservation.getMachine(),
                                        reservation.getSpec().getModel())
                        || !previous.status().getEndpoint().equals(status.getEndpoint()));
    }

    /** Reports the tasks of each machine that has stopped or resumed reporting, and renews the site leases. */
    void tick() {
        for (int machine = 0; machine < context.getSite().machines().size(); machine++) {
            if (workers.isAbsent(machine) ? absentMachines.add(machine) : absentMachines.remove(machine)) {
                queueReports(reservations.listHostedOnMachine(machine).stream()
                        .filter(StatusReporter::mayAppearReady)
                        .toList());
            }
        }
        queueReports(executions.takeReobservedIds().stream()
                .flatMap(executionId -> Stream.ofNullable(reservations.findByExecutionId(executionId)))
                .toList());
        for (int count = 0; count < WorkLimits.MAX_TASKS_PER_TICK && !queuedHoldIds.isEmpty(); count++) {
            Reservation reservation = reservations.findByHoldId(queuedHoldIds.removeFirst());
            if (reservation != null) {
                reportStatus(reservation);
            }
        }
        states.tick(reservation -> describeWithState(reservation).build());
        renewalLists.removeObsoleteLists();
        progressSender.removeObsoleteOrigins();
        siteLeases.tick(this::prepareRenewal, this::getRttNanos);
    }

    private void prepareRenewal(String origin, LeaseRequest.Builder request) {
        if (states.acceptsProgress(origin)) {
            progressSender.sendProgress(origin);
        }
        renewalLists.addStatuses(origin, request);
    }

    void handleLeaderChange(String origin) {
        progressSender.handleLeaderChange(origin);
    }

    void recordGrant(String grantor, LeaseGrant grant) {
        if (!grantor.equals(grant.getLease().getOrigin())) {
            return;
        }
        progressSender.recordGrant(grantor, grant.getProgressIdsList());
        // During its upgrade, an origin can check a digest before its ledger's format lets it get progress.
        if (renewalLists.recordGrant(grantor, grant.getDigestMatched() && states.acceptsProgress(grantor))) {

            siteLeases.advanceRenewal(grantor);
        }
    }

    private @Nullable ExecutionProgress findSteadyProgress(Reservation reservation) {
        return findNotReadyReason(reservation, /* started= */ true).isEmpty()
                        && !executions.isUnobserved(reservation.getExecutionId())
                        && !progressSender.isCopyDelayed(reservation)
                ? executions.findProgress(reservation)
                : null;
    }

    private long getRttNanos(String origin) {
        if (!context.getDirectory().containsOrigin(origin)) {
            return 0;
        }
        RttEstimator rtt = peers.getPeer(origin).getRtt();
        return rtt.isMeasured() ? rtt.getMedianNanos() : 0;
    }

    private PlacementStatus.Builder describe(Reservation reservation) {
        ExecutionProgress progress = executions.findProgress(reservation);
        String notReadyReason = findNotReadyReason(reservation, progress != null);
        PlacementStatus.Builder status = PlacementStatuses.describe(
                        reservation, progress == null ? null : progress.status(), notReadyReason)
                .setProgressUnknown(
                        progress == null && notReadyReason.isEmpty() && executions.isInherited(reservation));
        if (notReadyReason.isEmpty() && executions.isUnobserved(reservation.getExecutionId())) {
            status.setPhase(PlacementPhase.PLACEMENT_PHASE_STARTED).setProgressUnknown(true);
        }
        status.setMayProduceResults(status.getPhase() != PlacementPhase.PLACEMENT_PHASE_READY
                && executions.mayProduceResults(reservation)
                && !executions.isSuspending(reservation)
                && !workers.isShuttingDown(reservation.getMachine())
                && !workers.getShutdowns().isLeaseLossImminent());
        if (status.getCheckpointError().isEmpty()
                && reservation.getState() == ReservationState.RESERVATION_STATE_CONFIRMED
                && progressSender.isCopyDelayed(reservation)) {
            status.setCheckpointError(Checkpoints.COPY_DELAY_ERROR);
        }
        if (status.getPhase() == PlacementPhase.PLACEMENT_PHASE_SUSPENDED) {
            status.setEpochObsolete(RestartPlanner.hasObsoleteEpoch(context, reservation));
        }
        if (isPrepared(reservation)) {
            // The origin's own checkpoint is at least as new.
            status.clearCheckpoint();
            PreparationStatus preparation = preparations.findStatus(reservation);
            if (preparation != null) {
                status.setPreparation(preparation);
            }
        }
        return status;
    }

    private static boolean isPrepared(Reservation reservation) {
        return reservation.getState() == ReservationState.RESERVATION_STATE_SUSPENDED
                && reservation.getPreparationRevision() != 0;
    }

    /** A reconciliation releases a guest whose origin still shows it as running. */
    private static boolean mayAppearReady(Reservation reservation) {
        return reservation.getState() == ReservationState.RESERVATION_STATE_CONFIRMED
                || reservation.getState() == ReservationState.RESERVATION_STATE_RELEASING;
    }

    /** Returns why the task produces no results whatever its execution last reported, or an empty string. */
    private String findNotReadyReason(Reservation reservation, boolean started) {
        if (!mayAppearReady(reservation)) {
            return "";
        }
        // Not the current absence: its end would go unreported if it began and ended between two ticks.
        if (absentMachines.contains(reservation.getMachine()) || workers.isShuttingDown(reservation.getMachine())) {
            return describeLostMachine(context, reservation.getMachine());
        }
        if (reservation.getState() == ReservationState.RESERVATION_STATE_RELEASING) {
            return "site %s is stopping it".formatted(context.getSiteId());
        }
        if (executions.isSuspending(reservation) || (relocations.isStopping(reservation) && !isLoading(reservation))) {
            return NotReadyReasons.MOVING;
        }
        if (workers.getShutdowns().isLeaseLossImminent()) {
            return "a shutdown is ending the quorum of site %s".formatted(context.getSiteId());
        }
        if (started || executions.isInherited(reservation)) {
            return "";
        }
        if (backoff.isWaiting(reservation)) {
            return "it is waiting to restart after a failure";
        }
        if (!SiteLeases.allowsStart(context, siteLeases, reservation)) {
            return "it is waiting to start until site %s has a lease from the origin".formatted(context.getSiteId());
        }
        return reservation.getExecutionId() == 0 ? "it is waiting to restart" : "";
    }

    /** An origin takes {@link NotReadyReasons#MOVING} for an interruption of results, which such a task has not had. */
    private boolean isLoading(Reservation reservation) {
        ExecutionProgress progress = executions.findProgress(reservation);
        return progress != null && !progress.hasBeenReady();
    }

    /** Adds a running task's stored state, from which its origin can continue if this whole site is lost. */
    private PlacementStatus.Builder describeWithState(Reservation reservation) {
        PlacementStatus.Builder status = describe(reservation);
        if (!isPrepared(reservation) && Checkpoints.hasState(reservation.getCheckpoint())) {
            status.setCheckpoint(Checkpoints.raiseElapsed(
                    reservation.getCheckpoint(), status.getCheckpoint().getElapsedMs()));
        }
        return status;
    }

    private PlacementStatus describeForRenewal(Reservation reservation) {
        boolean rotating = states.isRotating(reservation.getOrigin());
        boolean withState = reservation.getCheckpoint().hasBlob()
                || (!rotating
                        && (reservation.getExecutionId() == 0 || !states.acceptsProgress(reservation.getOrigin())));
        PlacementStatus.Builder status = withState ? describeWithState(reservation) : describe(reservation);
        return (rotating ? status.clearFailures() : status).build();
    }
}
