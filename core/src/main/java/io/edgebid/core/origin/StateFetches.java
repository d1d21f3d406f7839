package io.edgebid.core.origin;

import io.edgebid.core.leader.LeaderContext;
import io.edgebid.core.model.Checkpoints;
import io.edgebid.core.model.Timing;
import io.edgebid.core.proto.Checkpoint;
import io.edgebid.core.proto.PlacementStatus;
import io.edgebid.core.proto.TaskRecord;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;

/**
 * The large states that an origin is fetching from a witness or from a previous host. A task that restarted meanwhile
 * would lose its state. It waits while the status is repeated, and the states of its host keep arriving.
 * The record of a pending task notes that wait, so that the next leader gives the status time to be repeated.
 */
public final class StateFetches {
    private record Fetch(String host, Checkpoint checkpoint, long reportNanos) {}

    private final LeaderContext context;
    private final TaskWriter writer;

    /** In the order of their last reports. */
    private final SequencedMap<String, Fetch> fetchesByTaskId = new LinkedHashMap<>();

    /** When a state of the host last arrived, or the first of its open fetches began. */
    private final Map<String, Long> progressNanosByHost = new HashMap<>();

    StateFetches(LeaderContext context, TaskWriter writer) {
        this.context = context;
        this.writer = writer;
    }

    /** Call it for each repetition of a status whose blob is needed. */
    public void recordRequest(String host, PlacementStatus status) {
        while (!fetchesByTaskId.isEmpty()
                && isAbandoned(fetchesByTaskId.firstEntry().getValue())) {
            fetchesByTaskId.pollFirstEntry();
        }
        if (fetchesByTaskId.values().stream().noneMatch(fetch -> fetch.host().equals(host))) {
            progressNanosByHost.put(host, context.getNowNanos());
        }
        // Witnesses may offer different states, and only the arrival of the newest ends the wait.
        Fetch open = fetchesByTaskId.get(status.getAttempt().getTaskId());
        Checkpoint newest = open != null && Checkpoints.hasNewerLateState(open.checkpoint(), status.getCheckpoint())
                ? open.checkpoint()
                : status.getCheckpoint();
        fetchesByTaskId.putLast(status.getAttempt().getTaskId(), new Fetch(host, newest, context.getNowNanos()));
        TaskRecord task =
                context.getLedger().getTasks().findById(status.getAttempt().getTaskId());
        if (task != null && (!task.hasPlacement() || status.getEpoch() < task.getEpoch()) && !task.getStateAwaited()) {
            writer.saveTask(task.toBuilder().setStateAwaited(true));
        }
    }

    /** Notes the wait in the record of a task that has lost its placement, if a newer state has been offered. */
    void markAwaited(TaskRecord.Builder task) {
        Fetch fetch = fetchesByTaskId.get(task.getSpec().getId());
        if (fetch != null
                && !isAbandoned(fetch)
                && Checkpoints.hasNewerState(fetch.checkpoint(), task.getCheckpoint())) {
            task.setStateAwaited(true);
        }
    }

    /** The status's blob is stored. */
    public void recordArrival(PlacementStatus status) {
        String taskId = status.getAttempt().getTaskId();
        Fetch fetch = fetchesByTaskId.get(taskId);
        if (fetch != null && status.getCheckpoint().hasBlob()) {
            progressNanosByHost.put(fetch.host(), context.getNowNanos());
            if (fetch.checkpoint().getBlob().equals(status.getCheckpoint().getBlob())) {
                fetchesByTaskId.remove(taskId);
            }
        }
    }

    /** Returns whether the task's restart should wait. */
    public boolean isFetching(String taskId) {
        Fetch fetch = fetchesByTaskId.get(taskId);
        if (fetch == null) {
            return context.getAge(context.getStartNanos()) <= Timing.OUTAGE_TIMEOUT && isAwaited(taskId);
        }
        return !isAbandoned(fetch)
                && context.getAge(progressNanosByHost.getOrDefault(fetch.host(), Timing.NEVER))
                        < 2 * Timing.LINK_TIMEOUT;
    }

    private boolean isAwaited(String taskId) {
        TaskRecord task = context.getLedger().getTasks().findById(taskId);
        return task != null && task.getStateAwaited();
    }

    private boolean isAbandoned(Fetch fetch) {
        return context.getAge(fetch.reportNanos()) > Timing.OUTAGE_TIMEOUT;
    }
}
