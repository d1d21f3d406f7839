package io.edgebid.core.failover;

import io.edgebid.core.leader.LeaderContext;
import io.edgebid.core.ledger.TaskTable;
import io.edgebid.core.model.Timing;
import io.edgebid.core.origin.RequestTable;
import io.edgebid.core.proto.Answer;
import io.edgebid.core.proto.Confirm;
import io.edgebid.core.proto.Generation;
import io.edgebid.core.proto.LedgerRecord;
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
 * A <em>binding</em> change, which a successor could not learn from the hosts, is sent at once and waited for.
 *
 * <p>Every answer is binding for what follows it. The answer itself need not wait if a successor would give the same: from the request
 * that the winner has stored with its confirm, or from the row that left while the winner committed its capacity.
 */
final class ChangeTracker {
    /** A task's epoch advances this often before a confirm has to wait for a new header. */
    private static final long EPOCH_RESERVE = 1000;
    /** A task's checkpoint is sent this often while its row changes. With the host's renewal, that is well within 10 s. */
    private static final long CHECKPOINT_INTERVAL = Timing.fromMillis(2000);

    private final LeaderContext table;
    private final TableReplicator replicator;
    /** The latest row of each live task that the replicator has. */
    private final Map<String, TaskRecord> sentTasksById = new HashMap<>();

    private final SequencedMap<String, Long> checkpointNanosByTaskId = new LinkedHashMap<>();
    /** The rows to send at the next tick, so that the steps of one move share a write. */
    private final Set<String> dueTaskIds = new LinkedHashSet<>();

    private final SequencedMap<String, Long> outcomeNanosByKey = new LinkedHashMap<>();
    private final Map<String, Long> sequenceNumbersByTaskId = new HashMap<>();
    /** The idempotency key in each task's latest confirm, if that went to another site and its request is open. */
    private final Map<String, String> confirmedKeysByTaskId = new HashMap<>();

    private TableHeader header;
    private long headerSequenceNumber;
    private long bindingSequenceNumber;

