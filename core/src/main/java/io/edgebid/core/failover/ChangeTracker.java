package io.edgebid.core.failover;

import io.edgebid.core.leader.LeaderContext;
import io.edgebid.core.ledger.TaskTable;
import io.edgebid.core.model.Timing;
import io.edgebid.core.origin.RequestTable;
import io.edgebid.core.proto.Generation;
import io.edgebid.core.proto.LedgerRecord;
import io.edgebid.core.proto.RequestClass;
import io.edgebid.core.proto.StoredOutcome;
import io.edgebid.core.proto.TableHeader;
import io.edgebid.core.proto.TableRow;
import io.edgebid.core.proto.TaskRecord;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Turns the records of a table's controller into rows for the witnesses, and says which sequence number a message must wait for.
 * Only a <em>binding</em> change is waited for: one that a successor could not learn from the hosts. A placement is not binding, so
 * an offload waits for no witness.
 */
final class ChangeTracker {
    /** A task's epoch advances this often before a confirm has to wait for a new header. */
    private static final long EPOCH_RESERVE = 1000;
    /** A row whose checkpoint alone has changed is sent this often. With the host's renewal, that is well within 10 s. */
    private static final long CHECKPOINT_INTERVAL = Timing.fromMillis(2000);

    private final LeaderContext table;
    private final TableReplicator replicator;
    /** The latest row of each live task that the replicator has. */
    private final Map<String, TaskRecord> sentTasksById = new HashMap<>();

    private final SequencedMap<String, Long> checkpointNanosByTaskId = new LinkedHashMap<>();
    private final SequencedMap<String, Long> outcomeNanosByKey = new LinkedHashMap<>();
    private final Map<String, Long> sequenceNumbersByTaskId = new HashMap<>();
    private TableHeader header;
    private long headerSequenceNumber;
    private long bindingSequenceNumber;

    ChangeTracker(LeaderContext table, TableReplicator replicator, TableRows inherited, String actingSite) {
        this.table = table;
        this.replicator = replicator;
        inherited
                .outcomes()
                .forEach(outcome -> outcomeNanosByKey.put(outcome.getIdempotencyKey(), table.getNowNanos()));
        // Not the ledger's rows, which may have pending moves that the witnesses lack.
        inherited.tasks().stream()
                .filter(task ->
                        table.getLedger().getTasks().containsLive(task.getSpec().getId()))
                .forEach(task -> sentTasksById.put(task.getSpec().getId(), task));
        header = inherited.header().toBuilder()
                .setActingSite(actingSite)
                .setEpochLimit(table.getLedger().getTasks().getMinimumEpoch() + EPOCH_RESERVE)
                .build();
        // Once a quorum has this first write of the ballot, it has everything inherited too.
        headerSequenceNumber = replicator.appendRows(List.of(TableRows.encodeHeader(header)));
        bindingSequenceNumber = headerSequenceNumber;
    }

    /** Returns the sequence number of the latest binding change. */
    long getBindingSequenceNumber() {
        return bindingSequenceNumber;
    }

    /** The same among the changes on which a command or an answer about this task can depend. */
    long getBindingSequenceNumber(String taskId) {
        return Math.max(headerSequenceNumber, sequenceNumbersByTaskId.getOrDefault(taskId, 0L));
    }

    /** Takes the records of one output, which the table's ledger has applied. */
    void handleRecords(List<LedgerRecord> records) {
        Set<String> taskIds = new LinkedHashSet<>();
        List<StoredOutcome> outcomes = new ArrayList<>();
        TableHeader previousHeader = header;
        for (LedgerRecord record : records) {
            switch (record.getChangeCase()) {
                case PUT_TASK -> taskIds.add(record.getPutTask().getSpec().getId());
                case REMOVE_TASK_ID -> taskIds.add(record.getRemoveTaskId());
                case PUT_OUTCOME -> outcomes.add(record.getPutOutcome());
                case REMOVE_GRANTED_GENERATION_SITE -> closeGenerations();
                default -> {}
            }
        }
        List<TableRow> rows = new ArrayList<>();
        Set<String> boundTaskIds = new LinkedHashSet<>();
        taskIds.forEach(taskId -> addTask(taskId, rows, boundTaskIds));
        for (StoredOutcome outcome : outcomes) {
            rows.add(TableRows.encodeOutcome(outcome.getIdempotencyKey(), outcome));
            outcomeNanosByKey.putLast(outcome.getIdempotencyKey(), table.getNowNanos());
            if (outcome.getRequestClass() != RequestClass.REQUEST_CLASS_MOVE
                    && outcome.getRequestClass() != RequestClass.REQUEST_CLASS_SHED) {
                boundTaskIds.add(RequestTable.parseReply(outcome).getAnswer().getTaskId());
            }
        }
        boolean headerChanged = !header.equals(previousHeader);
        if (headerChanged) {
            // First, since a row may show a task as stopped because its lease is over.
            headerSequenceNumber = replicator.appendRows(List.of(TableRows.encodeHeader(header)));
        }
        long sequenceNumber = replicator.appendRows(rows);
        if (headerChanged || !boundTaskIds.isEmpty()) {
            bindingSequenceNumber = sequenceNumber;
            boundTaskIds.forEach(taskId -> sequenceNumbersByTaskId.put(taskId, sequenceNumber));
        }
    }

