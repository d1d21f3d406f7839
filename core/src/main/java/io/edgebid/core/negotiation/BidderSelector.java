package io.edgebid.core.negotiation;

import io.edgebid.core.leader.LeaderContext;
import io.edgebid.core.lease.SiteLeaseGrantor;
import io.edgebid.core.model.DeviceNeeds;
import io.edgebid.core.model.Resources;
import io.edgebid.core.model.Timing;
import io.edgebid.core.negotiation.BidderFilter.Likelihood;
import io.edgebid.core.peer.LoadEstimate;
import io.edgebid.core.peer.Peer;
import io.edgebid.core.peer.PeerTable;
import io.edgebid.core.peer.Prober;
import io.edgebid.core.peer.Radius;
import io.edgebid.core.proto.TaskSpec;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Chooses who gets a round's announcement. It gathers what the origin knows, and passes it through {@link BidderFilter},
 * {@link BidderScorer} and {@link WeightedSampler}.
 */
final class BidderSelector {
    /** Bounds the holds that one task takes in a round. */
    private static final int MAX_BIDDER_COUNT = 8;
    /** Sites that are probably full take no holds, so a round may ask more of them. */
    private static final int MAX_UNLIKELY_BIDDER_COUNT = 32;

    /** In tasks. Below 1, since the estimate for a site with room for one task decays with the report's age. */
    private static final double LIKELY_ROOM = 0.75;
    /** In tasks of room. A site that seems full can still be drawn. */
    private static final double MIN_UNLIKELY_WEIGHT = 0.05;
    /** Outweighs steering and risk, so a cold site is drawn only after the warm ones within the radius. */
    private static final double COLD_WEIGHT = 1e-12;

    /** One batch takes at most this much of a site's room in a row, since other origins are drawing on it too. */
    private static final double SHARED_ROOM_FRACTION = 0.25;

    /** With this few likely bidders, the origin looks for further candidates. */
    private static final int SHORTAGE_SITE_COUNT = 3;

    /** A site's room changes little in this time: one that has declined would do so again, and a ranking still holds. */
    private static final long ROOM_STABILITY_TIME = Timing.fromMillis(40);
    /** Longer than a failover, so a site that is silent for this long is not worth waiting for. */
    private static final long OUTAGE_SILENCE = Timing.fromMillis(1500);

    /** The sites to ask now; if there are none, whether one may become worth asking. */
    record Selection(List<Peer> bidders, boolean worthWaiting) {}

    /** A site that gets the batch's next tasks too, until its estimated room falls to {@code minRoomShare}. */
    private record SharedBidder(Peer peer, double minRoomShare) {}

    /** The likely bidders of an earlier task, with their weights and their room for its {@code resources}. */
    @SuppressWarnings("ArrayRecordComponent") // Never compared or modified.
    private record Ranking(
            List<Peer> sites, double[] weights, List<SiteEstimate> estimates, Resources resources, long timeNanos) {}

    private final LeaderContext context;
    private final PeerTable peers;
    private final Prober prober;
    private final SiteLeaseGrantor leases;
    private final NegotiationPolicy policy;
    private final LimitDistribution limits = new LimitDistribution();
    private final BidDelays bidDelays;

    /** The oldest first. Scoring every candidate for each task was a large part of a busy origin's work (journal/selection.md). */
    private final SequencedMap<Long, Ranking> rankingsByLimitNanos = new LinkedHashMap<>();

    // These last for one batch.
    private final Map<Long, SharedBidder> sharedBiddersByReachNanos = new HashMap<>();
    private boolean candidatesLoaded;

    /** Nearest first, as of the latest batch that has scored them. */
    private List<Peer> candidates = List.of();

    private long radiusNanos;

    /** When the radius and the limits of delays were computed. They are averages over all candidates, so they change slowly. */
    private long averagesNanos = Timing.NEVER;