    ChangeTracker(LeaderContext table, TableReplicator replicator, TableRows inherited) {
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

    /** Returns that of the latest header, on which every message depends that is not about one task. */
    long getHeaderSequenceNumber() {
        return headerSequenceNumber;
    }

    /** Returns that of the latest change on which a command or an answer about this task can depend. */
    long getBindingSequenceNumber(String taskId) {
        return Math.max(headerSequenceNumber, sequenceNumbersByTaskId.getOrDefault(taskId, 0L));
    }

    /** Call it for each confirm to another site than the acting one. */
    void recordConfirm(Confirm confirm) {
        String key = confirm.getRequest().getRequest().getIdempotencyKey();
        confirmedKeysByTaskId.compute(confirm.getAttempt().getTaskId(), (_, _) -> key.isEmpty() ? null : key);
    }

    /**
     * Takes the records of one output, which the table's ledger has applied. Returns its answers that a successor would repeat without
     * their rows, each with the sequence number that it must wait for instead.
     */
    Map<Answer, Long> handleRecords(List<LedgerRecord> records) {
        Map<String, List<StoredOutcome>> outcomesByTaskId = new LinkedHashMap<>();
        List<TableRow> otherOutcomes = new ArrayList<>();
        Map<Answer, Long> earlyAnswers = new HashMap<>();
        TableHeader previousHeader = header;
        long previousSequenceNumber = replicator.getLastSequenceNumber();
        for (LedgerRecord record : records) {
            switch (record.getChangeCase()) {
                case PUT_TASK -> {
                    outcomesByTaskId.putIfAbsent(record.getPutTask().getSpec().getId(), new ArrayList<>());
                    reserveEpoch(record.getPutTask().getEpoch());
                }
                case REMOVE_TASK_ID -> outcomesByTaskId.putIfAbsent(record.getRemoveTaskId(), new ArrayList<>());
                case PUT_OUTCOME -> {
                    StoredOutcome outcome = record.getPutOutcome();
                    outcomeNanosByKey.putLast(outcome.getIdempotencyKey(), table.getNowNanos());
                    Answer answer = RequestTable.parseReply(outcome).getAnswer();
                    if (answer.getTaskId().isEmpty()) {
                        otherOutcomes.add(TableRows.encodeOutcome(outcome.getIdempotencyKey(), outcome));
                    } else {
                        outcomesByTaskId
                                .computeIfAbsent(answer.getTaskId(), _ -> new ArrayList<>())
                                .add(outcome);
                        if (isRepeatable(outcome.getIdempotencyKey(), answer)) {
                            earlyAnswers.put(answer, getBindingSequenceNumber(answer.getTaskId()));
                        }
                    }
                }
                case REMOVE_GRANTED_GENERATION_SITE -> closeGenerations();
                default -> {}
            }
        }
        if (!header.equals(previousHeader)) {
            // First, since a row may show a task as stopped because its lease is over.
            headerSequenceNumber = replicator.appendRows(List.of(TableRows.encodeHeader(header)));
            bindingSequenceNumber = headerSequenceNumber;
        }
        outcomesByTaskId.forEach(this::handleTask);
        if (!otherOutcomes.isEmpty()) {
            bindingSequenceNumber = replicator.appendRows(otherOutcomes);
        }
        // No client waits for the row of an early answer, so those of a burst can share messages.
        if (bindingSequenceNumber - previousSequenceNumber > earlyAnswers.size()) {
            replicator.markUrgent();
        }
        return earlyAnswers;
    }

    /** Sends the rows that are due, and removes expired outcomes. */
    void tick() {
        sequenceNumbersByTaskId.values().removeIf(number -> number <= replicator.getStoredSequenceNumber());
        List<TableRow> rows = new ArrayList<>();
        while (isOldestDue(checkpointNanosByTaskId, CHECKPOINT_INTERVAL)) {
            String taskId = checkpointNanosByTaskId.pollFirstEntry().getKey();
            rows.add(TableRows.encodeCheckpoint(
                    taskId, table.getLedger().getTasks().findById(taskId)));
            dueTaskIds.add(taskId);
        }
        for (String taskId : List.copyOf(dueTaskIds)) {
            TaskRecord task = table.getLedger().getTasks().findById(taskId);
            OpenMove open = task == null ? null : OpenMove.findInRow(task);
            // That row goes with its answer. A successor would take an earlier one for a move that has not started.
            if (open == null || !open.isStarting()) {
                rows.addAll(encodeTask(taskId, task));
            }
        }
        while (isOldestDue(outcomeNanosByKey, Timing.RETENTION)) {
            rows.add(TableRows.encodeOutcome(outcomeNanosByKey.pollFirstEntry().getKey(), null));
        }
        replicator.appendRows(rows);
    }

    private boolean isOldestDue(SequencedMap<String, Long> timesNanos, long ageNanos) {
        return !timesNanos.isEmpty() && table.getAge(timesNanos.firstEntry().getValue()) >= ageNanos;
    }

    private boolean isRepeatable(String key, Answer answer) {
        boolean confirmed = confirmedKeysByTaskId.remove(answer.getTaskId(), key);
        OpenMove sent = findSentMove(answer.getTaskId());
        return sent == null
                ? confirmed && answer.getStarted()
                : sent.isPreparing()
                        && sent.request().getIdempotencyKey().equals(key)
                        && sent.deriveAnswer().equals(answer);
    }

    private @Nullable OpenMove findSentMove(String taskId) {
        TaskRecord sent = sentTasksById.get(taskId);
        return sent == null ? null : OpenMove.findInRow(sent);
    }

    private void reserveEpoch(long epoch) {
        if (epoch > header.getEpochLimit()) {
            header = header.toBuilder().setEpochLimit(epoch + EPOCH_RESERVE).build();
        }
    }

    private void handleTask(String taskId, List<StoredOutcome> outcomes) {
        TaskRecord task = table.getLedger().getTasks().findById(taskId);
        TaskRecord sent = sentTasksById.get(taskId);
        checkpointNanosByTaskId.putIfAbsent(taskId, table.getNowNanos());
        if (outcomes.isEmpty()
                && task != null
                && sent != null
                && extractBindingFields(task).equals(extractBindingFields(sent))) {
            if (!removeProgress(task).equals(removeProgress(sent))) {
                dueTaskIds.add(taskId);
            }
            return;
        }
        // In one write, so that a successor has an answer exactly if it has the row that goes with it.
        List<TableRow> rows = new ArrayList<>(encodeTask(taskId, task));
        outcomes.forEach(outcome -> rows.add(TableRows.encodeOutcome(outcome.getIdempotencyKey(), outcome)));
        bindingSequenceNumber = replicator.appendRows(rows);
        sequenceNumbersByTaskId.put(taskId, bindingSequenceNumber);
    }

    private List<TableRow> encodeTask(String taskId, @Nullable TaskRecord task) {
        dueTaskIds.remove(taskId);
        TaskRecord sent = sentTasksById.get(taskId);
        sentTasksById.compute(taskId, (_, _) -> table.getLedger().getTasks().findLive(taskId));
        // A host has the state of a confirmed task, so its checkpoint keeps to the interval.
        if (task != null
                && sent != null
                && task.getFirstEpoch() == sent.getFirstEpoch()
                && task.getPlacement().getConfirmed()
                && !task.getVersionCompleted()
                && !TaskTable.hasEnded(task)) {
            return List.of(TableRows.encodeTask(taskId, task));
        }
        checkpointNanosByTaskId.remove(taskId);
        return List.of(TableRows.encodeCheckpoint(taskId, task), TableRows.encodeTask(taskId, task));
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
        OpenMove open = OpenMove.findInRow(task);
        return List.of(
                open != null && open.isPreparing() ? open.deriveAnswer() : Answer.getDefaultInstance(),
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
