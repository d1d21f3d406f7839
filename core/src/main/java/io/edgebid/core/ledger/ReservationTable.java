package io.edgebid.core.ledger;

import static java.util.Objects.requireNonNull;

import io.edgebid.core.model.Checkpoints;
import io.edgebid.core.model.Models;
import io.edgebid.core.model.Resources;
import io.edgebid.core.model.Timing;
import io.edgebid.core.proto.Attempt;
import io.edgebid.core.proto.LedgerRecord;
import io.edgebid.core.proto.ModelSpec;
import io.edgebid.core.proto.Reservation;
import io.edgebid.core.proto.ReservationState;
import io.edgebid.core.proto.Tombstone;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.SequencedSet;
import java.util.function.BiConsumer;
import java.util.function.IntPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A site's holds and commitments, keyed by hold id, and the tombstones of those that ended. */
public final class ReservationTable {
    /** Evicting a tombstone is safe: a revived hold has a new id, which no confirm quotes, and expires. */
    private static final int MAX_TOMBSTONE_COUNT = 8192;

    /** Stands for the row before an insertion and after a removal. It is in no index. */
    private static final Reservation NO_ROW = Reservation.newBuilder().build();

    /** Each lease renewal lists them. */
    public static final int MAX_COUNT_PER_FOREIGN_ORIGIN = 4096;

    /** The holds of one origin. */
    public record HoldTotal(int count, Resources resources) {
        static final HoldTotal NONE = new HoldTotal(0, Resources.ZERO);

        HoldTotal add(Resources demand, int sign) {
            return new HoldTotal(count + sign, sign > 0 ? resources.plus(demand) : resources.minus(demand));
        }
    }

    /** The hosted tasks of one model, and the spec of the latest. */
    public record ModelTotal(ModelSpec spec, int count) {}

    private record TaskKey(String origin, String taskId) {
        static TaskKey of(Reservation reservation) {
            return new TaskKey(reservation.getOrigin(), reservation.getSpec().getId());
        }
    }

    private record LeaseKey(String origin, long generationId) {
        static LeaseKey of(Reservation reservation) {
            return new LeaseKey(reservation.getOrigin(), reservation.getGenerationId());
        }
    }

    private final Capacity capacity;
    private final BlobIndex blobs;
    private final BiConsumer<CapacityChange.Kind, Reservation> changeListener;
    private final Map<Long, RowHandle<Reservation>> byHoldId = new LinkedHashMap<>();
    private final Map<AttemptKey, RowHandle<Reservation>> byAttempt = new HashMap<>();
    private final Map<Long, RowHandle<Reservation>> byExecutionId = new HashMap<>();
    private final Map<String, HoldTotal> holdTotalsByOrigin = new HashMap<>();
    private final Map<String, ModelTotal> totalsByModel = new LinkedHashMap<>();
    private final GroupIndex<String, Long, Reservation> hostedByOrigin = new GroupIndex<>();
    private final GroupIndex<Integer, Long, Reservation> hostedByMachine = new GroupIndex<>();
    private final GroupIndex<TaskKey, Long, Reservation> completedByTask = new GroupIndex<>();
    private final GroupIndex<TaskKey, Long, Reservation> statefulByTask = new GroupIndex<>();
    private final Map<Integer, GroupIndex<LeaseKey, Long, Reservation>> guestsByMachine = new HashMap<>();
    private final SequencedMap<Long, Long> holdCreationNanos = new LinkedHashMap<>();
    private final SequencedSet<AttemptKey> tombstones = new LinkedHashSet<>();
    private long sizeBytes;
    private int forwardingCount;

    ReservationTable(Capacity capacity, BlobIndex blobs, BiConsumer<CapacityChange.Kind, Reservation> changeListener) {
        this.capacity = capacity;
        this.blobs = blobs;
        this.changeListener = changeListener;
    }

    /** Returns whether the reservation is unconfirmed, awarded or not. */
    public static boolean isHold(Reservation reservation) {
        return getKind(reservation) == CapacityChange.Kind.HOLD;
    }

    public static boolean isCommitment(Reservation reservation) {
        return getKind(reservation) == CapacityChange.Kind.COMMIT;
    }

    public static Attempt toAttempt(Reservation reservation) {
        return Attempt.newBuilder()
                .setTaskId(reservation.getSpec().getId())
                .setId(reservation.getAttemptId())
                .setHoldId(reservation.getHoldId())
                .build();
    }

    public @Nullable Reservation findByHoldId(long holdId) {
        return findRow(byHoldId.get(holdId));
    }

    public @Nullable Reservation findByAttemptId(String origin, long attemptId) {
        return findRow(byAttempt.get(new AttemptKey(origin, attemptId)));
    }

