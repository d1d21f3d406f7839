package io.edgebid.lab.simulation.random;

import static io.edgebid.lab.simulation.random.Draws.drawElement;
import static io.edgebid.lab.simulation.random.Draws.drawLogUniform;

import io.edgebid.api.TaskKind;
import io.edgebid.lab.scenario.City;
import io.edgebid.lab.scenario.City.CityLink;
import io.edgebid.lab.scenario.City.CitySite;
import io.edgebid.lab.scenario.City.MachineGroup;
import io.edgebid.lab.scenario.Scenario;
import io.edgebid.lab.scenario.SiteUsage;
import io.edgebid.lab.scenario.WorkloadEvent;
import io.edgebid.lab.scenario.WorkloadEvent.Submit;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Generates a city of 2 to 6 small sites, and requests that contend for its capacity and for the same tasks. */
final class RandomScenario {
    private final RandomGenerator random;
    private final List<WorkloadEvent> events = new ArrayList<>();
    private final List<Submit> tasks = new ArrayList<>();

    private RandomScenario(RandomGenerator random) {
        this.random = random;
    }

    /** The last event is a {@code heal} at {@code durationMs}. */
    static Scenario generateScenario(RandomGenerator random, double durationMs) {
        RandomScenario generator = new RandomScenario(random);
        City city = generator.generateCity();
        city.sites().forEach(generator::addPreload);
        generator.addRequests(city.sites(), durationMs);
        generator.events.add(new WorkloadEvent.Heal(durationMs));
        return Scenario.of(city, generator.events);
    }

    private City generateCity() {
        List<CitySite> sites = new ArrayList<>();
        List<CityLink> links = new ArrayList<>();
        int siteCount = random.nextInt(2, 7);
        for (int index = 0; index < siteCount; index++) {
            String id = Character.toString('a' + index);
            for (CitySite other : sites) {
                double rttMs = Math.rint(drawLogUniform(random, 2, 120));
                links.add(new CityLink(other.id(), id, rttMs, rttMs * random.nextInt(3) / 8));
            }
            MachineGroup machines =
                    new MachineGroup(random.nextInt(3, 6), random.nextInt(1, 5), 1024 * random.nextInt(2, 9));
            sites.add(CitySite.of(
                    id,
                    "district-" + random.nextInt(3),
                    drawElement(random, List.of(60, 150, 1000)),
                    List.of(machines)));
        }
        return new City("random", sites, links);
    }

    private void addPreload(CitySite site) {
        SiteUsage usage = new SiteUsage(site);
        for (int remainingCount = random.nextInt(8); remainingCount > 0; remainingCount--) {
            Submit task = generateTask(null, site.id());
            int machine = usage.findFirstFit(task.getResources());
            if (machine != SiteUsage.NO_MACHINE) {
                usage.allocate(machine, task.getResources());
                addTask(task);
            }
        }
    }

    private void addRequests(List<CitySite> sites, double durationMs) {
        // Few origins overflow sooner.
        List<CitySite> origins = sites.subList(0, random.nextInt(sites.size()) + 1);
        double meanGapMs = durationMs / random.nextInt(8, 50);
        Submit task = null;
        for (double atMs = 0; atMs < durationMs; atMs += drawGapMs(meanGapMs)) {
            String origin = drawElement(random, origins).id();
            double choice = random.nextDouble();
            if (choice < 0.3 || tasks.isEmpty()) {
                task = generateTask(atMs, origin);
                addTask(task);
                continue;
            }
            // Repeating the previous task makes requests race, and moves tasks that are already away.
            task = task != null && random.nextInt(3) == 0 ? task : drawElement(random, tasks);
            if (choice < 0.78) {
                events.add(new WorkloadEvent.Offload(atMs, task.task(), task.site()));
            } else if (choice < 0.88) {
                events.add(new WorkloadEvent.Shed(atMs, origin, random.nextInt(1, 5)));
            } else {
                events.add(new WorkloadEvent.Cancel(atMs, task.task(), task.site()));
            }
        }
    }

    /** Half of the requests arrive while the previous one may still be open. */
    private double drawGapMs(double meanGapMs) {
        return random.nextBoolean() ? drawLogUniform(random, 0.1, 300) : random.nextDouble(4 * meanGapMs);
    }

    private Submit generateTask(@Nullable Double atMs, String origin) {
        return new Submit(
                atMs,
                "task-" + tasks.size(),
                origin,
                random.nextBoolean() ? TaskKind.CAMERA : TaskKind.CHAT,
                "model-" + random.nextInt(2),
                drawElement(random, List.of(1, 1, 1, 2)),
                512 * random.nextInt(1, 5),
                5 * random.nextInt(4),
                drawElement(random, List.of(15, 50, 200, 200)),
                random.nextInt(4) == 0 ? drawLogUniform(random, 0.05, 8) : 3600,
                random.nextInt(10),
                drawElement(random, List.of(0, 0, 0, 5, 20)));
    }

    private void addTask(Submit task) {
        tasks.add(task);
        events.add(task);
    }
}
