package io.edgebid.lab.scenario.generator;

import static java.util.Objects.requireNonNullElse;

import io.edgebid.lab.scenario.City;
import io.edgebid.lab.scenario.City.CitySite;
import io.edgebid.lab.scenario.Scenario;
import io.edgebid.lab.scenario.SiteUsage;
import io.edgebid.lab.scenario.WorkloadEvent;
import io.edgebid.lab.scenario.WorkloadEvent.Cancel;
import io.edgebid.lab.scenario.WorkloadEvent.Offload;
import io.edgebid.lab.scenario.WorkloadEvent.Shed;
import io.edgebid.lab.scenario.WorkloadEvent.Submit;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** Generates a city, fills it, and adds bursts of requests from its origins. */
public final class ScenarioGenerator {
    private static final int SHED_TASK_COUNT = 5;
    /** Bursts start this many burst lengths apart. */
    private static final int BURST_PERIOD_FACTOR = 3;

    private final GeneratorSettings settings;
    private final Random random;
    private final City city;
    private final TaskGenerator tasks;
    private final List<WorkloadEvent> events = new ArrayList<>();
    /** By site index, the preloaded tasks that no request names yet. */
    private final List<List<Submit>> movableTasks = new ArrayList<>();

    private record PlannedRequest(Submit task, boolean isOffload) {}

    private ScenarioGenerator(GeneratorSettings settings, long seed) {
        this.settings = settings;
        // Random's first values are similar for similar seeds.
        random = new Random(new SplittableRandom(seed).nextLong());
        city = CityGenerator.generateCity(settings, random);
        tasks = new TaskGenerator(settings, city, random);
    }

    /** The same settings and seed give the same scenario. */
    public static Scenario generateScenario(GeneratorSettings settings, long seed) {
        settings.checkValues();
        ScenarioGenerator generator = new ScenarioGenerator(settings, seed);
        generator.addPreload();
        IntStream.range(0, settings.burstCount).forEach(generator::addBurst);
        generator.addTail();
        generator.events.addAll(FaultGenerator.generateFaults(settings, generator.random));
        return Scenario.of(generator.city, generator.events);
    }

    private void addPreload() {
        double[] capacities = city.toDirectory(City.PROCESS_PER_MACHINE).getSites().stream()
                .mapToDouble(site -> settings.scarceResource.getAmount(site.sumCapacity()))
                .toArray();
        // Origins are full, unless every site is one.
        int firstHost = settings.originCount % settings.siteCount;
        double[] weights = IntStream.range(0, capacities.length)
                .mapToDouble(index -> index < firstHost ? 0 : capacities[index] * random.nextDouble(0.1, 1))
                .toArray();
        double remainingWeight = Arrays.stream(weights).sum();
        double remainingSpare = computePeakDemand() / settings.demandRatio;
        for (int index = 0; index < capacities.length; index++) {
            double spare = settings.emptySite && index == settings.originCount
                    ? capacities[index]
                    : Math.min(capacities[index], remainingSpare * weights[index] / remainingWeight);
            fillSite(
                    city.sites().get(index),
                    Math.min(capacities[index] - spare, capacities[index] * settings.maxPreloadFraction));
            remainingWeight -= weights[index];
            remainingSpare -= spare;
        }
    }

    private double computePeakDemand() {
        double concurrentFraction =
                settings.taskDurationS == null ? 1 : Math.min(1, settings.taskDurationS * 1e3 / settings.burstMs);
        return tasks.computeMeanAmount(settings.scarceResource)
                * settings.requestCount
                / settings.burstCount
                * concurrentFraction;
    }

