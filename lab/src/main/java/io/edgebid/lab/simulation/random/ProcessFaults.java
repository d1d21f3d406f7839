package io.edgebid.lab.simulation.random;

import static io.edgebid.lab.simulation.random.Draws.drawElement;

import io.edgebid.core.model.NodeId;
import io.edgebid.lab.emulation.Slowdown;
import io.edgebid.lab.scenario.WorkloadEvent;
import io.edgebid.lab.scenario.WorkloadEvent.DiskState;
import io.edgebid.lab.simulation.SimulatedCity;
import io.edgebid.lab.simulation.SimulatedNode;
import io.edgebid.node.replication.GroupSize;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/** Stops and pauses nodes and schedules their repair, within the fault model: one lost disk per site at a time. */
final class ProcessFaults {
    private final SimulatedCity city;
    private final FaultHistory history;
    private final NetworkFaults network;
    private final RandomGenerator random;
    private final Coverage coverage;
    private final Consumer<NodeId> onKilled;
    private final Set<SimulatedNode> stoppedNodes = new HashSet<>();
    private final Map<SimulatedNode, Long> resumeNanosByNode = new HashMap<>();
    /** The node of each site that lost data, until the site has all of its replicas again. */
    private final Map<String, NodeId> dataLossBySite = new HashMap<>();

    /** {@code onKilled} gets a node whose restart kills a process that is still shutting down. */
    ProcessFaults(
            SimulatedCity city,
            FaultHistory history,
            NetworkFaults network,
            RandomGenerator random,
            Coverage coverage,
            Consumer<NodeId> onKilled) {
        this.city = city;
        this.history = history;
        this.network = network;
        this.random = random;
        this.coverage = coverage;
        this.onKilled = onKilled;
    }

    /** Returns whether the node is neither stopped, paused, stalled nor isolated. */
    boolean isHealthy(SimulatedNode node) {
        return !stoppedNodes.contains(node) && !isPaused(node) && !network.isCutOff(node.getId());
    }

    boolean isPaused(SimulatedNode node) {
        return resumeNanosByNode.containsKey(node);
    }

    void stopNode(SimulatedNode node, Consumer<SimulatedNode> stop, long durationNanos) {
        scheduleRestart(node, /* graceful= */ false, durationNanos);
        stop.accept(node);
    }

    /** Most of the time before its restart is left for stopping the tasks that have not moved. */
    void shutDownNode(SimulatedNode node, long durationNanos) {
        scheduleRestart(node, /* graceful= */ true, durationNanos);
        node.shutDown(durationNanos / 3);
    }

    private void scheduleRestart(SimulatedNode node, boolean graceful, long durationNanos) {
        if (hasAllReplicas(node.getId().site())) {
            dataLossBySite.remove(node.getId().site());
        }
        if (stoppedNodes.add(node)) {
            history.recordMachineFault(WorkloadEvent.Kill::new, node, graceful);
            city.getEvents().schedule(durationNanos, () -> restartNode(node));
        }
    }

    /** {@code pause} may also be a disk stall, for which the history has no event of its own. */
    void pauseNode(SimulatedNode node, Consumer<SimulatedNode> pause, long durationNanos) {
        long resumeNanos = city.getEvents().getNowNanos() + durationNanos;
        if (stoppedNodes.contains(node) || resumeNanosByNode.putIfAbsent(node, resumeNanos) != null) {
            return;
        }
        history.recordMachineFault(WorkloadEvent.Pause::new, node);
        pause.accept(node);
        city.getEvents().scheduleAt(resumeNanos, () -> {
            if (resumeNanosByNode.remove(node, resumeNanos)) {
                history.recordMachineFault(WorkloadEvent.Resume::new, node);
                node.resume();
            }
        });
    }

    /** The history has no event for it, since it excuses nothing. A later slowdown replaces it. */
    void slowDownNode(SimulatedNode node, Slowdown slowdown, long durationNanos) {
        node.setSlowdown(slowdown);
        city.getEvents().schedule(durationNanos, () -> node.setSlowdown(Slowdown.createNone(node.getId())));
    }

    private void restartNode(SimulatedNode node) {
        NodeId id = node.getId();
        boolean losesData = random.nextInt(3) == 0
                && dataLossBySite.computeIfAbsent(id.site(), _ -> id).equals(id);
        DiskState disk = losesData ? drawElement(random, List.of(DiskState.EMPTY, DiskState.STALE)) : DiskState.INTACT;
        coverage.recordRestart(disk);
        history.recordMachineFault((atMs, site, machine) -> new WorkloadEvent.Restart(atMs, site, machine, disk), node);
        stoppedNodes.remove(node);
        resumeNanosByNode.remove(node);
        if (node.isAlive()) {
            onKilled.accept(id);
        }
        node.restart(disk);
    }

    private boolean hasAllReplicas(String site) {
        List<SimulatedNode> nodes = city.listNodes(site);
        return nodes.stream()
                        .allMatch(node -> isHealthy(node) && node.getStatus().ready())
                && nodes.stream().filter(node -> node.getStatus().voter()).count()
                        == GroupSize.forNodeCount(nodes.size()).getVoterCount();
    }
}
