package io.edgebid.core.ledger;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.edgebid.core.model.Checkpoints;
import io.edgebid.core.model.Resources;
import io.edgebid.core.model.Timing;
import io.edgebid.core.proto.Attempt;
import io.edgebid.core.proto.LedgerRecord;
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
    private static final Reservation NO_ROW = Reservation.getDefaultInstance();

    /** Each lease renewal lists them. */
    public static final int MAX_COUNT_PER_FOREIGN_ORIGIN = 4096;

    /** The holds of one origin. */
    public record HoldTotal(int count, Resources resources) {
        static final HoldTotal NONE = new HoldTotal(0, Resources.ZERO);

        HoldTotal add(Resources demand, int sign) {
            return new HoldTotal(count + sign, sign > 0 ? resources.plus(demand) : resources.minus(demand));
        }
    }

    private record TaskKey(String origin, String taskId) {
        static TaskKey of(Reservation reservation) {
            return new TaskKey(reservation.getOrigin(), reservation.getSpec().getId());
        }
    }

    private final Capacity capacity;
    private final BlobIndex blobs;
    private final BiConsumer<CapacityChange.Kind, Reservation> changeListener;
    private final Map<Long, Reservation> byHoldId = new LinkedHashMap<>();
    private final Map<AttemptKey, Reservation> byAttempt = new HashMap<>();
    private final Map<Long, Reservation> byExecutionId = new HashMap<>();
    private final Map<String, HoldTotal> holdTotalsByOrigin = new HashMap<>();
    private final GroupIndex<String, Long, Reservation> hostedByOrigin = new GroupIndex<>();
    private final GroupIndex<Integer, Long, Reservation> hostedByMachine = new GroupIndex<>();
    private final GroupIndex<TaskKey, Long, Reservation> completedByTask = new GroupIndex<>();
    private final GroupIndex<TaskKey, Long, Reservation> statefulByTask = new GroupIndex<>();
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
        return byHoldId.get(holdId);
    }

    public @Nullable Reservation findByAttemptId(String origin, long attemptId) {
        return byAttempt.get(new AttemptKey(origin, attemptId));
    }

    /** Finds the reservation only if it is the very hold that {@code attempt} quotes. */
    public @Nullable Reservation findByAttempt(String origin, Attempt attempt) {
        Reservation reservation = findByAttemptId(origin, attempt.getId());
        return reservation != null && reservation.getHoldId() == attempt.getHoldId() ? reservation : null;
    }

    public @Nullable Reservation findByExecutionId(long executionId) {
        return byExecutionId.get(executionId);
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
                : byHoldId.get(holdCreationNanos.firstEntry().getKey());
    }

    public long getExpiryNanos(Reservation hold) {
        return holdCreationNanos.getOrDefault(hold.getHoldId(), Timing.NEVER) + Timing.HOLD_TIMEOUT;
    }

    public List<Reservation> listHolds() {
        return holdCreationNanos.keySet().stream().map(byHoldId::get).toList();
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
        return !statefulByTask.listRows(new TaskKey(origin, taskId)).isEmpty();
    }

    private static @Nullable TaskKey findStatefulKey(Reservation row) {
        return row.getEpoch() != 0
                        && row.getState() != ReservationState.RESERVATION_STATE_RELEASING
                        && Checkpoints.hasState(row.getCheckpoint())
                ? TaskKey.of(row)
                : null;
    }

    void put(Reservation row, long creationNanos) {
        Reservation reservation = clearUnneededParameters(row);
        Long holdId = reservation.getHoldId();
        Reservation previous = byHoldId.put(holdId, reservation);
        CapacityChange.Kind kind = getKind(reservation);
        CapacityChange.Kind previousKind = CapacityChange.Kind.RELEASE;
        if (previous != null) {
            account(previous, -1);
            byAttempt.remove(new AttemptKey(previous.getOrigin(), previous.getAttemptId()));
            if (previous.getId() == reservation.getId()) {
                previousKind = getKind(previous);
            } else {
                reportRelease(previous);
            }
        }
        account(reservation, 1);
        byAttempt.put(new AttemptKey(reservation.getOrigin(), reservation.getAttemptId()), reservation);
        updateIndexes(holdId, requireNonNullElse(previous, NO_ROW), reservation);
        if (kind == CapacityChange.Kind.HOLD) {
            holdCreationNanos.putIfAbsent(holdId, creationNanos);
        } else {
            holdCreationNanos.remove(holdId);
        }
        if (kind != previousKind) {
            changeListener.accept(kind, reservation);
        }
    }

    void remove(long holdId) {
        Reservation reservation = requireNonNull(byHoldId.remove(holdId), "the removed reservation does not exist");
        account(reservation, -1);
        byAttempt.remove(new AttemptKey(reservation.getOrigin(), reservation.getAttemptId()));
        updateIndexes(holdId, reservation, NO_ROW);
        holdCreationNanos.remove(holdId);
        putTombstone(reservation.getOrigin(), reservation.getAttemptId());
        reportRelease(reservation);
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
        byHoldId.forEach((holdId, reservation) -> sink.accept(
                LedgerRecord.newBuilder().setPutReservation(reservation),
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

    private void reportRelease(Reservation reservation) {
        if (getKind(reservation) != CapacityChange.Kind.RELEASE) {
            changeListener.accept(CapacityChange.Kind.RELEASE, reservation);
        }
    }

    /** Removes no entry that it would add again, since a move rewrites its rows several times. */
    private void updateIndexes(Long holdId, Reservation previous, Reservation row) {
        if (previous.getExecutionId() != 0 && previous.getExecutionId() != row.getExecutionId()) {
            byExecutionId.remove(previous.getExecutionId());
        }
        if (row.getExecutionId() != 0) {
            byExecutionId.put(row.getExecutionId(), row);
        }
        boolean wasHosted = isHosted(previous);
        boolean hosted = isHosted(row);
        hostedByOrigin.update(holdId, wasHosted ? previous.getOrigin() : null, hosted ? row.getOrigin() : null, row);
        hostedByMachine.update(holdId, wasHosted ? previous.getMachine() : null, hosted ? row.getMachine() : null, row);
        completedByTask.update(holdId, findCompletedKey(previous), findCompletedKey(row), row);
        statefulByTask.update(holdId, findStatefulKey(previous), findStatefulKey(row), row);
    }

    private static boolean isHosted(Reservation row) {
        return !isHold(row) && row.getState() != ReservationState.RESERVATION_STATE_FORWARDING;
    }

    private static @Nullable TaskKey findCompletedKey(Reservation row) {
        return row.getState() == ReservationState.RESERVATION_STATE_COMPLETED ? TaskKey.of(row) : null;
    }

    private void account(Reservation reservation, int sign) {
        blobs.account(reservation.getCheckpoint(), sign);
        if (reservation.getState() == ReservationState.RESERVATION_STATE_FORWARDING) {
            forwardingCount += sign;
        } else {
            sizeBytes += (long) sign * reservation.getSerializedSize();
        }
        CapacityChange.Kind kind = getKind(reservation);
        if (kind != CapacityChange.Kind.RELEASE) {
            capacity.account(reservation, kind, sign);
        }
        if (kind == CapacityChange.Kind.HOLD) {
            HoldTotal total = getHoldTotal(reservation.getOrigin()).add(Resources.of(reservation), sign);
            holdTotalsByOrigin.compute(reservation.getOrigin(), (_, _) -> total.count() == 0 ? null : total);
        }
    }

    private static CapacityChange.Kind getKind(Reservation reservation) {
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
