package io.edgebid.lab.cluster;

import io.edgebid.api.NodeInfo;
import io.edgebid.client.ClientTransport;
import io.edgebid.client.SiteClient;
import io.edgebid.core.model.NodeId;
import io.edgebid.node.transport.ConnectionStatus;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Polls a cluster's nodes while they start. */
public final class ReadinessMonitor {
    private static final Duration MIN_POLL_INTERVAL = Duration.ofMillis(200);
    /** Bounds the total rate of polls, which take CPU time from the start-up. */
    private static final Duration POLL_INTERVAL_PER_NODE = Duration.ofMillis(2);

    private static final Duration PROGRESS_INTERVAL = Duration.ofSeconds(3);
    /** Counted from the last progress. A voter with the production profile compiles for over a minute before it listens. */
    private static final Duration STALL_TIMEOUT = Duration.ofMinutes(5);

    /** The stages of a node's start-up, in order. */
    public enum Stage {
        STARTING,
        LIVE,
        READY,
        /** Also done with the TLS handshakes that would otherwise compete with the first requests. */
        CONNECTED
    }

    private record NodeState(NodeId node, Stage stage, int connectionCount) {}

    private ReadinessMonitor() {}

    /**
     * Returns when every node has reached {@code stage} in the same round of polls.
     *
     * @param expectedPids where known, since the node of another directory may hold the port and accept the token
     * @param failureCheck runs before each round, and throws to abort
     */
    public static void waitUntilReached(
            Stage stage,
            ClusterManifest manifest,
            Map<NodeId, Long> expectedPids,
            Runnable failureCheck,
            Consumer<String> progress)
            throws InterruptedException {
        long startNanos = System.nanoTime();
        Duration deadline = STALL_TIMEOUT;
        Duration nextProgressTime = PROGRESS_INTERVAL;
        long maxStepCount = 0;
        try (ClientTransport transport = ClientTransport.createWithoutWarmUp(1)) {
            Map<NodeId, SiteClient> clients = manifest.createNodeClients(transport);
            while (true) {
                failureCheck.run();
                List<NodeState> states = pollNodes(clients, expectedPids);
                List<NodeState> pending = states.stream()
                        .filter(state -> state.stage().compareTo(stage) < 0)
                        .toList();
                long connectionCount =
                        states.stream().mapToLong(NodeState::connectionCount).sum();
                Duration elapsed = Duration.ofNanos(System.nanoTime() - startNanos);
                if (pending.isEmpty() || elapsed.compareTo(nextProgressTime) > 0) {
                    progress.accept("%d of %d nodes live, %d ready, %d peer connections"
                            .formatted(
                                    countReached(states, Stage.LIVE),
                                    states.size(),
                                    countReached(states, Stage.READY),
                                    connectionCount / 2));
                    nextProgressTime = elapsed.plus(PROGRESS_INTERVAL);
                }
                if (pending.isEmpty()) {
                    return;
                }
                long stepCount = countReached(states, Stage.LIVE) + countReached(states, Stage.READY) + connectionCount;
                if (stepCount > maxStepCount) {
                    maxStepCount = stepCount;
                    deadline = elapsed.plus(STALL_TIMEOUT);
                } else if (elapsed.compareTo(deadline) > 0) {
                    throw new IllegalStateException(
                            "%d nodes, such as %s, did not finish starting in %d s; see their node.log"
                                    .formatted(
                                            pending.size(), pending.getFirst().node(), elapsed.toSeconds()));
                }
                Thread.sleep(MIN_POLL_INTERVAL.plus(POLL_INTERVAL_PER_NODE.multipliedBy(states.size())));
            }
        }
    }

    private static long countReached(List<NodeState> states, Stage stage) {
        return states.stream()
                .filter(state -> state.stage().compareTo(stage) >= 0)
                .count();
    }

    private static List<NodeState> pollNodes(Map<NodeId, SiteClient> clients, Map<NodeId, Long> expectedPids) {
        List<CompletableFuture<NodeState>> polls = new ArrayList<>();
        clients.forEach((node, client) -> polls.add(pollNode(node, client, expectedPids.get(node))));
        return polls.stream().map(CompletableFuture::join).toList();
    }

    private static CompletableFuture<NodeState> pollNode(NodeId node, SiteClient client, @Nullable Long expectedPid) {
        NodeState starting = new NodeState(node, Stage.STARTING, 0);
        return client.getNode()
                .thenCompose(info -> expectedPid != null && info.pid() != expectedPid
                        ? CompletableFuture.completedFuture(starting)
                        : client.post("/v1/connections", new ConnectionStatus(0, 0), ConnectionStatus.class)
                                .thenApply(status ->
                                        new NodeState(node, findStage(info, status), status.connectedCount())))
                .exceptionally(_ -> starting);
    }

    private static Stage findStage(NodeInfo info, ConnectionStatus connections) {
        if (!info.ready()) {
            return Stage.LIVE;
        }
        return connections.connectedCount() == connections.keptCount() ? Stage.CONNECTED : Stage.READY;
    }
}
