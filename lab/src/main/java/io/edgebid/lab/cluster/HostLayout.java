package io.edgebid.lab.cluster;

import io.edgebid.api.ApiLimits;
import io.edgebid.core.model.Directory;
import io.edgebid.core.model.NodeId;
import io.edgebid.core.model.Site;
import io.edgebid.install.FileTrees;
import io.edgebid.install.NodeAddress;
import io.edgebid.lab.emulation.EmulationFiles;
import io.edgebid.node.config.TokenFile;
import io.edgebid.node.replication.GroupSize;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Assigns a city's nodes to several hosts, round robin, so a site's voters, which are consecutive, get different hosts.
 *
 * @param hosts the names or addresses at which the hosts reach each other
 * @param listenHost the address that nodes listen on; null for their host's
 * @param workerHosts if there are any, a site's voters share one of {@code hosts} instead, and its other nodes go to these. Where
 *     the hosts' network is slower than a site's switch, that takes it out of every commit. There are none by default, since
 *     the site then fails with one host (journal/full-size-runs.md)
 * @param networkRttMs the least round trip between two hosts, which is subtracted from the delay injected between them
 */
public record HostLayout(
        List<String> hosts,
        @Nullable String listenHost,
        int firstPort,
        int lastPort,
        List<String> workerHosts,
        double networkRttMs) {

    public HostLayout(List<String> hosts, @Nullable String listenHost, int firstPort, int lastPort) {
        this(hosts, listenHost, firstPort, lastPort, List.of(), 0);
    }

    public HostLayout {
        hosts = List.copyOf(hosts);
        workerHosts = List.copyOf(workerHosts);
        if (hosts.size() < Site.MIN_VOTER_COUNT || Set.copyOf(hosts).size() != hosts.size()) {
            throw new IllegalArgumentException(
                    "hosts must be at least " + Site.MIN_VOTER_COUNT + " distinct names, got " + hosts);
        }
        Stream.concat(Stream.concat(hosts.stream(), workerHosts.stream()), Stream.ofNullable(listenHost))
                .forEach(host -> NodeAddress.checkHost("a host", host));
        ApiLimits.checkRange("the first port", firstPort, 1, NodeAddress.MAX_PORT);
        ApiLimits.checkRange("the last port", lastPort, firstPort, NodeAddress.MAX_PORT);
        if (!(networkRttMs >= 0 && Double.isFinite(networkRttMs))) {
            throw new IllegalArgumentException("the network's round trip must be at least 0 ms, got " + networkRttMs);
        }
    }

    /** Writes the whole city's manifest to {@code root}, and each host's cluster directory to {@code hosts/HOST}. */
    public void writeDirectories(ClusterSpec spec, Path root) throws IOException {
        if (!FileTrees.isMissingOrEmpty(root)) {
            throw new IllegalArgumentException(root + " must be a new or empty directory");
        }
        Map<String, List<NodeId>> nodesByHost = assignNodes(spec.directory());
        int portCount = NodeAddress.PORTS_PER_NODE
                * nodesByHost.values().stream().mapToInt(List::size).max().orElseThrow();
        if (firstPort + portCount - 1 > lastPort) {
            throw new IllegalArgumentException(
                    "each host needs %d ports, got the range %d to %d".formatted(portCount, firstPort, lastPort));
        }
        Map<NodeId, NodeAddress> addresses = new HashMap<>();
        nodesByHost.forEach((host, nodes) -> {
            for (int index = 0; index < nodes.size(); index++) {
                addresses.put(
                        nodes.get(index),
                        NodeAddress.ofConsecutivePorts(
                                host,
                                listenHost == null ? spec.getListenHost(host) : listenHost,
                                firstPort + index * NodeAddress.PORTS_PER_NODE));
            }
        });
        ClusterGenerator generator = new ClusterGenerator(spec, addresses, TokenFile.generateToken());
        for (Map.Entry<String, List<NodeId>> host : nodesByHost.entrySet()) {
            ClusterDirectory directory = ClusterDirectory.create(root.resolve("hosts", host.getKey()));
            generator.writeHost(directory, host.getValue());
            EmulationFiles.writeNetworkRtt(directory.getEmulationDirectory(), networkRttMs);
        }
        generator.writeClientFiles(new ClusterDirectory(root));
        generator.createManifest(spec.directory().listNodes()).write(root);
    }

    private Map<String, List<NodeId>> assignNodes(Directory directory) {
        Map<String, List<NodeId>> nodesByHost = new HashMap<>();
        if (!workerHosts.isEmpty()) {
            List<List<NodeId>> voterGroups = directory.getSites().stream()
                    .map(site -> GroupSize.listFirstVoters(site).stream()
                            .map(index -> new NodeId(site.id(), index))
                            .toList())
                    .toList();
            assignRoundRobin(voterGroups, hosts, nodesByHost);
            List<NodeId> workers = new ArrayList<>(directory.listNodes());
            voterGroups.forEach(workers::removeAll);
            assignRoundRobin(workers.stream().map(List::of).toList(), workerHosts, nodesByHost);
        } else {
            assignRoundRobin(orderNodes(directory).stream().map(List::of).toList(), hosts, nodesByHost);
        }
        return nodesByHost;
    }

    private static void assignRoundRobin(
            List<List<NodeId>> groups, List<String> hosts, Map<String, List<NodeId>> nodesByHost) {
        for (int index = 0; index < groups.size(); index++) {
            nodesByHost
                    .computeIfAbsent(hosts.get(index % hosts.size()), _ -> new ArrayList<>())
                    .addAll(groups.get(index));
        }
    }

    /**
     * Returns the nodes in the order in which they get hosts. A site's first node leads at the start, and has many times the
     * work of another. So it gets whichever of its site's hosts has the fewest leaders so far.
     */
    private List<NodeId> orderNodes(Directory directory) {
        List<NodeId> ordered = new ArrayList<>();
        int[] leaderCounts = new int[hosts.size()];
        for (Site site : directory.getSites()) {
            List<Integer> indexes = new ArrayList<>(site.listNodes());
            // These have different hosts in any order.
            List<Integer> firstIndexes = indexes.subList(0, Math.min(indexes.size(), hosts.size()));
            int firstPosition = ordered.size();
            int leaderPosition = IntStream.range(firstPosition, firstPosition + firstIndexes.size())
                    .boxed()
                    .min(Comparator.comparingInt(position -> leaderCounts[position % hosts.size()]))
                    .orElseThrow();
            leaderCounts[leaderPosition % hosts.size()]++;
            Collections.rotate(firstIndexes, leaderPosition - firstPosition);
            indexes.forEach(index -> ordered.add(new NodeId(site.id(), index)));
        }
        return ordered;
    }
}
