package io.edgebid.lab.simulation.random;

import static io.edgebid.lab.simulation.random.Draws.drawElement;
import static io.edgebid.lab.simulation.random.Draws.drawLogUniform;

import io.edgebid.core.model.SitePolicy;
import io.edgebid.core.model.Timing;
import io.edgebid.lab.check.Checker;
import io.edgebid.lab.check.Rule;
import io.edgebid.lab.check.RunIndex;
import io.edgebid.lab.record.RunRecord;
import io.edgebid.lab.scenario.City;
import io.edgebid.lab.scenario.City.CityLink;
import io.edgebid.lab.scenario.City.CitySite;
import io.edgebid.lab.scenario.City.MachineGroup;
import io.edgebid.lab.simulation.Conditions;
import io.edgebid.lab.simulation.MessageTrace;
import io.edgebid.lab.simulation.SimulatedCity;
import io.edgebid.lab.simulation.SimulationSettings;
import io.edgebid.lab.simulation.StateRecorder;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A random run whose tasks have {@code on_origin_unreachable: failover}. It has seeds of its own. */
final class FailoverRun {
    static final long FIRST_SEED = 1_000_000_000;

    /** Covers a restore's reconciliation, a handback, and the backoff of a move that has failed twice. */
    private static final long SETTLING_NANOS = Timing.fromMillis(35_000);

    /** These read a site's ledger by its log indexes, which a site whose disks were rolled back uses twice. */
    private static final Set<Rule> LEDGER_RULES = EnumSet.of(
            Rule.OVERCOMMIT, Rule.INVALID_LEDGER_CHANGE, Rule.EXECUTION_WITHOUT_COMMITMENT, Rule.LEDGER_DIVERGENCE);

    private FailoverRun() {}

    static RandomRun runSeed(long seed, @Nullable Consumer<String> trace) {
        SplittableRandom random = new SplittableRandom(seed);
        City declared = drawCity(random);
        SimulationSettings settings = RandomRun.drawSettings(random);
        SimulatedCity city = new SimulatedCity(declared, settings);
        if (trace != null) {
            city.addListener(new MessageTrace(city.getEvents(), trace));
        }
        city.setConditions(Conditions.createReliable(
                Timing.fromMillis(drawLogUniform(random, 0.03, 1)), Timing.fromMillis(drawLogUniform(random, 0.1, 8))));
        long maxStopNanos = Timing.fromMillis(drawElement(random, List.of(0, 0, 200, 1500)));
        city.listNodes().forEach(node -> node.getProcessModel().setMaxStopNanos(maxStopNanos));
        List<Integer> stateSizes = List.of(0, 100, 100, 4096, 20_000);
        var _ = new StateRecorder(
                city, (spec, _) -> stateSizes.get(Math.floorMod(spec.getId().hashCode(), stateSizes.size())));
        long durationNanos = Timing.fromMillis(drawElement(random, List.of(10_000, 25_000, 45_000)));
        FailoverFaults faults = new FailoverFaults(city, random.split());
        FailoverClients clients = new FailoverClients(city, random.split());
        List<String> failures = new ArrayList<>();
        try {
            city.runUntilReady();
            clients.start(durationNanos);
            city.getEvents().advanceTime(Timing.fromMillis(4000));
            faults.scheduleReplacement(declared.sites().getFirst(), durationNanos);
            faults.runFaults(durationNanos);
            city.getEvents().advanceTime(SETTLING_NANOS);
            failures.addAll(
                    clients.findFailures(new RunIndex(city.createRecord(List.of())), faults.getRestartedSites()));
        } catch (RuntimeException e) {
            failures.add("exception at " + city.getEvents().getNowUs() + " us: " + RandomRun.formatStackTrace(e));
        }
        RunRecord record = city.createRecord(List.of());
        Checker.findViolations(record).stream()
                .filter(violation -> violation.rule().isSafety()
                        && !(faults.hasRolledBack() && LEDGER_RULES.contains(violation.rule())))
                .forEach(violation -> failures.add(violation.toString()));
        return new RandomRun(seed, failures, List.of(), record);
    }

    /** The first one or two sites have witnesses. Each site has room for every task. */
    private static City drawCity(RandomGenerator random) {
        List<String> ids = IntStream.range(0, random.nextInt(4, 7))
                .mapToObj(index -> "s" + index)
                .toList();
        int originCount = random.nextInt(1, 3);
        double maxRttMs = drawLogUniform(random, 5, 80);
        List<CitySite> sites = new ArrayList<>();
        List<CityLink> links = new ArrayList<>();
        for (String id : ids) {
            List<String> others = new ArrayList<>(ids);
            others.remove(id);
            Collections.shuffle(others, random);
            SitePolicy policy =
                    SitePolicy.NONE.withFailoverWitnesses(sites.size() < originCount ? others.subList(0, 3) : null);
            for (CitySite other : sites) {
                links.add(new CityLink(other.id(), id, random.nextDouble(1, maxRttMs), random.nextDouble(2)));
            }
            MachineGroup machines = new MachineGroup(drawElement(random, List.of(3, 3, 3, 4, 6)), 16, 65_536);
            sites.add(CitySite.of(id, null, 10_000, List.of(machines)).withPolicy(policy));
        }
        return new City("failover", sites, links);
    }
}
