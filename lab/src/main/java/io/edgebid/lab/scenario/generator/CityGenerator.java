package io.edgebid.lab.scenario.generator;

import io.edgebid.core.model.SitePolicy;
import io.edgebid.lab.emulation.DiskSpec;
import io.edgebid.lab.scenario.City;
import io.edgebid.lab.scenario.City.CityLink;
import io.edgebid.lab.scenario.City.CitySite;
import io.edgebid.lab.scenario.City.MachineGroup;
import io.edgebid.lab.scenario.generator.GeneratorSettings.ScarceResource;
import io.edgebid.lab.scenario.generator.GeneratorSettings.Topology;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;

/** Lays out sites on a plane whose unit is a millisecond of round trip, and links them. */
final class CityGenerator {
    static final int DEFAULT_SLOTS_PER_MACHINE = 8;

    private static final int MIN_RACK_COUNT = 3;
    private static final DiskSpec SLOW_DISK = new DiskSpec(3.5, 10.0, 400.0);
    private static final double DEFAULT_WIDTH_MS = 54;
    private static final double HOP_MS = 1.5;
    private static final double JITTER_MS = 0.2;
    private static final int NEIGHBOR_COUNT = 5;
    private static final int SITES_PER_DISTRICT = 12;

    private final GeneratorSettings settings;
    private final Random random;
    private final double widthMs;
    private final List<Point> points;
    private final List<Integer> hubs;
    private final Map<List<Integer>, CityLink> linksByPair = new LinkedHashMap<>();

    private record Point(double x, double y) {
        double getDistance(Point other) {
            return StrictMath.hypot(x - other.x, y - other.y);
        }
    }

    private CityGenerator(GeneratorSettings settings, Random random) {
        this.settings = settings;
        this.random = random;
        widthMs = DEFAULT_WIDTH_MS * Math.sqrt(settings.areaScale);
        points = new ArrayList<>();
        int hubCount = Math.ceilDiv(settings.siteCount, SITES_PER_DISTRICT);
        for (int index = 0; index < settings.siteCount; index++) {
            points.add(
                    settings.topology == Topology.CLUSTERED && index >= hubCount
                            ? drawPoint(points.get(index % hubCount), widthMs / 10)
                            : drawPoint(new Point(0, 0), widthMs));
        }
        List<Point> hubPoints = List.copyOf(points.subList(0, hubCount));
        points.sort(Comparator.comparingDouble(points.getFirst()::getDistance));
        hubs = hubPoints.stream().map(points::indexOf).toList();
    }

    /** Returns a city whose first sites, the origins, are near each other. */
    static City generateCity(GeneratorSettings settings, Random random) {
        CityGenerator generator = new CityGenerator(settings, random);
        List<CitySite> sites = IntStream.range(0, settings.siteCount)
                .mapToObj(generator::drawSite)
                .toList();
        IntStream.range(0, settings.siteCount).forEach(generator::linkSite);
        return new City("generated", sites, List.copyOf(generator.linksByPair.values()));
    }

    private Point drawPoint(Point center, double width) {
        return new Point(
                center.x() + width * (random.nextDouble() - 0.5), center.y() + width * (random.nextDouble() - 0.5));
    }

