package io.edgebid.lab.simulation.random;

import static io.edgebid.lab.simulation.random.Draws.drawElement;
import static io.edgebid.lab.simulation.random.Draws.drawLogUniform;
import static java.util.Objects.requireNonNull;

import io.edgebid.api.OnOriginUnreachable;
import io.edgebid.api.TaskKind;
import io.edgebid.core.model.Device;
import io.edgebid.core.model.SitePolicy;
import io.edgebid.lab.scenario.City;
import io.edgebid.lab.scenario.City.CityLink;
import io.edgebid.lab.scenario.City.CitySite;
import io.edgebid.lab.scenario.City.MachineGroup;
import io.edgebid.lab.scenario.Scenario;
import io.edgebid.lab.scenario.SiteUsage;
import io.edgebid.lab.scenario.WorkloadEvent;
import io.edgebid.lab.scenario.WorkloadEvent.Submit;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Generates a city of 2 to 6 small sites, and requests that contend for its capacity and for the same tasks. */
final class RandomScenario {
    static final int MAX_COOLDOWN_S = 4;

    private final RandomGenerator random;
    private final boolean hasDevices;
    /** Each is on in only some runs, so that the others keep contending for the whole capacity. */
    private final Set<Feature> features = EnumSet.noneOf(Feature.class);

    private final List<WorkloadEvent> events = new ArrayList<>();
    private final List<CitySite> sites = new ArrayList<>();
    private final List<Submit> tasks = new ArrayList<>();

    private enum Feature {
        WATERMARKS,
        RESERVES,
        HOSTING_CAPS,
        DISTRICTS,
        DRAINS,
        RECALLS,
        ORIGIN_LEASES,
        LARGE_SITES
    }

    private RandomScenario(RandomGenerator random, boolean hasDevices) {
        this.hasDevices = hasDevices;
        this.random = random;
        for (Feature feature : Feature.values()) {
            if (random.nextInt(5) < 2) {
                features.add(feature);
            }
        }
    }

    /** The last event is a {@code heal} at {@code durationMs}. */
    static Scenario generateScenario(RandomGenerator random, double durationMs, boolean hasDevices) {
        RandomScenario generator = new RandomScenario(random, hasDevices);
        City city = generator.generateCity();
        city.sites().forEach(generator::addPreload);
        generator.addRequests(durationMs);
        generator.events.add(new WorkloadEvent.Heal(durationMs));
        return Scenario.of(city, generator.events);
    }

    /** Gives each site, and half of the tasks, a timeout that is shorter than many cuts, so that extended leases both survive and end. */
    static Scenario addDisconnectTimeouts(Scenario scenario, RandomGenerator random) {
        City city = scenario.city();
        List<CitySite> sites = city.sites().stream()
                .map(site -> site.withPolicy(
                        site.toPolicy().withDisconnectTimeouts(drawElement(random, List.of(2.0, 3.0, 5.0)), 8.0)))
                .toList();
        List<WorkloadEvent> events = scenario.listEvents().stream()
                .map(event -> event instanceof Submit submit && random.nextBoolean()
                        ? submit.withDisconnectTimeout(drawElement(random, List.of(5.0, 8.0)))
                        : event)
                .toList();
        return Scenario.of(new City(city.name(), sites, city.links()), events);
    }

    /** Returns {@code site} with new capacities, each of which may be higher or lower. */
    static CitySite redrawCapacity(RandomGenerator random, CitySite site, boolean hasDevices) {
        CitySite resized = drawSite(
                random, site.id(), site.district(), site.listGroupsByMachine().size(), hasDevices);
        return RandomHardware.copyHardware(site, resized).withPolicy(site.toPolicy());
    }

    private static CitySite drawSite(
            RandomGenerator random, String id, @Nullable String district, int machineCount, boolean hasDevices) {
        MachineGroup machines = new MachineGroup(machineCount, random.nextInt(1, 5), 1024 * random.nextInt(2, 9));
        if (hasDevices && random.nextInt(4) > 0) {
            List<Device> devices = drawDevices(random);
            machines = new MachineGroup(machineCount, Device.sumSlots(devices), machines.memoryMib(), devices);
        }
        return CitySite.of(id, district, drawElement(random, List.of(60, 150, 1000)), List.of(machines));
    }

    /** Two lists of one site share some ids, which may differ in position and size. */
    private static List<Device> drawDevices(RandomGenerator random) {
        int firstId = random.nextInt(2);
        return IntStream.range(firstId, firstId + random.nextInt(1, 4))
                .mapToObj(id -> new Device("gpu-" + id, drawElement(random, List.of(1, 2, 2, 3))))
                .toList();
    }

    private City generateCity() {
        List<CityLink> links = new ArrayList<>();
        int siteCount = random.nextInt(2, 7);
        for (int index = 0; index < siteCount; index++) {
            String id = Character.toString('a' + index);
            for (CitySite other : sites) {
                double rttMs = Math.rint(drawLogUniform(random, 2, 120));
                links.add(new CityLink(other.id(), id, rttMs, rttMs * random.nextInt(3) / 8));
            }
            sites.add(drawSite(
                            random,
                            id,
                            "district-" + random.nextInt(3),
                            drawFeature(Feature.LARGE_SITES, 0.5) ? random.nextInt(5, 8) : random.nextInt(3, 6),
                            hasDevices)
                    .withPolicy(drawPolicy()));
        }
        return new City("random", sites, links);
    }

    private String drawDistrict() {
        return requireNonNull(drawElement(random, sites).district());
    }

