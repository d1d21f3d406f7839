package io.edgebid.core.ledger;

import static java.util.Objects.requireNonNull;

import io.edgebid.core.model.Timing;
import io.edgebid.core.proto.LedgerRecord;
import io.edgebid.core.proto.TaskRecord;
import io.edgebid.core.proto.TaskState;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The records of the tasks whose origin is this site. A task is <em>released</em> once it has ended and has no
 * placement. Its record then never changes, and counts toward no limit on admission.
 */
public final class TaskTable {
    /** Past this, the oldest released tasks are removed early. */
    private static final long MAX_RELEASED_BYTES = 48L << 20;

    /** Stands for the row before an insertion and after a removal. */
    private static final TaskRecord NO_ROW = TaskRecord.getDefaultInstance();

    private final String siteId;
    private final BlobIndex blobs;

    /** Not compressed, since a listing reads from every block. */
    private final RowQueue<TaskRecord> released = new RowQueue<>(TaskRecord.parser(), false);

    private final Map<String, RowHandle<TaskRecord>> byId = new LinkedHashMap<>();

    /** Serves only scans. A look-up in a tree of this size misses the processor's cache at most levels. */
    private final NavigableSet<String> sortedIds = new TreeSet<>();

    /** The ids that the next scan adds to {@link #sortedIds}, which spares a burst of submissions the insertions. */
    private final Set<String> unsortedIds = new HashSet<>();

    private final GroupIndex<String, String, TaskRecord> byHost = new GroupIndex<>();
    private final GroupIndex<String, String, TaskRecord> byWinner = new GroupIndex<>();
    private final Map<String, RowHandle<TaskRecord>> pending = new LinkedHashMap<>();
    private final Map<String, Long> moveNanos = new HashMap<>();

    private final Map<String, Long> cutoverNanos = new HashMap<>();

    /** A lower bound on the latency limits of each host's tasks, so that a healthy link costs no scan. */
    private final Map<String, Double> minLimitMsByHost = new HashMap<>();

    private final TaskCounts counts = new TaskCounts();

    private long epochFloor;
    private long minimumEpoch;
    private long sizeBytes;

    TaskTable(String siteId, long epochFloor, BlobIndex blobs) {
        this.blobs = blobs;
        this.siteId = siteId;
        this.epochFloor = epochFloor;
    }

    public static boolean hasEnded(TaskRecord task) {
        return task.getState() == TaskState.TASK_STATE_COMPLETED || task.getState() == TaskState.TASK_STATE_CANCELLED;
    }

    public @Nullable TaskRecord findById(String taskId) {
        TaskRecord task = findLive(taskId);
        return task != null ? task : findReleased(taskId);
    }

    /** Returns whether a task with this id exists and is not released. It hides any released one with the same id. */
    public boolean containsLive(String taskId) {
        return byId.containsKey(taskId);
    }

    /** Returns null for a released task too. */
    public @Nullable TaskRecord findLive(String taskId) {
        RowHandle<TaskRecord> handle = byId.get(taskId);
        return handle == null ? null : handle.row;
    }

    public boolean isFull() {
        return byId.size() >= Ledger.MAX_LIVE_TASK_COUNT || sizeBytes >= Ledger.MAX_TABLE_BYTES;
    }

    /** Returns a live view of the tasks that are not released, in insertion order. */
    public Collection<TaskRecord> viewAll() {
        return RowHandle.viewRows(byId.values());
    }

    /** Returns the tasks whose id follows {@code taskId}, in id order. */
    public Stream<TaskRecord> streamAfter(String taskId) {
        sortedIds.addAll(unsortedIds.stream().sorted().toList());
        unsortedIds.clear();
        Stream<String> liveIds = Stream.iterate(sortedIds.higher(taskId), Objects::nonNull, sortedIds::higher);
        return SortedKeys.mergeStreams(Stream.concat(Stream.of(liveIds), released.streamKeysAfter(taskId)))
                .map(this::getById);
    }

    public List<String> listHosts() {
        return byHost.listGroups();
    }

    public boolean hasTasksAt(String host) {
        return byHost.containsGroup(host);
    }