    /** Finds the reservation only if it is the very hold that {@code attempt} quotes. */
    public @Nullable Reservation findByAttempt(String origin, Attempt attempt) {
        Reservation reservation = findByAttemptId(origin, attempt.getId());
        return reservation != null && reservation.getHoldId() == attempt.getHoldId() ? reservation : null;
    }

    public @Nullable Reservation findByExecutionId(long executionId) {
        return findRow(byExecutionId.get(executionId));
    }

    private static @Nullable Reservation findRow(@Nullable RowHandle<Reservation> handle) {
        return handle == null ? null : handle.row;
    }

    public boolean hasTombstone(String origin, long attemptId) {
        return tombstones.contains(new AttemptKey(origin, attemptId));
    }

    /** Returns whether a limit on the table's size rules out another task of {@code origin}. */
    public boolean isFull(String origin, boolean foreign) {
        return byHoldId.size() - forwardingCount >= Ledger.MAX_LIVE_TASK_COUNT
                || sizeBytes >= Ledger.MAX_TABLE_BYTES
                || (foreign
                        && getHoldTotal(origin).count() + hostedByOrigin.countRows(origin)
                                >= MAX_COUNT_PER_FOREIGN_ORIGIN);
    }

    public int getRowCount() {
        return byHoldId.size();
    }

    public int getHoldCount() {
        return holdCreationNanos.size();
    }

    public @Nullable Reservation findOldestHold() {
        return holdCreationNanos.isEmpty()
                ? null
                : findByHoldId(holdCreationNanos.firstEntry().getKey());
    }

    public long getExpiryNanos(Reservation hold) {
        return holdCreationNanos.getOrDefault(hold.getHoldId(), Timing.NEVER) + Timing.HOLD_TIMEOUT;
    }

    public List<Reservation> listHolds() {
        return holdCreationNanos.keySet().stream().map(this::findByHoldId).toList();
    }

    public HoldTotal getHoldTotal(String origin) {
        return holdTotalsByOrigin.getOrDefault(origin, HoldTotal.NONE);
    }

    /** Returns what is held or committed for the tasks of {@code origin}. */
    public Resources sumReserved(String origin) {
        return hostedByOrigin
                .streamRows(origin)
                .filter(ReservationTable::isCommitment)
                .map(reservation -> Resources.of(reservation))
                .reduce(getHoldTotal(origin).resources(), Resources::plus);
    }

    /** Lists the origins that have a reservation here that was confirmed. */
    public List<String> listHostedOrigins() {
        return hostedByOrigin.listGroups();
    }

    public boolean isHosting(String origin) {
        return hostedByOrigin.containsGroup(origin);
    }

    public List<ModelTotal> listModelTotals() {
        return List.copyOf(totalsByModel.values());
    }

    public int countHosted(String origin) {
        return hostedByOrigin.countRows(origin);
    }

    public List<Reservation> listHosted(String origin) {
        return hostedByOrigin.listRows(origin);
    }

    public List<Reservation> listHostedOnMachine(int machine) {
        return hostedByMachine.listRows(machine);
    }

    /** The table must not change while the result is in use. */
    public Collection<Reservation> viewHostedOnMachine(int machine) {
        return hostedByMachine.viewRows(machine);
    }

    /** Returns the rows of the included machines in machine order. The table must not change during the stream. */
    public Stream<Reservation> streamHosted(IntPredicate isMachineIncluded) {
        return hostedByMachine.listGroups().stream()
                .filter(isMachineIncluded::test)
                .sorted()
                .flatMap(hostedByMachine::streamRows);
    }

    public List<Reservation> listCompleted(String origin, String taskId) {
        return completedByTask.listRows(new TaskKey(origin, taskId));
    }

    /** Returns whether the task has been confirmed here, and a state of it is kept until its origin releases it. */
    public boolean hasStateOf(String origin, String taskId) {
        return statefulByTask.containsGroup(new TaskKey(origin, taskId));
    }

    /** Lists one reservation for each site lease, origin lease or task lease that covers a task on the machine. */
    public List<Reservation> listOnePerLease(int machine) {
        GroupIndex<LeaseKey, Long, Reservation> guests = guestsByMachine.get(machine);
        return guests == null ? List.of() : guests.listFirstRows();
    }

    void put(Reservation row, long creationNanos) {
        Reservation reservation = clearUnneededParameters(row);
        Long holdId = reservation.getHoldId();
        RowHandle<Reservation> handle = byHoldId.get(holdId);
        if (handle == null) {
            handle = new RowHandle<>(NO_ROW);
            byHoldId.put(holdId, handle);
        }
        replaceRow(holdId, handle, reservation, creationNanos);
    }

