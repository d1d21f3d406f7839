package io.edgebid.lab.planning;

import io.edgebid.api.PeerListing;
import io.edgebid.api.SiteStatus;
import io.edgebid.api.TaskIds;
import io.edgebid.api.TaskState;
import io.edgebid.api.TaskStatus;
import io.edgebid.lab.scenario.City;
import io.edgebid.lab.scenario.City.CityLink;
import io.edgebid.lab.scenario.Scenario;
import io.edgebid.lab.scenario.SiteUsage;
import io.edgebid.lab.scenario.WorkloadEvent.Location;
import io.edgebid.lab.scenario.WorkloadEvent.Submit;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Turns the snapshots of a city's sites into a scenario whose preload is the tasks that run now. */
public final class CityExport {
    private final Map<String, SiteUsage> usageBySite;
    private final Set<String> taskIds = new HashSet<>();

    private CityExport(City city) {
        usageBySite = SiteUsage.createForCity(city);
    }

    public static Scenario createScenario(List<SiteSnapshot> snapshots) {
        City city = new City(
                "exported", snapshots.stream().map(SiteSnapshot::toCitySite).toList(), listLinks(snapshots));
        List<Submit> tasks = snapshots.stream()
                .flatMap(snapshot -> snapshot.tasks().stream()
                        .filter(task -> task.state() == TaskState.RUNNING || task.state() == TaskState.PENDING)
                        .map(task -> toSubmit(snapshot.status(), task)))
                // In this order, no task finds that a site has only its priority reserve left.
                .sorted(Comparator.comparingInt(Submit::getPriority))
                .toList();
        return Scenario.of(
                city, tasks.stream().map(new CityExport(city)::registerTask).toList());
    }

    /** A pair's round trip is the mean of what its two sites measured. */
    private static List<CityLink> listLinks(List<SiteSnapshot> snapshots) {
        Set<String> siteIds =
                snapshots.stream().map(snapshot -> snapshot.status().id()).collect(Collectors.toSet());
        Map<List<String>, Double> rttMsByPair = new LinkedHashMap<>();
        for (SiteSnapshot snapshot : snapshots) {
            for (PeerListing.Peer peer : snapshot.peers().peers()) {
                Double rttMs = peer.rttMs();
                if (rttMs != null && siteIds.contains(peer.site())) {
                    rttMsByPair.merge(
                            Stream.of(snapshot.status().id(), peer.site())
                                    .sorted()
                                    .toList(),
                            rttMs,
                            (first, second) -> Math.round(50 * (first + second)) / 100.0);
                }
            }
        }
        return rttMsByPair.entrySet().stream()
                .map(entry ->
                        new CityLink(entry.getKey().getFirst(), entry.getKey().getLast(), entry.getValue(), null))
                .toList();
    }

    private static Submit toSubmit(SiteStatus origin, TaskStatus task) {
        String host = task.site();
        Integer machine = task.machine();
        return new Submit(
                null,
                task.id(),
                origin.id(),
                Objects.requireNonNull(task.kind(), "a task has a kind that only a later release can export"),
                task.model(),
                task.acceleratorSlots(),
                task.memoryMib(),
                task.uplinkMbps(),
                task.latencyLimitMs(),
                task.durationS(),
                task.priority(),
                task.forwardingMbps(),
                task.allowedDistricts(),
                host == null || machine == null ? null : new Location(host, machine),
                task.onOriginUnreachable() == origin.onOriginUnreachable() ? null : task.onOriginUnreachable());
    }

    /**
     * Makes the task's id valid, and unique in the city. A task whose machine has no room for it, as when the sites were read
     * during a move, becomes a submission at the start of the run, and so does a pending one.
     */
    private Submit registerTask(Submit task) {
        String id = TaskIds.isSafeInPath(task.task()) ? task.task() : "renamed:" + taskIds.size();
        for (int number = taskIds.size(); !taskIds.add(id); number++) {
            id = "duplicate:" + number;
        }
        Location location = task.location();
        SiteUsage usage = location == null ? null : usageBySite.get(location.site());
        if (location == null || usage == null || !usage.hasRoom(location.machine(), task.getResources())) {
            return task.copyAs(id, 0.0, null);
        }
        usage.allocate(location.machine(), task.getResources());
        return task.copyAs(id, null, location);
    }
}
