package io.edgebid.core.host;

import io.edgebid.core.ledger.ReservationTable;
import io.edgebid.core.model.Checkpoints;
import io.edgebid.core.model.FencingToken;
import io.edgebid.core.proto.ExecutionPhase;
import io.edgebid.core.proto.ExecutionStatus;
import io.edgebid.core.proto.PlacementPhase;
import io.edgebid.core.proto.PlacementStatus;
import io.edgebid.core.proto.Reservation;
import org.jspecify.annotations.Nullable;

/** What a host tells an origin about a reservation. */
final class PlacementStatuses {
    private PlacementStatuses() {}

    /**
     * Omits the state of a task that continues here, since its origin gets that periodically.
     *
     * @param progress the latest status of the reservation's execution, if it is known to have started
     * @param obstacle why the task produces no results whatever {@code progress} says, or empty
     */
    static PlacementStatus.Builder describe(
            Reservation reservation, @Nullable ExecutionStatus progress, String obstacle) {
        PlacementStatus.Builder status = PlacementStatus.newBuilder()
                .setAttempt(ReservationTable.toAttempt(reservation))
                .setEpoch(reservation.getEpoch())
                .setFirstEpoch(reservation.getFirstEpoch())
                .setMachine(reservation.getMachine())
                .setCompleted(reservation.getCompleted())
                .setExitUnknown(reservation.getExitUnknown())
                .setNotReadyReason(obstacle);
        if (reservation.hasFailures()) {
            status.setFailures(reservation.getFailures());
        }
        if (reservation.hasCheckpointError()) {
            status.setCheckpointError(reservation.getCheckpointError());
        }
        if (progress != null) {
            boolean ready = obstacle.isEmpty() && progress.getPhase() == ExecutionPhase.EXECUTION_PHASE_READY;
            if (obstacle.isEmpty()) {
                status.setNotReadyReason(progress.getNotReadyReason());
            }
            return status.setPhase(
                            ready ? PlacementPhase.PLACEMENT_PHASE_READY : PlacementPhase.PLACEMENT_PHASE_STARTED)
                    .setFencingToken(FencingToken.of(reservation.getEpoch(), reservation.getStartCount()))
                    .setEndpoint(progress.getEndpoint())
                    .setFirstStateBytes(progress.getFirstStateBytes())
                    .addAllDeviceIds(reservation.getDeviceIdsList())
                    .setCheckpoint(Checkpoints.clearState(progress.getCheckpoint().toBuilder())
                            .clearVersions());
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
        status.setPhase(phase).setCheckpoint(reservation.getCheckpoint());
        if (phase == PlacementPhase.PLACEMENT_PHASE_CONFIRMED) {
            Checkpoints.clearState(status.getCheckpointBuilder()).clearVersions();
        }
        return status;
    }
}
