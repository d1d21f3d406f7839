package io.edgebid.cli.lab;

import io.edgebid.api.ExitCodes;
import io.edgebid.cli.output.OutputOptions;
import io.edgebid.lab.bench.OutputDirectory;
import io.edgebid.lab.plugin.Baseline;
import io.edgebid.lab.profile.ReportFiles;
import io.edgebid.lab.record.RunDirectory;
import io.edgebid.lab.record.RunRecord;
import io.edgebid.lab.replay.ReplayTiming;
import io.edgebid.lab.scenario.Scenario;
import io.edgebid.lab.simulation.SimulatedReplay;
import io.edgebid.lab.simulation.SimulationSettings;
import io.edgebid.lab.simulation.random.RandomRun;
import io.edgebid.lab.simulation.random.SeedRange;
import io.edgebid.node.server.LogConfigurator;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.ParseResult;
import picocli.CommandLine.Spec;

@Command(
        name = "simulate",
        description = "Runs the production nodes on virtual time, with a scenario or random cities and faults.",
        footer = {
            "%nExamples:",
            "  edgebid simulate scenarios/stadium --output runs/stadium",
            "  edgebid simulate scenarios/now --burst 3000 --output runs/plan",
            "  edgebid simulate --random --seeds 1..10000",
            "  edgebid simulate --random --seeds 42 --output runs/seed-42 --trace seed-42.log"
        })
@SuppressWarnings("NullAway.Init")
public final class SimulateCommand implements Callable<Integer> {
    private static final Set<String> RANDOM_OPTIONS =
            Set.of("--random", "--seeds", "--output", "--trace", "--overwrite", "--json");
    private static final int PROGRESS_SEED_COUNT = 5000;

    @Spec
    CommandSpec spec;

    @Parameters(arity = "0..1", paramLabel = "SCENARIO_DIR", description = "Holds city.json and workload.jsonl.")
    @Nullable
    Path scenarioDirectory;

    @Option(names = "--output", paramLabel = "DIR", description = "For the run record: a new or empty directory.")
    @Nullable
    Path outputDirectory;

    @Option(names = "--trace", paramLabel = "FILE", description = "Write every frame, request and fault as text.")
    @Nullable
    Path traceFile;

    @Option(
            names = "--seed",
            paramLabel = "N",
            defaultValue = "1",
            description = "Determines the scenario's delays, clocks and random choices (default: 1).")
    long seed;

    @Option(
            names = "--processes-per-site",
            paramLabel = "N",
            defaultValue = "all",
            converter = ProcessCountConverter.class,
            description = "At least 3, or 'all' for one per machine (the default).")
    int processesPerSite;

    @Mixin
    TimingOptions timingOptions;

    @Mixin
    NegotiationOptions negotiationOptions;

    @Mixin
    OverlayOptions overlayOptions;

    @Mixin
    CacheOption cacheOption;

    @Option(names = "--random", description = "Derive the city, the workload and the faults from each seed.")
    boolean random;

    @Option(
            names = "--seeds",
            paramLabel = "FIRST..LAST",
            defaultValue = "1..1000",
            description = "The seeds for --random, or one seed (default: 1..1000).")
    String seeds;

    @Mixin
    OverwriteOption overwrite;

    @Mixin
    OutputOptions outputOptions;

    private final Map<Long, List<String>> failuresBySeed = new TreeMap<>();
    private long runCount;

    /** The result of {@code --random}. {@code runCountsBySituation} is empty for a single seed. */
    record SeedSummary(long seedCount, Map<Long, List<String>> failuresBySeed, Map<String, Long> runCountsBySituation) {
        String formatText() {
            StringBuilder text =
                    new StringBuilder(runCountsBySituation.isEmpty() ? "" : "Runs that reached each situation:\n");
            runCountsBySituation.forEach((name, count) -> text.append("%10d %s%n".formatted(count, name)));
            return text + "%d of %d seeds failed.".formatted(failuresBySeed.size(), seedCount);
        }
    }

    @Override
    public Integer call() throws IOException {
        // The nodes' logs have no virtual time, and a node's fatal error is reported as a failure of the run.
        System.setProperty(LogConfigurator.DEFAULT_LEVEL_PROPERTY, "off");
        return random ? simulateSeeds() : simulateScenario();
    }

