package io.edgebid.core.ledger;

import static io.edgebid.core.proto.ReservationState.RESERVATION_STATE_AWARDED;
import static io.edgebid.core.proto.ReservationState.RESERVATION_STATE_COMPLETED;
import static io.edgebid.core.proto.ReservationState.RESERVATION_STATE_CONFIRMED;
import static io.edgebid.core.proto.ReservationState.RESERVATION_STATE_HELD;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.edgebid.core.model.Machine;
import io.edgebid.core.model.Resources;
import io.edgebid.core.model.Site;
import io.edgebid.core.model.Timing;
import io.edgebid.core.proto.Checkpoint;
import io.edgebid.core.proto.DeclineReason;
import io.edgebid.core.proto.Generation;
import io.edgebid.core.proto.LeaseId;
import io.edgebid.core.proto.LedgerRecord;
import io.edgebid.core.proto.LedgerSnapshot;
import io.edgebid.core.proto.Placement;
import io.edgebid.core.proto.Reservation;
import io.edgebid.core.proto.StoredOutcome;
import io.edgebid.core.proto.TaskRecord;
import io.edgebid.core.proto.TaskSpec;
import io.edgebid.core.proto.TaskState;
import io.edgebid.core.proto.Tombstone;
import io.edgebid.core.proto.WorkerRecord;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class LedgerTest {
    private static final Site SITE = new Site("a", "", 100, List.of(new Machine(0, 4, 1000), new Machine(1, 4, 1000)));

    private final List<CapacityChange> changes = new ArrayList<>();
    private final Ledger ledger = Ledger.restore(SITE, Ledger.EMPTY, 0, changes::add);

    @Test
    void admissionNamesTheResourceThatIsShort() {
        put(createReservation(1, 0, 4, 100, 40).setState(RESERVATION_STATE_CONFIRMED));
        put(createReservation(2, 1, 1, 900, 40).setState(RESERVATION_STATE_CONFIRMED));

        assertThat(admit(3, 100, 20)).isEqualTo(new Admission.Admitted(1));
        assertThat(admit(4, 100, 20)).isEqualTo(new Admission.Declined(DeclineReason.DECLINE_REASON_ACCELERATOR_SLOTS));
        assertThat(admit(3, 101, 20)).isEqualTo(new Admission.Declined(DeclineReason.DECLINE_REASON_MEMORY));
        assertThat(admit(3, 100, 21)).isEqualTo(new Admission.Declined(DeclineReason.DECLINE_REASON_UPLINK));
    }

    @Test
    void holdsCountAgainstCapacity() {
        put(createReservation(1, 0, 4, 0, 0));
        put(createReservation(2, 1, 4, 0, 0).setState(RESERVATION_STATE_CONFIRMED));

        assertThat(admit(1, 0, 0)).isEqualTo(new Admission.Declined(DeclineReason.DECLINE_REASON_HELD));
    }

    @Test
    void admissionKeepsTheLargestGap() {
        put(createReservation(1, 1, 2, 100, 0));

        assertThat(admit(1, 100, 0)).isEqualTo(new Admission.Admitted(1));
    }

    @Test
    void reportsEachCapacityChangeOnce() {
        Reservation.Builder reservation = createReservation(1, 0, 2, 100, 10);
        put(reservation);
        put(reservation.setState(RESERVATION_STATE_AWARDED));
        put(reservation.setState(RESERVATION_STATE_CONFIRMED));
        put(reservation.setId(2).setMachine(1));
        put(reservation.setState(RESERVATION_STATE_COMPLETED));
        ledger.apply(LedgerRecord.newBuilder().setRemoveReservationHoldId(1).build(), 0);

        assertThat(changes)
                .extracting(change ->
                        change.index() + " " + change.kind() + " " + change.reservationId() + " " + change.machine())
                .containsExactly("1 HOLD 1 0", "2 COMMIT 1 0", "3 RELEASE 1 0", "4 COMMIT 2 1", "5 RELEASE 2 1");
        assertThat(ledger.getCapacity().getFree()).isEqualTo(SITE.sumCapacity());
        assertThat(ledger.getReservations().hasTombstone("b", 1)).isTrue();
    }

    @Test
    void copyKeepsAHoldsTimerButASnapshotMakesItOverdue() {
        Reservation hold = createReservation(1, 0, 1, 0, 0).build();
        ledger.apply(LedgerRecord.newBuilder().setPutReservation(hold).build(), 500);

        assertThat(ledger.copy(SITE, _ -> {}).getReservations().getExpiryNanos(hold))
                .isEqualTo(500 + Timing.HOLD_TIMEOUT);
        assertThat(Ledger.restore(SITE, takeSnapshot(), 600, _ -> {})
                        .getReservations()
                        .getExpiryNanos(hold))
                .isNegative();
    }

    @Test
    void copyHasEveryFieldOfTheTaskAndOutcomeTables() {
        TaskRecord placed = putPlacedTask("moved", "b", 20);
        TaskRecord.Builder ended = TaskRecord.newBuilder().setState(TaskState.TASK_STATE_COMPLETED);
        Stream.of(
                        LedgerRecord.newBuilder().setPutTask(placed.toBuilder().setEpoch(2)),
                        LedgerRecord.newBuilder().setPutTask(TaskRecord.getDefaultInstance()),
                        LedgerRecord.newBuilder()
                                .setPutTask(ended.setSpec(TaskSpec.newBuilder().setId("ended"))),
                        LedgerRecord.newBuilder().setPutOutcome(StoredOutcome.getDefaultInstance()))
                .forEach(record -> ledger.apply(record.build(), 5));

        Ledger copy = ledger.copy(SITE, _ -> {});

        assertThat(List.of(copy.getTasks(), copy.getOutcomes()))
                .usingRecursiveComparison()
                .isEqualTo(List.of(ledger.getTasks(), ledger.getOutcomes()));
        copy.apply(LedgerRecord.newBuilder().setRemoveTaskId("moved").build(), 6);
        assertThat(ledger.getTasks().listPlacedAt("b")).hasSize(1);
    }

    @Test
    void snapshotKeepsEveryTableAndCounter() {
        LeaseId lease = LeaseId.newBuilder()
                .setOrigin("b")
                .setHost("c")
                .setGenerationId(7)
                .build();
        Generation generation = Generation.newBuilder().setSite("b").setId(3).build();
        TaskRecord task = TaskRecord.newBuilder()
                .setSpec(TaskSpec.newBuilder().setId("kept"))
                .build();
        ledger.startTerm(0);
        put(createReservation(1, 0, 2, 100, 10).setState(RESERVATION_STATE_CONFIRMED));
        Stream.of(
                        LedgerRecord.newBuilder().setPutTask(task),
                        LedgerRecord.newBuilder()
                                .setPutTask(TaskRecord.newBuilder()
                                        .setEpoch(9)
                                        .setSpec(TaskSpec.newBuilder().setId("removed"))),
                        LedgerRecord.newBuilder().setRemoveTaskId("removed"),
                        LedgerRecord.newBuilder()
                                .setPutOutcome(StoredOutcome.newBuilder().setIdempotencyKey("key")),
                        LedgerRecord.newBuilder()
                                .setPutTombstone(
                                        Tombstone.newBuilder().setOrigin("b").setAttemptId(5)),
                        LedgerRecord.newBuilder()
                                .setPutWorker(WorkerRecord.newBuilder().setNode(1)),
                        LedgerRecord.newBuilder().setPutGrantedGeneration(generation),
                        LedgerRecord.newBuilder().setPutHeldGeneration(generation),
                        LedgerRecord.newBuilder().setPutRevocation(lease))
                .forEach(record -> ledger.apply(record.build(), 0));
        changes.clear();

        Ledger restored = Ledger.restore(SITE, takeSnapshot(), 0, changes::add);

        assertThat(changes).isEmpty();
        assertThat(restored.getTerm()).isEqualTo(1);
        assertThat(restored.getChangeCount()).isEqualTo(1);
        assertThat(restored.getCapacity().getCommitted()).isEqualTo(new Resources(2, 100, 10));
        assertThat(restored.getTasks().listPending()).containsExactly(task);
        assertThat(restored.getTasks().getEpochFloor()).isEqualTo(9);
        assertThat(restored.getOutcomes().findByKey("key")).isNotNull();
        assertThat(restored.getReservations().hasTombstone("b", 5)).isTrue();
        assertThat(restored.findWorker(1)).isNotNull();
        assertThat(restored.findGrantedGeneration("b")).isEqualTo(generation);
        assertThat(restored.findHeldGeneration("b")).isEqualTo(generation);
        assertThat(restored.isRevoked(lease)).isTrue();
        assertThat(restored.isRevoked(lease.toBuilder().setGenerationId(8).build()))
                .isFalse();
    }

    @Test
    void refusesAnUnknownFormatVersion() {
        LedgerSnapshot future = Ledger.EMPTY.toBuilder()
                .setFormatVersion(Ledger.FORMAT_VERSION + 1)
                .build();

        assertThatThrownBy(() -> Ledger.restore(SITE, future, 0, _ -> {}))
                .hasMessage("ledger format version must be from 1 to 6, got 7");
    }

    @Test
    void storingACheckpointIsNotAMove() {
        TaskRecord.Builder task = TaskRecord.newBuilder()
                .setSpec(TaskSpec.newBuilder().setId("camera"))
                .setPlacement(Placement.newBuilder().setSite(SITE.id()))
                .setFirstEpoch(1);
        Checkpoint.Builder checkpoint = Checkpoint.newBuilder().setState(ByteString.copyFromUtf8("184"));

        assertThat(putAndGetMoveNanos(task.setEpoch(1), 10)).isEqualTo(Timing.NEVER);
        assertThat(putAndGetMoveNanos(task.setEpoch(2), 20)).isEqualTo(20);
        assertThat(putAndGetMoveNanos(task.setCheckpoint(checkpoint), 30)).isEqualTo(20);
        assertThat(putAndGetMoveNanos(task.setEpoch(3), 40)).isEqualTo(40);
    }

    @Test
    void listsTasksWithLimitUnderRttAsTasksArriveAndLeave() {
        TaskTable tasks = ledger.getTasks();
        putPlacedTask("tight", "b", 20);
        TaskRecord loose = putPlacedTask("loose", "b", 100);
        assertThat(tasks.listWithLimitUnder("b", 20)).isEmpty();
        assertThat(tasks.listWithLimitUnder("b", 21)).containsExactly(tasks.findById("tight"));

        putPlacedTask("tight", "c", 20);
        assertThat(tasks.listWithLimitUnder("b", 21)).isEmpty();
        assertThat(tasks.listWithLimitUnder("b", 101)).containsExactly(loose);

        TaskRecord returned = putPlacedTask("tight", "b", 20);
        assertThat(tasks.listWithLimitUnder("b", 21)).containsExactly(returned);
    }

    private TaskRecord putPlacedTask(String taskId, String host, double latencyLimitMs) {
        TaskRecord task = TaskRecord.newBuilder()
                .setSpec(TaskSpec.newBuilder().setId(taskId).setLatencyLimitMs(latencyLimitMs))
                .setPlacement(Placement.newBuilder().setSite(host))
                .build();
        ledger.apply(LedgerRecord.newBuilder().setPutTask(task).build(), 0);
        return task;
    }

    private long putAndGetMoveNanos(TaskRecord.Builder task, long timeNanos) {
        ledger.apply(LedgerRecord.newBuilder().setPutTask(task).build(), timeNanos);
        return ledger.getTasks().getMoveNanos(task.build());
    }

    private Admission admit(int slots, int memoryMib, int uplinkMbps) {
        return ledger.getCapacity().admit(new Resources(slots, memoryMib, uplinkMbps), _ -> true);
    }

    private void put(Reservation.Builder reservation) {
        ledger.apply(LedgerRecord.newBuilder().setPutReservation(reservation).build(), 0);
    }

    private static Reservation.Builder createReservation(
            long id, int machine, int slots, int memoryMib, int uplinkMbps) {
        return Reservation.newBuilder()
                .setId(id)
                .setHoldId(id)
                .setOrigin("b")
                .setAttemptId(id)
                .setMachine(machine)
                .setState(RESERVATION_STATE_HELD)
                .setSpec(TaskSpec.newBuilder()
                        .setAcceleratorSlots(slots)
                        .setMemoryMib(memoryMib)
                        .setUplinkMbps(uplinkMbps));
    }

    private LedgerSnapshot takeSnapshot() {
        LedgerSnapshot.Builder snapshot = LedgerSnapshot.newBuilder();
        return snapshot.mergeFrom(ledger.exportSnapshot(snapshot::addRecords)).build();
    }
}
