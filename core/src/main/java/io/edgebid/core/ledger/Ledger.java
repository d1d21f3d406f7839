package io.edgebid.core.ledger;

import static java.util.Objects.requireNonNull;

import io.edgebid.core.model.Formats;
import io.edgebid.core.model.GroupEpochs;
import io.edgebid.core.model.Resources;
import io.edgebid.core.model.Site;
import io.edgebid.core.model.Timing;
import io.edgebid.core.proto.BlobReference;
import io.edgebid.core.proto.CommitteeState;
import io.edgebid.core.proto.DrainProgress;
import io.edgebid.core.proto.Generation;
import io.edgebid.core.proto.LateResult;
import io.edgebid.core.proto.LeaseId;
import io.edgebid.core.proto.LeaseLimits;
import io.edgebid.core.proto.LedgerPosition;
import io.edgebid.core.proto.LedgerRecord;
import io.edgebid.core.proto.LedgerSnapshot;
import io.edgebid.core.proto.ModelVersion;
import io.edgebid.core.proto.ProcessNodes;
import io.edgebid.core.proto.RelayedResult;
import io.edgebid.core.proto.RequestClass;
import io.edgebid.core.proto.Reservation;
import io.edgebid.core.proto.ReservationChange;
import io.edgebid.core.proto.ReservationState;
import io.edgebid.core.proto.RowBlockHeader;
import io.edgebid.core.proto.TaskChange;
import io.edgebid.core.proto.TaskRecord;
import io.edgebid.core.proto.WorkerRecord;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A site's replicated state. It changes only through {@link #apply} and {@link #startTerm}, identically on every
 * replica. Only the creation times of rows are local, since clocks are never compared.
 */
public final class Ledger {
    /** Each version so far only adds fields and records, so an earlier one needs no migration. */
    public static final int FORMAT_VERSION = Formats.RELEASE_0_6;

    public static final LedgerSnapshot EMPTY =
            LedgerSnapshot.newBuilder().setFormatVersion(Formats.RELEASE_0_2).build();

    // Limits on an origin's tasks, and again on a host's reservations. They bound the heap, and the time for which a
    // snapshot or a new leader's copy blocks the event loop (journal/audit.md, journal/retained-rows.md).
    /** For tasks, and for reservations. Bounds the scans with which a new leader starts. */
    static final int MAX_LIVE_TASK_COUNT = 20_000;
    /** For each of those two tables. Bounds the heap and a snapshot when their rows are large. */
    static final long MAX_TABLE_BYTES = 64L << 20;

    /** A forced recovery may lose the newest terms. Skipping this many keeps ids, which contain the term, unique. */
    private static final int RECOVERY_TERM_GAP = 64;

    /** Receives the records that rebuild a table, each with the local time of its row. */
    interface RecordSink {
        void accept(LedgerRecord.Builder record, long timeNanos);
    }

    private final String siteId;
    private final Consumer<CapacityChange> changeListener;
    private final Capacity capacity;
    private final ReservationTable reservations;
    private final TaskTable tasks;
    private final OutcomeTable outcomes = new OutcomeTable();
    private final EventTable events;
    private final GroupLineage lineage;
    private final BlobIndex blobs = new BlobIndex();
    private final StateDeltas stateDeltas = new StateDeltas();
    private final FailoverRows failoverRows = new FailoverRows();
    private final Map<Integer, WorkerRecord> workers = new LinkedHashMap<>();
    private final Map<String, Generation> grantedGenerations = new LinkedHashMap<>();
    private final Map<String, Generation> heldGenerations = new LinkedHashMap<>();
    private final Map<List<String>, LeaseId> revocations = new LinkedHashMap<>();
    private final Map<Long, DrainProgress> drainProgressByHoldId = new LinkedHashMap<>();
    private final Map<Long, LateResult> lateResultsByExecutionId = new LinkedHashMap<>();
    private final Map<Long, RelayedResult> relayedResultsById = new LinkedHashMap<>();
    private CommitteeState committeeState = CommitteeState.getDefaultInstance();
    private final Map<String, ModelVersion> modelVersionsById = new TreeMap<>();
    private ProcessNodes processNodes = ProcessNodes.getDefaultInstance();
    private int formatVersion;
    private long term;
    private long minimumTerm;
    private long groupEpoch;
    private long groupNonce;
    private long recordCount;
    private boolean rollbackDetected;
    private LeaseLimits leaseLimits = LeaseLimits.getDefaultInstance();
    private long rollbackTerm;
    private long changeCount;
    private boolean loading = true;

