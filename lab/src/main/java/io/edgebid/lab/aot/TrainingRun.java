package io.edgebid.lab.aot;

import static io.edgebid.lab.aot.TrainingWorkload.OTHER_SITE;
import static io.edgebid.lab.aot.TrainingWorkload.TRAINED_SITE;
import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.edgebid.api.NodeHealth;
import io.edgebid.api.NodeInfo;
import io.edgebid.api.json.JsonFiles;
import io.edgebid.client.ClientTransport;
import io.edgebid.client.SiteClient;
import io.edgebid.core.model.NodeId;
import io.edgebid.lab.cluster.Cluster;
import io.edgebid.lab.cluster.ClusterLauncher;
import io.edgebid.lab.cluster.ClusterManifest;
import io.edgebid.lab.cluster.ClusterSpec;
import io.edgebid.lab.cluster.NodeJvm;
import io.edgebid.lab.replay.ReplayTarget.ProcessFault;
import io.edgebid.node.platform.JitWarmUp;
import io.edgebid.node.server.NodeMain;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;

/**
 * Runs one node in a small city on this host, as a follower and then as the leader of an origin and of a host.
 *
 * @param jvm that node's
 * @param installed the node runs without the laboratory's plugin
 * @param roundCount how often the node plays each role
 */
record TrainingRun(NodeJvm jvm, boolean installed, int roundCount) {
    /** The lowest index wins a tied election. */
    private static final NodeId TRAINED_NODE = new NodeId(TRAINED_SITE, 0);

    /** Above the admission window, so that requests also wait in the queue. */
    private static final int BURST_TASK_COUNT = 1500;

    /** The other site has one machine. */
    private static final int GUEST_TASK_COUNT = 900;

    private static final Duration START_TIMEOUT = Duration.ofMinutes(5);
    private static final int MAX_ELECTION_COUNT = 40;
    private static final Duration ELECTION_TIME = Duration.ofMillis(700);

    /** Returns once the node has exited. */
    void trainNode(Path directory) throws IOException, InterruptedException {
        NodeJvm otherJvm = new NodeJvm(NodeMain.class.getName(), List.of("-D" + JitWarmUp.ROUND_COUNT_PROPERTY + "=4"));
        ClusterLauncher launcher = new ClusterLauncher((_, _) -> otherJvm, _ -> {});
        try (Cluster cluster = launcher.startCity(ClusterSpec.of(TrainingWorkload.CITY), directory);
                ClientTransport transport = ClientTransport.createWithoutWarmUp(1)) {
            ClusterManifest manifest = ClusterManifest.read(directory);
            cluster.applyProcessFault(ProcessFault.KILL, List.of(TRAINED_NODE));
            if (installed) {
                removePluginKeys(cluster.getDirectory().getConfigFile(TRAINED_NODE));
            }
            cluster.startVoter(TRAINED_NODE, jvm);
            Map<NodeId, SiteClient> nodes = manifest.createNodeClients(transport);
            SiteClient trained = requireNonNull(nodes.get(TRAINED_NODE));
            waitUntilReady(cluster, trained);
            SiteClient other = new SiteClient(transport, manifest.getSiteAccess(OTHER_SITE));
            TrainingWorkload workload = new TrainingWorkload();
            workload.sendBursts(trained, BURST_TASK_COUNT, /* paced= */ false);
            for (int round = 0; round < roundCount; round++) {
                electTrainedNode(cluster, nodes);
                boolean paced = round % 2 == 1;
                workload.sendBursts(trained, BURST_TASK_COUNT, paced);
                workload.sendBursts(other, GUEST_TASK_COUNT, paced);
            }
            cluster.checkNodesAlive();
        }
    }

    private static void removePluginKeys(Path configFile) {
        ObjectNode config = JsonFiles.read(configFile, ObjectNode.class);
        JsonFiles.write(configFile, config.remove(List.of("record_directory", "emulation")));
    }

    private static void waitUntilReady(Cluster cluster, SiteClient node) throws IOException, InterruptedException {
        long deadlineNanos = System.nanoTime() + START_TIMEOUT.toNanos();
        while (!node.getNode()
                .thenApply(NodeInfo::ready)
                .exceptionally(_ -> false)
                .join()) {
            cluster.checkNodesAlive();
            if (System.nanoTime() - deadlineNanos > 0) {
                throw new IOException("node %s in %s was not ready within %d s"
                        .formatted(TRAINED_NODE, cluster.getDirectory().root(), START_TIMEOUT.toSeconds()));
            }
            Thread.sleep(ELECTION_TIME);
        }
    }

    /** Pauses each other leader until the site has elected the trained node. */
    private static void electTrainedNode(Cluster cluster, Map<NodeId, SiteClient> nodes)
            throws IOException, InterruptedException {
        for (int count = 0; count < MAX_ELECTION_COUNT; count++) {
            List<NodeId> leaders = nodes.keySet().stream()
                    .filter(node -> node.site().equals(TRAINED_SITE) && isLeader(requireNonNull(nodes.get(node))))
                    .toList();
            if (leaders.contains(TRAINED_NODE)) {
                return;
            }
            if (!leaders.isEmpty()) {
                cluster.applyProcessFault(ProcessFault.PAUSE, leaders);
                Thread.sleep(ELECTION_TIME);
                cluster.applyProcessFault(ProcessFault.RESUME, leaders);
            }
            Thread.sleep(ELECTION_TIME);
        }
        throw new IOException("node %s did not lead after %d elections".formatted(TRAINED_NODE, MAX_ELECTION_COUNT));
    }

    private static boolean isLeader(SiteClient node) {
        return node.getHealth()
                .thenApply(NodeHealth::leader)
                .exceptionally(_ -> false)
                .join();
    }
}