    private boolean drawFeature(Feature feature, double probability) {
        return features.contains(feature) && random.nextDouble() < probability;
    }

    private SitePolicy drawPolicy() {
        Double highWatermark = drawFeature(Feature.WATERMARKS, 0.75) ? random.nextInt(3, 11) / 10.0 : null;
        boolean hasReserve = drawFeature(Feature.RESERVES, 0.5);
        return new SitePolicy(
                        highWatermark,
                        highWatermark != null && random.nextInt(4) > 0
                                ? highWatermark * (random.nextInt(3, 11) / 10.0)
                                : null,
                        hasReserve ? random.nextInt(1, 7) / 10.0 : null,
                        hasReserve ? random.nextInt(1, 10) : null,
                        drawFeature(Feature.HOSTING_CAPS, 0.5) ? random.nextInt(7) / 10.0 : null,
                        (double) random.nextInt(1, MAX_COOLDOWN_S + 1),
                        drawElement(random, List.of(2.0, 10.0, 100.0)))
                .withOnOriginUnreachable(
                        drawFeature(Feature.ORIGIN_LEASES, 0.5) ? SitePolicy.OnOriginUnreachable.RETURN : null)
                .withOriginLimits(
                        drawFeature(Feature.HOSTING_CAPS, 0.1) ? List.of("a", "b") : null,
                        drawFeature(Feature.HOSTING_CAPS, 0.3)
                                ? Map.of(SitePolicy.ANY_ORIGIN, random.nextInt(1, 5) / 10.0)
                                : null);
    }

    private void addPreload(CitySite site) {
        SiteUsage usage = new SiteUsage(site.toSite(City.PROCESS_PER_MACHINE));
        for (int remainingCount = random.nextInt(8); remainingCount > 0; remainingCount--) {
            Submit task = generateTask(null, site);
            int machine = usage.findFirstFit(task.getResources());
            if (machine != SiteUsage.NO_MACHINE) {
                usage.preload(machine, task.getResources());
                addTask(task);
            }
        }
    }

    private void addRequests(double durationMs) {
        // Few origins overflow sooner.
        List<CitySite> origins = sites.subList(0, random.nextInt(sites.size()) + 1);
        double meanGapMs = durationMs / random.nextInt(8, 50);
        Submit task = null;
        for (double atMs = 0; atMs < durationMs; atMs += drawGapMs(meanGapMs)) {
            if (drawFeature(Feature.DRAINS, 0.08)) {
                addDrain(drawElement(random, sites), atMs, durationMs);
            }
            CitySite origin = drawElement(random, origins);
            double choice = random.nextDouble();
            if (choice < 0.3 || tasks.isEmpty()) {
                task = generateTask(atMs, origin);
                addTask(task);
                continue;
            }
            // Repeating the previous task makes requests race, and moves tasks that are already away.
            task = task != null && random.nextInt(3) == 0 ? task : drawElement(random, tasks);
            if (choice < 0.78) {
                events.add(
                        drawFeature(Feature.RECALLS, 0.3)
                                ? new WorkloadEvent.Recall(atMs, task.task(), task.site())
                                : new WorkloadEvent.Offload(atMs, task.task(), task.site()));
            } else if (choice < 0.88) {
                events.add(new WorkloadEvent.Shed(atMs, origin.id(), random.nextInt(1, 5)));
            } else {
                events.add(new WorkloadEvent.Cancel(atMs, task.task(), task.site()));
            }
        }
    }

    private void addDrain(CitySite site, double atMs, double durationMs) {
        Integer machine =
                random.nextBoolean() ? random.nextInt(site.machines().getFirst().count()) : null;
        events.add(new WorkloadEvent.Drain(atMs, site.id(), machine));
        double endMs = atMs + drawLogUniform(random, 10, 20_000);
        if (endMs < durationMs) {
            events.add(new WorkloadEvent.Undrain(endMs, site.id(), machine));
        }
    }

    /** Half of the requests arrive while the previous one may still be open. */
    private double drawGapMs(double meanGapMs) {
        return random.nextBoolean() ? drawLogUniform(random, 0.1, 300) : random.nextDouble(4 * meanGapMs);
    }

    private Submit generateTask(@Nullable Double atMs, CitySite origin) {
        // A timed task may exclude its own origin.
        String firstDistrict = atMs == null ? requireNonNull(origin.district()) : drawDistrict();
        return new Submit(
                atMs,
                "task-" + tasks.size(),
                origin.id(),
                random.nextBoolean() ? TaskKind.CAMERA : TaskKind.CHAT,
                "model-" + random.nextInt(2),
                drawElement(random, hasDevices ? List.of(1, 1, 2, 3) : List.of(1, 1, 1, 2)),
                512 * random.nextInt(1, 5),
                5 * random.nextInt(4),
                drawElement(random, List.of(15, 50, 200, 200)),
                random.nextInt(4) == 0 ? drawLogUniform(random, 0.05, 8) : 3600,
                random.nextInt(10),
                drawElement(random, List.of(0, 0, 0, 5, 20)),
                drawFeature(Feature.DISTRICTS, 0.5)
                        ? Stream.of(firstDistrict, drawDistrict()).distinct().toList()
                        : null,
                null,
                drawFeature(Feature.ORIGIN_LEASES, 0.7)
                        ? drawElement(random, List.of(OnOriginUnreachable.CONTINUE, OnOriginUnreachable.RETURN))
                        : null);
    }

    private void addTask(Submit task) {
        tasks.add(task);
        events.add(task);
    }
}