    /** The latest time that a record was applied with, which has certainly passed. */
    private long latestNanos = Timing.NEVER;

    private Ledger(Site site, LedgerSnapshot counters, Consumer<CapacityChange> changeListener) {
        this.siteId = site.id();
        this.changeListener = changeListener;
        this.capacity = new Capacity(site);
        this.tasks = new TaskTable(site.id(), counters.getEpochFloor(), blobs);
        tasks.raiseMinimumEpoch(counters.getMinimumEpoch());
        this.events = new EventTable(counters.getEventHorizon(), tasks::findById, this::getFormatVersion);
        this.reservations = new ReservationTable(capacity, blobs, this::reportChange);
        setFormatVersion(counters.getFormatVersion());
        this.term = counters.getTerm();
        this.minimumTerm = counters.getMinimumTerm();
        this.groupEpoch = counters.getGroupEpoch();
        this.groupNonce = counters.getGroupNonce();
        this.recordCount = counters.getRecordCount();
        this.lineage = new GroupLineage(counters);
        this.rollbackDetected = counters.getRollbackDetected();
        this.rollbackTerm = counters.getRollbackTerm();
        this.changeCount = counters.getChangeCount();
    }

    public static Ledger restore(
            Site site, LedgerSnapshot snapshot, long nowNanos, Consumer<CapacityChange> changeListener) {
        Ledger ledger = new Ledger(site, snapshot, changeListener);
        ledger.restoreRowBlocks(snapshot, nowNanos);
        snapshot.getRecordsList().forEach(record -> ledger.applyRecovered(record, nowNanos));
        ledger.loading = false;
        return ledger;
    }

    /** Returns an independent ledger with the same rows and times and the capacity of {@code site}. */
    public Ledger copy(Site site, Consumer<CapacityChange> copyListener) {
        Ledger copy = new Ledger(site, describeCounters().build(), copyListener);
        copy.tasks.copyRowsFrom(tasks);
        copy.outcomes.copyRowsFrom(outcomes);
        exportSmallerTables((record, timeNanos) -> copy.apply(record.build(), timeNanos));
        copy.latestNanos = latestNanos;
        copy.loading = false;
        return copy;
    }

    /** Passes a snapshot's records to {@code recordConsumer}, and returns its other fields. */
    public LedgerSnapshot exportSnapshot(Consumer<LedgerRecord.Builder> recordConsumer) {
        tasks.export(recordConsumer);
        exportSmallerTables((record, _) -> recordConsumer.accept(record));
        LedgerSnapshot.Builder snapshot = describeCounters();
        RowQueue.BlockSink blockSink =
                (header, bytes, timeNanos) -> snapshot.addRowBlockHeaders(header.setAgeNanos(latestNanos - timeNanos))
                        .addRowBlocks(bytes);
        tasks.getReleasedQueue().export(blockSink);
        outcomes.export(blockSink);
        return snapshot.build();
    }

    public void startTerm(long newGroupEpoch) {
        if (newGroupEpoch != groupEpoch && hasFormat(Formats.RELEASE_0_5)) {
            lineage.endGroup(getPosition());
            groupNonce = 0;
        }
        term = Math.max(Math.max(term, minimumTerm), GroupEpochs.getHistoryId(newGroupEpoch))
                + (newGroupEpoch == groupEpoch ? 1 : RECOVERY_TERM_GAP);
        groupEpoch = newGroupEpoch;
    }

    /** Applies a record of unknown age: a hold counts as overdue, and a cutover timeout or a retention period starts again. */
    public void applyRecovered(LedgerRecord record, long nowNanos) {
        apply(record, record.hasPutReservation() || record.hasChangeReservation() ? Timing.NEVER : nowNanos);
    }

