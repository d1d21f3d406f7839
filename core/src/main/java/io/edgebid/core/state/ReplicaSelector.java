package io.edgebid.core.state;

import io.edgebid.core.model.Directory;
import io.edgebid.core.model.FailoverTable;
import io.edgebid.core.model.NodeId;
import io.edgebid.core.model.Site;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Chooses the nodes that keep a task's states: two more of its own site, in another rack and no voters if possible, and one of
 * its origin, or of a witness while that is silent. The choice depends on the node and not on the task, so that all of a node's
 * tasks share a few connections.
 */
public record ReplicaSelector(NodeId self, Directory directory, List<Integer> voters) {
    /** Bounds the nodes of one site that are tried as replicas. */
    private static final int MAX_CANDIDATE_COUNT = 8;

    /**
     * Returns the group of this site, if it has other nodes, and then that of the origin, if that is another site.
     *
     * @param holders go first, since they need only the changes
     */
    public List<StatePlan.Group> chooseGroups(String origin, List<String> witnesses, List<NodeId> holders) {
        List<StatePlan.Group> groups = new ArrayList<>();
        List<NodeId> neighbors = listCandidates(self.site(), holders);
        if (!neighbors.isEmpty()) {
            groups.add(new StatePlan.Group(neighbors, Math.min(2, neighbors.size())));
        }
        FailoverTable table = directory.findTable(origin);
        if (table != null) {
            groups.addAll(chooseWitnessGroups(table, holders));
        } else if (!origin.equals(self.site())) {
            List<NodeId> remote = Stream.concat(
                            listCandidates(origin, holders).stream().limit(2),
                            witnesses.stream()
                                    .filter(witness -> !witness.equals(self.site()) && !witness.equals(origin))
                                    .flatMap(witness -> listCandidates(witness, holders).stream()
                                            .limit(1)))
                    .toList();
            if (!remote.isEmpty()) {
                groups.add(new StatePlan.Group(remote, 1));
            }
        }
        return groups;
    }

    /**
     * A failover task's state must outlive its origin together with one witness, as its table does. So it has a copy at two witnesses
     * while it runs at the origin, with the third as the standby of both, and else at one.
     */
    private List<StatePlan.Group> chooseWitnessGroups(FailoverTable table, List<NodeId> holders) {
        List<List<NodeId>> witnesses = table.witnesses().stream()
                .filter(witness -> !witness.equals(self.site()))
                .map(witness ->
                        listCandidates(witness, holders).stream().limit(2).toList())
                .filter(nodes -> !nodes.isEmpty())
                .toList();
        if (!table.home().equals(self.site()) || witnesses.size() < 2) {
            List<NodeId> nodes = witnesses.stream().flatMap(List::stream).toList();
            return nodes.isEmpty() ? List.of() : List.of(new StatePlan.Group(nodes, 1));
        }
        return IntStream.range(0, 2)
                .mapToObj(index -> Stream.concat(
                                witnesses.get(index).stream(),
                                witnesses.stream()
                                        .skip(2)
                                        .flatMap(nodes ->
                                                nodes.stream().skip(index).limit(1)))
                        .toList())
                .map(nodes -> new StatePlan.Group(nodes, 1))
                .toList();
    }

    public List<NodeId> listNodes(String site) {
        return directory.containsSite(site)
                ? directory.getSite(site).listNodes().stream()
                        .map(node -> new NodeId(site, node))
                        .toList()
                : List.of();
    }

    /** Lists other nodes of the site, the best first. */
    private List<NodeId> listCandidates(String siteId, List<NodeId> holders) {
        if (!directory.containsSite(siteId)) {
            return List.of();
        }
        Site site = directory.getSite(siteId);
        boolean local = siteId.equals(self.site());
        List<Integer> nodes = site.listNodes();
        List<Integer> siteVoters = local && !voters.isEmpty()
                ? voters
                : site.chooseVoters(List.of(), nodes, Math.min(nodes.size(), 2 * Site.MIN_VOTER_COUNT));
        // A few nodes beside many voters would get every copy.
        boolean votersSpared = nodes.size() >= 2 * siteVoters.size();
        Map<Integer, List<NodeId>> nodesByRank = new TreeMap<>();
        for (int node : nodes) {
            if (!local || node != self.index()) {
                boolean sameRack = local && site.getFailureDomain(node).equals(site.getFailureDomain(self.index()));
                int rank = (sameRack ? 2 : 0) + (votersSpared && siteVoters.contains(node) ? 1 : 0);
                nodesByRank.computeIfAbsent(rank, _ -> new ArrayList<>()).add(new NodeId(siteId, node));
            }
        }
        int offset = self.index() + (local ? 0 : self.site().hashCode() >>> 1);
        nodesByRank.values().forEach(ranked -> Collections.rotate(ranked, -offset));
        List<NodeId> ordered =
                nodesByRank.values().stream().flatMap(List::stream).toList();
        Stream<NodeId> preferred = holders.stream()
                .filter(ordered::contains)
                .filter(node ->
                        !local || !site.getFailureDomain(node.index()).equals(site.getFailureDomain(self.index())));
        return Stream.concat(preferred, ordered.stream())
                .distinct()
                .limit(MAX_CANDIDATE_COUNT)
                .toList();
    }
}