    void remove(long holdId) {
        RowHandle<Reservation> handle =
                requireNonNull(byHoldId.remove(holdId), "the removed reservation does not exist");
        putTombstone(handle.row.getOrigin(), handle.row.getAttemptId());
        replaceRow(holdId, handle, NO_ROW, Timing.NEVER);
    }

    /** Touches only the totals and indexes that change, since a move rewrites its rows several times, and so does each state. */
    private void replaceRow(Long holdId, RowHandle<Reservation> handle, Reservation row, long creationNanos) {
        Reservation previous = handle.row;
        CapacityChange.Kind previousKind = getKind(previous);
        CapacityChange.Kind kind = getKind(row);
        handle.row = row;
        accountRow(previous, -1);
        accountRow(row, 1);
        if (kind != previousKind || !hasSameDemand(previous, row)) {
            accountCapacity(previous, previousKind, -1);
            accountCapacity(row, kind, 1);
        }
        if (isHosted(previous) != isHosted(row)
                || !previous.getSpec().getModel().equals(row.getSpec().getModel())) {
            accountModel(previous, -1);
            accountModel(row, 1);
        }
        updateIndexes(holdId, handle, previous);
        if (kind == CapacityChange.Kind.HOLD) {
            holdCreationNanos.putIfAbsent(holdId, creationNanos);
        } else if (previousKind == CapacityChange.Kind.HOLD) {
            holdCreationNanos.remove(holdId);
        }
        if (previousKind != CapacityChange.Kind.RELEASE && (!exists(row) || previous.getId() != row.getId())) {
            changeListener.accept(CapacityChange.Kind.RELEASE, previous);
            previousKind = CapacityChange.Kind.RELEASE;
        }
        if (kind != previousKind) {
            changeListener.accept(kind, row);
        }
    }

    /** Compares all that {@link Capacity} reads of a row. */
    private static boolean hasSameDemand(Reservation previous, Reservation row) {
        return previous.getSpec().equals(row.getSpec())
                && previous.getMachine() == row.getMachine()
                && previous.getOrigin().equals(row.getOrigin())
                && isHosted(previous) == isHosted(row)
                && (previous.getExecutionId() == 0) == (row.getExecutionId() == 0)
                && previous.hasWeightsMib() == row.hasWeightsMib()
                && previous.getWeightsMib() == row.getWeightsMib()
                && previous.hasDeviceClaim() == row.hasDeviceClaim()
                && previous.getDeviceClaim().equals(row.getDeviceClaim())
                && previous.getDeviceIdsList().equals(row.getDeviceIdsList());
    }

    long getSizeBytes() {
        return sizeBytes;
    }

    void putTombstone(String origin, long attemptId) {
        tombstones.add(new AttemptKey(origin, attemptId));
        if (tombstones.size() > MAX_TOMBSTONE_COUNT) {
            tombstones.removeFirst();
        }
    }

    void export(Ledger.RecordSink sink) {
        for (AttemptKey key : tombstones) {
            Tombstone.Builder tombstone =
                    Tombstone.newBuilder().setOrigin(key.origin()).setAttemptId(key.attemptId());
            sink.accept(LedgerRecord.newBuilder().setPutTombstone(tombstone), Timing.NEVER);
        }
        byHoldId.forEach((holdId, handle) -> sink.accept(
                LedgerRecord.newBuilder().setPutReservation(handle.row),
                holdCreationNanos.getOrDefault(holdId, Timing.NEVER)));
    }

    /** Parameters may hold a password, and the row of a completed task stays for as long as its origin is unreachable. */
    private static Reservation clearUnneededParameters(Reservation row) {
        return row.getState() == ReservationState.RESERVATION_STATE_COMPLETED
                        && !row.getSpec().getParameters().isEmpty()
                ? row.toBuilder()
                        .setSpec(row.getSpec().toBuilder().clearParameters())
                        .build()
                : row;
    }