    private CitySite drawSite(int index) {
        int machineCount = settings.emptySite && index == settings.originCount
                ? settings.maxMachineCount
                : random.nextInt(settings.minMachineCount, settings.maxMachineCount + 1);
        int memoryMibPerSlot =
                settings.scaleMemoryMib(settings.scarceResource == ScarceResource.MEMORY ? 10_240 : 20_480);
        List<MachineGroup> groups = new ArrayList<>();
        int slotCount = 0;
        while (machineCount > 0) {
            int count = settings.mixedMachines ? random.nextInt(1, machineCount + 1) : machineCount;
            int slots = settings.mixedMachines
                    ? (settings.slotsPerMachine << random.nextInt(4)) / 4
                    : settings.slotsPerMachine;
            groups.add(new MachineGroup(count, slots, slots * memoryMibPerSlot));
            machineCount -= count;
            slotCount += count * slots;
        }
        int uplinkMbpsPerSlot = settings.scarceResource == ScarceResource.UPLINK ? 4 : random.nextInt(9, 13);
        String district = index < settings.originCount ? "stadium" : "district-" + hubs.indexOf(findNearestHub(index));
        int uplinkMbps = slotCount * uplinkMbpsPerSlot;
        return CitySite.of(formatSiteId(index), district, uplinkMbps, groups)
                .withHardware(
                        splitIntoRacks(groups),
                        settings.slowDiskFraction > 0 && random.nextDouble() < settings.slowDiskFraction
                                ? SLOW_DISK
                                : null,
                        settings.bandwidthFraction == 0 ? null : settings.bandwidthFraction * uplinkMbps)
                .withPolicy(new SitePolicy(
                        settings.highWatermark,
                        settings.lowWatermark,
                        settings.reservedFraction,
                        settings.reservedFraction == null ? null : TaskGenerator.DISTRICT_CAMERA_PRIORITY,
                        null,
                        null,
                        null));
    }

    /** Deals each group's machines out to the racks, and gives them their prefill rate. */
    private List<MachineGroup> splitIntoRacks(List<MachineGroup> groups) {
        int machineCount = groups.stream().mapToInt(MachineGroup::count).sum();
        int rackCount =
                settings.rackSize == 0 ? 1 : Math.max(MIN_RACK_COUNT, Math.ceilDiv(machineCount, settings.rackSize));
        Double prefillTokensPerS = settings.prefillTokensPerS == 0 ? null : settings.prefillTokensPerS;
        List<MachineGroup> racked = new ArrayList<>();
        int dealtCount = 0;
        for (MachineGroup group : groups) {
            for (int index = 0; index < Math.min(rackCount, group.count()); index++) {
                String rack = settings.rackSize == 0 ? null : formatRack((dealtCount + index) % rackCount);
                racked.add(group.copyAs(Math.ceilDiv(group.count() - index, rackCount), rack, prefillTokensPerS));
            }
            dealtCount += group.count();
        }
        return racked;
    }

    static String formatRack(int index) {
        return "rack-" + index;
    }

    private void linkSite(int site) {
        switch (settings.topology) {
            case RING ->
                addLink(site, (site + 1) % points.size(), 3 * widthMs / points.size() * random.nextDouble(0.5, 1.5));
            case STAR -> addDirectLink(site, points.size() / 2);
            case UNIFORM -> IntStream.range(0, site).forEach(other -> addLink(site, other, widthMs));
            case NON_METRIC ->
                IntStream.range(0, site)
                        .forEach(other -> addLink(
                                site,
                                other,
                                HOP_MS + getDistance(site, other) * StrictMath.exp(random.nextGaussian() / 2)));
            case MESH, CLUSTERED -> {
                IntStream.range(0, points.size())
                        .boxed()
                        .sorted(Comparator.comparingDouble(other -> getDistance(site, other)))
                        .limit(NEIGHBOR_COUNT + 1)
                        .forEach(other -> addDirectLink(site, other));
                (hubs.contains(site) ? hubs : List.of(findNearestHub(site))).forEach(hub -> addDirectLink(site, hub));
            }
        }
    }

    private int findNearestHub(int site) {
        return Collections.min(hubs, Comparator.comparingDouble(hub -> getDistance(site, hub)));
    }

    private double getDistance(int site, int other) {
        return points.get(site).getDistance(points.get(other));
    }

    private void addDirectLink(int site, int other) {
        addLink(site, other, HOP_MS + getDistance(site, other));
    }

    private void addLink(int site, int other, double rttMs) {
        if (site != other) {
            linksByPair.putIfAbsent(
                    List.of(Math.min(site, other), Math.max(site, other)),
                    new CityLink(formatSiteId(site), formatSiteId(other), Math.round(rttMs * 10) / 10.0, JITTER_MS));
        }
    }

    static String formatSiteId(int index) {
        return String.format(Locale.ROOT, "site-%03d", index);
    }
}
