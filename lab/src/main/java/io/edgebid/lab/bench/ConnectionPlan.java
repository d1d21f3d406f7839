package io.edgebid.lab.bench;

import static java.util.Objects.requireNonNull;

import io.edgebid.lab.cluster.ClusterManifest;
import io.edgebid.lab.scenario.WorkloadEvent;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Decides how many connections to open before a burst, since each carries one request at a time. */
final class ConnectionPlan {
    /** Requests that are due within this time of each other may be open together. */
    private static final double OVERLAP_MS = 500;
    /** Leaves room for more connections under a limit of 16,384 file descriptors. */
    private static final int MAX_CONNECTION_COUNT = 12_000;

    private ConnectionPlan() {}

    /** Returns the number of connections to each node of every site that gets a timed request. */
    static Map<String, Integer> countConnectionsPerNode(List<WorkloadEvent> events, ClusterManifest manifest) {
        Map<String, Deque<Double>> windowsBySite = new HashMap<>();
        Map<String, Integer> countsBySite = new HashMap<>();
        for (WorkloadEvent event : events) {
            if (event instanceof WorkloadEvent.Request request) {
                Deque<Double> window = windowsBySite.computeIfAbsent(request.site(), _ -> new ArrayDeque<>());
                window.addLast(requireNonNull(request.atMs()));
                while (window.getLast() - window.getFirst() > OVERLAP_MS) {
                    window.removeFirst();
                }
                countsBySite.merge(request.site(), window.size(), Math::max);
            }
        }
        long totalCount = manifest.nodes().stream()
                .mapToLong(node -> countsBySite.getOrDefault(node.site(), 0))
                .sum();
        double scale = Math.min(1, (double) MAX_CONNECTION_COUNT / totalCount);
        countsBySite.replaceAll((_, count) -> (int) Math.ceil(count * scale));
        return countsBySite;
    }
}
