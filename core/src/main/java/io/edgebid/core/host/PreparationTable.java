package io.edgebid.core.host;

import static java.util.Objects.requireNonNull;

import io.edgebid.core.leader.LeaderContext;
import io.edgebid.core.lease.WorkerLeases;
import io.edgebid.core.ledger.ReservationTable;
import io.edgebid.core.model.Cutovers;
import io.edgebid.core.model.Timing;
import io.edgebid.core.proto.PreparationStatus;
import io.edgebid.core.proto.Reservation;
import io.edgebid.core.proto.ReservationState;
import io.edgebid.core.proto.WorkerPreparation;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Has the workers prepare tasks that still run elsewhere.
 *
 * <p>No ledger record waits for a preparation to end. Its slots cannot leak: each command lists the preparations whose
 * capacity the ledger still has, and the worker cancels the others before it starts anything.
 */
final class PreparationTable {
    private static final class Entry {
        final long holdId;
        /** Of the reservation that has the capacity until the task starts. */
        final long targetHoldId;

        final int machine;
        final List<String> deviceIds;
        long revision;
        long sentNanos = Timing.NEVER;
        /** The worker's. Its failure is final. */
        PreparationStatus status = PreparationStatus.getDefaultInstance();

        Entry(long holdId, Reservation target) {
            this.holdId = holdId;
            this.targetHoldId = target.getHoldId();
            this.machine = target.getMachine();
            this.deviceIds = List.copyOf(target.getDeviceIdsList());
        }

        boolean hasFailed() {
            return !status.getFailure().isEmpty();
        }

        boolean hasResult() {
            return hasFailed() || status.getPreparedRevision() == revision;
        }
    }

    private final LeaderContext context;
    private final WorkerLeases workers;
    private final ExecutionTable executions;
    private final Assignments assignments;
    private final Consumer<Reservation> onResult;
    private final ReservationTable reservations;
    private final Map<Long, Entry> entriesByHoldId = new LinkedHashMap<>();
    private final Map<Integer, Map<Long, Entry>> entriesByNode = new HashMap<>();

    /**
     * Takes over the preparations that the ledger names, before any command could cancel them.
     *
     * @param onResult gets a task's reservation once its newest revision is prepared, or its preparation has failed
     */
    PreparationTable(
            LeaderContext context,
            WorkerLeases workers,
            ExecutionTable executions,
            Assignments assignments,
            Consumer<Reservation> onResult) {
        this.context = context;
        this.workers = workers;
        this.executions = executions;
        this.assignments = assignments;
        this.onResult = onResult;
        this.reservations = context.getLedger().getReservations();
        reservations
                .streamHosted(_ -> true)
                .filter(reservation -> reservation.getPreparationRevision() != 0)
                .forEach(reservation -> putEntry(reservation, reservation, reservation.getPreparationRevision()));
    }

    /** Has the machine of {@code target} load the model, and restore the checkpoint of {@code reservation}. */
    void prepareTask(Reservation reservation, Reservation target, long revision) {
        sendAssignment(putEntry(reservation, target, revision));
    }

    /** Returns null if the task has no preparation. */
    @Nullable
    PreparationStatus findStatus(Reservation reservation) {
        Entry entry = entriesByHoldId.get(reservation.getHoldId());
        return entry == null
                ? null
                : entry.status.toBuilder().setAcceptedRevision(entry.revision).build();
    }

    /** An execution has used up the preparation on its own machine, if it started at all. */
    void handleExecutionEnd(Reservation reservation) {
        Entry entry = entriesByHoldId.get(reservation.getHoldId());
        if (entry != null && entry.machine == reservation.getMachine()) {
            removeEntry(entry);
        }
    }

    List<Long> listHoldIds(int node) {
        Map<Long, Entry> entries = entriesByNode.getOrDefault(node, Map.of());
        return entries.isEmpty()
                ? List.of()
                : entries.values().stream()
                        .filter(entry -> !entry.hasFailed() && isNeeded(entry))
                        .map(entry -> entry.holdId)
                        .toList();
    }