    private int simulateScenario() throws IOException {
        if (scenarioDirectory == null
                || outputDirectory == null
                || spec.commandLine().getParseResult().hasMatchedOption("--seeds")) {
            throw new ParameterException(
                    spec.commandLine(), "give either SCENARIO_DIR and --output, or --random with optional --seeds");
        }
        Scenario scenario = cacheOption.applyTo(overlayOptions.readScenario(scenarioDirectory, seed));
        SimulationSettings settings =
                new SimulationSettings(seed, processesPerSite, Baseline.createPolicy(negotiationOptions.toOverrides()));
        ReplayTiming timing = timingOptions.toTiming();
        RunRecord record = runSimulation(trace -> SimulatedReplay.simulateScenario(scenario, timing, settings, trace));
        new RunDirectory(outputDirectory).writeRecord(record);
        return ReportPrinter.printReport(outputOptions, record, outputDirectory, overlayOptions::formatReport);
    }

    private int simulateSeeds() throws IOException {
        ParseResult arguments = spec.commandLine().getParseResult();
        if (scenarioDirectory != null
                || !arguments.matchedOptions().stream()
                        .allMatch(option -> RANDOM_OPTIONS.contains(option.longestName()))) {
            throw new ParameterException(
                    spec.commandLine(), "--random takes only --seeds, --output, --trace, --overwrite and --json");
        }
        SeedRange range = SeedRange.parseRange(seeds);
        Map<String, Long> runCounts = Map.of();
        if (range.countSeeds() == 1) {
            simulateSeed(range.first());
        } else if (outputDirectory == null && traceFile == null) {
            runCounts = range.simulateAll(this::printRun);
        } else {
            throw new ParameterException(
                    spec.commandLine(), "--output and --trace need --seeds with one seed, got " + seeds);
        }
        outputOptions.printResult(new SeedSummary(runCount, failuresBySeed, runCounts), SeedSummary::formatText);
        return failuresBySeed.isEmpty() ? ExitCodes.SUCCESS : ExitCodes.FAILURE;
    }

    private void simulateSeed(long randomSeed) throws IOException {
        RandomRun run = runSimulation(trace -> RandomRun.simulateSeed(randomSeed, trace));
        printRun(run);
        if (outputDirectory != null && run.record() != null) {
            RunDirectory directory = new RunDirectory(outputDirectory);
            directory.writeRecord(run.record());
            // The record lacks some of the seed's faults, so only the run knows which violations they explain.
            ReportFiles.write(
                            run.record(),
                            outputDirectory,
                            violation -> run.failures().contains(violation.toString()))
                    .listDescriptions()
                    .forEach(outputOptions::printProgress);
        }
    }

    private void printRun(RandomRun run) {
        runCount++;
        if (!run.failures().isEmpty()) {
            failuresBySeed.put(run.seed(), run.failures());
            PrintWriter out = outputOptions.getTextWriter();
            run.failures().forEach(failure -> out.printf("seed %d: %s%n", run.seed(), failure));
            out.printf(
                    "  reproduce: edgebid simulate --random --seeds %1$d --output runs/seed-%1$d --trace seed-%1$d.log%n",
                    run.seed());
        }
        if (runCount % PROGRESS_SEED_COUNT == 0) {
            outputOptions.printProgress("%d seeds done, %d failed".formatted(runCount, failuresBySeed.size()));
        }
    }

    /** Checks both outputs before it changes either, so that a refusal costs no file. */
    private <T> T runSimulation(Function<@Nullable Consumer<String>, T> simulation) throws IOException {
        // A pipe, a terminal or an empty file has nothing to lose.
        if (traceFile != null && !overwrite.enabled && Files.isRegularFile(traceFile) && Files.size(traceFile) > 0) {
            throw new IllegalArgumentException(traceFile + " already exists; choose another file, or pass --overwrite");
        }
        OutputDirectory output =
                outputDirectory == null ? null : new OutputDirectory(outputDirectory, overwrite.enabled);
        if (output != null) {
            output.reserve();
        }
        try (PrintWriter writer = traceFile == null ? null : new PrintWriter(Files.newBufferedWriter(traceFile))) {
            if (output != null) {
                output.prepare();
            }
            T result = simulation.apply(writer == null ? null : writer::println);
            if (writer != null && writer.checkError()) {
                throw new IOException("cannot write " + traceFile);
            }
            return result;
        }
    }
}
