package io.edgebid.lab.cluster;

import io.edgebid.api.json.JsonFiles;
import io.edgebid.core.model.Directory;
import io.edgebid.core.model.NodeId;
import io.edgebid.install.NodeAddress;
import io.edgebid.node.config.DirectoryFile;
import io.edgebid.node.config.TokenFile;
import io.edgebid.node.server.NodeServer;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/** Starts nodes on this host. If a launch fails or is interrupted, the nodes that it started are stopped. */
public final class ClusterLauncher {
    /**
     * Other hosts dial a node as soon as it listens. If all nodes of this host warm up at once, the first to listen get too
     * little processor time for those handshakes (journal/separate-hosts.md).
     */
    private static final int START_BATCH_SIZE = 2 * Runtime.getRuntime().availableProcessors();

    private final JvmSource jvmSource;
    private final Consumer<String> progress;

    /** Called only after the input is validated, since it may spend time on building an AOT cache. */
    @FunctionalInterface
    public interface JvmSource {
        /** {@code hostOptions} suit a whole city on this host, and are empty for a part of one. */
        NodeJvm prepareJvm(int processCount, List<String> hostOptions) throws IOException, InterruptedException;

        /** Returns the JVM of the nodes that are not initial voters. */
        default NodeJvm prepareWorkerJvm(NodeJvm voterJvm, int processCount, List<String> hostOptions)
                throws IOException, InterruptedException {
            return voterJvm;
        }
    }

    public ClusterLauncher(JvmSource jvmSource, Consumer<String> progress) {
        this.jvmSource = jvmSource;
        this.progress = progress;
    }

    /** Starts a whole city and returns when every node is ready. A stopped city in {@code path} keeps its data. */
    public Cluster startCity(ClusterSpec spec, Path path) throws IOException, InterruptedException {
        return launchCity(spec, path, false);
    }

    /** As {@link #startCity}, but the nodes outlive this JVM. */
    public void startDetachedCity(ClusterSpec spec, Path path) throws IOException, InterruptedException {
        launchCity(spec, path, true).detach();
    }

    /**
     * Starts, detached, the nodes of {@code path} that are not running. Returns when they answer, since readiness may
     * depend on other hosts.
     */
    public void startStoppedNodes(Path path) throws IOException, InterruptedException {
        ClusterDirectory directory = ClusterDirectory.open(path);
        try (FileChannel _ = directory.acquireLock()) {
            launchNodes(directory, true, ReadinessMonitor.Stage.LIVE).detach();
        }
    }

    /** As {@link #startStoppedNodes}, but the nodes stop with the returned cluster. */
    Cluster startHost(ClusterDirectory directory) throws IOException, InterruptedException {
        try (FileChannel _ = directory.acquireLock()) {
            return launchNodes(directory, false, ReadinessMonitor.Stage.LIVE);
        }
    }

    private Cluster launchCity(ClusterSpec spec, Path path, boolean newSessions)
            throws IOException, InterruptedException {
        List<NodeId> nodes = spec.directory().listNodes();
        HostMemory.checkCapacity(nodes.size());
        ClusterDirectory directory = ClusterDirectory.create(path);
        try (FileChannel _ = directory.acquireLock();
                PortReservation ports = new PortReservation()) {
            NodeProcesses.checkStopped(directory);
            String token = TokenFile.generateToken();
            if (Files.exists(path.resolve(ClusterManifest.FILE_NAME))) {
                checkSameSites(directory, spec.directory());
                ClusterManifest manifest = ClusterManifest.read(path);
                if (manifest.nodes().size() != nodes.size()) {
                    throw new IllegalArgumentException(
                            path + " holds one host of a city from 'cluster init'; start it with 'cluster start'");
                }
                token = manifest.token();
            }
            Map<NodeId, NodeAddress> addresses =
                    ports.reserveAddresses(nodes, directory.root().toString().hashCode());
            addresses.replaceAll((_, address) -> NodeAddress.ofConsecutivePorts(
                    address.host(), spec.getListenHost(address.host()), address.peerPort()));
            new ClusterGenerator(spec, addresses, token).writeHost(directory, nodes);
            return launchNodes(directory, newSessions, ReadinessMonitor.Stage.CONNECTED);
        }
    }

