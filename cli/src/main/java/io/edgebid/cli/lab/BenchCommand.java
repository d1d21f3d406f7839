package io.edgebid.cli.lab;

import io.edgebid.api.ExitCodes;
import io.edgebid.cli.output.OutputOptions;
import io.edgebid.lab.bench.Benchmark;
import io.edgebid.lab.bench.OutputDirectory;
import io.edgebid.lab.cluster.ClusterManifest;
import io.edgebid.lab.record.RunRecord;
import io.edgebid.lab.scenario.Scenario;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
        name = "bench",
        description = "Replays a scenario on real nodes, writes the run record and checks it.",
        footer = "%nExample:%n  edgebid bench scenarios/stadium --output runs/stadium")
public final class BenchCommand implements Callable<Integer> {
    @Spec
    CommandSpec spec;

    @Parameters(paramLabel = "SCENARIO_DIR", description = "Holds city.json and workload.jsonl.")
    Path scenarioDirectory;

    @Option(
            names = "--output",
            required = true,
            paramLabel = "DIR",
            description = "For the run record: a new or empty directory.")
    Path output;

    @Option(
            names = "--cluster",
            paramLabel = "DIR",
            description =
                    "Drive the running city in DIR/cluster.json instead of starting one; then run 'edgebid assemble', unless --supervised.")
    @Nullable
    Path clusterDirectory;

    @Option(
            names = "--supervised",
            description =
                    "Each host of --cluster runs 'edgebid cluster supervise': apply every kind of fault, then stop the nodes, and fetch and check their records.")
    boolean supervised;

    @Mixin
    CacheOption cacheOption;

    @Mixin
    TimingOptions timingOptions;

    @Mixin
    ClusterOptions clusterOptions;

    @Mixin
    LaunchOptions launchOptions;

    @Mixin
    OverwriteOption overwrite;

    @Mixin
    OutputOptions outputOptions;

    @Override
    public Integer call() throws IOException, InterruptedException {
        if (supervised && clusterDirectory == null) {
            throw new IllegalArgumentException("--supervised requires --cluster");
        }
        Scenario scenario = cacheOption.applyTo(Scenario.read(scenarioDirectory));
        Benchmark benchmark = new Benchmark(
                scenario,
                timingOptions.toTiming(),
                new OutputDirectory(output, overwrite.enabled),
                outputOptions::printProgress,
                /* connectsAhead= */ !clusterOptions.apiTls);
        if (clusterDirectory == null) {
            RunRecord record = benchmark.runOnNewCluster(
                    launchOptions.createLauncher(outputOptions), clusterOptions.createSpec(scenario.city()));
            return ReportPrinter.printBenchmark(outputOptions, record, output);
        }
        rejectNodeOptions();
        if (supervised) {
            RunRecord record = benchmark.runOnSupervisedHosts(ClusterManifest.read(clusterDirectory));
            return ReportPrinter.printBenchmark(outputOptions, record, output);
        }
        benchmark.runOnExistingCluster(ClusterManifest.read(clusterDirectory));
        outputOptions.printResult(
                Map.of("output", output.toString(), "checked", false),
                _ -> "Not checked yet. Copy each host's record directory here, then run 'edgebid assemble " + output
                        + " RECORD_DIR...'");
        return ExitCodes.SUCCESS;
    }

    private void rejectNodeOptions() {
        for (var option : spec.commandLine().getParseResult().matchedOptions()) {
            if (!Set.of(
                            "--output",
                            "--overwrite",
                            "--cluster",
                            "--supervised",
                            "--api-tls",
                            "--preload-s",
                            "--idle-s",
                            "--ready-timeout-s",
                            "--json")
                    .contains(option.longestName())) {
                throw new IllegalArgumentException(
                        option.longestName() + " cannot change the running nodes of --cluster");
            }
        }
    }
}
