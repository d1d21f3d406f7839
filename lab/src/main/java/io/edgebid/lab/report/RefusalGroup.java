package io.edgebid.lab.report;

import io.edgebid.api.PlacementAnswer;
import io.edgebid.lab.scenario.WorkloadEvent.Submit;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Stream;

/**
 * The refusals with one reason of tasks with one priority and latency limit.
 *
 * @param candidatesByReason why the sites in their answers could not take them
 */
public record RefusalGroup(
        String reason,
        int priority,
        double latencyLimitMs,
        int count,
        Map<String, Long> countByOrigin,
        Map<String, Long> candidatesByReason) {
    private static final int MAX_LISTED_GROUP_COUNT = 20;
    private static final int MAX_LISTED_ORIGIN_COUNT = 3;

    private record Key(String reason, int priority, double latencyLimitMs) {}

    /** Returns the groups by descending priority, then by descending count. */
    static List<RefusalGroup> groupRefusals(List<PlacementRequest> requests) {
        Map<Key, List<PlacementRequest>> requestsByKey = new LinkedHashMap<>();
        for (PlacementRequest request : requests) {
            Submit task = request.task();
            String reason = request.getAnswer().reason();
            if (task != null && reason != null && request.getAnswer().isRefused()) {
                requestsByKey
                        .computeIfAbsent(
                                new Key(reason, task.getPriority(), task.latencyLimitMs()), _ -> new ArrayList<>())
                        .add(request);
            }
        }
        return requestsByKey.entrySet().stream()
                .map(entry -> createGroup(entry.getKey(), entry.getValue()))
                .sorted(Comparator.comparingInt(RefusalGroup::priority)
                        .thenComparingInt(RefusalGroup::count)
                        .reversed())
                .toList();
    }

    private static RefusalGroup createGroup(Key key, List<PlacementRequest> requests) {
        return new RefusalGroup(
                key.reason(),
                key.priority(),
                key.latencyLimitMs(),
                requests.size(),
                Reporter.countValues(requests.stream().map(PlacementRequest::getSite)),
                Reporter.countValues(requests.stream()
                        .flatMap(
                                request -> Stream.ofNullable(request.getAnswer().candidates()))
                        .flatMap(List::stream)
                        .map(PlacementAnswer.Candidate::reason)));
    }

    /** Returns the first groups as text for a terminal, with no final line terminator. */
    public static String formatGroups(List<RefusalGroup> groups) {
        if (groups.isEmpty()) {
            return "No request would be refused.";
        }
        List<String> lines = new ArrayList<>(List.of("Would be refused:"));
        groups.stream()
                .limit(MAX_LISTED_GROUP_COUNT)
                .map(RefusalGroup::formatGroup)
                .forEach(lines::add);
        if (groups.size() > MAX_LISTED_GROUP_COUNT) {
            lines.add("and " + (groups.size() - MAX_LISTED_GROUP_COUNT)
                    + " more groups; see refusal_groups in report.json");
        }
        return String.join(System.lineSeparator(), lines);
    }

    private String formatGroup() {
        String origins = countByOrigin.size() > MAX_LISTED_ORIGIN_COUNT
                ? countByOrigin.size() + " origins"
                : String.join(", ", countByOrigin.keySet());
        return String.format(
                Locale.ROOT,
                "%7d of priority %d, limit %s ms, at %s: %s; candidates: %s",
                count,
                priority,
                latencyLimitMs,
                origins,
                reason,
                CountFormatter.formatCounts(candidatesByReason));
    }
}