    BidderSelector(
            LeaderContext context,
            PeerTable peers,
            Prober prober,
            SiteLeaseGrantor leases,
            NegotiationPolicy policy,
            BidDelays bidDelays) {
        this.bidDelays = bidDelays;
        this.context = context;
        this.peers = peers;
        this.prober = prober;
        this.leases = leases;
        this.policy = policy;
    }

    void recordTask(TaskSpec spec) {
        limits.recordLimit(Timing.fromLatencyLimit(spec.getLatencyLimitMs()));
    }

    void startBatch() {
        sharedBiddersByReachNanos.clear();
        candidatesLoaded = false;
        while (!rankingsByLimitNanos.isEmpty()
                && context.getAge(rankingsByLimitNanos.firstEntry().getValue().timeNanos()) >= ROOM_STABILITY_TIME) {
            rankingsByLimitNanos.pollFirstEntry();
        }
    }

    /** Tasks of one batch that may go equally far share a bidder, and so its envelopes and commits. */
    Selection selectBidders(Negotiation negotiation, boolean burst) {
        // Only declines widen a round. Late replies mean overload or a fault, where more holds would do harm.
        int doublingCount = negotiation.hasUndecidedOffer() ? 0 : Math.min(negotiation.roundCount, MAX_BIDDER_COUNT);
        int bidderCount = (burst ? policy.burstBidderCount() : policy.quietBidderCount()) << doublingCount;
        if (bidderCount > 1 || negotiation.roundCount > 0 || policy.addressing() != null) {
            loadCandidates();
            return drawBidders(negotiation, candidates, bidderCount);
        }
        long reachNanos = Math.min(negotiation.limitNanos, radiusNanos);
        SharedBidder shared = sharedBiddersByReachNanos.get(reachNanos);
        if (shared != null
                && shared.peer().getLoad().getUnannouncedShare() > shared.minRoomShare()
                && isLikelyBidder(negotiation, shared.peer())) {
            return new Selection(List.of(shared.peer()), false);
        }
        Selection selection = shared == null ? drawFromRanking(negotiation) : null;
        if (selection == null) {
            loadCandidates();
            selection = drawBidders(negotiation, candidates, 1);
        }
        if (selection.bidders().size() == 1) {
            Peer peer = selection.bidders().getFirst();
            double roomShare = peer.getLoad().getUnannouncedShare();
            sharedBiddersByReachNanos.put(reachNanos, new SharedBidder(peer, (1 - SHARED_ROOM_FRACTION) * roomShare));
        }
        return selection;
    }

    /** Draws among the sites that have not been asked, and that {@code isEligible} accepts. */
    List<Peer> selectFurtherBidders(Negotiation negotiation, Predicate<Peer> isEligible) {
        loadCandidates();
        List<Peer> sites = new ArrayList<>();
        for (Peer peer : candidates) {
            if (isEligible.test(peer) && negotiation.isWithinLimit(peer) && !negotiation.offers.containsKey(peer)) {
                sites.add(peer);
            }
        }
        return sites.isEmpty()
                ? sites
                : drawBidders(negotiation, sites, policy.quietBidderCount()).bidders();
    }

    private void loadCandidates() {
        if (!candidatesLoaded) {
            candidatesLoaded = true;
            candidates = peers.listNearestCandidates(Integer.MAX_VALUE);
            if (policy.addressing() != null) {
                candidates = policy.addressing().selectRecipients(candidates);
            }
            if (context.getAge(averagesNanos) >= Timing.TIMER_RESOLUTION) {
                averagesNanos = context.getNowNanos();
                bidDelays.updateLimits(candidates, context.getNowNanos());
                radiusNanos = Radius.computeCommonRadius(candidates);
            }
        }
    }

    boolean isUnreachable(Peer peer) {
        return peer.getSilenceNanos(context.getNowNanos()) > OUTAGE_SILENCE || leases.isRevoked(peer.getId());
    }