    private void fillSite(CitySite site, double targetAmount) {
        SiteUsage usage = new SiteUsage(site.toSite(City.PROCESS_PER_MACHINE));
        List<Submit> preload = new ArrayList<>();
        long usedAmount = 0;
        int misfitCount = 0;
        while (usedAmount < Math.round(targetAmount) && misfitCount < 50) {
            Submit task = tasks.drawTask(site.id());
            int machine = usage.findFirstFit(task.getResources());
            if (machine == SiteUsage.NO_MACHINE) {
                misfitCount++;
            } else {
                usage.allocate(machine, task.getResources());
                usedAmount += settings.scarceResource.getAmount(task.getResources());
                preload.add(task);
            }
        }
        events.addAll(preload);
        Collections.shuffle(preload, random);
        movableTasks.add(preload);
    }

    private void addBurst(int burstIndex) {
        int requestCount = (settings.requestCount + burstIndex) / settings.burstCount;
        List<PlannedRequest> requests = IntStream.range(0, requestCount)
                .mapToObj(_ -> drawRequest())
                .sorted(Comparator.comparingDouble(request -> getArrivalRank(request.task())))
                .toList();
        double startMs = (double) burstIndex * BURST_PERIOD_FACTOR * settings.burstMs;
        int[] offsetsMs =
                random.ints(requestCount, 0, settings.burstMs).sorted().toArray();
        Map<String, Integer> shedCountsBySite = new TreeMap<>();
        for (int index = 0; index < requestCount; index++) {
            Submit task = requests.get(index).task();
            double atMs = startMs + offsetsMs[index];
            if (!requests.get(index).isOffload()) {
                double defaultDurationS =
                        settings.burstCount > 1 ? (BURST_PERIOD_FACTOR - 1) * settings.burstMs / 1e3 : task.durationS();
                events.add(
                        tasks.scheduleTask(task, atMs, requireNonNullElse(settings.taskDurationS, defaultDurationS)));
            } else if (random.nextDouble() >= settings.shedFraction) {
                events.add(new Offload(atMs, task.task(), task.site()));
            } else if (shedCountsBySite.merge(task.site(), 1, Integer::sum) == SHED_TASK_COUNT) {
                events.add(new Shed(atMs, task.site(), SHED_TASK_COUNT));
                shedCountsBySite.remove(task.site());
            }
            if (random.nextDouble() < settings.cancelFraction) {
                events.add(new Cancel(atMs + random.nextInt(1, 1_000), task.task(), task.site()));
            }
        }
        shedCountsBySite.forEach(
                (site, taskCount) -> events.add(new Shed(startMs + settings.burstMs, site, taskCount)));
    }

    private void addTail() {
        double burstEndMs = ((settings.burstCount - 1.0) * BURST_PERIOD_FACTOR + 1) * settings.burstMs;
        for (int offsetMs = 1_000; offsetMs <= settings.tailMs; offsetMs += 1_000) {
            String origin =
                    city.sites().get(random.nextInt(settings.originCount)).id();
            events.add(tasks.scheduleTask(tasks.drawTask(origin), burstEndMs + offsetMs, 1));
        }
    }

    private PlannedRequest drawRequest() {
        int submittingCount =
                settings.splitOrigins && settings.originCount > 1 ? Math.ceilDiv(settings.originCount, 10) : 0;
        int candidateCount = settings.originCount - submittingCount;
        int origin = submittingCount
                + (settings.unevenOrigins
                        ? TaskGenerator.drawZipfRank(random, candidateCount) - 1
                        : random.nextInt(candidateCount));
        boolean isOffload = random.nextDouble() < settings.offloadFraction
                && !movableTasks.get(origin).isEmpty();
        if (!isOffload && submittingCount > 0) {
            origin = random.nextInt(submittingCount);
        }
        return new PlannedRequest(
                isOffload
                        ? movableTasks.get(origin).removeLast()
                        : tasks.drawTask(city.sites().get(origin).id()),
                isOffload);
    }

    private double getArrivalRank(Submit task) {
        return switch (settings.arrival) {
            case RANDOM -> 0;
            case LOOSE_FIRST -> -task.latencyLimitMs();
            case TIGHT_FIRST -> task.latencyLimitMs();
            case LARGE_LAST -> task.memoryMib();
        };
    }
}