    /** Counts the tasks that are placed at {@code site}, and those that move there. */
    public int countTasksAt(String site) {
        return byHost.countRows(site) + byWinner.countRows(site);
    }

    public boolean hasWinnersAt(String site) {
        return byWinner.containsGroup(site);
    }

    public List<TaskRecord> listPlacedAt(String host) {
        return byHost.listRows(host);
    }

    /** Lists the tasks that will move to {@code site} once they have stopped. */
    public List<TaskRecord> listPreparingAt(String site) {
        return byWinner.listRows(site);
    }

    /** Lists the tasks that still run or are stopping for a decided move. */
    public List<TaskRecord> listPreparing() {
        return byWinner.listGroups().stream().flatMap(byWinner::streamRows).toList();
    }

    /** Returns the task's cutover deadline on this node's clock, or {@link Timing#NEVER} if it has none. */
    public long getCutoverNanos(TaskRecord task) {
        return task.hasCutoverDeadline()
                ? cutoverNanos.getOrDefault(task.getSpec().getId(), Timing.NEVER)
                : Timing.NEVER;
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

    /**
     * Returns a time no earlier than the task's last move, or {@link Timing#NEVER} if it has not moved. A first placement
     * at another site counts as a move.
     */
    public long getMoveNanos(TaskRecord task) {
        return moveNanos.getOrDefault(task.getSpec().getId(), Timing.NEVER);
    }

    public List<TaskRecord> listPending() {
        return pending.isEmpty() ? List.of() : List.copyOf(RowHandle.viewRows(pending.values()));
    }

    /** Counts the oldest released tasks that were released before {@code cutoffNanos}, or are displaced. */
    public int countRemovable(long cutoffNanos) {
        return released.countRemovable(cutoffNanos, MAX_RELEASED_BYTES);
    }

    /** Returns the only released task that may be removed. */
    public String getOldestReleasedId() {
        return released.getOldestKey();
    }

    /** Returns the highest epoch of any removed or lost task. A reused id starts above it, so its tokens never go back. */
    public long getEpochFloor() {
        return Math.max(epochFloor, minimumEpoch);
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
        if (!hasEnded(task)) {
            putLive(task, timeNanos);
            return;
        }
        TaskRecord.Builder compact = task.toBuilder().clearCheckpoint();
        // Parameters may hold a camera's password.
        compact.getSpecBuilder().clearParameters();
        if (task.hasPlacement()) {
            putLive(compact.build(), timeNanos);
        } else {
            removeLive(task.getSpec().getId());
            compact.getSpecBuilder().clearId();
            released.add(task.getSpec().getId(), compact.build(), timeNanos);
        }
    }

    private void putLive(TaskRecord task, long timeNanos) {
        String taskId = task.getSpec().getId();
        RowHandle<TaskRecord> handle = byId.get(taskId);
        if (handle == null) {
            handle = new RowHandle<>(NO_ROW);
            byId.put(taskId, handle);
            unsortedIds.add(taskId);
        }
        replaceRow(taskId, handle, task, timeNanos);
    }

    /** Touches only the indexes whose keys change, since a move rewrites its row several times, and so does each state. */
    private void replaceRow(String taskId, RowHandle<TaskRecord> handle, TaskRecord task, long timeNanos) {
        TaskRecord previous = handle.row;
        handle.row = task;
        String previousHost = findHost(previous);
        String host = findHost(task);
        byHost.update(taskId, previousHost, host, handle);
        byWinner.update(taskId, findWinnerSite(previous), findWinnerSite(task), handle);
        double limitMs = task.getSpec().getLatencyLimitMs();
        if (host != null
                && (!host.equals(previousHost) || limitMs < previous.getSpec().getLatencyLimitMs())) {
            minLimitMsByHost.merge(host, limitMs, Math::min);
        }
        if (host == null && task.hasSpec()) {
            pending.put(taskId, handle);
        } else if (previousHost == null) {
            pending.remove(taskId);
        }
        if (hasMoved(task)) {
            if (previous.getEpoch() != task.getEpoch()) {
                moveNanos.put(taskId, timeNanos);
            }
        } else if (hasMoved(previous)) {
            moveNanos.remove(taskId);
        }

        if (task.hasCutoverDeadline() && !previous.getCutoverDeadline().equals(task.getCutoverDeadline())) {
            cutoverNanos.put(taskId, timeNanos + task.getCutoverDeadline().getTimeoutNanos());
        } else if (previous.hasCutoverDeadline() && !task.hasCutoverDeadline()) {
            cutoverNanos.remove(taskId);
        }
        sizeBytes += task.getSerializedSize() - previous.getSerializedSize();
        counts.account(previous, -1);
        counts.account(task, 1);
        accountBlobs(previous, -1);
        accountBlobs(task, 1);
    }

    private boolean hasMoved(TaskRecord task) {
        return task.hasPlacement()
                && (task.getEpoch() > task.getFirstEpoch()
                        || !task.getPlacement().getSite().equals(siteId));
    }

    private static @Nullable String findHost(TaskRecord task) {
        return task.hasPlacement() ? task.getPlacement().getSite() : null;
    }

    private static @Nullable String findWinnerSite(TaskRecord task) {
        return task.hasPreparation() ? task.getPreparation().getWinner().getSite() : null;
    }

    void remove(String taskId) {
        TaskRecord task = requireNonNull(findById(taskId), "the removed task does not exist");
        if (!removeLive(taskId)) {
            if (!taskId.equals(getOldestReleasedId())) {
                throw new IllegalStateException("the removed task " + taskId + " is not the oldest released one");
            }
            released.removeOldest(1);
        }
        epochFloor = Math.max(epochFloor, task.getEpoch());
    }

    /** The later task with its id has higher epochs, so the floor stays. */
    void removeOldestReleased() {
        released.removeOldest(1);
    }

    /** Leaves out the released tasks. */
    long getSizeBytes() {
        return sizeBytes;
    }

    void export(Consumer<LedgerRecord.Builder> recordConsumer) {
        viewAll()
                .forEach(task -> recordConsumer.accept(LedgerRecord.newBuilder().setPutTask(task)));
    }

    RowQueue<TaskRecord> getReleasedQueue() {
        return released;
    }

    /** Fills this empty table without reading any row, which would miss the processor's cache several times. */
    void copyRowsFrom(TaskTable source) {
        byId.putAll(source.byId);
        byId.replaceAll((_, handle) -> new RowHandle<>(handle.row));
        sortedIds.addAll(source.sortedIds);
        unsortedIds.addAll(source.unsortedIds);
        byHost.copyRowsFrom(source.byHost, byId);
        byWinner.copyRowsFrom(source.byWinner, byId);
        source.pending.keySet().forEach(taskId -> pending.put(taskId, byId.get(taskId)));
        released.copyRowsFrom(source.released);
        moveNanos.putAll(source.moveNanos);
        cutoverNanos.putAll(source.cutoverNanos);
        minLimitMsByHost.putAll(source.minLimitMsByHost);
        sizeBytes = source.sizeBytes;
        counts.copyFrom(source.counts);
        if (!source.blobs.viewBlobs().isEmpty()) {
            viewAll().forEach(task -> accountBlobs(task, 1));
        }
    }

    private TaskRecord getById(String taskId) {
        return requireNonNull(findById(taskId));
    }

    private @Nullable TaskRecord findReleased(String taskId) {
        TaskRecord compact = released.findByKey(taskId);
        return compact == null
                ? null
                : compact.toBuilder()
                        .setSpec(compact.getSpec().toBuilder().setId(taskId))
                        .build();
    }

    /** Returns whether the task existed and was not released. */
    private boolean removeLive(String taskId) {
        RowHandle<TaskRecord> handle = byId.remove(taskId);
        if (handle != null) {
            if (!unsortedIds.remove(taskId)) {
                sortedIds.remove(taskId);
            }
            replaceRow(taskId, handle, NO_ROW, Timing.NEVER);
        }
        return handle != null;
    }

    private void accountBlobs(TaskRecord task, int sign) {
        blobs.account(task.getCheckpoint(), sign);
        blobs.account(task.getFallbackCheckpoint(), sign);
    }
}