    public void apply(LedgerRecord record, long timeNanos) {
        latestNanos = Math.max(latestNanos, timeNanos);
        if (!loading && hasFormat(Formats.RELEASE_0_5)) {
            recordCount++;
        }
        switch (record.getChangeCase()) {
            case PUT_RESERVATION -> reservations.put(record.getPutReservation(), timeNanos);
            case REMOVE_RESERVATION_HOLD_ID -> reservations.remove(record.getRemoveReservationHoldId());
            case PUT_TOMBSTONE ->
                reservations.putTombstone(
                        record.getPutTombstone().getOrigin(),
                        record.getPutTombstone().getAttemptId());
            case PUT_TASK -> tasks.put(record.getPutTask(), timeNanos);
            case CHANGE_TASK -> {
                TaskChange change = record.getChangeTask();
                TaskRecord stored =
                        requireNonNull(tasks.findLive(change.getTaskId()), "the changed task does not exist");
                tasks.put(RowChanges.applyChange(change, stored), timeNanos);
            }
            case CHANGE_RESERVATION -> {
                ReservationChange change = record.getChangeReservation();
                Reservation stored = requireNonNull(
                        reservations.findByHoldId(change.getRow().getHoldId()),
                        "the changed reservation does not exist");
                reservations.put(RowChanges.applyChange(change, stored), timeNanos);
            }
            case REMOVE_OLDEST_RELEASED_TASK -> tasks.removeOldestReleased();
            case REMOVE_TASK_ID -> tasks.remove(record.getRemoveTaskId());
            case PUT_OUTCOME -> outcomes.put(record.getPutOutcome(), timeNanos);
            case REMOVE_OLDEST_OUTCOME_COUNT ->
                outcomes.getQueue(RequestClass.REQUEST_CLASS_SUBMISSION)
                        .removeOldest(record.getRemoveOldestOutcomeCount());
            case REMOVE_OLDEST_OUTCOMES ->
                outcomes.getQueue(record.getRemoveOldestOutcomes().getRequestClass())
                        .removeOldest(record.getRemoveOldestOutcomes().getCount());
            case PUT_WORKER -> workers.put(record.getPutWorker().getNode(), record.getPutWorker());
            case REMOVE_WORKER_NODE -> workers.remove(record.getRemoveWorkerNode());
            case PUT_GRANTED_GENERATION ->
                grantedGenerations.put(record.getPutGrantedGeneration().getSite(), record.getPutGrantedGeneration());
            case REMOVE_GRANTED_GENERATION_SITE -> grantedGenerations.remove(record.getRemoveGrantedGenerationSite());
            case PUT_HELD_GENERATION ->
                heldGenerations.put(record.getPutHeldGeneration().getSite(), record.getPutHeldGeneration());
            case PUT_REVOCATION -> revocations.put(toSitePair(record.getPutRevocation()), record.getPutRevocation());
            case PUT_GROUP_NONCE -> groupNonce = record.getPutGroupNonce();
            case PUT_ROLLBACK_DETECTED -> {
                rollbackDetected = record.getPutRollbackDetected();
                lineage.markReconciled();
            }
            case PUT_DRAIN_STATE -> capacity.setDrainState(record.getPutDrainState());
            case PUT_MACHINE_HEALTH -> capacity.setMachineHealth(record.getPutMachineHealth());
            case PUT_FORMAT_VERSION -> setFormatVersion(record.getPutFormatVersion());
            case PUT_LEASE_LIMITS -> leaseLimits = record.getPutLeaseLimits();
            case PUT_COMMITTEE_STATE -> committeeState = record.getPutCommitteeState();
            case PUT_MODEL_VERSION ->
                modelVersionsById.put(record.getPutModelVersion().getId(), record.getPutModelVersion());
            case REMOVE_MODEL_VERSION_ID -> modelVersionsById.remove(record.getRemoveModelVersionId());
            case PUT_PROCESS_NODES -> processNodes = record.getPutProcessNodes();
            case PUT_MINIMUM_TERM -> {
                minimumTerm = record.getPutMinimumTerm();
                if (rollbackDetected) {
                    rollbackTerm = minimumTerm;
                }
            }
            case PUT_DRAIN_PROGRESS ->
                drainProgressByHoldId.put(record.getPutDrainProgress().getHoldId(), record.getPutDrainProgress());
            case REMOVE_DRAIN_PROGRESS_HOLD_ID -> drainProgressByHoldId.remove(record.getRemoveDrainProgressHoldId());
            case PUT_LATE_RESULT -> putLateResult(record.getPutLateResult());
            case REMOVE_LATE_RESULT_EXECUTION_ID -> removeLateResult(record.getRemoveLateResultExecutionId());
            case PUT_RELAYED_RESULT -> putRelayedResult(record.getPutRelayedResult());
            case REMOVE_RELAYED_RESULT_ID -> removeRelayedResult(record.getRemoveRelayedResultId());
            case PUT_MINIMUM_EPOCH -> tasks.raiseMinimumEpoch(record.getPutMinimumEpoch());
            case PUT_BALLOT_PROMISE ->
                failoverRows
                        .getTable(record.getPutBallotPromise().getOrigin())
                        .setPromise(record.getPutBallotPromise());
            case WRITE_TABLE ->
                failoverRows.getTable(record.getWriteTable().getOrigin()).applyWrite(record.getWriteTable());
            case PUT_BALLOT_FENCE -> failoverRows.putFence(record.getPutBallotFence());
            case APPEND_EVENT -> events.append(record.getAppendEvent());
            case CHANGE_NOT_SET ->
                throw new IllegalStateException("unknown ledger record, written by a newer version of edgebid");
        }
    }

