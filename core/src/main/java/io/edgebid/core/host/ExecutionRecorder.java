package io.edgebid.core.host;

import io.edgebid.core.leader.LeaderContext;
import io.edgebid.core.model.Checkpoints;
import io.edgebid.core.model.FencingToken;
import io.edgebid.core.proto.ConfirmedRequest;
import io.edgebid.core.proto.DrainProgress;
import io.edgebid.core.proto.ExecutionPhase;
import io.edgebid.core.proto.ExecutionStatus;
import io.edgebid.core.proto.FailureHistory;
import io.edgebid.core.proto.LedgerRecord;
import io.edgebid.core.proto.Reservation;
import io.edgebid.core.proto.ReservationState;

/** Turns what workers report about executions into changes of their reservations. */
final class ExecutionRecorder {
    private final LeaderContext context;
    private final ExecutionTable executions;
    private final RelocationHolds relocations;
    private final PreparationTable preparations;
    private final CheckpointRequests checkpoints;
    private final RestartBackoff backoff;
    private final TaskHealthTracker health;
    private final StatusReporter reporter;

    ExecutionRecorder(
            LeaderContext context,
            ExecutionTable executions,
            RelocationHolds relocations,
            PreparationTable preparations,
            CheckpointRequests checkpoints,
            RestartBackoff backoff,
            TaskHealthTracker health,
            StatusReporter reporter) {
        this.context = context;
        this.executions = executions;
        this.relocations = relocations;
        this.preparations = preparations;
        this.checkpoints = checkpoints;
        this.backoff = backoff;
        this.health = health;
        this.reporter = reporter;
    }

    void recordProgress(Reservation reservation, ExecutionStatus status) {
        ExecutionProgress previous = executions.findProgress(reservation);
        ExecutionProgress progress = previous == null ? ExecutionProgress.of(status) : previous.advance(status);
        if (progress == null) {
            return;
        }
        executions.putProgress(reservation, progress);
        FailureHistory failures = health.recordProgress(reservation, progress);
        boolean stateChanged = Checkpoints.hasNewerState(status.getCheckpoint(), reservation.getCheckpoint());
        boolean failuresChanged = !failures.equals(reservation.getFailures());
        boolean errorChanged =
                hasCheckpointResult(status) && !status.getCheckpointError().equals(reservation.getCheckpointError());

        boolean completed = status.getCompleted() && !reservation.getCompleted();
        boolean runningTimeDue = !stateChanged
                && Checkpoints.isRunningTimeDue(
                        status.getCheckpoint(), reservation.getCheckpoint(), reservation.getRunningTimeMs());
        // No lost entry can have replaced an execution that still runs.
        boolean groupChanged = !context.isLocal(reservation.getOrigin())
                && reservation.getGroupNonce() != context.getLedger().getGroupNonce();
        Reservation stored = reservation;
        if (stateChanged || failuresChanged || errorChanged || completed || runningTimeDue || groupChanged) {
            Reservation.Builder changed = reservation.toBuilder();
            if (groupChanged) {
                changed.setGroupNonce(context.getLedger().getGroupNonce());
            }
            copyCheckpointError(status, changed);
            if (stateChanged) {
                changed.setCheckpoint(status.getCheckpoint());
            }
            if (runningTimeDue) {
                changed.setRunningTimeMs(status.getCheckpoint().getElapsedMs());
            }
            if (completed) {
                changed.setCompleted(true);
            }
            if (failuresChanged) {
                changed.setFailures(failures);
            }
            stored = context.writeReservation(changed);
            context.endTransaction();
        }
        if (previous == null) {
            reporter.reportStart(stored);
        } else if (failuresChanged
                || completed
                || hasCheckpointErrorChanged(reservation, stored)
                || reporter.isUrgent(stored, previous, status)) {
            reporter.reportStatus(stored);
        }
        checkpoints.handleStatus(stored, status);
    }

    /** Takes the status of a running execution that has waited for its blob. Later ones have passed it meanwhile. */
    void recordBlob(Reservation reservation, ExecutionStatus status) {
        Reservation stored = reservation;
        if (Checkpoints.hasNewerState(status.getCheckpoint(), reservation.getCheckpoint())) {
            stored = context.writeReservation(reservation.toBuilder()
                    .setCheckpoint(status.getCheckpoint())
                    .setCheckpointError(findLatestError(reservation, status)));
        }
        if (hasCheckpointErrorChanged(reservation, stored)) {
            reporter.reportStatus(stored);
        }
        checkpoints.handleStatus(stored, status);
    }

    /** Returns the reservation's request, with the token and the endpoint of its answer if an execution is known to have started. */
    ConfirmedRequest describeRequest(Reservation reservation) {
        ExecutionProgress progress = executions.findProgress(reservation);
        return progress == null || reservation.getRequest().getFencingToken() != 0
                ? reservation.getRequest()
                : reservation.getRequest().toBuilder()
                        .setFencingToken(FencingToken.of(reservation.getEpoch(), reservation.getStartCount()))
                        .setEndpoint(progress.status().getEndpoint())
                        .build();
    }

