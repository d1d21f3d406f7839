package io.edgebid.node.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import io.edgebid.core.ledger.Ledger;
import io.edgebid.core.model.Machine;
import io.edgebid.core.model.Site;
import io.edgebid.core.model.Timing;
import io.edgebid.core.proto.LedgerRecord;
import io.edgebid.core.proto.OpenRequest;
import io.edgebid.core.proto.Placement;
import io.edgebid.core.proto.Reservation;
import io.edgebid.core.proto.ReservationState;
import io.edgebid.core.proto.SiteView;
import io.edgebid.core.proto.TaskRecord;
import io.edgebid.core.proto.TaskSpec;
import io.edgebid.core.proto.TaskState;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Shows that a ledger that breaks a promise gives the values on which the alert rules fire. */
class SiteStatisticsTest {
    private final Site site = new Site("a", "", 10, List.of(new Machine(0, 8, 100), new Machine(1, 4, 100)));
    private final Ledger ledger = Ledger.restore(site, Ledger.EMPTY, 0, _ -> {});

    @Test
    void reportsAnOvercommittedMachineInASiteWithRoom() {
        ledger.apply(createRecord(1, ReservationState.RESERVATION_STATE_CONFIRMED), 0);
        ledger.apply(createRecord(2, ReservationState.RESERVATION_STATE_COMPLETED), 0);
        assertThat(measureLedger(0).maxSlotRatio()).isEqualTo(0.75);

        ledger.apply(createRecord(3, ReservationState.RESERVATION_STATE_HELD), 0);

        assertThat(measureLedger(0))
                .extracting(SiteStatistics::maxSlotRatio, SiteStatistics::maxMemoryRatio, SiteStatistics::uplinkRatio)
                .containsExactly(1.5, 0.2, 1.2);
    }

    @Test
    void countsTheWeightsOfEachServerOnce() {
        for (int id = 1; id <= 3; id++) {
            LedgerRecord.Builder record = createRecord(id, ReservationState.RESERVATION_STATE_CONFIRMED).toBuilder();
            record.getPutReservationBuilder().setWeightsMib(60).getSpecBuilder().setModel(id < 3 ? "shared" : "other");
            ledger.apply(record.build(), 0);
        }

        assertThat(measureLedger(0).maxMemoryRatio()).isEqualTo(1.5);
    }

    @Test
    void historyIdChangesWithADetectedRollbackAndNotWithALongTerm() {
        Stream.of(
                        LedgerRecord.newBuilder().setPutRollbackDetected(true),
                        LedgerRecord.newBuilder().setPutMinimumTerm(700),
                        LedgerRecord.newBuilder().setPutRollbackDetected(false),
                        LedgerRecord.newBuilder().setPutMinimumTerm(701))
                .forEach(record -> ledger.apply(record.build(), 0));

        assertThat(List.of(ledger, ledger.copy(site, _ -> {})))
                .map(replica -> SiteStatistics.measureLedger(SiteView.getDefaultInstance(), site, replica, 0)
                        .historyId())
                .containsExactly(700L, 700L);
    }

    @Test
    void usesTheUplinkOfTheCurrentDirectory() {
        ledger.apply(createRecord(1, ReservationState.RESERVATION_STATE_CONFIRMED), 0);
        Site lowered = new Site("a", "", 4, site.machines());

        assertThat(SiteStatistics.measureLedger(SiteView.getDefaultInstance(), lowered, ledger, 0)
                        .uplinkRatio())
                .isEqualTo(1.5);
    }

    @Test
    void reportsTheAgeOfTheOldestHold() {
        assertThat(measureLedger(500).oldestHoldAgeSeconds()).isZero();

        ledger.apply(createRecord(1, ReservationState.RESERVATION_STATE_AWARDED), Timing.fromMillis(1_000));
        ledger.apply(createRecord(2, ReservationState.RESERVATION_STATE_HELD), Timing.fromMillis(4_000));

        assertThat(measureLedger(4_500).oldestHoldAgeSeconds()).isEqualTo(3.5);
    }

    @Test
    void countsACancelledTaskAsAssignedUntilItsHostHasReleasedIt() {
        TaskRecord.Builder task = TaskRecord.newBuilder()
                .setSpec(TaskSpec.newBuilder().setId("t"))
                .setState(TaskState.TASK_STATE_CANCELLED)
                .setPlacement(Placement.newBuilder().setSite("a"));

        ledger.apply(LedgerRecord.newBuilder().setPutTask(task).build(), 0);
        assertThat(measureLedger(0))
                .extracting(SiteStatistics::assignedTaskCount, SiteStatistics::placedTaskCount)
                .containsExactly(1, 0);

        ledger.apply(LedgerRecord.newBuilder().setPutTask(task.clearPlacement()).build(), 0);
        assertThat(measureLedger(0).assignedTaskCount()).isZero();
    }

    @Test
    void countsATaskAsPendingOnlyOnceItsRequestIsAnswered() {
        TaskRecord.Builder task = TaskRecord.newBuilder()
                .setSpec(TaskSpec.newBuilder().setId("t"))
                .setState(TaskState.TASK_STATE_RUNNING)
                .setPlacement(Placement.newBuilder().setSite("b"))
                .setRequest(OpenRequest.newBuilder().setIdempotencyKey("key"));

        assertThat(countTasksAfter(task)).containsExactly(1, 0, 0);
        assertThat(countTasksAfter(task.clearRequest())).containsExactly(1, 0, 1);
        task.getPlacementBuilder().setConfirmed(true);
        assertThat(countTasksAfter(task)).containsExactly(1, 1, 0);
        assertThat(countTasksAfter(task.clearPlacement().setState(TaskState.TASK_STATE_PENDING)))
                .containsExactly(0, 0, 1);
    }

    /** Returns the counts of assigned, placed and pending tasks. */
    private List<Integer> countTasksAfter(TaskRecord.Builder task) {
        ledger.apply(LedgerRecord.newBuilder().setPutTask(task).build(), 0);
        SiteStatistics statistics = measureLedger(0);
        return List.of(statistics.assignedTaskCount(), statistics.placedTaskCount(), statistics.pendingTaskCount());
    }

    private SiteStatistics measureLedger(double nowMs) {
        return SiteStatistics.measureLedger(SiteView.getDefaultInstance(), site, ledger, Timing.fromMillis(nowMs));
    }

    private static LedgerRecord createRecord(int id, ReservationState state) {
        TaskSpec.Builder spec = TaskSpec.newBuilder()
                .setId("t" + id)
                .setAcceleratorSlots(3)
                .setMemoryMib(10)
                .setUplinkMbps(6);
        return LedgerRecord.newBuilder()
                .setPutReservation(Reservation.newBuilder()
                        .setId(id)
                        .setHoldId(id)
                        .setAttemptId(id)
                        .setMachine(1)
                        .setState(state)
                        .setSpec(spec))
                .build();
    }
}
