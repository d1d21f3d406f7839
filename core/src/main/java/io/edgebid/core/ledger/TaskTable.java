package io.edgebid.core.ledger;

import static java.util.Objects.requireNonNull;

import io.edgebid.core.model.Timing;
import io.edgebid.core.proto.LedgerRecord;
import io.edgebid.core.proto.TaskRecord;
import io.edgebid.core.proto.TaskState;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The records of the tasks whose origin is this site. */
public final class TaskTable {
    /** Includes the ended tasks that are still retained. */
    static final int MAX_TASK_COUNT = 50_000;

    private final Map<String, TaskRecord> byId = new LinkedHashMap<>();

    /** Serves only scans. A look-up in a tree of this size misses the processor's cache at most levels. */
    private final NavigableSet<String> sortedIds = new TreeSet<>();

    private final GroupIndex<String, String, TaskRecord> byHost = new GroupIndex<>();
    private final Map<String, TaskRecord> pending = new LinkedHashMap<>();
    private final SequencedMap<String, Long> releaseNanos = new LinkedHashMap<>();
    private final Map<String, Long> moveNanos = new HashMap<>();

    /** A lower bound on the latency limits of each host's tasks, so that a healthy link costs no scan. */
    private final Map<String, Double> minLimitMsByHost = new HashMap<>();

    private final TaskCounts counts = new TaskCounts();

    private long epochFloor;
    private long minimumEpoch;
    private long sizeBytes;

    TaskTable(long epochFloor) {
        this.epochFloor = epochFloor;
    }

    public static boolean hasEnded(TaskRecord task) {
        return task.getState() == TaskState.TASK_STATE_COMPLETED || task.getState() == TaskState.TASK_STATE_CANCELLED;
    }

    public @Nullable TaskRecord findById(String taskId) {
        return byId.get(taskId);
    }

    public boolean isFull() {
        return byId.size() >= MAX_TASK_COUNT
                || byId.size() - releaseNanos.size() >= Ledger.MAX_LIVE_TASK_COUNT
                || sizeBytes >= Ledger.MAX_TABLE_BYTES;
    }

    /** Returns a live view in insertion order. */
    public Collection<TaskRecord> viewAll() {
        return Collections.unmodifiableCollection(byId.values());
    }

    /** Returns the tasks whose id follows {@code taskId}, in id order. */
    public Stream<TaskRecord> streamAfter(String taskId) {
        return Stream.iterate(sortedIds.higher(taskId), Objects::nonNull, sortedIds::higher)
                .map(this::getById);
    }

    public List<String> listHosts() {
        return byHost.listGroups();
    }

    public boolean hasTasksAt(String host) {
        return byHost.containsGroup(host);
    }

    public int countPlacedAt(String host) {
        return byHost.countRows(host);
    }

    public List<TaskRecord> listPlacedAt(String host) {
        return byHost.listRows(host);
    }

    /** Returns the tasks placed at any other site than {@code site}. The table must not change during the stream. */
    public Stream<TaskRecord> streamPlacedOutside(String site) {
        return listHosts().stream().filter(host -> !host.equals(site)).flatMap(byHost::streamRows);
    }

    public List<TaskRecord> listWithLimitUnder(String host, double rttMs) {
        if (minLimitMsByHost.getOrDefault(host, Double.MAX_VALUE) >= rttMs) {
            return List.of();
        }
        // The task that set the bound may have left.
        minLimitMsByHost.put(
                host,
                byHost.streamRows(host)
                        .mapToDouble(task -> task.getSpec().getLatencyLimitMs())
                        .min()
                        .orElse(Double.MAX_VALUE));
        return byHost.streamRows(host)
                .filter(task -> task.getSpec().getLatencyLimitMs() < rttMs)
                .toList();
    }

    /** Returns a time no earlier than the task's last move, or {@link Timing#NEVER} if it is at its first placement. */
    public long getMoveNanos(TaskRecord task) {
        return moveNanos.getOrDefault(task.getSpec().getId(), Timing.NEVER);
    }