    /** Returns a record with the effect that {@code record} would have now, without the parts of a row that it keeps. */
    public LedgerRecord omitUnchangedParts(LedgerRecord record) {
        if (!hasFormat(Formats.RELEASE_0_6)) {
            return record;
        }
        TaskRecord task = record.hasPutTask()
                ? tasks.findLive(record.getPutTask().getSpec().getId())
                : null;
        if (task != null) {
            return LedgerRecord.newBuilder()
                    .setChangeTask(RowChanges.describeChange(record.getPutTask(), task, stateDeltas))
                    .build();
        }
        Reservation reservation = record.hasPutReservation()
                ? reservations.findByHoldId(record.getPutReservation().getHoldId())
                : null;
        return reservation == null
                ? record
                : LedgerRecord.newBuilder()
                        .setChangeReservation(
                                RowChanges.describeChange(record.getPutReservation(), reservation, stateDeltas))
                        .build();
    }

    public int getFormatVersion() {
        return formatVersion;
    }

    /** Returns whether every node that can lead this site understands what format {@code version} added. */
    public boolean hasFormat(int version) {
        return formatVersion >= version;
    }

    /** Returns the number of the current leadership, which no other leader of this site has had. */
    public long getTerm() {
        return term;
    }

    /** Returns a term that every later one exceeds. A reconciliation raises it to its own, which comes from the wall clock. */
    public long getMinimumTerm() {
        return minimumTerm;
    }

    /** Returns a number that rises with each recovery without a quorum. */
    public long getGroupEpoch() {
        return groupEpoch;
    }

    /** See {@link GroupEpochs}. */
    public long getHistoryId() {
        return GroupEpochs.getHistoryId(groupEpoch);
    }

    /** Returns a number that changes with each rollback that another site reports, and 0 before the first. */
    public long getRollbackTerm() {
        return rollbackTerm;
    }

    /** Returns whether entries may have been lost, and no leader has yet waited out the executions that they named. */
    public boolean mayLackEntries() {
        return rollbackDetected || (getHistoryId() != 0 && !isRevoked(createHistoryLease()));
    }

    /**
     * Returns a lease of this site to itself, whose revocation records that the current history is reconciled. Every ledger
     * format can store that.
     */
    public LeaseId createHistoryLease() {
        return LeaseId.newBuilder()
                .setOrigin(siteId)
                .setHost(siteId)
                .setGenerationId(getHistoryId())
                .build();
    }

    /** Returns the random id of the current group of voters; 0 until a leader with ledger format 5 has drawn it. */
    public long getGroupNonce() {
        return groupNonce;
    }

    public LedgerPosition getPosition() {
        return LedgerPosition.newBuilder()
                .setTerm(term)
                .setRecordCount(recordCount)
                .setGroupNonce(groupNonce)
                .build();
    }

    /** Returns whether {@code position}, which this site once stated as committed, is not part of this ledger. */
    public boolean lacksPosition(LedgerPosition position) {
        return position.getGroupNonce() != groupNonce && lineage.lacksPosition(position);
    }

