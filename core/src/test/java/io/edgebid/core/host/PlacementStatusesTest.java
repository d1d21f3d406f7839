package io.edgebid.core.host;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.edgebid.core.proto.Checkpoint;
import io.edgebid.core.proto.ExecutionStatus;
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
