package io.edgebid.lab.bench;

import io.edgebid.api.TaskKind;
import io.edgebid.lab.scenario.City;
import io.edgebid.lab.scenario.Scenario;
import io.edgebid.lab.scenario.WorkloadEvent;
import java.util.ArrayList;
import java.util.List;

/** The workload of the AOT training run: two of three sites take turns as origin, so one leader plays every role. */
final class TrainingScenario {
    private static final List<String> SITES = List.of("a", "b", "c");
    private static final int TASKS_PER_ORIGIN = 32;
    /** Lets the first origin stop shedding, so that it bids for the second. */
    private static final double TURN_INTERVAL_MS = 2_500;

    private TrainingScenario() {}

    static Scenario create() {
        List<City.CitySite> sites = SITES.stream()
                .map(id -> City.CitySite.of(id, id, 1_000, List.of(new City.MachineGroup(6, 8, 65_536))))
                .toList();
        City city = new City(
                "training", sites, List.of(new City.CityLink("a", "b", 4, 1.0), new City.CityLink("b", "c", 4, 1.0)));
        List<WorkloadEvent> events = new ArrayList<>();
        addTurn(events, "a", 0);
        addTurn(events, "b", TURN_INTERVAL_MS);
        return Scenario.of(city, events);
    }

    private static void addTurn(List<WorkloadEvent> events, String site, double startMs) {
        for (int index = 0; index < TASKS_PER_ORIGIN; index++) {
            TaskKind kind = index % 2 == 0 ? TaskKind.CAMERA : TaskKind.CHAT;
            // Tasks complete before the run ends.
            events.add(new WorkloadEvent.Submit(
                    null, site + index, site, kind, "model", 1, 1_024, 4, 50, 8, null, 1, null, null, null));
            if (index < TASKS_PER_ORIGIN / 2) {
                events.add(new WorkloadEvent.Offload(startMs + 20 * index, site + index, site));
            }
        }
        events.add(new WorkloadEvent.Shed(startMs + 400, site, 4));
        events.add(new WorkloadEvent.Cancel(startMs + 500, site + 0, site));
        events.add(new WorkloadEvent.Submit(
                startMs + 500,
                site + "-oversized",
                site,
                TaskKind.CHAT,
                "model",
                9,
                1_024,
                4,
                50,
                8,
                null,
                null,
                null,
                null,
                null));
    }
}
