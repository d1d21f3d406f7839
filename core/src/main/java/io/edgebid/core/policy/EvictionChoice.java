package io.edgebid.core.policy;

import io.edgebid.core.leader.LeaderContext;
import io.edgebid.core.model.Cutovers;
import io.edgebid.core.model.Models;
import io.edgebid.core.model.Resources;
import io.edgebid.core.model.Timing;
import io.edgebid.core.negotiation.Quotas;
import io.edgebid.core.peer.Peer;
import io.edgebid.core.peer.PeerTable;
import io.edgebid.core.proto.MoveCause;
import io.edgebid.core.proto.Reservation;
import io.edgebid.core.proto.TaskSpec;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;

/** Chooses which tasks leave a site. An instance serves one decision, since it caches what the load reports say. */
final class EvictionChoice {
    /** Estimates how long a task's preparation takes, at a site that has loaded its model if {@code warm}. */
    @FunctionalInterface
    interface Cost {
        /** For moves that do not wait for their winners. */
        Cost IGNORED = (_, _) -> 0;

        long estimatePreparationNanos(Reservation reservation, boolean warm);
    }

    /**
     * @param slow its winner would miss the default deadline
     * @param restoreSeconds rounded down, so that small costs leave the choice to the latency limit
     */
    private record Ranked(
            Reservation reservation,
            boolean lacksDestination,
            boolean slow,
            boolean cold,
            double freedResources,
            long restoreSeconds) {}

    /** The fields of a spec that decide its nearest destination. */
    private record Shape(Resources resources, int priority, List<String> allowedDistricts) {}

    /**
     * Tasks with a destination, then those that can be ready in time, the lowest priority, a warm destination, the most relief
     * for the least work, and the most sites to choose from.
     */
    private static final Comparator<Ranked> ORDER = Comparator.comparing(Ranked::lacksDestination)
            .thenComparing(Ranked::slow)
            .thenComparingInt(ranked -> ranked.reservation().getSpec().getPriority())
            .thenComparing(Ranked::cold)
            .thenComparingDouble(ranked -> -ranked.freedResources() / (1 + ranked.restoreSeconds()))
            .thenComparingLong(Ranked::restoreSeconds)
            .thenComparingDouble(ranked -> -ranked.reservation().getSpec().getLatencyLimitMs());

    private final LeaderContext context;
    private final PeerTable peers;
    private final List<Reservation> leaving;
    private final Cost cost;
    private final Map<Shape, Optional<Peer>> nearestDestinationsByShape = new HashMap<>();
    /** For each model, the farthest site that each total of warm room needs. */
    private final Map<String, NavigableMap<Long, Peer>> warmSitesByModel = new HashMap<>();

    /** The candidates, sorted at their first use. */
    private List<Peer> nearestFirst = List.of();

    EvictionChoice(LeaderContext context, PeerTable peers, List<Reservation> leaving, Cost cost) {
        this.cost = cost;
        this.context = context;
        this.peers = peers;
        this.leaving = leaving;
    }

    /** Orders the candidates by how well each relieves {@code excess}. Size beyond the excess counts for nothing. */
    List<Reservation> rank(List<Reservation> candidates, Resources excess) {
        List<Ranked> ranking = candidates.stream()
                .map(candidate -> new Ranked(
                        candidate,
                        !hasDestination(candidate.getSpec()),
                        /* slow= */ false,
                        /* cold= */ true,
                        FreedResources.estimateShare(context, candidate)
                                .min(excess)
                                .sumShares(excess),
                        (long) Timing.toSeconds(cost.estimatePreparationNanos(candidate, /* warm= */ true))))
                .sorted(ORDER)
                .toList();
        // The best candidates of a model use up its warm room.
        Map<String, Long> warmCountsByModel = new HashMap<>();
        List<Ranked> reranked = new ArrayList<>();
        for (Ranked ranked : ranking) {
            TaskSpec spec = ranked.reservation().getSpec();
            boolean warm = hasWarmDestination(spec, warmCountsByModel.getOrDefault(spec.getModel(), 0L));
            warmCountsByModel.merge(spec.getModel(), warm ? 1L : 0L, Long::sum);
            reranked.add(new Ranked(
                    ranked.reservation(),
                    ranked.lacksDestination(),
                    Cutovers.isSlow(cost.estimatePreparationNanos(ranked.reservation(), warm)),
                    !warm,
                    ranked.freedResources(),
                    ranked.restoreSeconds()));
        }
        return reranked.stream().sorted(ORDER).map(Ranked::reservation).toList();
    }