    /** Returns null unless a recent ranking yields a site that suits this task, and has kept most of its room since. */
    private @Nullable Selection drawFromRanking(Negotiation negotiation) {
        Ranking ranking = rankingsByLimitNanos.get(negotiation.limitNanos);
        // A larger task's ranking lacks the sites whose room is in small pieces.
        if (ranking == null || ranking.resources().acceleratorSlots() > negotiation.resources.acceleratorSlots()) {
            return null;
        }
        for (int index : WeightedSampler.sampleIndexes(ranking.weights(), 1, context.getRandom())) {
            Peer peer = ranking.sites().get(index);
            double room = peer.getLoad().estimateRoom(ranking.resources(), context.getNowNanos());
            if (room
                            >= (1 - SHARED_ROOM_FRACTION)
                                    * ranking.estimates().get(index).room()
                    && !isUnreachable(peer)
                    && isLikelyBidder(negotiation, peer)) {
                return new Selection(List.of(peer), false);
            }
        }
        return null;
    }

    private boolean isLikelyBidder(Negotiation negotiation, Peer peer) {
        return negotiation.isWithinLimit(peer)
                && negotiation.allowsSite(peer)
                && (!negotiation.isCold(peer) || candidates.stream().noneMatch(negotiation::isWarm))
                && classify(negotiation, peer, 1) == Likelihood.HIGH
                && estimateSite(negotiation, peer).getExpectedRoom() >= 1;
    }

    private Selection drawBidders(Negotiation negotiation, List<Peer> sites, int bidderCount) {
        List<Peer> allowed = new ArrayList<>(sites.size());
        int eligibleCount = 0;
        boolean restricted = sites.size() != candidates.size() || !negotiation.offers.isEmpty();
        for (Peer peer : sites) {
            if (!negotiation.allowsSite(peer)) {
                restricted = true;
            } else if (!isUnreachable(peer)) {
                allowed.add(peer);
                eligibleCount += negotiation.isWithinLimit(peer) ? 1 : 0;
            }
        }
        // Sites beyond the limit are never drawn, but their room and growth show how scarce the city's room is.
        List<SiteEstimate> estimates = new ArrayList<>(allowed.size());
        List<Peer> likely = new ArrayList<>(eligibleCount);
        List<Peer> unlikely = new ArrayList<>();
        double growth = 0;
        boolean worthWaiting = false;
        for (Peer peer : allowed) {
            boolean eligible = negotiation.isWithinLimit(peer);
            if (!eligible && likely.isEmpty() && peer.getRtt().isMeasured()) {
                // Nothing will be scored. A task with a tight limit comes here again and again while it waits.
                continue;
            }
            growth += peer.getLoad().estimateGrowth(negotiation.resources, context.getNowNanos());
            Offer previous = negotiation.offers.get(peer);
            // After a restart, a site may turn out to be within the limit.
            if (!peer.getRtt().isMeasured()) {
                prober.accelerateMeasurement(peer);
                worthWaiting = true;
                continue;
            }
            if (previous != null && previous.getState() != Offer.State.CLOSED) {
                worthWaiting |= eligible;
                continue;
            }
            Likelihood likelihood = classify(negotiation, peer, eligibleCount);
            restricted |= likelihood != Likelihood.HIGH && isExcludedBySpec(negotiation.demand, peer);
            SiteEstimate estimate = likelihood == Likelihood.HIGH ? estimateSite(negotiation, peer) : null;
            if (estimate != null && estimate.room() >= LIKELY_ROOM) {
                estimates.add(estimate);
                if (eligible) {
                    likely.add(peer);
                }
            } else if (eligible && likelihood != Likelihood.NONE) {
                if (previous != null && context.getAge(previous.getChangeNanos()) < ROOM_STABILITY_TIME) {
                    worthWaiting = true;
                } else {
                    unlikely.add(peer);
                }
            }
        }
        if (likely.size() <= SHORTAGE_SITE_COUNT && sites.size() == candidates.size()) {
            prober.recordShortage(negotiation.limitNanos, negotiation.resources);
        }
        if (policy.addressing() != null) {
            return new Selection(
                    Stream.concat(likely.stream(), unlikely.stream()).toList(), worthWaiting);
        }
        if (likely.isEmpty()) {
            double[] weights = unlikely.stream()
                    .mapToDouble(peer ->
                            Math.clamp(estimateSite(negotiation, peer).room(), MIN_UNLIKELY_WEIGHT, LIKELY_ROOM))
                    .toArray();
            return new Selection(
                    sample(unlikely, weights, Math.min(2 * bidderCount, MAX_UNLIKELY_BIDDER_COUNT)), worthWaiting);
        }
        double[] weights = new BidderScorer(radiusNanos, growth, limits, policy.steering())
                .scoreSites(
                        estimates,
                        negotiation.limitNanos,
                        peers.getSampleDelay().getMarginNanos());
        if (!restricted) {
            rankingsByLimitNanos.putLast(
                    negotiation.limitNanos,
                    new Ranking(likely, weights.clone(), estimates, negotiation.resources, context.getNowNanos()));
        }
        discountColdSites(negotiation, likely, weights);
        return new Selection(sample(likely, weights, Math.min(bidderCount, MAX_BIDDER_COUNT)), worthWaiting);
    }