    public LeaseLimits getLeaseLimits() {
        return leaseLimits;
    }

    public CommitteeState getCommitteeState() {
        return committeeState;
    }

    /** Returns the number of changes to held or committed capacity so far. */
    public long getChangeCount() {
        return changeCount;
    }

    /** Returns the serialized size of the reservations, and of the tasks that have not been packed. */
    public long getLiveRowBytes() {
        return tasks.getSizeBytes() + reservations.getSizeBytes();
    }

    public Capacity getCapacity() {
        return capacity;
    }

    public ReservationTable getReservations() {
        return reservations;
    }

    public TaskTable getTasks() {
        return tasks;
    }

    /** Returns a live view of the blobs that the rows name. */
    public Set<BlobReference> viewBlobs() {
        return blobs.viewBlobs();
    }

    public FailoverRows getFailoverRows() {
        return failoverRows;
    }

    public EventTable getEvents() {
        return events;
    }

    public OutcomeTable getOutcomes() {
        return outcomes;
    }

    /** Returns a count above every machine index in a row. A leader with another directory may have written it. */
    public int countMachineIndexes(String siteId) {
        Stream<Reservation> rows =
                Stream.concat(reservations.listHolds().stream(), reservations.streamHosted(_ -> true));
        Stream<Integer> placed = tasks.listPlacedAt(siteId).stream()
                .map(task -> task.getPlacement().getMachine());
        return 1
                + Stream.of(workers.keySet().stream(), rows.map(Reservation::getMachine), placed)
                        .flatMap(indexes -> indexes)
                        .reduce(0, Math::max);
    }

    public List<DrainProgress> listDrainProgress() {
        return List.copyOf(drainProgressByHoldId.values());
    }

    public List<Integer> listProcessNodes() {
        return processNodes.getNodesList();
    }

    public Collection<ModelVersion> viewModelVersions() {
        return Collections.unmodifiableCollection(modelVersionsById.values());
    }

    public List<LateResult> listLateResults() {
        return List.copyOf(lateResultsByExecutionId.values());
    }

    public @Nullable LateResult findLateResult(long executionId) {
        return lateResultsByExecutionId.get(executionId);
    }

    public List<RelayedResult> listRelayedResults() {
        return List.copyOf(relayedResultsById.values());
    }

    public @Nullable WorkerRecord findWorker(int node) {
        return workers.get(node);
    }

    /** Finds the site lease that this site, as an origin, grants to {@code host}. */
    public @Nullable Generation findGrantedGeneration(String host) {
        return grantedGenerations.get(host);
    }

    public List<Generation> listGrantedGenerations() {
        return List.copyOf(grantedGenerations.values());
    }

    /** Finds the newest site lease that this site, as a host, has had from {@code origin}. */
    public @Nullable Generation findHeldGeneration(String origin) {
        return heldGenerations.get(origin);
    }

    /** Returns whether this site, as a witness, has revoked the lease or a later one between the same sites. */
    public boolean isRevoked(LeaseId lease) {
        LeaseId revoked = revocations.get(toSitePair(lease));
        return revoked != null && revoked.getGenerationId() >= lease.getGenerationId();
    }

    private void putLateResult(LateResult result) {
        removeLateResult(result.getExecutionId());
        lateResultsByExecutionId.put(result.getExecutionId(), result);
        blobs.account(result.getCheckpoint(), 1);
    }

    private void removeLateResult(long executionId) {
        LateResult removed = lateResultsByExecutionId.remove(executionId);
        if (removed != null) {
            blobs.account(removed.getCheckpoint(), -1);
        }
    }

    private void putRelayedResult(RelayedResult result) {
        removeRelayedResult(result.getId());
        relayedResultsById.put(result.getId(), result);
        blobs.account(result.getCheckpoint(), 1);
    }

    private void removeRelayedResult(long id) {
        RelayedResult removed = relayedResultsById.remove(id);
        if (removed != null) {
            blobs.account(removed.getCheckpoint(), -1);
        }
    }

    private void setFormatVersion(int version) {
        if (version < 1 || version > FORMAT_VERSION) {
            throw new IllegalStateException(
                    "ledger format version must be from 1 to %d, got %d".formatted(FORMAT_VERSION, version));
        }
        formatVersion = Math.max(version, Formats.RELEASE_0_2);
    }

