package io.edgebid.core.host;

import io.edgebid.core.leader.LeaderContext;
import io.edgebid.core.lease.SiteLeaseHolder;
import io.edgebid.core.ledger.ReservationTable;
import io.edgebid.core.model.Formats;
import io.edgebid.core.proto.Attempt;
import io.edgebid.core.proto.CheckpointRequest;
import io.edgebid.core.proto.Confirm;
import io.edgebid.core.proto.DrainProgress;
import io.edgebid.core.proto.LateResult;
import io.edgebid.core.proto.LedgerRecord;
import io.edgebid.core.proto.Prepare;
import io.edgebid.core.proto.Release;
import io.edgebid.core.proto.Reservation;
import io.edgebid.core.proto.ReservationState;
import io.edgebid.core.proto.Suspend;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** The host's side of the handover. The origin's own tasks take the same path, without a site lease. */
public final class Host {
    private final LeaderContext context;
    private final ExecutionSupervisor supervisor;
    private final LateResults lateResults;
    private final ReservationTable reservations;

    public Host(LeaderContext context, ExecutionSupervisor supervisor) {
        this.context = context;
        this.supervisor = supervisor;
        this.lateResults = supervisor.getLateResults();
        this.reservations = context.getLedger().getReservations();
    }

    /**
     * Returns whether the task has completed here or has a late state, and if so tells the origin. After a partition,
     * the origin may announce the task again before a lease renewal has reported that.
     */
    public boolean reportIfCompleted(String origin, String taskId) {
        List<Reservation> completed = reservations.listCompleted(origin, taskId);
        completed.forEach(supervisor::reportStatus);
        return lateResults.reportIfUnacknowledged(origin, taskId) || !completed.isEmpty();
    }

    /** Repeats the last states at once, since the origin's new leader may be about to restart their tasks. */
    public void handleLeaderChange(String origin) {
        reservations.listHosted(origin).stream().filter(StateSender::hasStopped).forEach(supervisor::reportStatus);
        lateResults.reportResults(origin);
        supervisor.handleLeaderChange(origin);
    }

    /** Returns whether another origin that is reachable has yet to take the result of a task that has stopped here. */
    public boolean isHandingOver(Predicate<String> isReachable) {
        Stream<String> stoppedOrigins = reservations.listHostedOrigins().stream()
                .filter(origin -> reservations.listHosted(origin).stream().anyMatch(StateSender::hasStopped));
        Stream<String> lateOrigins =
                context.getLedger().listLateResults().stream().map(LateResult::getOrigin);
        return Stream.concat(stoppedOrigins, lateOrigins)
                .distinct()
                .anyMatch(origin -> !context.isLocal(origin) && isReachable.test(origin));
    }

    /** The capacity then stays committed, and is listed in each lease renewal, until the origin confirms or releases it. */
    public void handlePrepare(String origin, Prepare prepare) {
        if (prepare.hasLease()) {
            supervisor.handleLeaseGrant(origin, prepare.getLease());
        }
        Reservation reservation = reservations.findByAttempt(origin, prepare.getAttempt());
        if (reservation == null) {
            context.sendGone(origin, prepare.getAttempt());
            return;
        }
        boolean awarded = reservation.getState() == ReservationState.RESERVATION_STATE_AWARDED;
        Reservation.Builder committed = reservation.toBuilder();
        if (awarded) {
            committed
                    .setState(ReservationState.RESERVATION_STATE_SUSPENDED)
                    .setGenerationId(prepare.getLease().getLease().getGenerationId());
        }
        boolean revised = isNewRevision(committed, prepare);
        if (revised) {
            supervisor.prepare(committed
                    .setPreparationRevision(prepare.getRevision())
                    .setSpec(reservation.getSpec().toBuilder().setParameters(prepare.getParameters()))
                    .setCheckpoint(prepare.getCheckpoint()));
        } else if (awarded) {
            context.writeReservation(committed);
        }
        // The end of its preparation answers a later revision.
        if (awarded || !revised) {
            supervisor.reportStatus(committed.build());
        }
    }

    /** A reservation with an epoch may have run, so its checkpoint may be newer than that of a delayed prepare. */
    private boolean isNewRevision(Reservation.Builder reservation, Prepare prepare) {
        return reservation.getState() == ReservationState.RESERVATION_STATE_SUSPENDED
                && reservation.getEpoch() == 0
                && prepare.getRevision() > reservation.getPreparationRevision();
    }

    public void handleCheckpointRequest(String origin, CheckpointRequest request) {
        Reservation reservation = reservations.findByAttempt(origin, request.getAttempt());
        if (reservation == null) {
            context.sendGone(origin, request.getAttempt());
        } else if (reservation.getState() == ReservationState.RESERVATION_STATE_CONFIRMED) {
            supervisor.requestCheckpoint(reservation, request.getId());
        } else {
            supervisor.reportStatus(reservation);
        }
    }

