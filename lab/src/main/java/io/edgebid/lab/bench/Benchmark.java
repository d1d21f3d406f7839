package io.edgebid.lab.bench;

import io.edgebid.core.model.NodeId;
import io.edgebid.install.FileTrees;
import io.edgebid.lab.cluster.Cluster;
import io.edgebid.lab.cluster.ClusterLauncher;
import io.edgebid.lab.cluster.ClusterManifest;
import io.edgebid.lab.cluster.ClusterSpec;
import io.edgebid.lab.cluster.FaultControl;
import io.edgebid.lab.cluster.HostMemory;
import io.edgebid.lab.cluster.ReadinessMonitor;
import io.edgebid.lab.cluster.SupervisedHosts;
import io.edgebid.lab.record.RunRecord;
import io.edgebid.lab.replay.ReplayTiming;
import io.edgebid.lab.scenario.Scenario;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;
import java.util.stream.Gatherers;

/**
 * One run of a scenario on real nodes, recorded in {@code output}.
 *
 * @param connectsAhead otherwise the timed requests find no open connection and no known leader
 */
public record Benchmark(
        Scenario scenario,
        ReplayTiming timing,
        OutputDirectory output,
        Consumer<String> progress,
        boolean connectsAhead) {
    /** One at a time, 80 hosts take 13 s. All at once, their replies would queue and widen the clocks' bounds. */
    private static final int CONCURRENT_CLOCK_COUNT = 8;

    public Benchmark(Scenario scenario, ReplayTiming timing, OutputDirectory output, Consumer<String> progress) {
        this(scenario, timing, output, progress, /* connectsAhead= */ true);
    }

    /** Starts the city on this host, replays the scenario and stops the city. A node that exits fails the run. */
    public RunRecord runOnNewCluster(ClusterLauncher launcher, ClusterSpec spec)
            throws IOException, InterruptedException {
        try (Cluster cluster = startCluster(launcher, spec)) {
            DriverRun run = replayScenario(cluster);
            progress.accept("stopping the nodes");
            cluster.stopNodes();
            RunRecord record = assembleRecord(run, cluster);
            FileTrees.deleteTree(cluster.getDirectory().getRecordDirectory());
            return record;
        }
    }

    public Cluster startCluster(ClusterLauncher launcher, ClusterSpec spec) throws IOException, InterruptedException {
        // A refusal must not cost the earlier run's record.
        HostMemory.checkCapacity(spec.directory().listNodes().size());
        output.prepare();
        return launcher.startCity(spec, output.path().resolve(OutputDirectory.CLUSTER_DIRECTORY));
    }

    public DriverRun replayScenario(Cluster cluster) {
        ClusterManifest manifest = ClusterManifest.read(cluster.getDirectory().root());
        DriverRun run = LoadDriver.replayScenario(
                scenario, timing, manifest, cluster, progress, connectsAhead, result -> result.write(output.path()));
        cluster.checkNodesAlive();
        return run;
    }

    public RunRecord assembleRecord(DriverRun run, Cluster cluster) throws IOException {
        return RecordAssembler.assembleRecord(
                run, List.of(cluster.getDirectory().getRecordDirectory()), null, output);
    }

    /** Replays the scenario on a city that the operator started, and writes the input of {@link RecordAssembler}. */
    public void runOnExistingCluster(ClusterManifest manifest) throws IOException, InterruptedException {
        RemoteCluster.checkScenario(scenario);
        prepareRemoteRun(manifest);
        try (RemoteCluster cluster = new RemoteCluster(manifest)) {
            var _ = replayOnHosts(manifest, cluster, cluster);
        }
    }

    /** Replays the scenario on hosts that each run a supervisor, and ends those, also after a failure. */
    public RunRecord runOnSupervisedHosts(ClusterManifest manifest) throws IOException, InterruptedException {
        prepareRemoteRun(manifest);
        Path hostsDirectory = output.path().resolve(OutputDirectory.HOSTS_DIRECTORY);
        try (RemoteCluster cluster = new RemoteCluster(manifest);
                SupervisedHosts hosts = new SupervisedHosts(manifest)) {
            DriverRun run;
            try {
                run = replayOnHosts(manifest, cluster, hosts);
            } catch (RuntimeException e) {
                try {
                    var _ = hosts.finishRun(hostsDirectory);
                } catch (IOException finishFailure) {
                    progress.accept(String.valueOf(finishFailure.getMessage()));
                }
                throw e;
            }
            progress.accept("stopping the nodes and fetching their records");
            List<Path> recordDirectories = hosts.finishRun(hostsDirectory);
            progress.accept("assembling the record");
            RunRecord record = RecordAssembler.assembleRecord(run, recordDirectories, null, output);
            for (Path directory : recordDirectories) {
                FileTrees.deleteTree(directory);
            }
            return record;
        }
    }

    private void prepareRemoteRun(ClusterManifest manifest) throws IOException {
        List<NodeId> expectedNodes =
                scenario.city().toDirectory(manifest.countProcessesPerSite()).listNodes();
        if (!expectedNodes.equals(
                manifest.nodes().stream().map(ClusterManifest.Node::toNodeId).toList())) {
            throw new IllegalArgumentException(
                    "the nodes in " + ClusterManifest.FILE_NAME + " are not those of the scenario's city");
        }
        output.prepare();
    }

    private DriverRun replayOnHosts(ClusterManifest manifest, RemoteCluster cluster, FaultControl faultControl)
            throws InterruptedException {
        ReadinessMonitor.waitUntilReached(ReadinessMonitor.Stage.CONNECTED, manifest, Map.of(), () -> {}, progress);
        List<HostClock> clocks = cluster.listHosts().stream()
                .gather(Gatherers.mapConcurrent(CONCURRENT_CLOCK_COUNT, cluster::measureClock))
                .toList();
        DriverRun run = LoadDriver.replayScenario(
                        scenario,
                        timing,
                        manifest,
                        faultControl,
                        progress,
                        connectsAhead,
                        result -> result.withHosts(clocks).write(output.path()))
                .withHosts(clocks.stream()
                        .gather(Gatherers.mapConcurrent(
                                CONCURRENT_CLOCK_COUNT, (HostClock clock) -> includeDrift(clock, cluster)))
                        .toList());
        run.writeSummary(output.path());
        return run;
    }

    private HostClock includeDrift(HostClock initial, RemoteCluster cluster) {
        try {
            return initial.extendTo(cluster.measureClock(initial.host()));
        } catch (CompletionException e) {
            progress.accept("clock_error_us excludes the drift of " + initial.host() + ": " + e.getMessage());
            return initial;
        }
    }
}