    /** Returns whether the site might take another task of the same size. */
    private static boolean isExcludedBySpec(Demand demand, Peer peer) {
        return peer.lacksModel(demand.spec())
                || DeviceNeeds.areDeclared(demand.spec())
                || demand.findExceededQuota(peer.getLoad().getReport()) != null;
    }

    /** Does nothing if none is warm, or every task would go to the few sites that have never reported. */
    private static void discountColdSites(Negotiation negotiation, List<Peer> likely, double[] weights) {
        if (IntStream.range(0, weights.length)
                .anyMatch(index -> weights[index] > 0 && negotiation.isWarm(likely.get(index)))) {
            for (int index = 0; index < weights.length; index++) {
                weights[index] *= negotiation.isCold(likely.get(index)) ? COLD_WEIGHT : 1;
            }
        }
    }

    private Likelihood classify(Negotiation negotiation, Peer peer, int siteCount) {
        Offer previous = negotiation.offers.get(peer);
        if (previous != null && previous.isDeclineUnexplained()) {
            return Likelihood.NONE;
        }
        Likelihood likelihood = BidderFilter.classify(
                negotiation.demand,
                negotiation.resources,
                peer.getLoad(),
                negotiation.startNanos,
                siteCount,
                previous == null ? null : previous.reason);
        return likelihood == Likelihood.HIGH
                        && (peers.isSilent(peer)
                                || peer.hasFlapped(context.getNowNanos())
                                || peer.lacksModel(negotiation.demand.spec()))
                ? Likelihood.LOW
                : likelihood;
    }

    private SiteEstimate estimateSite(Negotiation negotiation, Peer peer) {
        LoadEstimate load = peer.getLoad();
        long rttNanos = peer.getRtt().getUpperBoundNanos();
        return new SiteEstimate(
                rttNanos,
                rttNanos + bidDelays.estimateExcessNanos(peer, context.getCommitLatencyNanos()),
                Math.max(1, load.countDeclaredFits(negotiation.resources)),
                load.estimateRoom(negotiation.resources, context.getNowNanos()),
                // The report was half a round trip old on arrival, and the announcement takes the other half.
                load.estimateUncertainty(negotiation.resources, context.getNowNanos() + rttNanos),
                peer.getRtt().isBorderline(negotiation.limitNanos),
                load.isAtOriginLimit(context.getLedger().getTasks().countTasksAt(peer.getId()))
                        || bidDelays.isSlow(peer, context.getNowNanos()));
    }

    private List<Peer> sample(List<Peer> pool, double[] weights, int count) {
        List<Peer> drawn = new ArrayList<>();
        for (int index : WeightedSampler.sampleIndexes(weights, count, context.getRandom())) {
            drawn.add(pool.get(index));
        }
        return drawn;
    }
}