    private static Directory readCityDirectory(ClusterDirectory directory) {
        return JsonFiles.read(directory.getDirectoryFile(), DirectoryFile.class).toDirectory();
    }

    private static void checkSameSites(ClusterDirectory directory, Directory expected) {
        Directory actual = readCityDirectory(directory);
        if (!Set.copyOf(actual.getSites()).equals(Set.copyOf(expected.getSites()))) {
            throw new IllegalArgumentException(
                    directory.root() + " holds the data of a city with other sites, machines or --processes-per-site");
        }
    }

    private Cluster launchNodes(ClusterDirectory directory, boolean newSessions, ReadinessMonitor.Stage stage)
            throws IOException, InterruptedException {
        ClusterManifest manifest = ClusterManifest.read(directory.root());
        Map<Path, Long> runningPids = new HashMap<>();
        NodeProcesses.findProcesses(directory)
                .forEach((process, configFile) -> runningPids.put(configFile, process.pid()));
        int processCount = manifest.nodes().size() - runningPids.size();
        HostMemory.checkCapacity(processCount);
        Directory city = readCityDirectory(directory);
        List<String> hostOptions =
                manifest.nodes().size() == city.listNodes().size() ? NodeJvm.SINGLE_HOST_OPTIONS : List.of();
        NodeJvm voterJvm = jvmSource.prepareJvm(manifest.nodes().size(), hostOptions);
        NodeJvm workerJvm =
                jvmSource.prepareWorkerJvm(voterJvm, manifest.nodes().size(), hostOptions);
        HostJvms jvms = new HostJvms(directory, city, voterJvm, workerJvm);
        jvms.writeOptionsFiles();

        progress.accept("starting " + processCount + " nodes, each of which warms up its JVM before it is live");
        Cluster cluster = new Cluster(directory, jvms, newSessions);
        try {
            List<ClusterManifest.Node> entries = new ArrayList<>();
            Map<NodeId, Long> pids = new HashMap<>();
            // A batch waits for its slowest node, and the voters' connections take longest to open.
            List<ClusterManifest.Node> votersFirst = manifest.nodes().stream()
                    .sorted(Comparator.comparing(entry -> !jvms.isVoter(entry.toNodeId())))
                    .toList();
            for (ClusterManifest.Node entry : votersFirst) {
                NodeId node = entry.toNodeId();
                Long runningPid = runningPids.get(directory.getConfigFile(node));
                long pid = runningPid != null
                        ? runningPid
                        : cluster.startNode(node, "-D" + NodeServer.WARM_UP_FIRST_PROPERTY + "=true");
                pids.put(node, pid);
                entries.add(entry.withProcess(pid, directory.getDataDirectory(node), jvms.createCommand(node)));
                cluster.checkNodesAlive();
                if (stage == ReadinessMonitor.Stage.LIVE && entries.size() % START_BATCH_SIZE == 0) {
                    List<ClusterManifest.Node> batch =
                            List.copyOf(entries.subList(entries.size() - START_BATCH_SIZE, entries.size()));
                    ReadinessMonitor.waitUntilReached(
                            stage,
                            new ClusterManifest(manifest.token(), batch, manifest.authority()),
                            pids,
                            cluster::checkNodesAlive,
                            _ -> {});
                    progress.accept(entries.size() + " of " + manifest.nodes().size() + " nodes live");
                }
            }
            List<NodeId> order = manifest.nodes().stream()
                    .map(ClusterManifest.Node::toNodeId)
                    .toList();
            entries.sort(Comparator.comparingInt(entry -> order.indexOf(entry.toNodeId())));
            new ClusterManifest(manifest.token(), entries, manifest.authority()).write(directory.root());
            ReadinessMonitor.waitUntilReached(stage, manifest, pids, cluster::checkNodesAlive, progress);
            return cluster;
        } catch (IOException | InterruptedException | RuntimeException e) {
            cluster.close();
            throw e;
        }
    }
}
