package io.edgebid.lab.bench;

import static java.util.Objects.requireNonNull;

import io.edgebid.client.SiteClient;
import io.edgebid.core.model.NodeId;
import io.edgebid.lab.cluster.ClusterManifest;
import io.edgebid.lab.replay.ReplayTiming;
import io.edgebid.lab.scenario.Scenario;
import io.edgebid.lab.usage.SamplingPlan;
import io.edgebid.lab.usage.UsageSampler;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/** Tells every node when to sample its usage. */
final class UsageControl {
    private final ClusterManifest manifest;
    private final Map<NodeId, SiteClient> nodeClients;
    private final Set<List<String>> jvmOptions = ConcurrentHashMap.newKeySet();

    UsageControl(ClusterManifest manifest, Map<NodeId, SiteClient> nodeClients) {
        this.manifest = manifest;
        this.nodeClients = nodeClients;
    }

    /** A node that does not answer goes unsampled, which the profile's count of nodes shows. */
    CompletableFuture<Void> startSampling(Scenario scenario, ReplayTiming timing) {
        long eventsMs = scenario.timedEvents().isEmpty()
                ? 0
                : Math.round(requireNonNull(scenario.timedEvents().getLast().atMs()));
        long afterMs = Scenario.SETTLING_TIME_US / 1_000 + Math.round(timing.readyTimeoutS() * 1e3);
        Set<String> hosts = new HashSet<>();
        List<CompletableFuture<?>> calls = new ArrayList<>();
        // From the end, where a host's node is least likely to be a voter.
        for (ClusterManifest.Node node : manifest.nodes().reversed()) {
            SamplingPlan plan =
                    SamplingPlan.of(eventsMs, afterMs, hosts.add(node.apiUrl().getHost()));
            calls.add(requireNonNull(nodeClients.get(node.toNodeId()))
                    .post("/v1/usage", plan, UsageSampler.Reply.class)
                    .thenAccept(reply -> jvmOptions.add(reply.jvmOptions()))
                    .exceptionally(_ -> null));
        }
        return CompletableFuture.allOf(calls.toArray(CompletableFuture<?>[]::new));
    }

    List<List<String>> listJvmOptions() {
        return List.copyOf(jvmOptions);
    }
}
