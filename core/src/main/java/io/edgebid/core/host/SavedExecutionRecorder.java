package io.edgebid.core.host;

import io.edgebid.core.leader.LeaderContext;
import io.edgebid.core.model.Checkpoints;
import io.edgebid.core.model.FencingToken;
import io.edgebid.core.proto.Assignment;
import io.edgebid.core.proto.Checkpoint;
import io.edgebid.core.proto.ExecutionStatus;
import io.edgebid.core.proto.Reservation;
import io.edgebid.core.proto.ReservationState;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Records what a worker has saved of an execution that may be over in the ledger. Such a status ends no execution, since
 * its process may have outlived its node. The end of the worker's lease does that.
 */
record SavedExecutionRecorder(
        LeaderContext context,
        LateResults lateResults,
        Consumer<Reservation.Builder> updater,
        Consumer<Reservation> reporter) {
    /** The site has the status's blob. {@code acknowledge} runs once the worker need not keep the status. */
    void recordExecution(ExecutionStatus status, Runnable acknowledge) {
        Reservation reservation = findReservation(status.getAssignment());
        boolean latest = reservation != null
                && FencingToken.of(reservation.getEpoch(), reservation.getStartCount())
                        == status.getAssignment().getFencingToken();
        if (reservation != null && latest) {
            storeResult(reservation, status);
        } else if (reservation != null
                && reservation.getExecutionId() == 0
                && Checkpoints.hasNewerLateState(status.getCheckpoint(), reservation.getCheckpoint())) {
            updater.accept(storeState(reservation, status));
        } else if (reservation != null && Checkpoints.isLoss(status.getCheckpoint(), reservation.getCheckpoint())) {
            reporter.accept(
                    context.writeReservation(reservation.toBuilder().setCheckpointError(Checkpoints.LATE_STATE_ERROR)));
        }
        // The origin may be about to release any other reservation.
        boolean continuesHere =
                reservation != null && reservation.getState() == ReservationState.RESERVATION_STATE_CONFIRMED;
        // Another origin may have restarted the task while this site was down.
        boolean originNeedsState = !continuesHere
                || (latest && !context.isLocal(status.getAssignment().getOrigin()));
        if (status.getCompleted() || (originNeedsState && Checkpoints.hasState(status.getCheckpoint()))) {
            lateResults.addResult(status, status.getCompleted(), acknowledge);
        } else {
            acknowledge.run();
        }
    }

    private void storeResult(Reservation reservation, ExecutionStatus status) {
        Reservation.Builder changed = storeState(reservation, status);
        if (status.getCompleted() && reservation.getExecutionId() == 0) {
            changed.setState(ReservationState.RESERVATION_STATE_COMPLETED);
        } else if (status.getCompleted()) {
            changed.setCompleted(true);
        }
        updater.accept(changed);
    }

    private static Reservation.Builder storeState(Reservation reservation, ExecutionStatus status) {
        Reservation.Builder changed = reservation.toBuilder();
        Checkpoint saved = status.getCheckpoint();
        Checkpoint stored = reservation.getCheckpoint();
        if (saved.getElapsedMs() > stored.getElapsedMs() || Checkpoints.hasNewerState(saved, stored)) {
            changed.setCheckpoint(Checkpoints.raiseElapsed(Checkpoints.merge(stored, saved), stored.getElapsedMs()));
            ExecutionRecorder.copyCheckpointError(status, changed);
        }
        return changed;
    }

    /** After a restore, a hold id may name another task. */
    private @Nullable Reservation findReservation(Assignment assignment) {
        Reservation reservation = context.getLedger().getReservations().findByHoldId(assignment.getHoldId());
        return reservation != null
                        && reservation.getEpoch() != 0
                        && reservation.getOrigin().equals(assignment.getOrigin())
                        && reservation
                                .getSpec()
                                .getId()
                                .equals(assignment.getSpec().getId())
                ? reservation
                : null;
    }
}