    /** {@code reported} is everything that the node has, so it has lost any other preparation, or not yet heard of it. */
    void handleReport(int node, List<WorkerPreparation> reported) {
        Map<Long, Entry> entries = entriesByNode.getOrDefault(node, Map.of());
        if (entries.isEmpty()) {
            return;
        }
        Map<Long, PreparationStatus> statuses = new HashMap<>();
        reported.forEach(preparation -> statuses.put(preparation.getHoldId(), preparation.getStatus()));
        for (Entry entry : List.copyOf(entries.values())) {
            PreparationStatus status = statuses.getOrDefault(entry.holdId, PreparationStatus.getDefaultInstance());
            if (status.getAcceptedRevision() == entry.revision || status.getAcceptedRevision() == 0) {
                setStatus(entry, status);
            }
        }
    }

    /** Removes obsolete preparations, fails those on lost machines, and repeats lost assignments. */
    void tick() {
        for (Entry entry : List.copyOf(entriesByHoldId.values())) {
            if (!isNeeded(entry)) {
                removeEntry(entry);
            } else if (workers.isAbsent(entry.machine) || workers.isLeaving(entry.machine)) {
                setStatus(
                        entry,
                        entry.status.toBuilder()
                                .setFailure(Cutovers.MACHINE_LOST_FAILURE)
                                .build());
            } else if (entry.status.getAcceptedRevision() != entry.revision
                    && context.getAge(entry.sentNanos) >= Timing.REPLY_TIMEOUT) {
                sendAssignment(entry);
            }
        }
    }

    private Entry putEntry(Reservation reservation, Reservation target, long revision) {
        Entry entry = entriesByHoldId.get(reservation.getHoldId());
        if (entry == null || entry.targetHoldId != target.getHoldId()) {
            if (entry != null) {
                removeEntry(entry);
            }
            entry = new Entry(reservation.getHoldId(), target);
            entriesByHoldId.put(entry.holdId, entry);
            getNodeEntries(entry).put(entry.holdId, entry);
        }
        entry.revision = revision;
        return entry;
    }

    private void removeEntry(Entry entry) {
        entriesByHoldId.remove(entry.holdId);
        getNodeEntries(entry).remove(entry.holdId);
    }

    private Map<Long, Entry> getNodeEntries(Entry entry) {
        return entriesByNode.computeIfAbsent(
                context.getSite().machines().get(entry.machine).node(), _ -> new LinkedHashMap<>());
    }

    private void sendAssignment(Entry entry) {
        Reservation target = reservations.findByHoldId(entry.targetHoldId);
        // Once it is confirmed, the start has the newest checkpoint.
        if (target != null && target.getState() == ReservationState.RESERVATION_STATE_SUSPENDED && !entry.hasFailed()) {
            entry.sentNanos = context.getNowNanos();
            workers.getCommands()
                    .prepareExecution(assignments.createPreparation(
                            requireNonNull(reservations.findByHoldId(entry.holdId)), target, entry.revision));
        }
    }

    private void setStatus(Entry entry, PreparationStatus status) {
        if (entry.hasFailed() || !isNeeded(entry)) {
            return;
        }
        boolean hadResult = entry.hasResult();
        entry.status = status;
        if (entry.hasFailed() || (entry.hasResult() && !hadResult)) {
            onResult.accept(requireNonNull(reservations.findByHoldId(entry.holdId)));
            context.endTransaction();
        }
    }

    /** Returns whether the task has capacity on the entry's machine and devices, and has not started there. */
    private boolean isNeeded(Entry entry) {
        Reservation reservation = reservations.findByHoldId(entry.holdId);
        if (reservation == null || !ReservationTable.isCommitment(reservation)) {
            return false;
        }
        return reservation.getMachine() == entry.machine
                ? executions.findProgress(reservation) == null && entry.deviceIds.equals(reservation.getDeviceIdsList())
                : entry.targetHoldId != entry.holdId && reservations.findByHoldId(entry.targetHoldId) != null;
    }
}
