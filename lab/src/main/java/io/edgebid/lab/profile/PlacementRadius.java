package io.edgebid.lab.profile;

import static java.util.Objects.requireNonNull;

import io.edgebid.lab.check.Reservation;
import io.edgebid.lab.check.RunIndex;
import io.edgebid.lab.report.CandidateSites;
import io.edgebid.lab.report.PlacementRequest;
import io.edgebid.lab.scenario.WorkloadEvent.Submit;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Finds the round trip within which 99% of the requested slots fit, of those that fit anywhere. Tasks are divisible, a site's
 * machines are pooled, and only slots count, which favors the scheduler. Against that, a task that ends frees no slot,
 * and an offload frees its slots only for submissions to its origin.
 */
final class PlacementRadius {
    private static final double SLOT_SHARE = 0.99;

    /** Requests with the same candidate sites. */
    private record RequestClass(
            String origin,
            boolean isOffload,
            double latencyLimitMs,
            @Nullable List<String> allowedDistricts) {}

    private record Placement(SlotFlow.Vertex demand, SlotFlow.Vertex site) {}

    private PlacementRadius() {}

    /** Returns whole milliseconds, rounded down. */
    static long computeRadiusMs(RunIndex run, List<PlacementRequest> requests, long startUs) {
        SlotFlow flow = new SlotFlow();
        NavigableMap<Long, Long> slotsByRadiusMs = new TreeMap<>();
        groupPlacements(run, requests, startUs, flow).forEach((radiusMs, placements) -> {
            placements.forEach(placement -> flow.allowPlacement(placement.demand(), placement.site()));
            slotsByRadiusMs.put(radiusMs, flow.computeFlow());
        });
        double requiredSlots = SLOT_SHARE * flow.computeFlow();
        return slotsByRadiusMs.entrySet().stream()
                .filter(entry -> entry.getValue() >= requiredSlots)
                .map(Map.Entry::getKey)
                .findFirst()
                .orElse(0L);
    }

    private static Map<Long, List<Placement>> groupPlacements(
            RunIndex run, List<PlacementRequest> requests, long startUs, SlotFlow flow) {
        Map<String, Long> freeSlots = countFreeSlots(run, startUs);
        Map<String, Long> freedSlots = new HashMap<>();
        Map<RequestClass, List<PlacementRequest>> classes = new LinkedHashMap<>();
        for (PlacementRequest request : requests) {
            Submit task = request.task();
            if (task != null) {
                var key = new RequestClass(
                        task.site(), request.isOffload(), task.latencyLimitMs(), task.allowedDistricts());
                classes.computeIfAbsent(key, _ -> new ArrayList<>()).add(request);
                freedSlots.merge(task.site(), request.isOffload() ? (long) task.acceleratorSlots() : 0, Long::sum);
            }
        }
        Map<String, SlotFlow.Vertex> sites = new HashMap<>();
        freeSlots.forEach((site, slotCount) -> sites.put(site, flow.addSite(slotCount)));
        // A site does not bid while it sheds, so what its offloads free serves only its own submissions.
        Map<String, SlotFlow.Vertex> freedByOrigin = new HashMap<>();
        freedSlots.forEach((site, slotCount) -> freedByOrigin.put(site, flow.addSite(slotCount)));
        CandidateSites candidates = new CandidateSites(run, PlacementRequest.findSheddingSites(requests));
        Map<Long, List<Placement>> placementsByRadiusMs = new TreeMap<>();
        classes.forEach((key, members) -> {
            SlotFlow.Vertex demand = flow.addDemand(members.stream()
                    .mapToLong(member -> requireNonNull(member.task()).acceleratorSlots())
                    .sum());
            if (!key.isOffload()) {
                flow.allowPlacement(demand, requireNonNull(freedByOrigin.get(key.origin())));
            }
            PlacementRequest first = members.getFirst();
            candidates
                    .streamSites(first, requireNonNull(first.task()), /* farthestFirst= */ false)
                    .forEach(site -> placementsByRadiusMs
                            .computeIfAbsent(
                                    (long) run.getRoundTrips().getMeanMs(key.origin(), site, startUs),
                                    _ -> new ArrayList<>())
                            .add(new Placement(demand, requireNonNull(sites.get(site)))));
        });
        return placementsByRadiusMs;
    }

    private static Map<String, Long> countFreeSlots(RunIndex run, long timeUs) {
        Map<String, Long> freeSlots = new HashMap<>();
        run.getDirectory()
                .getSites()
                .forEach(site -> freeSlots.put(site.id(), site.sumCapacity().acceleratorSlots()));
        run.getTasks().forEach(task -> {
            for (Reservation reservation : task.reservations()) {
                if (reservation.getStartUs() < timeUs && reservation.getEndUs() >= timeUs) {
                    freeSlots.merge(reservation.site(), -reservation.line().acceleratorSlots(), Long::sum);
                }
            }
        });
        return freeSlots;
    }
}
