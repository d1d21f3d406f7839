package io.edgebid.lab.bench;

import io.edgebid.core.model.Directory;
import io.edgebid.core.model.NodeId;
import io.edgebid.core.model.Site;
import io.edgebid.install.NodeFiles;
import io.edgebid.lab.record.HistoryLine;
import io.edgebid.lab.record.HistoryLine.AppliedFault;
import io.edgebid.lab.scenario.MachineSelector;
import io.edgebid.lab.scenario.WorkloadEvent;
import io.edgebid.node.replication.GroupSize;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * A fault that the operator applied to hosts. It took effect between {@code scheduledUs} and {@code appliedUs} on
 * the driver's clock.
 *
 * @param hosts for a partition, the hosts that are cut off from the rest; null for a heal
 * @param nodes those nodes of {@code hosts} that it hit, each as SITE.INDEX; null for all
 */
record HostFault(
        Op op,
        @Nullable List<String> hosts,
        @Nullable List<String> nodes,
        long scheduledUs,
        long appliedUs,
        WorkloadEvent.@Nullable DiskState disk) {
    enum Op {
        KILL,
        PAUSE,
        RESUME,
        RESTART,
        PARTITION,
        HEAL
    }

    HostFault {
        if ((op == Op.HEAL) != (hosts == null || hosts.isEmpty())) {
            throw new IllegalArgumentException("hosts is required for every op but heal, which takes none");
        }
        if (nodes != null && (op == Op.HEAL || nodes.isEmpty())) {
            throw new IllegalArgumentException("nodes must not be empty, and heal takes none");
        }
        if (appliedUs < scheduledUs) {
            throw new IllegalArgumentException("applied_us must be at least " + scheduledUs + ", got " + appliedUs);
        }
    }

    /** Returns the equivalent scenario faults: one per process, and one for the sites that a partition separates. */
    List<HistoryLine> toHistoryLines(Directory directory, List<HostClock> knownHosts, long startUs) {
        double atMs = (scheduledUs - startUs) / 1e3;
        if (op == Op.HEAL) {
            return List.of(createLinkLine(new WorkloadEvent.Heal(atMs)));
        }
        Set<NodeId> hitNodes = findNodes(knownHosts);
        List<HistoryLine> lines = new ArrayList<>();
        List<String> separatedSites = new ArrayList<>();
        for (Site site : directory.getSites()) {
            // A site is on the side of most of its voters, and its nodes on the other side count as isolated.
            List<Integer> voters = GroupSize.listFirstVoters(site);
            long hitVoterCount = voters.stream()
                    .filter(index -> hitNodes.contains(new NodeId(site.id(), index)))
                    .count();
            boolean separated = op == Op.PARTITION && 2 * hitVoterCount > voters.size();
            if (separated) {
                separatedSites.add(site.id());
            }
            for (int index : site.listNodes()) {
                NodeId node = new NodeId(site.id(), index);
                if (hitNodes.contains(node) != separated) {
                    AppliedFault applied =
                            new AppliedFault(appliedUs, directory.listMachines(node), voters.contains(index));
                    lines.add(HistoryLine.ofFault(createMachineFault(atMs, node), scheduledUs, applied));
                }
            }
        }
        if (!separatedSites.isEmpty()
                && separatedSites.size() < directory.getSites().size()) {
            lines.add(createLinkLine(new WorkloadEvent.Partition(atMs, separatedSites, null, null)));
        }
        return lines;
    }

    private Set<NodeId> findNodes(List<HostClock> knownHosts) {
        Set<NodeId> hostNodes = new HashSet<>();
        for (String name : Objects.requireNonNull(hosts)) {
            hostNodes.addAll(knownHosts.stream()
                    .filter(known -> known.host().equals(name))
                    .findFirst()
                    .orElseThrow(() -> new IllegalArgumentException("unknown host " + name))
                    .nodes());
        }
        return nodes == null
                ? hostNodes
                : nodes.stream().map(name -> findNode(hostNodes, name)).collect(Collectors.toSet());
    }

    private NodeId findNode(Set<NodeId> hostNodes, String name) {
        return hostNodes.stream()
                .filter(node -> name.equals(NodeFiles.formatName(node)))
                .findFirst()
                .orElseThrow(() -> new IllegalArgumentException("node " + name + " is not on the hosts " + hosts));
    }

    private HistoryLine createLinkLine(WorkloadEvent.Fault fault) {
        return HistoryLine.ofFault(fault, scheduledUs, AppliedFault.ofLinks(appliedUs));
    }

    private WorkloadEvent.Fault createMachineFault(double atMs, NodeId node) {
        MachineSelector machine = new MachineSelector.Index(node.index());
        return switch (op) {
            case KILL -> new WorkloadEvent.Kill(atMs, node.site(), machine);
            case PAUSE -> new WorkloadEvent.Pause(atMs, node.site(), machine);
            case RESUME -> new WorkloadEvent.Resume(atMs, node.site(), machine);
            case RESTART -> new WorkloadEvent.Restart(atMs, node.site(), machine, disk);
            case PARTITION -> new WorkloadEvent.Isolate(atMs, node.site(), machine);
            case HEAL -> throw new IllegalStateException("a heal hits no machine");
        };
    }
}
