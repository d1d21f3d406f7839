package io.edgebid.lab.scenario.generator;

import static io.edgebid.lab.scenario.MachineSelector.Role.ALL;
import static io.edgebid.lab.scenario.MachineSelector.Role.LEADER;

import io.edgebid.lab.scenario.MachineSelector;
import io.edgebid.lab.scenario.WorkloadEvent;
import io.edgebid.lab.scenario.WorkloadEvent.DiskState;
import io.edgebid.lab.scenario.WorkloadEvent.Heal;
import io.edgebid.lab.scenario.WorkloadEvent.Isolate;
import io.edgebid.lab.scenario.WorkloadEvent.Kill;
import io.edgebid.lab.scenario.WorkloadEvent.Partition;
import io.edgebid.lab.scenario.WorkloadEvent.Pause;
import io.edgebid.lab.scenario.WorkloadEvent.Restart;
import io.edgebid.lab.scenario.WorkloadEvent.Resume;
import io.edgebid.lab.scenario.WorkloadEvent.SetLink;
import io.edgebid.lab.scenario.WorkloadEvent.SlowDisk;
import io.edgebid.lab.scenario.WorkloadEvent.SlowProcessor;
import io.edgebid.lab.scenario.generator.GeneratorSettings.Faults;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Adds faults at the peak of the first burst, and repairs each after every lease has lapsed. */
final class FaultGenerator {
    private static final int OUTAGE_MS = 7_000;
    private static final int FAULT_GAP_MS = 100;
    private static final int REGION_LEADER_COUNT = 15;
    private static final int POWER_OUTAGE_MS = 20_000;
    private static final int SITES_PER_FAILED_RACK = 14;
    private static final int SITES_PER_FAILED_HOST = 20;

    private final GeneratorSettings settings;
    private final Random random;
    private final List<Integer> healthySites = new ArrayList<>();
    private final List<WorkloadEvent> events = new ArrayList<>();
    private double atMs;

    private FaultGenerator(GeneratorSettings settings, Random random) {
        this.settings = settings;
        this.random = random;
        atMs = Math.rint(settings.burstMs / 2.0);
    }

    static List<WorkloadEvent> generateFaults(GeneratorSettings settings, Random random) {
        FaultGenerator generator = new FaultGenerator(settings, random);
        if (settings.faults == Faults.REGION) {
            generator.addRegionFaults();
        } else if (settings.faults == Faults.POWER) {
            generator.addPowerFaults();
        } else if (settings.faults != Faults.NONE) {
            generator.addMachineFaults();
        }
        if (settings.faults == Faults.SITE) {
            generator.addSiteFaults();
        }
        return generator.events;
    }

    private void addMachineFaults() {
        for (DiskState disk : DiskState.values()) {
            addCrash(drawSite(disk != DiskState.INTACT), LEADER, disk);
        }
        addPause(drawSite(/* prefersOrigin= */ true), LEADER);
        String site = drawSite(/* prefersOrigin= */ false);
        events.add(new Isolate(atMs, site, LEADER));
        events.add(new Heal(atMs + OUTAGE_MS));
    }

    private void addSiteFaults() {
        addPause(drawSite(/* prefersOrigin= */ true), ALL);
        addHostFaults();
        int nearestHost = Math.min(settings.originCount, settings.siteCount - 1);
        events.add(
                new SetLink(atMs, CityGenerator.formatSiteId(0), CityGenerator.formatSiteId(nearestHost), 100, null));
    }

    private void addRegionFaults() {
        for (int index = 0; index < REGION_LEADER_COUNT; index++) {
            String site = drawSite(/* prefersOrigin= */ index % 5 != 0);
            if (index % 2 == 0) {
                addCrash(site, LEADER, DiskState.INTACT);
            } else {
                addPause(site, LEADER);
            }
        }
        addHostFaults();
        List<String> origin = List.of(drawSite(/* prefersOrigin= */ true));
        List<String> hosts = healthySites.stream()
                .filter(index -> index >= settings.originCount)
                .map(CityGenerator::formatSiteId)
                .toList();
        if (!hosts.isEmpty()) {
            events.add(new Partition(atMs, origin, hosts, /* oneWay= */ false));
            events.add(new Heal(atMs + OUTAGE_MS));
        }
    }

    /** All at one instant, each at another site if there are enough. */
    private void addPowerFaults() {
        double peakMs = atMs;
        events.add(new SlowProcessor(0.0, drawSite(/* prefersOrigin= */ true), LEADER, 0.1, settings.burstMs));
        events.add(new SlowDisk(0.0, drawSite(/* prefersOrigin= */ false), LEADER, 100, settings.burstMs));
        addPowerLoss(peakMs, drawSite(/* prefersOrigin= */ true), LEADER, null);
        for (int index = 0; index < Math.ceilDiv(settings.siteCount, SITES_PER_FAILED_RACK); index++) {
            addPowerLoss(peakMs, drawSite(/* prefersOrigin= */ index % 3 == 0), null, CityGenerator.formatRack(0));
        }
        for (int index = 0; index < Math.ceilDiv(settings.siteCount, SITES_PER_FAILED_HOST); index++) {
            addPowerLoss(peakMs, drawSite(/* prefersOrigin= */ false), ALL, null);
        }
    }

    private void addPowerLoss(double startMs, String site, @Nullable MachineSelector machine, @Nullable String rack) {
        events.add(new Kill(startMs, site, machine, rack));
        events.add(new Restart(startMs + POWER_OUTAGE_MS, site, machine, rack, null));
    }

    private void addHostFaults() {
        addCrash(drawSite(/* prefersOrigin= */ false), ALL, DiskState.INTACT);
        for (boolean oneWay : List.of(false, true)) {
            String site = drawSite(/* prefersOrigin= */ false);
            events.add(new Partition(atMs, List.of(site), null, oneWay));
            events.add(new Heal(atMs + OUTAGE_MS));
        }
    }

    private void addCrash(String site, MachineSelector machine, DiskState disk) {
        events.add(new Kill(atMs, site, machine));
        events.add(new Restart(atMs + OUTAGE_MS, site, machine, disk));
    }

    private void addPause(String site, MachineSelector machine) {
        events.add(new Pause(atMs, site, machine));
        events.add(new Resume(atMs + OUTAGE_MS, site, machine));
    }

    /** Advances to the time of the next fault and returns its site. A site has one fault at a time. */
    private String drawSite(boolean prefersOrigin) {
        atMs += healthySites.isEmpty() && !events.isEmpty() ? 2 * OUTAGE_MS : FAULT_GAP_MS;
        if (healthySites.isEmpty()) {
            // Sites are ordered by their distance from the first origin.
            int siteCount = settings.faults == Faults.REGION
                    ? Math.min(settings.siteCount, 2 * settings.originCount)
                    : settings.siteCount;
            IntStream.range(0, siteCount).forEach(healthySites::add);
            Collections.shuffle(healthySites, random);
        }
        Integer site = healthySites.stream()
                .filter(index -> (index < settings.originCount) == prefersOrigin)
                .findFirst()
                .orElse(healthySites.getFirst());
        healthySites.remove(/* element */ site);
        return CityGenerator.formatSiteId(site);
    }
}
