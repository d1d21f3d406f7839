package io.edgebid.lab.scenario.generator;

import static io.edgebid.api.ApiLimits.checkDecimalRange;
import static io.edgebid.api.ApiLimits.checkRange;

import io.edgebid.core.model.Directory;
import io.edgebid.core.model.Resources;
import io.edgebid.core.model.Site;
import org.jspecify.annotations.Nullable;

/** What to generate. The defaults are {@link Shape#STADIUM}; set fields to vary it. */
public final class GeneratorSettings {
    private static final int MAX_REQUEST_COUNT = 5_000_000;
    private static final int MAX_CITY_SLOT_COUNT = 4_000_000;

    public int siteCount = 120;
    public int minMachineCount = 8;
    public int maxMachineCount = 40;
    /** With more than the default, each slot and each task has less memory in proportion. */
    public int slotsPerMachine = CityGenerator.DEFAULT_SLOTS_PER_MACHINE;
    /** The most machines in a rack, of which a site has at least three; 0 for no racks. */
    public int rackSize;
    /** 0 if the restores on a machine do not compete. */
    public double prefillTokensPerS;
    /** Each site's bandwidth as a fraction of its uplink; 0 for no limit. */
    public double bandwidthFraction;
    /** The fraction of sites whose disks are SATA drives without a write cache. */
    public double slowDiskFraction;
    /** Multiplies the size of the cameras' large states; 0 for no states. */
    public double stateScale;
    /** Multiplies the length of the chats' contexts; 0 for no declared contexts. */
    public double contextScale;

    public Topology topology = Topology.MESH;
    /** The city's area as a multiple of the default. More sites on the same area make it denser. */
    public double areaScale = 1;

    public ScarceResource scarceResource = ScarceResource.SLOTS;
    public boolean mixedMachines;
    public TaskSizes taskSizes = TaskSizes.MIXED;
    /** The models of each task type. The k-th is drawn with a weight of 1 / k. */
    public int modelVariantCount = 1;

    /** Leaves out the chats, whose models load for up to 83 s. */
    public boolean camerasOnly;
    /** Lower latency limits are raised to this one. */
    public int minLatencyLimitMs;

    /** Adds one empty site of the largest size beside the origins, which attracts every manager. */
    public boolean emptySite;

    /** No site is preloaded beyond this fraction of its scarce resource. */
    public double maxPreloadFraction = 1;

    /** The policy of every site; null values are left out of the city. */
    public @Nullable Double highWatermark;

    public @Nullable Double lowWatermark;
    public @Nullable Double reservedFraction;

    /** Ranks district cameras above other cameras, and those above chat sessions. */
    public boolean mixedPriorities;

    /** The fraction of submitted cameras that are district cameras, whose latency limit reaches only origins. */
    public double districtCameraFraction;

    public int originCount = 20;
    /** The k-th origin sends requests with a weight of 1 / k, instead of equally many. */
    public boolean unevenOrigins;
    /** With several origins, sends all submissions to a tenth of them, which offload nothing. They stay full, so every request is negotiated. */
    public boolean splitOrigins;

    public int requestCount = 3_000;
    /** One burst's demand for the scarce resource, divided by the city's spare amount. */
    public double demandRatio = 0.75;

    public Arrival arrival = Arrival.RANDOM;
    public int burstMs = 10_000;
    /** With several bursts, each submitted task completes before the same point of the next burst. */
    public int burstCount = 1;
    /** The running time of timed submissions; null for long-lived tasks. */
    public @Nullable Double taskDurationS;

    /** The fraction of requests that move a preloaded task, while the origin has any left. */
    public double offloadFraction = 0.57;
    /** The fraction of those moves that are sheds. */
    public double shedFraction;
    /** The fraction of requests whose task is cancelled afterwards. */
    public double cancelFraction;

    /** Prolongs the run by this time after the last burst, with one short submission a second. */
    public int tailMs;

    public Faults faults = Faults.NONE;