    /** Clears an execution that is certain to have ended. {@code lastStatus} has its latest known progress. */
    Reservation.Builder endExecution(Reservation reservation, ExecutionStatus lastStatus) {
        Reservation.Builder ended = reservation.toBuilder()
                .clearExecutionId()
                .clearPreparationRevision()
                .clearRunningTimeMs();
        ended.setCheckpoint(Checkpoints.raiseElapsed(
                Checkpoints.merge(reservation.getCheckpoint(), lastStatus.getCheckpoint()),
                Math.max(reservation.getCheckpoint().getElapsedMs(), reservation.getRunningTimeMs())));
        boolean completed = reservation.getCompleted()
                || lastStatus.getCompleted()
                || lastStatus.getPhase() == ExecutionPhase.EXECUTION_PHASE_COMPLETED;

        if (lastStatus.getPhase() == ExecutionPhase.EXECUTION_PHASE_FAILED) {
            ended.setFailures(health.recordFailure(reservation, lastStatus));
            backoff.startBackoff(ended);
        } else if (lastStatus.getPhase() == ExecutionPhase.EXECUTION_PHASE_COMPLETED) {
            health.recordCompletion(reservation, lastStatus);
        }
        if (!completed) {
            recordDrainProgress(reservation);
        }
        if (reservation.hasRequest()) {
            ended.setRequest(describeRequest(reservation));
        }
        copyCheckpointError(lastStatus, ended);
        boolean suspending = executions.isSuspending(reservation);
        executions.removeExecution(reservation);
        preparations.handleExecutionEnd(reservation);
        checkpoints.handleExecutionEnd(reservation);
        if (reservation.getState() == ReservationState.RESERVATION_STATE_CONFIRMED) {
            if (completed) {
                boolean exitUnknown = lastStatus.getPhase() == ExecutionPhase.EXECUTION_PHASE_STARTED
                        || lastStatus.getPhase() == ExecutionPhase.EXECUTION_PHASE_READY;
                ended.setState(ReservationState.RESERVATION_STATE_COMPLETED).setExitUnknown(exitUnknown);
            } else if (suspending) {
                ended.setState(ReservationState.RESERVATION_STATE_SUSPENDED);
            }
        }
        relocations.consumeHold(reservation.getExecutionId(), ended);
        return ended;
    }

    /** Has a drain follow a task that leaves its machine between two executions, as in its restart backoff. */
    void recordIdleDrainProgress(Reservation stored, Reservation changed) {
        boolean leaving = changed.getMachine() != stored.getMachine()
                || changed.getState() == ReservationState.RESERVATION_STATE_SUSPENDED
                || changed.getState() == ReservationState.RESERVATION_STATE_RETURNED;
        if (leaving && stored.getExecutionId() == 0) {
            recordDrainProgress(stored);
        }
    }

    /** In the transaction of the stop, so that no leader finds the task gone and the drain done. */
    private void recordDrainProgress(Reservation reservation) {
        if (reservation.getState() != ReservationState.RESERVATION_STATE_CONFIRMED
                || !context.getLedger().getCapacity().isDraining(reservation.getMachine())) {
            return;
        }
        DrainProgress.Builder progress = DrainProgress.newBuilder()
                .setHoldId(reservation.getHoldId())
                .setOrigin(reservation.getOrigin())
                .setTaskId(reservation.getSpec().getId())
                .setMachine(reservation.getMachine())
                .setFencingToken(FencingToken.of(reservation.getEpoch(), reservation.getStartCount()));
        context.write(LedgerRecord.newBuilder().setPutDrainProgress(progress));
    }

    /** The first result may clear an earlier placement's error. Another origin gets that with a renewal. */
    private boolean hasCheckpointErrorChanged(Reservation previous, Reservation stored) {
        return !previous.getCheckpointError().equals(stored.getCheckpointError())
                || (context.isLocal(stored.getOrigin())
                        && stored.hasCheckpointError()
                        && !previous.hasCheckpointError());
    }

    private String findLatestError(Reservation reservation, ExecutionStatus status) {
        ExecutionProgress progress = executions.findProgress(reservation);
        return (progress == null ? status : progress.status()).getCheckpointError();
    }

    static void copyCheckpointError(ExecutionStatus status, Reservation.Builder reservation) {
        if (hasCheckpointResult(status)) {
            reservation.setCheckpointError(status.getCheckpointError());
        }
    }

    /** An execution that has reported no checkpoint says nothing about an earlier one's. */
    private static boolean hasCheckpointResult(ExecutionStatus status) {
        return !status.getCheckpointError().isEmpty() || Checkpoints.hasState(status.getCheckpoint());
    }
}