    public void handleConfirm(String origin, Confirm confirm) {
        if (confirm.hasLease()) {
            supervisor.handleLeaseGrant(origin, confirm.getLease());
        }
        Reservation reservation = reservations.findByAttempt(origin, confirm.getAttempt());
        if (reservation == null) {
            context.sendGone(origin, confirm.getAttempt());
            return;
        }
        if (isStartedBy(reservation, confirm)) {
            Reservation.Builder confirmed = reservation.toBuilder();
            if (!context.isLocal(origin)) {
                confirmed.setGroupNonce(context.getLedger().getGroupNonce());
            }
            confirmed
                    .setFirstEpoch(confirm.getFirstEpoch())
                    .setStateStore(
                            confirm.getStateStore() && context.getLedger().hasFormat(Formats.RELEASE_0_6));
            if (confirm.hasRequest()) {
                confirmed.setRequest(confirm.getRequest());
            } else {
                confirmed.clearRequest();
            }
            if (confirm.hasFailures()) {
                confirmed.setFailures(confirm.getFailures());
            }
            supervisor.update(confirmed
                    .setState(ReservationState.RESERVATION_STATE_CONFIRMED)
                    .setSpec(reservation.getSpec().toBuilder().setParameters(confirm.getParameters()))
                    .setEpoch(confirm.getEpoch())
                    .setStartCount(0)
                    .setGenerationId(SiteLeaseHolder.getCoveringId(confirm))
                    .setCheckpoint(confirm.getCheckpoint()));
        } else {
            supervisor.reportStatus(reservation);
        }
    }

    /** Returns whether the confirm would start a task, and so store its checkpoint. */
    public boolean isNewConfirm(String origin, Confirm confirm) {
        Reservation reservation = reservations.findByAttempt(origin, confirm.getAttempt());
        return reservation != null && isStartedBy(reservation, confirm);
    }

    private static boolean isStartedBy(Reservation reservation, Confirm confirm) {
        ReservationState state = reservation.getState();
        return (state == ReservationState.RESERVATION_STATE_AWARDED
                        || state == ReservationState.RESERVATION_STATE_SUSPENDED)
                && confirm.getEpoch() > reservation.getEpoch();
    }

    public void handleSuspend(String origin, Suspend suspend) {
        Reservation reservation = reservations.findByAttempt(origin, suspend.getAttempt());
        if (reservation == null || ReservationTable.isHold(reservation)) {
            // The confirm has not arrived, and must find nothing if it still does.
            release(origin, suspend.getAttempt(), true);
        } else if (reservation.getState() == ReservationState.RESERVATION_STATE_CONFIRMED
                && suspend.getEpoch() == reservation.getEpoch()) {
            if (suspend.getUnlessReady() && supervisor.isReady(reservation) && !supervisor.isStopping(reservation)) {
                supervisor.reportStatus(reservation);
            } else if (suspend.getRefusable() && !supervisor.isStopReversible(reservation)) {
                supervisor.requestDecision(reservation);
            } else {
                supervisor.suspend(reservation, suspend.getTurnTimeoutNanos());
            }
        } else if (reservation.getState() == ReservationState.RESERVATION_STATE_SUSPENDED
                && suspend.getEpoch() > reservation.getEpoch()) {
            // Likewise for a confirm that would resume it.
            supervisor.update(reservation.toBuilder().setEpoch(suspend.getEpoch()));
        } else {
            supervisor.reportStatus(reservation);
        }
    }

    public void handleRelease(String origin, Release release) {
        Reservation reservation =
                reservations.findByAttemptId(origin, release.getAttempt().getId());
        if (release.getTaskActive()
                && reservation != null
                && (reservation.getCompleted()
                        || reservation.getState() == ReservationState.RESERVATION_STATE_COMPLETED)) {
            // The release has crossed the completion, which may have been lost.
            supervisor.reportStatus(reservation);
        } else {
            release(origin, release.getAttempt(), release.getAcknowledgementRequired());
        }
    }

    /** Frees the attempt's capacity, at once if nothing can be running and otherwise once it has stopped. */
    public void release(String origin, Attempt attempt, boolean acknowledgementRequired) {
        lateResults.handleRelease(origin, attempt);
        Reservation reservation = reservations.findByAttemptId(origin, attempt.getId());
        if (reservation != null && reservation.getExecutionId() != 0) {
            if (reservation.getState() != ReservationState.RESERVATION_STATE_RELEASING) {
                supervisor.update(reservation.toBuilder().setState(ReservationState.RESERVATION_STATE_RELEASING));
            }
            return;
        }
        if (reservation != null) {
            context.removeReservation(reservation);
        }
        if (acknowledgementRequired) {
            context.sendGone(origin, attempt);
        }
    }

    /** Frees everything hosted for an origin that an operator has declared permanently stopped. */
    public void removeSite(String origin) {
        lateResults.removeOrigin(origin);
        for (DrainProgress progress : context.getLedger().listDrainProgress()) {
            if (progress.getOrigin().equals(origin)) {
                context.write(LedgerRecord.newBuilder().setRemoveDrainProgressHoldId(progress.getHoldId()));
            }
        }
        for (Reservation reservation : reservations.listHosted(origin)) {
            release(origin, ReservationTable.toAttempt(reservation), false);
            context.endTransaction();
        }
    }
}
