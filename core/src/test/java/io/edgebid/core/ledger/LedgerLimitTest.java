package io.edgebid.core.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.edgebid.core.model.Machine;
import io.edgebid.core.model.Site;
import io.edgebid.core.proto.Checkpoint;
import io.edgebid.core.proto.Reservation;
import io.edgebid.core.proto.ReservationState;
import io.edgebid.core.proto.TaskRecord;
import io.edgebid.core.proto.TaskSpec;
import io.edgebid.core.proto.TaskState;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LedgerLimitTest {
    private static final Site SITE = new Site("a", "", 100, List.of(new Machine(0, 4, 1000)));

    private final Ledger ledger = Ledger.restore(SITE, Ledger.EMPTY, 0, _ -> {});

    @ParameterizedTest
    @CsvSource({"0, 20000, 20000", "5120, 12000, 13108"})
    void taskTableIsFullUntilARowIsRemoved(int stateBytes, int minCount, int maxCount) {
        TaskRecord.Builder task = TaskRecord.newBuilder()
                .setState(TaskState.TASK_STATE_RUNNING)
                .setCheckpoint(createCheckpoint(stateBytes));
        int count = 0;
        while (count <= maxCount && !ledger.getTasks().isFull()) {
            ledger.getTasks()
                    .put(
                            task.setSpec(TaskSpec.newBuilder().setId("task-" + ++count))
                                    .build(),
                            0);
        }

        assertThat(count).isBetween(minCount, maxCount);
        assertThat(ledger.copy(SITE, _ -> {}).getTasks().isFull()).isTrue();
        ledger.getTasks().remove("task-" + count);
        assertThat(ledger.getTasks().isFull()).isFalse();
    }

    @ParameterizedTest
    @CsvSource({"false, 0, 20000, 20000", "true, 0, 4096, 4096", "false, 5120, 12000, 13108"})
    void reservationTableIsFullUntilARowIsRemoved(boolean foreign, int stateBytes, int minCount, int maxCount) {
        ReservationTable table = ledger.getReservations();
        String origin = foreign ? "b" : SITE.id();
        Reservation.Builder row =
                Reservation.newBuilder().setOrigin(origin).setCheckpoint(createCheckpoint(stateBytes));
        int count = 0;
        while (count <= maxCount && !table.isFull(origin, foreign)) {
            row.setHoldId(++count);
            table.put(row.setState(ReservationState.RESERVATION_STATE_HELD).build(), 0);
            table.put(row.setState(ReservationState.RESERVATION_STATE_CONFIRMED).build(), 0);
        }

        assertThat(count).isBetween(minCount, maxCount);
        table.remove(count);
        assertThat(table.isFull(origin, foreign)).isFalse();
    }

    @Test
    void cancellingTaskKeepsNoParameters() {
        TaskRecord.Builder task = TaskRecord.newBuilder().setState(TaskState.TASK_STATE_CANCELLED);
        task.getSpecBuilder().setId("camera").setParameters("password");
        task.getPlacementBuilder().setSite("b");

        ledger.getTasks().put(task.build(), 0);

        assertThat(ledger.getTasks().listPlacedAt("b"))
                .map(TaskRecord::getSpec)
                .containsExactly(TaskSpec.newBuilder().setId("camera").build());
    }

    @Test
    void completedReservationKeepsNoParameters() {
        Reservation.Builder row = Reservation.newBuilder().setState(ReservationState.RESERVATION_STATE_COMPLETED);
        row.getSpecBuilder().setId("camera").setParameters("password");

        ledger.getReservations().put(row.build(), 0);

        assertThat(ledger.getReservations().listCompleted("", "camera"))
                .map(Reservation::getSpec)
                .containsExactly(TaskSpec.newBuilder().setId("camera").build());
    }

    @Test
    void forwardingDoesNotKeepTasksFromReturning() {
        Reservation.Builder row =
                Reservation.newBuilder().setOrigin(SITE.id()).setState(ReservationState.RESERVATION_STATE_FORWARDING);
        for (int holdId = 0; holdId < Ledger.MAX_LIVE_TASK_COUNT; holdId++) {
            ledger.getReservations().put(row.setHoldId(holdId).build(), 0);
        }

        assertThat(ledger.getReservations().isFull(SITE.id(), false)).isFalse();
    }

    private static Checkpoint createCheckpoint(int stateBytes) {
        return Checkpoint.newBuilder()
                .setState(ByteString.copyFrom(new byte[stateBytes]))
                .build();
    }
}
