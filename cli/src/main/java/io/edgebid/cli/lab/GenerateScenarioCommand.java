package io.edgebid.cli.lab;

import static java.util.Objects.requireNonNullElse;

import io.edgebid.api.ExitCodes;
import io.edgebid.cli.output.OutputOptions;
import io.edgebid.lab.scenario.Scenario;
import io.edgebid.lab.scenario.generator.GeneratorSettings;
import io.edgebid.lab.scenario.generator.ScenarioGenerator;
import io.edgebid.lab.scenario.generator.Shape;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "generate",
        description = "Writes a scenario. Options override the values of its shape.",
        sortOptions = false,
        footer = "%nExample:%n  edgebid scenario generate --shape herding --sites 30 --output scenarios/herding")
final class GenerateScenarioCommand implements Callable<Integer> {

    @Option(
            names = "--output",
            paramLabel = "DIR",
            required = true,
            description = "Directory for the scenario's files.")
    Path outputDirectory;

    @Option(names = "--gzip", description = "Compress the workload.")
    boolean compressed;

    @Option(names = "--seed", paramLabel = "N", description = "Random seed (default: 1).")
    long seed = 1;

    @Option(
            names = "--shape",
            paramLabel = "NAME",
            description = "stadium (default), small, herding, surge, non_metric,"
                    + " equidistant, overload, fragmented, sustained, single_origin,"
                    + " repeated_bursts, match_night, tight_limits, many_models, wide, dense,"
                    + " metro, metro_small, large_states, long_chats or thin_uplinks.")
    Shape shape = Shape.STADIUM;

    @Option(
            names = "--sites",
            paramLabel = "N",
            description = "Number of sites. Origins and requests scale with it unless given.")
    @Nullable
    Integer siteCount;

    @Option(names = "--min-machines", paramLabel = "N", description = "Fewest machines at a site.")
    @Nullable
    Integer minMachineCount;

    @Option(names = "--max-machines", paramLabel = "N", description = "Most machines at a site.")
    @Nullable
    Integer maxMachineCount;

    @Option(
            names = "--topology",
            paramLabel = "NAME",
            description = "mesh, ring, star, clustered, non_metric or uniform.")
    GeneratorSettings.@Nullable Topology topology;

    @Option(names = "--area-scale", paramLabel = "X", description = "Area as a multiple of the default.")
    @Nullable
    Double areaScale;

    @Option(names = "--scarce", paramLabel = "NAME", description = "slots, memory or uplink.")
    GeneratorSettings.@Nullable ScarceResource scarceResource;

    @Option(names = "--mixed-machines", description = "Machines of a quarter to twice the slots.")
    @Nullable
    Boolean mixedMachines;

    @Option(names = "--slots-per-machine", paramLabel = "N", description = "Slots of a machine, from 8 to 400.")
    @Nullable
    Integer slotsPerMachine;

    @Option(names = "--rack-size", paramLabel = "N", description = "Most machines in a rack; 0 for no racks.")
    @Nullable
    Integer rackSize;

    @Option(
            names = "--prefill-tokens-per-s",
            paramLabel = "X",
            description = "A machine's shared prefill rate; 0 for none.")
    @Nullable
    Double prefillTokensPerS;

    @Option(
            names = "--bandwidth-fraction",
            paramLabel = "X",
            description = "A site's bandwidth divided by its uplink; 0 for no limit.")
    @Nullable
    Double bandwidthFraction;

    @Option(
            names = "--slow-disk-fraction",
            paramLabel = "X",
            description = "Fraction of sites whose syncs take 3.5 ms.")
    @Nullable
    Double slowDiskFraction;

    @Option(
            names = "--state-scale",
            paramLabel = "X",
            description = "Multiplies the cameras' large states; 0 for no states.")
    @Nullable
    Double stateScale;

    @Option(names = "--context-scale", paramLabel = "X", description = "Multiplies the chats' contexts; 0 for none.")
    @Nullable
    Double contextScale;

    @Option(names = "--task-sizes", paramLabel = "NAME", description = "small, mixed or large.")
    GeneratorSettings.@Nullable TaskSizes taskSizes;

    @Option(
            names = "--model-variants",
            paramLabel = "N",
            description = "Models of each of the five task types, of very uneven popularity.")
    @Nullable
    Integer modelVariantCount;

    @Option(names = "--empty-site", description = "Leave one large site beside the origins empty.")
    @Nullable
    Boolean emptySite;

    @Option(names = "--high-watermark", paramLabel = "X", description = "Utilization above which every site sheds.")
    @Nullable
    Double highWatermark;

    @Option(names = "--low-watermark", paramLabel = "X", description = "Utilization that a site sheds down to.")
    @Nullable
    Double lowWatermark;

    @Option(names = "--reserved-fraction", paramLabel = "X", description = "Capacity reserved for priority 9.")
    @Nullable
    Double reservedFraction;

    @Option(names = "--origins", paramLabel = "N", description = "Number of sites that send requests.")
    @Nullable
    Integer originCount;

    @Option(
            names = "--split-origins",
            description = "Submit only at a tenth of the origins, and offload only from the others.")
    @Nullable
    Boolean splitOrigins;

    @Option(names = "--uneven-origins", description = "The k-th origin sends with a weight of 1 / k.")
    @Nullable
    Boolean unevenOrigins;

