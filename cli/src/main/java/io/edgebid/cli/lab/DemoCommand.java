package io.edgebid.cli.lab;

import io.edgebid.cli.operations.DashboardCommand;
import io.edgebid.cli.output.OutputOptions;
import io.edgebid.client.ClientTransport;
import io.edgebid.dashboard.Dashboard;
import io.edgebid.lab.bench.Benchmark;
import io.edgebid.lab.bench.OutputDirectory;
import io.edgebid.lab.cluster.Cluster;
import io.edgebid.lab.cluster.ClusterManifest;
import io.edgebid.lab.cluster.ClusterSpec;
import io.edgebid.lab.demo.DemoActions;
import io.edgebid.lab.record.RunRecord;
import io.edgebid.lab.replay.ReplayTiming;
import io.edgebid.lab.scenario.City;
import io.edgebid.lab.scenario.Scenario;
import io.edgebid.lab.scenario.generator.GeneratorSettings;
import io.edgebid.lab.scenario.generator.ScenarioGenerator;
import io.edgebid.lab.scenario.generator.Shape;
import java.io.IOException;
import java.io.PrintWriter;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "demo",
        description = "Starts a small real city, runs a burst, checks the result and serves a dashboard.",
        footer = "%nExamples:%n  edgebid demo --chat%n  edgebid demo --sites 12%n  edgebid demo --exit")
public final class DemoCommand implements Callable<Integer> {
    private static final long SEED = 1;
    private static final int REQUEST_COUNT = 48;
    private static final int BURST_MS = 4_000;
    /** A camera's model loads within 3 s, so the burst finds its tasks ready. */
    private static final ReplayTiming TIMING = new ReplayTiming(4, ReplayTiming.DEFAULT_READY_TIMEOUT_S);

    @Option(names = "--exit", description = "Stop the city after the burst, or after the first reply.")
    boolean exit;

    @Option(
            names = "--chat",
            arity = "0..1",
            paramLabel = "HOST:PORT",
            fallbackValue = "127.0.0.1:8000",
            description =
                    "Instead of the burst, serve the OpenAI API at this address, and stream replies through sheds."
                            + " Default: ${FALLBACK-VALUE}. The port 0 selects a free one.")
    @Nullable
    String chatAddress;

    @Option(
            names = "--sites",
            paramLabel = "N",
            defaultValue = "4",
            description = "Each site is three processes. Default: 4, which two cores serve without queueing.")
    int siteCount;

    @Option(names = "--port", paramLabel = "PORT", description = "The dashboard's port. Default: a free one.")
    int port;

    @Option(
            names = "--output",
            paramLabel = "DIR",
            description = "Where the run record goes. Default: a new temporary directory.")
    @Nullable
    Path output;

    @Mixin
    LaunchOptions launchOptions;

    @Mixin
    OverwriteOption overwrite;

    @Mixin
    OutputOptions outputOptions;

    @Override
    public Integer call() throws IOException, InterruptedException {
        Scenario scenario = generateScenario();
        Path directory = output == null ? Files.createTempDirectory("edgebid-demo-") : output;
        if (chatAddress != null) {
            return new ChatDemo(outputOptions)
                    .runDemo(
                            launchOptions.createLauncher(outputOptions),
                            new OutputDirectory(directory, overwrite.enabled),
                            chatAddress,
                            port,
                            exit);
        }
        PrintWriter progress = outputOptions.getTextWriter();
        progress.printf(
                "%d sites run simulated camera tasks. One gets %d requests in %d ms to start or move a task,%n"
                        + "and negotiates with the others for capacity.%n",
                siteCount, REQUEST_COUNT, BURST_MS);

        Benchmark benchmark = new Benchmark(
                scenario, TIMING, new OutputDirectory(directory, overwrite.enabled), outputOptions::printProgress);
        try (Cluster cluster = benchmark.startCluster(
                        launchOptions.createLauncher(outputOptions), ClusterSpec.of(scenario.city()));
                ClientTransport transport = ClientTransport.createWithoutWarmUp(1)) {
            Path clusterDirectory = cluster.getDirectory().root();
            DemoActions actions = new DemoActions(cluster, ClusterManifest.read(clusterDirectory), transport);
            try (Dashboard dashboard =
                    DashboardCommand.startDashboard(clusterDirectory, transport, port, actions.listActions())) {
                progress.println("Dashboard: " + dashboard.getUrl());
                RunRecord record = benchmark.assembleRecord(benchmark.replayScenario(cluster), cluster);
                int exitCode = ReportPrinter.printReport(outputOptions, record, directory, DemoSummary::formatSummary);
                progress.println("The run record is in " + directory);
                if (!exit) {
                    actions.enableActions();
                    progress.println(formatNextSteps(
                            clusterDirectory, scenario.city().sites().getLast().id(), dashboard.getUrl()));
                    cluster.waitUntilExited();
                }
                return exitCode;
            }
        }
    }

    private Scenario generateScenario() {
        GeneratorSettings settings = Shape.SMALL.createSettings();
        settings.siteCount = siteCount;
        settings.camerasOnly = true;
        settings.originCount = 1;
        settings.requestCount = REQUEST_COUNT;
        settings.burstMs = BURST_MS;
        // Leaves the other sites room below their watermarks.
        settings.demandRatio = 0.4;
        settings.highWatermark = 0.9;
        settings.lowWatermark = 0.8;
        Scenario generated = ScenarioGenerator.generateScenario(settings, SEED);
        return new Scenario(
                new City("demo", generated.city().sites(), generated.city().links()),
                generated.preload(),
                generated.timedEvents());
    }

    private static String formatNextSteps(Path clusterDirectory, String site, URI dashboardUrl) {
        return """

            The city runs until Ctrl-C. Start a burst or kill a node in the dashboard:
              %3$s
            Or, in another terminal, try:
              bin/edgebid status --dir %1$s
              bin/edgebid submit my-camera --dir %1$s --site %2$s --kind camera --model detector-s \\
                --accelerator-slots 1 --memory-mib 1024 --uplink-mbps 8 --latency-limit-ms 100 --duration-s 3600
              bin/edgebid offload my-camera --dir %1$s --site %2$s
              bin/edgebid shed 5 --dir %1$s --site %2$s
            To stream from an OpenAI client through a shed:
              bin/edgebid demo --chat\
            """.formatted(clusterDirectory, site, dashboardUrl);
    }
}