    /** Sends the checkpoints that are due, and removes expired outcomes. */
    void tick() {
        sequenceNumbersByTaskId.values().removeIf(number -> number <= replicator.getStoredSequenceNumber());
        List<TableRow> rows = new ArrayList<>();
        while (isOldestDue(checkpointNanosByTaskId, CHECKPOINT_INTERVAL)) {
            String taskId = checkpointNanosByTaskId.firstEntry().getKey();
            rows.add(encodeTask(taskId, table.getLedger().getTasks().findById(taskId)));
        }
        while (isOldestDue(outcomeNanosByKey, Timing.RETENTION)) {
            rows.add(TableRows.encodeOutcome(outcomeNanosByKey.pollFirstEntry().getKey(), null));
        }
        replicator.appendRows(rows);
    }

    private boolean isOldestDue(SequencedMap<String, Long> timesNanos, long ageNanos) {
        return !timesNanos.isEmpty() && table.getAge(timesNanos.firstEntry().getValue()) >= ageNanos;
    }

    private void addTask(String taskId, List<TableRow> rows, Set<String> boundTaskIds) {
        TaskRecord task = table.getLedger().getTasks().findById(taskId);
        TaskRecord sent = sentTasksById.get(taskId);
        if (task != null && task.getEpoch() > header.getEpochLimit()) {
            header = header.toBuilder()
                    .setEpochLimit(task.getEpoch() + EPOCH_RESERVE)
                    .build();
        }
        if (task != null && sent != null && removeProgress(task).equals(removeProgress(sent))) {
            checkpointNanosByTaskId.putIfAbsent(taskId, table.getNowNanos());
            return;
        }
        if (task != null && (sent == null || !extractBindingFields(task).equals(extractBindingFields(sent)))) {
            boundTaskIds.add(taskId);
        }
        rows.add(encodeTask(taskId, task));
    }

    private TableRow encodeTask(String taskId, @Nullable TaskRecord task) {
        checkpointNanosByTaskId.remove(taskId);
        sentTasksById.compute(taskId, (_, _) -> table.getLedger().getTasks().findLive(taskId));
        return TableRows.encodeTask(taskId, task);
    }

    /** Records that every site lease so far is over, except those that are still being renewed. */
    private void closeGenerations() {
        TableHeader.Builder closed = header.toBuilder().setGenerationFloor(table.generateId());
        closed.clearOpenGenerations();
        for (Generation generation : table.getLedger().listGrantedGenerations()) {
            if (!generation.getRevoked()) {
                closed.addOpenGenerationsBuilder().setSite(generation.getSite()).setId(generation.getId());
            }
        }
        header = closed.build();
    }

    private static TaskRecord removeProgress(TaskRecord task) {
        TaskRecord.Builder rest = task.toBuilder().clearCheckpoint();
        if (task.hasPlacement()) {
            rest.getPlacementBuilder().clearRunningTimeMs();
        }
        return rest.build();
    }

    private static List<Object> extractBindingFields(TaskRecord task) {
        return List.of(
                task.getSpec(),
                task.getFirstEpoch(),
                task.getVersion(),
                task.getRevertSpec(),
                task.getVersionCompleted(),
                task.getPendingMove().toBuilder()
                        .clearPreparing()
                        .clearPreparationFailed()
                        .build(),
                task.hasPendingMove(),
                TaskTable.hasEnded(task),
                TaskTable.hasEnded(task) && task.hasPlacement());
    }
}