    /** How sites are linked. */
    public enum Topology {
        /** Each site links to its nearest neighbors and to a backbone. */
        MESH,
        RING,
        STAR,
        /** Dense districts that are far apart. */
        CLUSTERED,
        /** Every pair has its own link, and a detour is often shorter. */
        NON_METRIC,
        /** Every pair has its own link, whose round trip is the city's width. */
        UNIFORM
    }

    /** The resource that runs out first. */
    public enum ScarceResource {
        SLOTS,
        MEMORY,
        UPLINK;

        long getAmount(Resources resources) {
            return switch (this) {
                case SLOTS -> resources.acceleratorSlots();
                case MEMORY -> resources.memoryMib();
                case UPLINK -> resources.uplinkMbps();
            };
        }
    }

    /** Small tasks take one slot, large ones several. */
    public enum TaskSizes {
        SMALL,
        MIXED,
        LARGE
    }

    /** The order of requests within a burst. */
    public enum Arrival {
        RANDOM,
        LOOSE_FIRST,
        TIGHT_FIRST,
        LARGE_LAST
    }

    /** What fails at the peak of the first burst. */
    public enum Faults {
        NONE,
        MACHINE,
        /** Includes {@link #MACHINE}. */
        SITE,
        /** Fifteen leaders, a host site and three partitions, among the origins and their nearest hosts. */
        REGION,
        /** A leader, and racks and hosts in proportion to the city, lose power for 20 s. Two other leaders are slow. */
        POWER
    }

    /** Sets the number of sites, and keeps the origins and requests per site. */
    public void scaleToSiteCount(int count) {
        originCount = (int) Math.ceilDiv((long) originCount * count, siteCount);
        requestCount = (int) Math.ceilDiv((long) requestCount * count, siteCount);
        siteCount = count;
    }

    int scaleMemoryMib(int memoryMib) {
        return memoryMib * CityGenerator.DEFAULT_SLOTS_PER_MACHINE / slotsPerMachine;
    }

    void checkValues() {
        boolean linksEveryPair = topology == Topology.NON_METRIC || topology == Topology.UNIFORM;
        checkRange("site count", siteCount, 2, linksEveryPair ? 1_500 : Directory.MAX_SITE_COUNT);
        checkRange("slots per machine", slotsPerMachine, CityGenerator.DEFAULT_SLOTS_PER_MACHINE, 400);
        checkRange("rack size", rackSize, 0, Site.MAX_MACHINE_COUNT);
        checkDecimalRange("bandwidth fraction", bandwidthFraction, 0, 100);
        checkDecimalRange("slow disk fraction", slowDiskFraction, 0, 1);
        checkDecimalRange("state scale", stateScale, 0, 64);
        checkDecimalRange("context scale", contextScale, 0, 64);
        if (faults == Faults.POWER && rackSize == 0) {
            throw new IllegalArgumentException("power faults need a rack size above 0");
        }
        checkRange("origin count", originCount, 1, siteCount);
        checkRange(
                "maximum machine count",
                maxMachineCount,
                1,
                Math.min(Site.MAX_MACHINE_COUNT, MAX_CITY_SLOT_COUNT / slotsPerMachine / siteCount));
        checkRange("minimum machine count", minMachineCount, 1, maxMachineCount);
        checkRange("model variant count", modelVariantCount, 1, 1_000);
        checkRange("request count", requestCount, 1, MAX_REQUEST_COUNT);
        checkRange("burst length in ms", burstMs, 1, 3_600_000);
        checkRange("burst count", burstCount, 1, requestCount);
        checkDecimalRange("area scale", areaScale, 0.001, 1_000);
        checkDecimalRange("demand ratio", demandRatio, 0.001, 1_000);
        checkDecimalRange("offload fraction", offloadFraction, 0, 1);
        checkDecimalRange("shed fraction", shedFraction, 0, 1);
        checkDecimalRange("cancel fraction", cancelFraction, 0, 1);
        checkDecimalRange("maximum preload fraction", maxPreloadFraction, 0, 1);
        checkDecimalRange("district camera fraction", districtCameraFraction, 0, 1);
        checkRange("tail length in ms", tailMs, 0, 3_600_000);
    }
}