    private static List<String> toSitePair(LeaseId lease) {
        return List.of(lease.getOrigin(), lease.getHost());
    }

    private void restoreRowBlocks(LedgerSnapshot snapshot, long nowNanos) {
        latestNanos = nowNanos;
        for (int index = 0; index < snapshot.getRowBlocksCount(); index++) {
            RowBlockHeader header = snapshot.getRowBlockHeaders(index);
            RowQueue<?> queue =
                    header.hasOutcomeClass() ? outcomes.getQueue(header.getOutcomeClass()) : tasks.getReleasedQueue();
            queue.restoreBlock(new RowBlock(header, snapshot.getRowBlocks(index)), nowNanos - header.getAgeNanos());
        }
    }

    private LedgerSnapshot.Builder describeCounters() {
        return lineage.describeCounters()
                .setFormatVersion(formatVersion)
                .setTerm(term)
                .setMinimumTerm(minimumTerm)
                .setGroupEpoch(groupEpoch)
                .setGroupNonce(groupNonce)
                .setRecordCount(recordCount)
                .setRollbackDetected(rollbackDetected)
                .setRollbackTerm(rollbackTerm)
                .setChangeCount(changeCount)
                .setEventHorizon(events.getHorizon())
                .setMinimumEpoch(tasks.getMinimumEpoch())
                .setEpochFloor(tasks.getEpochFloor());
    }

    private void exportSmallerTables(RecordSink sink) {
        reservations.export(sink);
        events.export(sink);
        Consumer<LedgerRecord.Builder> untimed = record -> sink.accept(record, Timing.NEVER);
        untimed.accept(LedgerRecord.newBuilder().setPutDrainState(capacity.getDrainState()));
        failoverRows.export(untimed);
        capacity.listMachineHealth()
                .forEach(row -> untimed.accept(LedgerRecord.newBuilder().setPutMachineHealth(row)));
        drainProgressByHoldId
                .values()
                .forEach(row -> untimed.accept(LedgerRecord.newBuilder().setPutDrainProgress(row)));
        lateResultsByExecutionId
                .values()
                .forEach(row -> untimed.accept(LedgerRecord.newBuilder().setPutLateResult(row)));
        relayedResultsById
                .values()
                .forEach(row -> untimed.accept(LedgerRecord.newBuilder().setPutRelayedResult(row)));
        if (!leaseLimits.equals(LeaseLimits.getDefaultInstance())) {
            untimed.accept(LedgerRecord.newBuilder().setPutLeaseLimits(leaseLimits));
        }
        if (committeeState.hasCurrent()) {
            untimed.accept(LedgerRecord.newBuilder().setPutCommitteeState(committeeState));
        }
        modelVersionsById
                .values()
                .forEach(row -> untimed.accept(LedgerRecord.newBuilder().setPutModelVersion(row)));
        if (processNodes.getNodesCount() > 0) {
            untimed.accept(LedgerRecord.newBuilder().setPutProcessNodes(processNodes));
        }
        workers.values().forEach(row -> untimed.accept(LedgerRecord.newBuilder().setPutWorker(row)));
        grantedGenerations
                .values()
                .forEach(row -> untimed.accept(LedgerRecord.newBuilder().setPutGrantedGeneration(row)));
        heldGenerations
                .values()
                .forEach(row -> untimed.accept(LedgerRecord.newBuilder().setPutHeldGeneration(row)));
        revocations
                .values()
                .forEach(row -> untimed.accept(LedgerRecord.newBuilder().setPutRevocation(row)));
    }

    private void reportChange(CapacityChange.Kind kind, Reservation reservation) {
        if (loading) {
            return;
        }
        boolean forwarding = reservation.getState() == ReservationState.RESERVATION_STATE_FORWARDING;
        changeCount++;
        changeListener.accept(new CapacityChange(
                changeCount,
                kind,
                reservation.getId(),
                reservation.getOrigin(),
                reservation.getSpec().getId(),
                forwarding ? null : reservation.getMachine(),
                Resources.of(reservation),
                reservation.getCause(),
                reservation.getDeviceIdsList(),
                reservation.getSpec().getModel(),
                reservation.getWeightsMib(),
                reservation.getDeviceClaim()));
    }
}
