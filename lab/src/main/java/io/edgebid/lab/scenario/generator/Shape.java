package io.edgebid.lab.scenario.generator;

import io.edgebid.lab.scenario.generator.GeneratorSettings.Arrival;
import io.edgebid.lab.scenario.generator.GeneratorSettings.ScarceResource;
import io.edgebid.lab.scenario.generator.GeneratorSettings.TaskSizes;

/** Named settings. */
public enum Shape {
    STADIUM,
    SMALL,
    HERDING,
    SURGE,
    NON_METRIC,
    EQUIDISTANT,
    OVERLOAD,
    FRAGMENTED,
    SUSTAINED,
    SINGLE_ORIGIN,
    REPEATED_BURSTS,
    MATCH_NIGHT,
    TIGHT_LIMITS,
    MANY_MODELS,
    WIDE,
    DENSE,
    METRO,
    METRO_SMALL,
    LARGE_STATES,
    LONG_CHATS,
    THIN_UPLINKS;

    public GeneratorSettings createSettings() {
        GeneratorSettings settings = switch (this) {
            case METRO_SMALL -> METRO.createSettings();
            case LARGE_STATES, LONG_CHATS, THIN_UPLINKS -> METRO_SMALL.createSettings();
            default -> new GeneratorSettings();
        };
        switch (this) {
            case STADIUM -> {}
            case SMALL -> {
                settings.siteCount = 6;
                settings.minMachineCount = 6;
                settings.maxMachineCount = 10;
                settings.areaScale = 0.3;
                settings.originCount = 2;
                settings.requestCount = 100;
                settings.burstMs = 2_000;
            }
            case HERDING -> {
                settings.originCount = 40;
                settings.burstMs = 200;
                settings.emptySite = true;
            }
            case SURGE -> {
                settings.siteCount = 14;
                settings.minMachineCount = 28;
                settings.areaScale = 0.5;
                settings.originCount = 3;
                settings.splitOrigins = true;
                settings.requestCount = 800;
                settings.burstMs = 200;
            }
            case NON_METRIC -> {
                settings.topology = GeneratorSettings.Topology.NON_METRIC;
                settings.areaScale = 0.4;
                settings.splitOrigins = true;
            }
            case EQUIDISTANT -> {
                settings.siteCount = 7;
                settings.minMachineCount = 36;
                settings.topology = GeneratorSettings.Topology.UNIFORM;
                // A width of 30 ms.
                settings.areaScale = 0.309;
                settings.minLatencyLimitMs = 50;
                settings.originCount = 2;
                settings.requestCount = 400;
                settings.offloadFraction = 1;
            }
            case OVERLOAD -> settings.demandRatio = 3;
            case FRAGMENTED -> {
                settings.mixedMachines = true;
                settings.scarceResource = ScarceResource.MEMORY;
                settings.arrival = Arrival.LARGE_LAST;
                settings.demandRatio = 0.95;
            }
            case SUSTAINED, SINGLE_ORIGIN -> {
                settings.originCount = this == SUSTAINED ? settings.siteCount : 1;
                settings.requestCount = this == SUSTAINED ? 75_000 : 30_000;
                settings.taskSizes = TaskSizes.SMALL;
                settings.taskDurationS = 1.0;
                settings.offloadFraction = 0;
            }
            case REPEATED_BURSTS -> {
                settings.burstCount = 10;
                settings.requestCount = 30_000;
                settings.offloadFraction = 0;
            }
            case MATCH_NIGHT -> {
                settings.highWatermark = 0.85;
                settings.lowWatermark = 0.7;
                settings.reservedFraction = 0.05;
                settings.maxPreloadFraction = 0.6;
                settings.demandRatio = 0.4;
                settings.mixedPriorities = true;
                settings.districtCameraFraction = 0.15;
                settings.offloadFraction = 0;
                settings.taskDurationS = 20.0;
                // Covers the default cooldown of 30 s, and then the returns at their default rate.
                settings.tailMs = 40_000;
            }
            case TIGHT_LIMITS -> {
                settings.districtCameraFraction = 0.3;
                settings.offloadFraction = 0;
            }
            case MANY_MODELS -> settings.modelVariantCount = 10;
            case WIDE, DENSE -> {
                settings.siteCount = 1_200;
                settings.originCount = 200;
                settings.requestCount = 30_000;
                settings.areaScale = this == WIDE ? 10 : 1;
            }
            case METRO -> {
                settings.slotsPerMachine = 80;
                settings.requestCount = 30_000;
                settings.unevenOrigins = true;
                settings.offloadFraction = 0.75;
                settings.rackSize = 8;
                settings.prefillTokensPerS = 16_000;
                settings.bandwidthFraction = 0.25;
                settings.slowDiskFraction = 0.5;
                settings.stateScale = 1;
                settings.contextScale = 1;
            }
            case METRO_SMALL -> {
                settings.siteCount = 14;
                settings.minMachineCount = 6;
                settings.maxMachineCount = 12;
                settings.areaScale = 0.5;
                settings.originCount = 3;
                settings.requestCount = 2_000;
                settings.burstMs = 2_000;
                settings.demandRatio = 0.5;
            }
            case LARGE_STATES -> settings.stateScale = 8;
            case LONG_CHATS -> settings.contextScale = 8;
            case THIN_UPLINKS -> settings.bandwidthFraction = 0.025;
        }
        return settings;
    }
}
