package io.edgebid.lab.cluster;

import io.edgebid.client.ClientTransport;
import io.edgebid.client.SiteClient;
import io.edgebid.core.model.NodeId;
import io.edgebid.node.transport.ConnectionStatus;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** Polls the health of a cluster's nodes while they start. */
public final class ReadinessMonitor {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(200);
    private static final Duration PROGRESS_INTERVAL = Duration.ofSeconds(3);
    /** Counted from when the number of ready nodes last reached a new maximum. */
    private static final Duration STALL_TIMEOUT = Duration.ofMinutes(2);

    /** What every node must reach. */
    public enum Condition {
        LIVE,
        /** Ready, and done with the TLS handshakes that would otherwise compete with the first requests. */
        READY
    }

    private ReadinessMonitor() {}

    /**
     * Returns when every node meets {@code condition} in the same round of polls.
     *
     * @param failureCheck runs before each round, and throws to abort
     */
    public static void waitUntilReady(
            ClusterManifest manifest, Condition condition, Runnable failureCheck, Consumer<String> progress)
            throws InterruptedException {
        int nodeCount = manifest.nodes().size();
        long startNanos = System.nanoTime();
        Duration deadline = STALL_TIMEOUT;
        Duration nextProgressTime = PROGRESS_INTERVAL;
        int maxReadyCount = 0;
        try (ClientTransport transport = new ClientTransport(1)) {
            Map<NodeId, SiteClient> clients = manifest.createNodeClients(transport);
            while (true) {
                failureCheck.run();
                List<NodeId> pending = listPendingNodes(clients, condition);
                int readyCount = nodeCount - pending.size();
                Duration elapsed = Duration.ofNanos(System.nanoTime() - startNanos);
                if (pending.isEmpty() || elapsed.compareTo(nextProgressTime) > 0) {
                    progress.accept(
                            "%d of %d nodes up after %d s".formatted(readyCount, nodeCount, elapsed.toSeconds()));
                    nextProgressTime = elapsed.plus(PROGRESS_INTERVAL);
                }
                if (pending.isEmpty()) {
                    return;
                }
                if (readyCount > maxReadyCount) {
                    maxReadyCount = readyCount;
                    deadline = elapsed.plus(STALL_TIMEOUT);
                } else if (elapsed.compareTo(deadline) > 0) {
                    throw new IllegalStateException("%d nodes, such as %s, are not ready after %d s; see their node.log"
                            .formatted(pending.size(), pending.getFirst(), elapsed.toSeconds()));
                }
                Thread.sleep(POLL_INTERVAL);
            }
        }
    }

    private static List<NodeId> listPendingNodes(Map<NodeId, SiteClient> clients, Condition condition) {
        Map<NodeId, CompletableFuture<Boolean>> results = new LinkedHashMap<>();
        clients.forEach(
                (node, client) -> results.put(node, probeNode(client, condition).exceptionally(_ -> false)));
        results.values().removeIf(CompletableFuture::join);
        return List.copyOf(results.keySet());
    }

    private static CompletableFuture<Boolean> probeNode(SiteClient client, Condition condition) {
        return client.getHealth()
                .thenCompose(health -> condition == Condition.READY && health.ready()
                        ? client.post("/v1/connections", new ConnectionStatus(0, 0), ConnectionStatus.class)
                                .thenApply(status -> status.connectedCount() == status.keptCount())
                        : CompletableFuture.completedFuture(condition == Condition.LIVE));
    }
}
