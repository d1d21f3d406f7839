package io.edgebid.lab.profile;

import io.edgebid.lab.check.Interval;
import io.edgebid.lab.profile.CityUsage.NodeUsage;
import io.edgebid.lab.report.Percentiles;
import io.edgebid.lab.report.PlacementRequest;
import io.edgebid.lab.report.Reporter;
import io.edgebid.lab.usage.Counter;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * What the nodes did, by role, until 90% of the participants had finished {@code phase}.
 *
 * @param hostBusy the share of each host's cores
 * @param leaderCountBySite how many nodes led each site at which several did
 */
record UsageTable(
        Phase phase,
        double durationMs,
        List<TimeShares> groups,
        Percentiles hostBusy,
        Percentiles hostStolen,
        Map<String, Long> leaderCountBySite) {
    static UsageTable measure(CityUsage city, List<PlacementRequest> requests, PhaseTimes times, long startUs) {
        Interval interval = times.getIntervalToNinetyPercent(startUs);
        List<NodeUsage> nodes = city.listNodes(interval);
        Map<String, Long> origins = Reporter.countValues(requests.stream().map(PlacementRequest::getSite));
        Map<String, Long> winners = Reporter.countValues(requests.stream()
                .filter(PlacementRequest::isPlacedRemotely)
                .flatMap(request -> Stream.ofNullable(request.getAnswer().host()))
                .filter(site -> !origins.containsKey(site)));
        Predicate<NodeUsage> isLeader = node -> node.hasRole(Counter.LEADER_US);
        Predicate<NodeUsage> isVoter = node -> node.hasRole(Counter.VOTER_US);
        Predicate<NodeUsage> isAtOrigin =
                node -> origins.containsKey(node.node().site());
        Predicate<NodeUsage> isAtWinner =
                node -> winners.containsKey(node.node().site());
        List<TimeShares> groups = Stream.of(
                        measureBusiest("Top origin's leader", city, origins, interval),
                        measureGroup("Origins' leaders", nodes, isLeader.and(isAtOrigin)),
                        measureBusiest("Top winner's leader", city, winners, interval),
                        measureGroup("Winners' leaders", nodes, isLeader.and(isAtWinner)),
                        measureGroup(
                                "Other leaders",
                                nodes,
                                isLeader.and(isAtOrigin.or(isAtWinner).negate())),
                        measureGroup("Followers", nodes, isVoter.and(isLeader.negate())),
                        measureGroup(
                                "Other machines", nodes, isVoter.or(isLeader).negate()))
                .filter(group -> group.nodeCount() > 0)
                .toList();
        Map<String, Long> leaderCountBySite = new TreeMap<>(Reporter.countValues(nodes.stream()
                .filter(node -> node.usage().get(Counter.LEADER_US) > 0)
                .map(node -> node.node().site())));
        leaderCountBySite.values().removeIf(leaderCount -> leaderCount == 1);
        return new UsageTable(
                times.phase(),
                times.ninetyPercentMs(),
                groups,
                city.measureHostShares(Counter.HOST_BUSY_TICKS, interval),
                city.measureHostShares(Counter.HOST_STOLEN_TICKS, interval),
                leaderCountBySite);
    }

    private static TimeShares measureGroup(String group, List<NodeUsage> nodes, Predicate<NodeUsage> isMember) {
        return TimeShares.of(group, nodes.stream().filter(isMember).toList());
    }

    private static TimeShares measureBusiest(
            String group, CityUsage city, Map<String, Long> countBySite, Interval interval) {
        Optional<NodeUsage> leader = countBySite.entrySet().stream()
                .max(Comparator.comparingLong(Map.Entry::getValue))
                .flatMap(site -> city.findLeader(site.getKey(), interval));
        return TimeShares.of(group, leader.stream().toList());
    }
}
