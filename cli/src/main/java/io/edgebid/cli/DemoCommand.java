package io.edgebid.cli;

import io.edgebid.lab.bench.Benchmark;
import io.edgebid.lab.cluster.Cluster;
import io.edgebid.lab.cluster.ClusterSpec;
import io.edgebid.lab.record.RunRecord;
import io.edgebid.lab.scenario.Scenario;
import io.edgebid.lab.scenario.generator.GeneratorSettings;
import io.edgebid.lab.scenario.generator.ScenarioGenerator;
import io.edgebid.lab.scenario.generator.Shape;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
        name = "demo",
        description = "Starts a small real city, runs a burst and checks the result.",
        footer = "%nExample:%n  edgebid demo --exit")
final class DemoCommand implements Callable<Integer> {
    private static final long SEED = 1;

    @Spec
    CommandSpec spec;

    @Option(names = "--exit", description = "Stop the city after the burst.")
    boolean exit;

    @Option(
            names = "--output",
            paramLabel = "DIR",
            description = "Where the run record goes. Default: a new temporary directory.")
    @Nullable
    Path output;

    @Mixin
    LaunchOptions launchOptions;

    @Override
    public Integer call() throws IOException, InterruptedException {
        GeneratorSettings settings = Shape.SMALL.createSettings();
        // Within what two cores serve without queueing.
        settings.siteCount = 4;
        settings.originCount = 1;
        settings.requestCount = 48;
        settings.burstMs = 4_000;
        Scenario scenario = ScenarioGenerator.generateScenario(settings, SEED);
        Path directory = output == null ? Files.createTempDirectory("edgebid-demo-") : output;
        PrintWriter out = spec.commandLine().getOut();
        out.printf(
                "One of %d sites gets %d requests in %d ms, and negotiates with the others for capacity.%n",
                settings.siteCount, settings.requestCount, settings.burstMs);

        Benchmark benchmark = new Benchmark(scenario, directory, launchOptions::printProgress);
        try (Cluster cluster =
                benchmark.startCluster(launchOptions.createLauncher(), ClusterSpec.of(scenario.city()))) {
            RunRecord record = benchmark.assembleRecord(benchmark.replayScenario(cluster), cluster);
            int exitCode = ReportPrinter.printReport(spec, record, directory);
            out.println("The run record is in " + directory);
            if (!exit) {
                out.println(formatNextSteps(
                        cluster.getDirectory().root(),
                        scenario.city().sites().getLast().id()));
                cluster.waitUntilExited();
            }
            return exitCode;
        }
    }

    private static String formatNextSteps(Path clusterDirectory, String site) {
        return """

            The city runs until Ctrl-C. In another terminal, try:
              bin/edgebid status --dir %1$s
              bin/edgebid submit my-camera --dir %1$s --site %2$s --kind camera --model detector-s \\
                --accelerator-slots 1 --memory-mib 1024 --uplink-mbps 8 --latency-limit-ms 100 --duration-s 3600
              bin/edgebid offload my-camera --dir %1$s --site %2$s
              bin/edgebid shed 5 --dir %1$s --site %2$s\
            """.formatted(clusterDirectory, site);
    }
}