    private void updateIndexes(Long holdId, RowHandle<Reservation> handle, Reservation previous) {
        Reservation row = handle.row;
        if (previous.getExecutionId() != row.getExecutionId()) {
            if (previous.getExecutionId() != 0) {
                byExecutionId.remove(previous.getExecutionId());
            }
            if (row.getExecutionId() != 0) {
                byExecutionId.put(row.getExecutionId(), handle);
            }
        }
        boolean sameAttempt = exists(previous) == exists(row)
                && previous.getAttemptId() == row.getAttemptId()
                && previous.getOrigin().equals(row.getOrigin());
        if (!sameAttempt && exists(previous)) {
            byAttempt.remove(new AttemptKey(previous.getOrigin(), previous.getAttemptId()));
        }
        if (!sameAttempt && exists(row)) {
            byAttempt.put(new AttemptKey(row.getOrigin(), row.getAttemptId()), handle);
        }
        if (!sameAttempt || isStateful(previous) != isStateful(row)) {
            statefulByTask.update(holdId, findStatefulKey(previous), findStatefulKey(row), handle);
        }
        boolean wasHosted = isHosted(previous);
        boolean hosted = isHosted(row);
        if (sameAttempt
                && wasHosted == hosted
                && previous.getMachine() == row.getMachine()
                && previous.getGenerationId() == row.getGenerationId()
                && isCompleted(previous) == isCompleted(row)) {
            return;
        }
        hostedByOrigin.update(holdId, wasHosted ? previous.getOrigin() : null, hosted ? row.getOrigin() : null, handle);
        hostedByMachine.update(
                holdId, wasHosted ? previous.getMachine() : null, hosted ? row.getMachine() : null, handle);
        completedByTask.update(holdId, findCompletedKey(previous), findCompletedKey(row), handle);
        if (wasHosted && previous.getGenerationId() != 0) {
            getGuests(previous).update(holdId, LeaseKey.of(previous), null, handle);
        }
        if (hosted && row.getGenerationId() != 0) {
            getGuests(row).update(holdId, null, LeaseKey.of(row), handle);
        }
    }

    private GroupIndex<LeaseKey, Long, Reservation> getGuests(Reservation row) {
        return guestsByMachine.computeIfAbsent(row.getMachine(), _ -> new GroupIndex<>());
    }

    @SuppressWarnings("ReferenceEquality") // A row with default values is still a row.
    private static boolean exists(Reservation row) {
        return row != NO_ROW;
    }

    private static boolean isHosted(Reservation row) {
        return exists(row) && !isHold(row) && row.getState() != ReservationState.RESERVATION_STATE_FORWARDING;
    }

    private static boolean isCompleted(Reservation row) {
        return row.getState() == ReservationState.RESERVATION_STATE_COMPLETED;
    }

    private static boolean isStateful(Reservation row) {
        return row.getEpoch() != 0
                && row.getState() != ReservationState.RESERVATION_STATE_RELEASING
                && Checkpoints.hasState(row.getCheckpoint());
    }

    private static @Nullable TaskKey findCompletedKey(Reservation row) {
        return isCompleted(row) ? TaskKey.of(row) : null;
    }

    private static @Nullable TaskKey findStatefulKey(Reservation row) {
        return isStateful(row) ? TaskKey.of(row) : null;
    }

    private void accountModel(Reservation reservation, int sign) {
        if (!isHosted(reservation)) {
            return;
        }
        ModelSpec spec = Models.toModelSpec(reservation.getSpec());
        ModelTotal total = totalsByModel.get(spec.getModel());
        if (total == null) {
            totalsByModel.put(spec.getModel(), new ModelTotal(spec, sign));
        } else if (total.count() + sign == 0) {
            totalsByModel.remove(spec.getModel());
        } else {
            totalsByModel.put(spec.getModel(), new ModelTotal(sign > 0 ? spec : total.spec(), total.count() + sign));
        }
    }

    private void accountRow(Reservation reservation, int sign) {
        blobs.account(reservation.getCheckpoint(), sign);
        if (reservation.getState() == ReservationState.RESERVATION_STATE_FORWARDING) {
            forwardingCount += sign;
        } else {
            sizeBytes += (long) sign * reservation.getSerializedSize();
        }
    }

    private void accountCapacity(Reservation reservation, CapacityChange.Kind kind, int sign) {

        if (kind != CapacityChange.Kind.RELEASE) {
            capacity.account(reservation, kind, sign);
        }
        if (kind == CapacityChange.Kind.HOLD) {
            HoldTotal total = getHoldTotal(reservation.getOrigin()).add(Resources.of(reservation), sign);
            holdTotalsByOrigin.compute(reservation.getOrigin(), (_, _) -> total.count() == 0 ? null : total);
        }
    }

    private static CapacityChange.Kind getKind(Reservation reservation) {
        if (!exists(reservation)) {
            return CapacityChange.Kind.RELEASE;
        }
        return switch (reservation.getState()) {
            case RESERVATION_STATE_HELD, RESERVATION_STATE_AWARDED -> CapacityChange.Kind.HOLD;
            case RESERVATION_STATE_CONFIRMED,
                    RESERVATION_STATE_SUSPENDED,
                    RESERVATION_STATE_RELEASING,
                    RESERVATION_STATE_FORWARDING -> CapacityChange.Kind.COMMIT;
            case RESERVATION_STATE_COMPLETED, RESERVATION_STATE_RETURNED -> CapacityChange.Kind.RELEASE;
            case UNRECOGNIZED ->
                throw new IllegalStateException("unknown reservation state " + reservation.getStateValue());
        };
    }
}
