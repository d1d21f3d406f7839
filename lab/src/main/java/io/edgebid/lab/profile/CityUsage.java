package io.edgebid.lab.profile;

import io.edgebid.core.model.NodeId;
import io.edgebid.lab.check.Interval;
import io.edgebid.lab.report.Percentiles;
import io.edgebid.lab.usage.Counter;
import io.edgebid.lab.usage.RunUsage;
import io.edgebid.lab.usage.SampleSeries;
import io.edgebid.lab.usage.Usage;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Looks up a run's samples by site, role and host. */
final class CityUsage {
    private static final String ONLY_HOST = "localhost";

    private final RunUsage usage;
    private final Map<NodeId, String> hostByNode = new HashMap<>();
    private final Map<String, List<SampleSeries>> seriesBySite;
    /** Only the series that include their host. */
    private final Map<String, List<SampleSeries>> seriesByHost;

    record NodeUsage(NodeId node, Usage usage) {
        /** Returns whether it had the role of {@code roleCounter} for most of the time. */
        boolean hasRole(Counter roleCounter) {
            return usage.getRatio(roleCounter, Counter.TIME_US) > 0.5;
        }
    }

    CityUsage(RunUsage usage) {
        this.usage = usage;
        usage.setup().nodesByHost().forEach((host, nodes) -> nodes.forEach(node -> hostByNode.put(node, host)));
        seriesBySite = usage.series().stream()
                .collect(Collectors.groupingBy(series -> series.getNode().site()));
        seriesByHost = usage.series().stream()
                .filter(series -> series.measureUsage(0, Interval.NEVER).get(Counter.HOST_TOTAL_TICKS) > 0)
                .collect(Collectors.groupingBy(series -> getHost(series.getNode())));
    }

    String getHost(NodeId node) {
        return hostByNode.getOrDefault(node, ONLY_HOST);
    }

    /** Lists the nodes that have samples in {@code interval}. */
    List<NodeUsage> listNodes(Interval interval) {
        return measureNodes(usage.series(), interval).toList();
    }

    /** Returns the node that led {@code site} for the longest part of {@code interval}. */
    Optional<NodeUsage> findLeader(String site, Interval interval) {
        return measureNodes(seriesBySite.getOrDefault(site, List.of()), interval)
                .filter(node -> node.usage().get(Counter.LEADER_US) > 0)
                .max(Comparator.comparingDouble(node -> node.usage().get(Counter.LEADER_US)));
    }

    /** Returns the share of the time of its cores that {@code host} counted in {@code ticksCounter}. */
    double measureHostShare(String host, Counter ticksCounter, Interval interval) {
        return measureNodes(seriesByHost.getOrDefault(host, List.of()), interval)
                .map(NodeUsage::usage)
                .reduce(Usage.ZERO, Usage::plus)
                .getRatio(ticksCounter, Counter.HOST_TOTAL_TICKS);
    }

    Percentiles measureHostShares(Counter ticksCounter, Interval interval) {
        return Percentiles.of(
                seriesByHost.keySet().stream().mapToDouble(host -> measureHostShare(host, ticksCounter, interval)));
    }

    /** Returns the mean sync of the median voter. */
    double measureSyncMs(Interval interval) {
        return Percentiles.of(listNodes(interval).stream()
                        .filter(node ->
                                node.hasRole(Counter.VOTER_US) && node.usage().get(Counter.SYNC_COUNT) > 0)
                        .mapToDouble(node -> node.usage().getMeanSyncMs()))
                .p50();
    }

    private static Stream<NodeUsage> measureNodes(List<SampleSeries> series, Interval interval) {
        return series.stream()
                .map(node -> new NodeUsage(node.getNode(), node.measureUsage(interval.startUs(), interval.endUs())))
                .filter(node -> node.usage().get(Counter.TIME_US) > 0);
    }
}