    public List<TaskRecord> listPending() {
        return List.copyOf(pending.values());
    }

    /** Returns the id of a task that ended and was released before {@code cutoffNanos}. */
    public @Nullable String findReleasedBefore(long cutoffNanos) {
        Map.Entry<String, Long> oldest = releaseNanos.firstEntry();
        return oldest != null && oldest.getValue() < cutoffNanos ? oldest.getKey() : null;
    }

    /** Returns the highest epoch of any removed task. A reused id starts above it, so its tokens never go back. */
    public long getEpochFloor() {
        return epochFloor;
    }

    /** Returns the lowest epoch under which a task may run. */
    public long getMinimumEpoch() {
        return minimumEpoch;
    }

    public TaskCounts getCounts() {
        return counts;
    }

    void raiseMinimumEpoch(long epoch) {
        minimumEpoch = Math.max(minimumEpoch, epoch);
    }

    void put(TaskRecord task, long timeNanos) {
        String taskId = task.getSpec().getId();
        TaskRecord previous = byId.put(taskId, task);
        // A record also changes without a move, such as every second for a task that reports checkpoints.
        long lastMoveNanos =
                previous != null && previous.getEpoch() == task.getEpoch() ? getMoveNanos(task) : timeNanos;
        if (previous != null) {
            removeFromIndexes(previous);
        } else {
            sortedIds.add(taskId);
        }
        sizeBytes += task.getSerializedSize();
        counts.account(task, 1);
        if (task.hasPlacement() && task.getEpoch() > task.getFirstEpoch()) {
            moveNanos.put(taskId, lastMoveNanos);
        }
        if (task.hasPlacement()) {
            byHost.put(task.getPlacement().getSite(), taskId, task);
            minLimitMsByHost.merge(task.getPlacement().getSite(), task.getSpec().getLatencyLimitMs(), Math::min);
        } else if (hasEnded(task)) {
            releaseNanos.put(taskId, timeNanos);
        } else {
            pending.put(taskId, task);
        }
    }

    void remove(String taskId) {
        TaskRecord task = requireNonNull(byId.remove(taskId), "the removed task does not exist");
        sortedIds.remove(taskId);
        removeFromIndexes(task);
        epochFloor = Math.max(epochFloor, task.getEpoch());
    }

    /** Ended tasks come first, in the order in which they expire. */
    void export(Consumer<LedgerRecord.Builder> recordConsumer) {
        releaseNanos.forEach(
                (taskId, _) -> recordConsumer.accept(LedgerRecord.newBuilder().setPutTask(getById(taskId))));
        byId.forEach((taskId, task) -> {
            if (!releaseNanos.containsKey(taskId)) {
                recordConsumer.accept(LedgerRecord.newBuilder().setPutTask(task));
            }
        });
    }

    /** Fills this empty table without reading any row, which would miss the processor's cache several times. */
    void copyRowsFrom(TaskTable source) {
        byId.putAll(source.byId);
        sortedIds.addAll(source.sortedIds);
        byHost.copyRowsFrom(source.byHost);
        pending.putAll(source.pending);
        releaseNanos.putAll(source.releaseNanos);
        moveNanos.putAll(source.moveNanos);
        minLimitMsByHost.putAll(source.minLimitMsByHost);
        sizeBytes = source.sizeBytes;
        counts.copyFrom(source.counts);
    }

    private TaskRecord getById(String taskId) {
        return requireNonNull(byId.get(taskId));
    }

    private void removeFromIndexes(TaskRecord task) {
        String taskId = task.getSpec().getId();
        byHost.remove(task.getPlacement().getSite(), taskId);
        pending.remove(taskId);
        releaseNanos.remove(taskId);
        moveNanos.remove(taskId);
        sizeBytes -= task.getSerializedSize();
        counts.account(task, -1);
    }
}
