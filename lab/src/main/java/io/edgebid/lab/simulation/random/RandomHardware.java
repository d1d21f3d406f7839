package io.edgebid.lab.simulation.random;

import static io.edgebid.lab.simulation.random.Draws.drawElement;
import static io.edgebid.lab.simulation.random.Draws.drawLogUniform;

import io.edgebid.api.TaskKind;
import io.edgebid.core.model.Checkpoints;
import io.edgebid.lab.emulation.DiskSpec;
import io.edgebid.lab.scenario.City;
import io.edgebid.lab.scenario.City.CitySite;
import io.edgebid.lab.scenario.City.MachineGroup;
import io.edgebid.lab.scenario.Scenario;
import io.edgebid.lab.scenario.WorkloadEvent;
import io.edgebid.lab.scenario.WorkloadEvent.Submit;
import io.edgebid.node.executor.DeclaredWork;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/** Adds racks, disks, bandwidth and prefill rates to a random scenario's sites, and states and contexts to its tasks. */
record RandomHardware(RandomGenerator random) {
    /** The largest is rare, since it is slow to simulate. */
    private static final List<Integer> STATE_SIZES =
            List.of(0, 30, 300, 2048, 4096, 4097, 4097, 20_000, 20_000, 70_000, 140_000, Checkpoints.MAX_STATE_BYTES);

    Scenario extendScenario(Scenario scenario) {
        City city = scenario.city();
        List<CitySite> sites = city.sites().stream().map(this::extendSite).toList();
        return Scenario.of(
                new City(city.name(), sites, city.links()),
                scenario.listEvents().stream().map(this::extendEvent).toList());
    }

    /** Returns {@code resized} with the racks, rates and disk of {@code site}, which has as many machines. */
    static CitySite copyHardware(CitySite site, CitySite resized) {
        MachineGroup capacity = resized.machines().getFirst();
        List<MachineGroup> groups = site.machines().stream()
                .map(group -> capacity.copyAs(group.count(), group.rack(), group.prefillTokensPerS()))
                .toList();
        return resized.withHardware(groups, site.disk(), site.bandwidthMbps());
    }

    private CitySite extendSite(CitySite site) {
        MachineGroup machines = site.machines().getFirst();
        int rackCount = random.nextInt(1, 5);
        // A site survives any rack only if they are about equal.
        boolean balanced = rackCount > 2 && random.nextBoolean();
        Double prefillTokensPerS = random.nextBoolean() ? Math.rint(drawLogUniform(random, 2000, 30_000)) : null;
        List<MachineGroup> groups = IntStream.range(0, machines.count())
                .mapToObj(index -> machines.copyAs(
                        1, "rack-" + (balanced ? index % rackCount : random.nextInt(rackCount)), prefillTokensPerS))
                .toList();
        double syncMs = drawLogUniform(random, 0.5, 8);
        DiskSpec disk = new DiskSpec(syncMs, syncMs * random.nextDouble(1, 4), drawLogUniform(random, 50, 1000));
        return site.withHardware(
                groups,
                random.nextBoolean() ? disk : null,
                random.nextInt(4) > 0 ? drawLogUniform(random, 100, 10_000) : null);
    }

    private WorkloadEvent extendEvent(WorkloadEvent event) {
        if (!(event instanceof Submit submit)) {
            return event;
        }
        int stateBytes = drawElement(random, STATE_SIZES);
        return submit.withWork(new DeclaredWork(
                stateBytes,
                (int) (stateBytes * drawElement(random, List.of(0.0, 0.02, 0.02, 0.3, 2.0))),
                submit.kind() == TaskKind.CHAT ? drawElement(random, List.of(0, 100, 1000, 4000)) : 0));
    }
}
