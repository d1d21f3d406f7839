package io.edgebid.core.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import io.edgebid.core.model.Formats;
import io.edgebid.core.model.Machine;
import io.edgebid.core.model.Site;
import io.edgebid.core.proto.Checkpoint;
import io.edgebid.core.proto.LedgerRecord;
import io.edgebid.core.proto.Reservation;
import io.edgebid.core.proto.ReservationState;
import io.edgebid.core.proto.TaskChange;
import io.edgebid.core.proto.TaskRecord;
import io.edgebid.core.proto.TaskSpec;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class RowChangesTest {
    private static final Site SITE = new Site("a", "", 100, List.of(new Machine(0, 4, 1000)));
    private static final TaskSpec LARGE_SPEC =
            TaskSpec.newBuilder().setId("gate").setParameters("p".repeat(4096)).build();
    private static final Checkpoint LARGE_STATE = Checkpoint.newBuilder()
            .setState(ByteString.copyFrom(new byte[4096]))
            .build();
    private static final TaskRecord TASK = TaskRecord.newBuilder()
            .setSpec(LARGE_SPEC)
            .setCheckpoint(LARGE_STATE)
            .build();

    private final StateDeltas deltas = new StateDeltas();
    private final Ledger ledger = Ledger.restore(SITE, Ledger.EMPTY, 0, _ -> {});

    @Test
    void changeRestoresAnyRowFromAnyStoredOne() {
        Random random = new Random(1);
        for (int count = 0; count < 2000; count++) {
            TaskRecord storedTask =
                    fillMessageFields(TaskRecord.newBuilder(), random).build();
            TaskRecord task = fillMessageFields(TaskRecord.newBuilder(), random).build();
            Reservation storedReservation =
                    fillMessageFields(Reservation.newBuilder(), random).build();
            Reservation reservation =
                    fillMessageFields(Reservation.newBuilder(), random).build();

            assertThat(RowChanges.applyChange(RowChanges.describeChange(task, storedTask, deltas), storedTask))
                    .isEqualTo(task);
            assertThat(RowChanges.applyChange(
                            RowChanges.describeChange(reservation, storedReservation, deltas), storedReservation))
                    .isEqualTo(reservation);
        }
    }

    @Test
    void stepWritesNeitherTheSpecNorTheStateAgain() {
        Reservation reservation = Reservation.newBuilder()
                .setHoldId(1)
                .setOrigin("b")
                .setState(ReservationState.RESERVATION_STATE_CONFIRMED)
                .setSpec(LARGE_SPEC)
                .setCheckpoint(LARGE_STATE)
                .build();
        write(LedgerRecord.newBuilder().setPutFormatVersion(Formats.RELEASE_0_6));
        write(LedgerRecord.newBuilder().setPutTask(TASK));
        write(LedgerRecord.newBuilder().setPutReservation(reservation));
        TaskRecord changedTask = TASK.toBuilder().setEpoch(2).build();
        Reservation changedReservation = reservation.toBuilder().setEpoch(2).build();

        assertThat(write(LedgerRecord.newBuilder().setPutTask(changedTask)).getSerializedSize())
                .isLessThan(32);
        assertThat(write(LedgerRecord.newBuilder().setPutReservation(changedReservation))
                        .getSerializedSize())
                .isLessThan(32);
        assertThat(ledger.getTasks().findById("gate")).isEqualTo(changedTask);
        assertThat(ledger.getReservations().findByHoldId(1)).isEqualTo(changedReservation);
    }

    @Test
    void changeRestoresAnyStateFromAnyStoredOne() {
        Random random = new Random(1);
        for (int count = 0; count < 5000; count++) {
            byte[] base = new byte[count % 2 == 0 ? random.nextInt(4097) : 64 * random.nextInt(65)];
            random.nextBytes(base);
            byte[] state = Arrays.copyOf(base, random.nextBoolean() ? base.length : random.nextInt(4097));
            for (int changeCount = random.nextInt(40); changeCount > 0 && state.length > 0; changeCount--) {
                state[random.nextInt(state.length)]++;
            }
            TaskRecord storedTask = TaskRecord.newBuilder()
                    .setCheckpoint(createCheckpoint(base, 1))
                    .build();
            TaskRecord task = TaskRecord.newBuilder()
                    .setCheckpoint(createCheckpoint(state, 2))
                    .build();
            Reservation storedReservation = Reservation.newBuilder()
                    .setCheckpoint(storedTask.getCheckpoint())
                    .build();
            Reservation reservation =
                    Reservation.newBuilder().setCheckpoint(task.getCheckpoint()).build();

            assertThat(RowChanges.applyChange(RowChanges.describeChange(task, storedTask, deltas), storedTask))
                    .isEqualTo(task);
            assertThat(RowChanges.applyChange(
                            RowChanges.describeChange(reservation, storedReservation, deltas), storedReservation))
                    .isEqualTo(reservation);
        }
    }

    @Test
    void newStateWritesOnlyItsChangedBlocks() {
        byte[] state = new byte[4096];
        state[0] = 1;
        state[3000] = 1;

        TaskChange change = RowChanges.describeChange(
                TASK.toBuilder().setCheckpoint(createCheckpoint(state, 1)).build(), TASK, deltas);

        assertThat(change.getRow().getCheckpoint().getState().size()).isEqualTo(2 * 64);
    }

    private static Checkpoint createCheckpoint(byte[] state, long elapsedMs) {
        return Checkpoint.newBuilder()
                .setState(ByteString.copyFrom(state))
                .setElapsedMs(elapsedMs)
                .build();
    }

    @Test
    void ledgerOfFormat5GetsWholeRows() {
        write(LedgerRecord.newBuilder().setPutFormatVersion(Formats.RELEASE_0_5));
        write(LedgerRecord.newBuilder().setPutTask(TASK));

        assertThat(write(LedgerRecord.newBuilder().setPutTask(TASK)).getPutTask())
                .isEqualTo(TASK);
    }

    @Test
    void unknownPartIsNotDroppedSilently() {
        assertThatThrownBy(() -> RowChanges.applyChange(
                        TaskChange.newBuilder().setKeptParts(1 << 30).build(), TASK))
                .hasMessageContaining("newer version");
    }

    private LedgerRecord write(LedgerRecord.Builder record) {
        LedgerRecord logged = ledger.omitUnchangedParts(record.build());
        ledger.apply(logged, 0);
        return logged;
    }

    /** Leaves each message field absent or empty, or gives it one of two values. */
    private static <B extends Message.Builder> B fillMessageFields(B row, Random random) {
        for (FieldDescriptor field : row.getDescriptorForType().getFields()) {
            int variant = random.nextInt(4);
            if (field.getJavaType() == FieldDescriptor.JavaType.MESSAGE && !field.isRepeated() && variant > 0) {
                Message.Builder part = row.newBuilderForField(field);
                part.getDescriptorForType().getFields().stream()
                        .filter(inner -> variant > 1 && !inner.isRepeated())
                        .forEach(inner -> {
                            switch (inner.getJavaType()) {
                                case LONG -> part.setField(inner, (long) variant);
                                case BOOLEAN -> part.setField(inner, variant == 2);
                                default -> {}
                            }
                        });
                row.setField(field, part.build());
            }
        }
        return row;
    }
}
