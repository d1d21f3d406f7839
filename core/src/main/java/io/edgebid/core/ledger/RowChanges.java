package io.edgebid.core.ledger;

import com.google.protobuf.GeneratedMessage;
import io.edgebid.core.ledger.StateDeltas.Delta;
import io.edgebid.core.proto.Reservation;
import io.edgebid.core.proto.ReservationChange;
import io.edgebid.core.proto.TaskChange;
import io.edgebid.core.proto.TaskRecord;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * Keeps the parts of a row that a step has not changed out of the log. A spec and a state can have 4 KiB each, and a move
 * rewrites its rows several times. Any other field, a new one too, is written whole.
 */
final class RowChanges {
    /** A message field of the row type {@code R}, whose builder is {@code B}. */
    private record Part<R, B, V extends GeneratedMessage>(
            Function<R, V> getter, BiConsumer<B, V> setter, Consumer<B> clearer) {
        /** An absent field and an empty one are left as they are, since they would be restored alike. */
        boolean isKept(R row, R stored) {
            V value = getter.apply(row);
            return value.getSerializedSize() > 0 && value.equals(getter.apply(stored));
        }

        void restore(B row, R stored) {
            setter.accept(row, getter.apply(stored));
        }
    }

    // An index in these lists is a bit of kept_parts in the stored format, so only append.
    private static final List<Part<TaskRecord, TaskRecord.Builder, ?>> TASK_PARTS = List.of(
            new Part<>(TaskRecord::getSpec, TaskRecord.Builder::setSpec, TaskRecord.Builder::clearSpec),
            new Part<>(
                    TaskRecord::getCheckpoint, TaskRecord.Builder::setCheckpoint, TaskRecord.Builder::clearCheckpoint),
            new Part<>(TaskRecord::getPlacement, TaskRecord.Builder::setPlacement, TaskRecord.Builder::clearPlacement),
            new Part<>(TaskRecord::getRequest, TaskRecord.Builder::setRequest, TaskRecord.Builder::clearRequest),
            new Part<>(
                    TaskRecord::getPendingMove,
                    TaskRecord.Builder::setPendingMove,
                    TaskRecord.Builder::clearPendingMove),
            new Part<>(
                    TaskRecord::getPreparation,
                    TaskRecord.Builder::setPreparation,
                    TaskRecord.Builder::clearPreparation),
            new Part<>(TaskRecord::getFailures, TaskRecord.Builder::setFailures, TaskRecord.Builder::clearFailures),
            new Part<>(
                    TaskRecord::getPreviousSpec,
                    TaskRecord.Builder::setPreviousSpec,
                    TaskRecord.Builder::clearPreviousSpec),
            new Part<>(
                    TaskRecord::getRevertSpec, TaskRecord.Builder::setRevertSpec, TaskRecord.Builder::clearRevertSpec));

    private static final List<Part<Reservation, Reservation.Builder, ?>> RESERVATION_PARTS = List.of(
            new Part<>(Reservation::getSpec, Reservation.Builder::setSpec, Reservation.Builder::clearSpec),
            new Part<>(
                    Reservation::getCheckpoint,
                    Reservation.Builder::setCheckpoint,
                    Reservation.Builder::clearCheckpoint),
            new Part<>(Reservation::getFailures, Reservation.Builder::setFailures, Reservation.Builder::clearFailures));

    private RowChanges() {}

    static TaskChange describeChange(TaskRecord row, TaskRecord stored, StateDeltas deltas) {
        TaskRecord.Builder changed = row.toBuilder();
        int keptParts = omitKeptParts(TASK_PARTS, row, stored, changed);
        Delta delta = deltas.computeDelta(changed.getCheckpoint(), stored.getCheckpoint());
        if (delta.keptBlocks() != 0) {
            changed.setCheckpoint(delta.checkpoint());
        }
        return TaskChange.newBuilder()
                .setKeptStateBlocks(delta.keptBlocks())
                .setTaskId(row.getSpec().getId())
                .setKeptParts(keptParts)
                .setRow(changed)
                .build();
    }

    static ReservationChange describeChange(Reservation row, Reservation stored, StateDeltas deltas) {
        Reservation.Builder changed = row.toBuilder();
        int keptParts = omitKeptParts(RESERVATION_PARTS, row, stored, changed);
        Delta delta = deltas.computeDelta(changed.getCheckpoint(), stored.getCheckpoint());
        if (delta.keptBlocks() != 0) {
            changed.setCheckpoint(delta.checkpoint());
        }
        return ReservationChange.newBuilder()
                .setKeptStateBlocks(delta.keptBlocks())
                .setKeptParts(keptParts)
                .setRow(changed)
                .build();
    }

    static TaskRecord applyChange(TaskChange change, TaskRecord stored) {
        TaskRecord.Builder row =
                restoreKeptParts(TASK_PARTS, change.getKeptParts(), stored, change.getRow().toBuilder());
        if (change.getKeptStateBlocks() != 0) {
            row.setCheckpoint(StateDeltas.applyDelta(
                    new Delta(row.getCheckpoint(), change.getKeptStateBlocks()), stored.getCheckpoint()));
        }
        return row.build();
    }

    static Reservation applyChange(ReservationChange change, Reservation stored) {
        Reservation.Builder row =
                restoreKeptParts(RESERVATION_PARTS, change.getKeptParts(), stored, change.getRow().toBuilder());
        if (change.getKeptStateBlocks() != 0) {
            row.setCheckpoint(StateDeltas.applyDelta(
                    new Delta(row.getCheckpoint(), change.getKeptStateBlocks()), stored.getCheckpoint()));
        }
        return row.build();
    }

    private static <R, B> int omitKeptParts(List<Part<R, B, ?>> parts, R row, R stored, B changed) {
        int keptParts = 0;
        for (int index = 0; index < parts.size(); index++) {
            if (parts.get(index).isKept(row, stored)) {
                parts.get(index).clearer().accept(changed);
                keptParts |= 1 << index;
            }
        }
        return keptParts;
    }

    private static <R, B> B restoreKeptParts(List<Part<R, B, ?>> parts, int keptParts, R stored, B row) {
        if (keptParts >>> parts.size() != 0) {
            throw new IllegalStateException(
                    "kept_parts " + keptParts + " names an unknown part, written by a newer version of edgebid");
        }
        for (int index = 0; index < parts.size(); index++) {
            if ((keptParts & (1 << index)) != 0) {
                parts.get(index).restore(row, stored);
            }
        }
        return row;
    }
}
