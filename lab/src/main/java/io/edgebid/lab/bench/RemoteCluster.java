package io.edgebid.lab.bench;

import static java.util.Objects.requireNonNull;

import io.edgebid.api.json.Json;
import io.edgebid.client.ClientTransport;
import io.edgebid.client.SiteClient;
import io.edgebid.core.model.NodeId;
import io.edgebid.lab.cluster.ClusterManifest;
import io.edgebid.lab.cluster.FaultControl;
import io.edgebid.lab.emulation.LinkFaults;
import io.edgebid.lab.replay.ReplayTarget.ProcessFault;
import io.edgebid.lab.scenario.Scenario;
import io.edgebid.lab.scenario.WorkloadEvent;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;

/** A running cluster that is reached only through its HTTP API, so its processes cannot be signalled. */
final class RemoteCluster implements FaultControl, AutoCloseable {
    private final ClientTransport transport = ClientTransport.createWithoutWarmUp(1);
    private final Map<String, Host> hostsByName = new TreeMap<>();

    /** {@code clients} has one for each of {@code nodes}. */
    private record Host(List<NodeId> nodes, List<SiteClient> clients) {
        /** Returns the first client whose node answers, or else the last. */
        SiteClient findLiveClient() {
            return clients.stream()
                    .filter(client -> client.getNode()
                            .handle((_, failure) -> failure == null)
                            .join())
                    .findFirst()
                    .orElse(clients.getLast());
        }
    }

    RemoteCluster(ClusterManifest manifest) {
        Map<NodeId, SiteClient> clients = manifest.createNodeClients(transport);
        manifest.nodes().stream()
                .collect(Collectors.groupingBy(node -> node.apiUrl().getHost()))
                .forEach((name, nodes) -> {
                    List<NodeId> ids =
                            nodes.stream().map(ClusterManifest.Node::toNodeId).toList();
                    hostsByName.put(
                            name,
                            new Host(
                                    ids,
                                    ids.stream()
                                            .map(id -> requireNonNull(clients.get(id)))
                                            .toList()));
                });
    }

    /** Rejects a scenario that needs {@link #applyProcessFault}. */
    static void checkScenario(Scenario scenario) {
        for (WorkloadEvent event : scenario.timedEvents()) {
            if (event instanceof WorkloadEvent.MachineFault
                    && !(event instanceof WorkloadEvent.Isolate || event instanceof WorkloadEvent.SlowDisk)) {
                throw new IllegalArgumentException(
                        "with --cluster, processes cannot be signalled; apply " + Json.toText(event)
                                + " on its host and declare it with 'edgebid assemble --faults', or pass --supervised");
            }
        }
    }

    Set<String> listHosts() {
        return hostsByName.keySet();
    }

    HostClock measureClock(String name) {
        Host host = requireNonNull(hostsByName.get(name));
        return HostClock.measureOffset(name, host.nodes(), host.findLiveClient());
    }

    /** A scenario that passes {@link #checkScenario} has no disk to save. */
    @Override
    public void saveDisks(List<NodeId> nodes) {}

    @Override
    public void applyProcessFault(ProcessFault fault, List<NodeId> nodes) {
        throw new UnsupportedOperationException("cannot apply " + fault + " to remote nodes " + nodes);
    }

    @Override
    public void applyLinkFaults(LinkFaults faults) {
        CompletableFuture.allOf(hostsByName.values().stream()
                        .map(host -> host.clients().getFirst().post("/v1/emulation", faults, LinkFaults.class))
                        .toArray(CompletableFuture<?>[]::new))
                .join();
    }

    @Override
    public void close() {
        transport.close();
    }
}
