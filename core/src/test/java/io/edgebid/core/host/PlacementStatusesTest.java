package io.edgebid.core.host;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.edgebid.core.proto.Checkpoint;
import io.edgebid.core.proto.ExecutionStatus;
import io.edgebid.core.proto.FailureHistory;
import io.edgebid.core.proto.Reservation;
import io.edgebid.core.proto.ReservationState;
import org.junit.jupiter.api.Test;

class PlacementStatusesTest {
    @Test
    void stoppedTaskReportsItsStateOnlyIfItLeaves() {
        Checkpoint stored =
                Checkpoint.newBuilder().setState(ByteString.copyFromUtf8("184")).build();
        Reservation.Builder reservation = Reservation.newBuilder().setCheckpoint(stored);
        Reservation waiting = reservation
                .setState(ReservationState.RESERVATION_STATE_CONFIRMED)
                .build();
        Reservation suspended = reservation
                .setState(ReservationState.RESERVATION_STATE_SUSPENDED)
                .build();

        assertThat(PlacementStatuses.describe(waiting, null, "").getCheckpoint().getState())
                .isEmpty();
        assertThat(PlacementStatuses.describe(suspended, null, "").getCheckpoint())
                .isEqualTo(stored);
    }

    @Test
    void suspendedTaskReportsItsCheckpointErrorOnlyIfItHasReportedACheckpoint() {
        Reservation.Builder suspended = Reservation.newBuilder().setState(ReservationState.RESERVATION_STATE_SUSPENDED);

        assertThat(PlacementStatuses.describe(suspended.build(), null, "").hasCheckpointError())
                .isFalse();
        assertThat(PlacementStatuses.describe(
                                suspended.setCheckpointError("too long").build(), null, "")
                        .getCheckpointError())
                .isEqualTo("too long");
    }

    @Test
    void failuresThatTheFirstReleaseStoredAreReportedForTheExecutionBeforeTheRunningOne() {
        Reservation released = Reservation.newBuilder()
                .setState(ReservationState.RESERVATION_STATE_CONFIRMED)
                .setEpoch(2)
                .setStartCount(4)
                .setExecutionId(7)
                .setFailureCount(3)
                .setLastFailure("exited")
                .build();

        assertThat(PlacementStatuses.describe(
                                TaskHealthTracker.migrateFailures(released, "a").build(), null, "")
                        .getFailures())
                .extracting(
                        FailureHistory::getFencingToken,
                        FailureHistory::getFailureCount,
                        FailureHistory::getLastFailure)
                .containsExactly(20_003L, 3, "exited");
    }

    @Test
    void statusOfARunningTaskOmitsItsState() {
        Checkpoint elapsed = Checkpoint.newBuilder().setElapsedMs(900).build();
        ExecutionStatus progress = ExecutionStatus.newBuilder()
                .setCheckpoint(elapsed.toBuilder().setState(ByteString.copyFrom(new byte[4096])))
                .build();
        Reservation reservation =
                Reservation.newBuilder().setEpoch(1).setStartCount(1).build();

        assertThat(PlacementStatuses.describe(reservation, progress, "").getCheckpoint())
                .isEqualTo(elapsed);
    }
}
