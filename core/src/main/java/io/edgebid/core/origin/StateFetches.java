package io.edgebid.core.origin;

import io.edgebid.core.leader.LeaderContext;
import io.edgebid.core.model.Timing;
import io.edgebid.core.proto.BlobReference;
import io.edgebid.core.proto.PlacementStatus;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;

/**
 * The large states that an origin is fetching from a witness or from a previous host. A task that restarted meanwhile
 * would lose its state. It waits while the status is repeated, and the states of its host keep arriving.
 */
public final class StateFetches {
    private record Fetch(String host, BlobReference blob, long reportNanos) {}

    private final LeaderContext context;

    /** In the order of their last reports. */
    private final SequencedMap<String, Fetch> fetchesByTaskId = new LinkedHashMap<>();

    /** When a state of the host last arrived, or the first of its open fetches began. */
    private final Map<String, Long> progressNanosByHost = new HashMap<>();

    StateFetches(LeaderContext context) {
        this.context = context;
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
        fetchesByTaskId.putLast(
                status.getAttempt().getTaskId(),
                new Fetch(host, status.getCheckpoint().getBlob(), context.getNowNanos()));
    }

    /** The status's blob is stored. */
    public void recordArrival(PlacementStatus status) {
        String taskId = status.getAttempt().getTaskId();
        Fetch fetch = fetchesByTaskId.get(taskId);
        if (fetch != null && status.getCheckpoint().hasBlob()) {
            progressNanosByHost.put(fetch.host(), context.getNowNanos());
            if (fetch.blob().equals(status.getCheckpoint().getBlob())) {
                fetchesByTaskId.remove(taskId);
            }
        }
    }

    /** Returns whether the task's restart should wait. */
    public boolean isFetching(String taskId) {
        Fetch fetch = fetchesByTaskId.get(taskId);
        return fetch != null
                && !isAbandoned(fetch)
                && context.getAge(progressNanosByHost.getOrDefault(fetch.host(), Timing.NEVER))
                        < 2 * Timing.LINK_TIMEOUT;
    }

    private boolean isAbandoned(Fetch fetch) {
        return context.getAge(fetch.reportNanos()) > Timing.OUTAGE_TIMEOUT;
    }
}