    @Option(names = "--requests", paramLabel = "N", description = "Number of requests in all bursts.")
    @Nullable
    Integer requestCount;

    @Option(names = "--demand", paramLabel = "X", description = "A burst's demand divided by the spare capacity.")
    @Nullable
    Double demandRatio;

    @Option(names = "--arrival", paramLabel = "NAME", description = "random, loose_first, tight_first or large_last.")
    GeneratorSettings.@Nullable Arrival arrival;

    @Option(names = "--burst-ms", paramLabel = "MS", description = "Length of a burst.")
    @Nullable
    Integer burstMs;

    @Option(names = "--bursts", paramLabel = "N", description = "Number of bursts.")
    @Nullable
    Integer burstCount;

    @Option(names = "--duration-s", paramLabel = "S", description = "Running time of timed submissions.")
    @Nullable
    Double taskDurationS;

    @Option(
            names = "--offload-fraction",
            paramLabel = "X",
            description = "Fraction of requests that move a running task.")
    @Nullable
    Double offloadFraction;

    @Option(names = "--shed-fraction", paramLabel = "X", description = "Fraction of those moves that are sheds.")
    @Nullable
    Double shedFraction;

    @Option(names = "--cancel-fraction", paramLabel = "X", description = "Fraction of requests followed by a cancel.")
    @Nullable
    Double cancelFraction;

    @Option(names = "--faults", paramLabel = "NAME", description = "none, machine, site, region or power.")
    GeneratorSettings.@Nullable Faults faults;

    @Mixin
    OutputOptions outputOptions;

    record Summary(String output, int siteCount, int preloadedTaskCount, int timedEventCount) {
        String formatText() {
            return "Wrote %s: %d sites, %d preloaded tasks, %d timed events"
                    .formatted(output, siteCount, preloadedTaskCount, timedEventCount);
        }
    }

    @Override
    public Integer call() {
        Scenario scenario = ScenarioGenerator.generateScenario(createSettings(), seed);
        scenario.write(outputDirectory, compressed);
        Summary summary = new Summary(
                outputDirectory.toString(),
                scenario.city().sites().size(),
                scenario.preload().size(),
                scenario.timedEvents().size());
        outputOptions.printResult(summary, Summary::formatText);
        return ExitCodes.SUCCESS;
    }

    private GeneratorSettings createSettings() {
        GeneratorSettings settings = shape.createSettings();
        if (siteCount != null) {
            settings.scaleToSiteCount(siteCount);
        }
        settings.minMachineCount = requireNonNullElse(minMachineCount, settings.minMachineCount);
        settings.maxMachineCount = requireNonNullElse(maxMachineCount, settings.maxMachineCount);
        settings.topology = requireNonNullElse(topology, settings.topology);
        settings.areaScale = requireNonNullElse(areaScale, settings.areaScale);
        settings.scarceResource = requireNonNullElse(scarceResource, settings.scarceResource);
        settings.mixedMachines = requireNonNullElse(mixedMachines, settings.mixedMachines);
        settings.slotsPerMachine = requireNonNullElse(slotsPerMachine, settings.slotsPerMachine);
        settings.rackSize = requireNonNullElse(rackSize, settings.rackSize);
        settings.prefillTokensPerS = requireNonNullElse(prefillTokensPerS, settings.prefillTokensPerS);
        settings.bandwidthFraction = requireNonNullElse(bandwidthFraction, settings.bandwidthFraction);
        settings.slowDiskFraction = requireNonNullElse(slowDiskFraction, settings.slowDiskFraction);
        settings.stateScale = requireNonNullElse(stateScale, settings.stateScale);
        settings.contextScale = requireNonNullElse(contextScale, settings.contextScale);
        settings.unevenOrigins = requireNonNullElse(unevenOrigins, settings.unevenOrigins);
        settings.taskSizes = requireNonNullElse(taskSizes, settings.taskSizes);
        settings.modelVariantCount = requireNonNullElse(modelVariantCount, settings.modelVariantCount);
        settings.emptySite = requireNonNullElse(emptySite, settings.emptySite);
        settings.splitOrigins = requireNonNullElse(splitOrigins, settings.splitOrigins);
        settings.highWatermark = highWatermark != null ? highWatermark : settings.highWatermark;
        settings.lowWatermark = lowWatermark != null ? lowWatermark : settings.lowWatermark;
        settings.reservedFraction = reservedFraction != null ? reservedFraction : settings.reservedFraction;
        settings.originCount = requireNonNullElse(originCount, settings.originCount);
        settings.requestCount = requireNonNullElse(requestCount, settings.requestCount);
        settings.demandRatio = requireNonNullElse(demandRatio, settings.demandRatio);
        settings.arrival = requireNonNullElse(arrival, settings.arrival);
        settings.burstMs = requireNonNullElse(burstMs, settings.burstMs);
        settings.burstCount = requireNonNullElse(burstCount, settings.burstCount);
        settings.taskDurationS = taskDurationS != null ? taskDurationS : settings.taskDurationS;
        settings.offloadFraction = requireNonNullElse(offloadFraction, settings.offloadFraction);
        settings.shedFraction = requireNonNullElse(shedFraction, settings.shedFraction);
        settings.cancelFraction = requireNonNullElse(cancelFraction, settings.cancelFraction);
        settings.faults = requireNonNullElse(faults, settings.faults);
        return settings;
    }
}
