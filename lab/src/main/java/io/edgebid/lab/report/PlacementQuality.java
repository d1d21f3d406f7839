package io.edgebid.lab.report;

import static java.util.Objects.requireNonNull;

import io.edgebid.lab.check.Execution;
import io.edgebid.lab.check.Interval;
import io.edgebid.lab.check.RunIndex;
import io.edgebid.lab.check.SpareCapacity;
import io.edgebid.lab.recorder.ExecutionLine.Reason;
import io.edgebid.lab.scenario.WorkloadEvent.Submit;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The run's placements beside a central scheduler's.
 *
 * <p>A site is shedding if the workload has an offload or shed for it. It is within a latency limit if its round trip
 * with all of its jitter is. The reference and the bound keep to {@code allowed_districts}, ignore site policies and
 * drains, and move no task unless asked to.
 *
 * <p>The bound is that of a scheduler that knows all requests in advance. Tasks are divisible, the machines of a site
 * are pooled, and tasks that end before the last request take no capacity. The linear program is abandoned past 200,000
 * variables or 10 s. For avoidable refusals, held capacity counts as room and faults are ignored.
 *
 * @param countedCount placements, less offloads to a site that is itself shedding
 * @param lpBound null if the linear program is too large
 * @param avoidableRefusalCount refusals during which a non-shedding site within the limit had room throughout
 */
public record PlacementQuality(
        int countedCount,
        int centralReference,
        int nearestFirstCount,
        int farthestFirstCount,
        @Nullable Integer lpBound,
        int avoidableRefusalCount,
        Map<String, Share> shareByLatencyLimitMs,
        Map<String, Share> shareByTaskSize,
        Map<String, Share> shareByPriority) {

    /** The figures of one group of requests. */
    public record Share(int requestCount, int countedCount, int centralReference, double placedShare) {}

    static PlacementQuality measureQuality(RunIndex run, List<PlacementRequest> requests) {
        Set<String> sheddingSites = PlacementRequest.findSheddingSites(requests);
        CandidateSites candidates = new CandidateSites(run, sheddingSites);
        List<PlacementRequest> nearest =
                CentralScheduler.listPlacedRequests(run, requests, candidates, /* farthestFirst= */ false);
        List<PlacementRequest> farthest =
                CentralScheduler.listPlacedRequests(run, requests, candidates, /* farthestFirst= */ true);
        List<PlacementRequest> reference = nearest.size() > farthest.size() ? nearest : farthest;
        List<PlacementRequest> counted = requests.stream()
                .filter(request -> request.getAnswer().isPlaced()
                        && !(request.isOffload()
                                && sheddingSites.contains(request.getAnswer().host())))
                .toList();
        Comparison comparison = new Comparison(requests, counted, reference);
        return new PlacementQuality(
                counted.size(),
                reference.size(),
                nearest.size(),
                farthest.size(),
                reference.size() == requests.size()
                        ? Integer.valueOf(requests.size())
                        : LpBound.computeBound(run, requests, candidates),
                countAvoidableRefusals(run, requests, sheddingSites),
                comparison.groupShares(
                        Comparator.comparingDouble(Submit::latencyLimitMs),
                        task -> String.valueOf(task.latencyLimitMs())),
                comparison.groupShares(
                        Comparator.comparingInt(Submit::acceleratorSlots)
                                .thenComparingInt(Submit::memoryMib)
                                .thenComparingInt(Submit::uplinkMbps),
                        task -> task.acceleratorSlots() + " slots, " + task.memoryMib() + " MiB, " + task.uplinkMbps()
                                + " Mbps"),
                comparison.groupShares(
                        Comparator.comparingInt(Submit::getPriority), task -> String.valueOf(task.getPriority())));
    }

    double getPlacedShare() {
        return computeShare(countedCount, centralReference);
    }

    private static double computeShare(int countedCount, int referenceCount) {
        return referenceCount == 0 ? 1 : (double) countedCount / referenceCount;
    }

    private static int countAvoidableRefusals(
            RunIndex run, List<PlacementRequest> requests, Set<String> sheddingSites) {
        SpareCapacity spareCapacity = new SpareCapacity(run);
        int avoidableCount = 0;
        for (PlacementRequest request : requests) {
            Submit task = request.task();
            if (task == null || !request.getAnswer().isRefused()) {
                continue;
            }
            Interval wait = new Interval(
                    request.line().scheduledUs(),
                    requireNonNull(request.getAnswer().answeredUs()));
            Optional<String> source = run.getTask(task.task())
                    .findExecutionBefore(wait.startUs())
                    .filter(execution -> execution.stopUs() > wait.endUs()
                            || (execution.stopReason() != Reason.COMPLETED
                                    && execution.stopReason() != Reason.CANCELLED))
                    .map(Execution::site);
            Predicate<String> isEligible = site -> !sheddingSites.contains(site) && !source.equals(Optional.of(site));
            // An offload of a task that never ran or has ended can only be refused.
            if ((source.isPresent() || !request.isOffload())
                    && spareCapacity.findSiteWithRoom(task, wait, isEligible).isPresent()) {
                avoidableCount++;
            }
        }
        return avoidableCount;
    }

    private record Comparison(
            List<PlacementRequest> requests, List<PlacementRequest> counted, List<PlacementRequest> reference) {
        /** Tasks that {@code grouping} finds equal form one group. */
        Map<String, Share> groupShares(Comparator<Submit> grouping, Function<Submit, String> formatLabel) {
            Map<Submit, Integer> countedByGroup = countByGroup(counted, grouping);
            Map<Submit, Integer> referenceByGroup = countByGroup(reference, grouping);
            Map<String, Share> shares = new LinkedHashMap<>();
            countByGroup(requests, grouping).forEach((group, requestCount) -> {
                int countedCount = countedByGroup.getOrDefault(group, 0);
                int referenceCount = referenceByGroup.getOrDefault(group, 0);
                shares.put(
                        formatLabel.apply(group),
                        new Share(
                                requestCount,
                                countedCount,
                                referenceCount,
                                computeShare(countedCount, referenceCount)));
            });
            return shares;
        }

        private static Map<Submit, Integer> countByGroup(List<PlacementRequest> requests, Comparator<Submit> grouping) {
            Map<Submit, Integer> counts = new TreeMap<>(grouping);
            for (PlacementRequest request : requests) {
                if (request.task() != null) {
                    counts.merge(request.task(), 1, Integer::sum);
                }
            }
            return counts;
        }
    }
}