    /** Returns the best further candidates that, with {@code earlier}, relieve {@code excess} or as much of it as they can. */
    List<Reservation> choose(List<Reservation> candidates, Resources excess, List<Reservation> earlier) {
        List<Reservation> chosen = new ArrayList<>();
        FreedResources freed = sumFreedResources(earlier);
        for (Reservation candidate : rank(candidates, excess.getExcessOver(freed.getTotal()))) {
            Resources remaining = excess.getExcessOver(freed.getTotal());
            if (!FreedResources.estimateShare(context, candidate).min(remaining).isZero()) {
                chosen.add(candidate);
                freed.add(candidate);
            }
        }
        // A large task or a whole server that was needed anyway can make smaller tasks before it unnecessary.
        Resources relief = freed.getTotal().min(excess);
        for (int index = chosen.size() - 1; index >= 0; index--) {
            freed.remove(chosen.get(index));
            if (relief.fitsIn(freed.getTotal())) {
                chosen.remove(index);
            } else {
                freed.add(chosen.get(index));
            }
        }
        return chosen;
    }

    FreedResources sumFreedResources(List<Reservation> chosen) {
        return new FreedResources(context, leaving).addAll(chosen);
    }

    /** Returns whether a site within the limit reports room. For a foreign task, this site's round trips are a guess. */
    boolean hasDestination(TaskSpec spec) {
        Shape shape = new Shape(Resources.of(spec), spec.getPriority(), spec.getAllowedDistrictsList());
        return nearestDestinationsByShape
                .computeIfAbsent(shape, _ -> findNearestDestination(spec))
                .filter(peer -> peer.isWithinLimit(Timing.fromLatencyLimit(spec.getLatencyLimitMs())))
                .isPresent();
    }

    /**
     * Returns false if the load reports show that this site's own tasks among {@code chosen} cannot all leave: some of them
     * outnumber the room for the smallest, within the loosest of their limits. A guest's origin may know other sites.
     */
    boolean hasRoomForAll(List<Reservation> chosen) {
        List<TaskSpec> specs = chosen.stream()
                .filter(reservation -> context.isLocal(reservation.getOrigin()))
                .map(Reservation::getSpec)
                .toList();
        return specs.stream().allMatch(spec -> {
            Resources size = Resources.of(spec);
            long competitorCount = specs.stream()
                    .filter(other ->
                            size.fitsIn(Resources.of(other)) && other.getLatencyLimitMs() <= spec.getLatencyLimitMs())
                    .count();
            return competitorCount
                    <= listNearestFirst().stream()
                            .filter(peer -> peer.isWithinLimit(Timing.fromLatencyLimit(spec.getLatencyLimitMs())))
                            .mapToLong(peer -> peer.getLoad().countReportedFits(size))
                            .sum();
        });
    }

    /** Returns whether the sites within the limit report warm room for more than {@code takenCount} tasks. */
    private boolean hasWarmDestination(TaskSpec spec, long takenCount) {
        Map.Entry<Long, Peer> farthest = warmSitesByModel
                .computeIfAbsent(spec.getModel(), this::indexWarmSites)
                .higherEntry(takenCount);
        return farthest != null && farthest.getValue().isWithinLimit(Timing.fromLatencyLimit(spec.getLatencyLimitMs()));
    }

    private NavigableMap<Long, Peer> indexWarmSites(String model) {
        int modelHash = Models.hashName(model);
        NavigableMap<Long, Peer> sitesByTotal = new TreeMap<>();
        long total = 0;
        for (Peer peer : listNearestFirst()) {
            int count = peer.getLoad().countWarmRoom(modelHash);
            if (count > 0) {
                total += count;
                sitesByTotal.put(total, peer);
            }
        }
        return sitesByTotal;
    }

    private Optional<Peer> findNearestDestination(TaskSpec spec) {
        Resources demand = Resources.of(spec);
        return listNearestFirst().stream()
                .filter(peer -> peer.getSite().isInAllowedDistrict(spec)
                        && peer.getLoad().fitsReported(demand)
                        && Quotas.findExceeded(
                                        peer.getLoad().getReport().getQuotasList(),
                                        spec,
                                        MoveCause.MOVE_CAUSE_MAKE_ROOM)
                                == null)
                .findFirst();
    }

    private List<Peer> listNearestFirst() {
        if (nearestFirst.isEmpty()) {
            nearestFirst = peers.listNearestCandidates(Integer.MAX_VALUE);
        }
        return nearestFirst;
    }
}
