package io.edgebid.core.worker;

import io.edgebid.core.model.Checkpoints;
import io.edgebid.core.model.FrameLimits;
import io.edgebid.core.model.Timing;
import io.edgebid.core.proto.BlobReference;
import io.edgebid.core.proto.ExecutionStatus;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps completions and last states on the node's disk until a leader has recorded them, so that they outlive the process.
 * A result that the leader records promptly is never written.
 *
 * <p>A result is <em>late</em> if the leader may have ended its execution without it. The ordinary statuses cannot deliver
 * such a result, so it is reported as a saved execution.
 */
final class SavedExecutions {
    /** The leader acknowledges a stop after the next heartbeat, and a completion with its commit. */
    private static final long STOP_WRITE_DELAY = 2 * Timing.WORKER_HEARTBEAT_INTERVAL;

    private enum Kind {

        /** A completion or a final state that the ordinary statuses report. */
        RESULT,
        LATE
    }

    private static final class Entry {
        final Kind kind;
        final ExecutionStatus status;
        final long dueNanos;
        /** Of a late result, once its state is small or a blob. */
        @Nullable
        ExecutionStatus report;

        boolean written;

        Entry(Kind kind, ExecutionStatus status, long dueNanos) {
            this.kind = kind;
            this.status = status;
            this.dueNanos = dueNanos;
        }
    }

    private final ExecutionStore store;
    private final BlobStore blobs;
    private final Map<Long, Entry> entriesByExecutionId = new LinkedHashMap<>();

    private boolean fileOutdated;
    private boolean writing;

    SavedExecutions(ExecutionStore store, BlobStore blobs) {
        this.store = store;
        this.blobs = blobs;
    }

    /** Takes what an earlier process has stored. */
    void recoverExecutions(List<ExecutionStatus> statuses, long nowNanos) {
        statuses.forEach(status -> putEntry(Kind.LATE, status, nowNanos).written = true);
    }

    /** Takes the status of an execution that has completed or ended. */
    void putResult(ExecutionStatus status, long nowNanos) {
        putEntry(Kind.RESULT, status, nowNanos + (status.getCompleted() ? Timing.REPLY_TIMEOUT : STOP_WRITE_DELAY));
    }

    /**
     * Called while the worker has no lease. The ordinary status of a completion has the assignment, and so delivers all but a
     * large state.
     */
    void markResultsLate(long nowNanos) {
        for (Entry entry : List.copyOf(entriesByExecutionId.values())) {
            if (entry.kind == Kind.RESULT && (!entry.status.getCompleted() || hasLargeState(entry.status))) {
                putEntry(Kind.LATE, entry.status, nowNanos);
            }
        }
    }

    /** The ledger no longer refers to the execution, which says nothing about a late result. */
    void forgetExecution(long executionId) {
        Entry entry = entriesByExecutionId.get(executionId);
        if (entry != null && entry.kind != Kind.LATE) {
            removeExecution(executionId);
        }
    }

    void forgetAll() {
        List.copyOf(entriesByExecutionId.keySet()).forEach(this::forgetExecution);
    }

    void removeExecution(long executionId) {
        Entry entry = entriesByExecutionId.remove(executionId);
        fileOutdated |= entry != null && entry.written;
    }

    boolean hasLateResults() {
        return !entriesByExecutionId.isEmpty()
                && entriesByExecutionId.values().stream().anyMatch(entry -> entry.kind == Kind.LATE);
    }

    /** Lists as many late results as fit in a frame. */
    List<ExecutionStatus> listReports() {
        return FrameLimits.takePrefix(streamReports().iterator(), FrameLimits.MAX_LIST_BYTES);
    }

    Stream<BlobReference> streamBlobs() {
        return streamReports()
                .filter(report -> report.getCheckpoint().hasBlob())
                .map(report -> report.getCheckpoint().getBlob());
    }

    /** Returns whether the disk has exactly the results that no leader has recorded. */
    boolean isFlushed() {
        return !writing
                && !fileOutdated
                && entriesByExecutionId.values().stream().allMatch(entry -> entry.written);
    }

    /** Starts the write that is due. */
    void step(long nowNanos) {
        boolean due = false;
        for (Entry entry : entriesByExecutionId.values()) {
            due |= !entry.written && nowNanos >= entry.dueNanos;
        }
        if (writing || !(due || fileOutdated)) {
            return;
        }
        writing = true;
        fileOutdated = false;
        entriesByExecutionId.values().forEach(entry -> entry.written = true);
        store.saveExecutions(
                entriesByExecutionId.values().stream()
                        .map(entry -> entry.status)
                        .toList(),
                () -> writing = false);
    }

    private Stream<ExecutionStatus> streamReports() {
        return entriesByExecutionId.values().stream().flatMap(entry -> Stream.ofNullable(entry.report));
    }

    private Entry putEntry(Kind kind, ExecutionStatus status, long dueNanos) {
        Entry previous = entriesByExecutionId.get(status.getExecutionId());
        ExecutionStatus merged = previous == null
                ? status
                : status.toBuilder()
                        .setCheckpoint(Checkpoints.merge(previous.status.getCheckpoint(), status.getCheckpoint()))
                        .build();
        removeExecution(status.getExecutionId());
        Entry entry = new Entry(kind, merged, dueNanos);
        entriesByExecutionId.put(status.getExecutionId(), entry);
        if (kind == Kind.LATE) {
            prepareReport(entry);
        }
        return entry;
    }

    private static boolean hasLargeState(ExecutionStatus status) {
        return status.getCheckpoint().getState().size() > Checkpoints.MAX_INLINE_BYTES;
    }

    private void prepareReport(Entry entry) {
        if (!hasLargeState(entry.status)) {
            entry.report = entry.status;
            return;
        }
        blobs.storeState(
                entry.status.getCheckpoint().getState(),
                (blob, _) -> entry.report = entry.status.toBuilder()
                        .setCheckpoint(entry.status.getCheckpoint().toBuilder()
                                .clearState()
                                .setBlob(blob))
                        .build());
    }
}
