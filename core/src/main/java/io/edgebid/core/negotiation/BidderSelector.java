package io.edgebid.core.negotiation;

import static io.edgebid.core.proto.DeclineReason.DECLINE_REASON_LATENCY;
import static io.edgebid.core.proto.DeclineReason.DECLINE_REASON_NO_REPLY;

import io.edgebid.core.leader.LeaderContext;
import io.edgebid.core.lease.SiteLeaseGrantor;
import io.edgebid.core.model.Timing;
import io.edgebid.core.peer.LoadEstimate;
import io.edgebid.core.peer.Peer;
import io.edgebid.core.peer.PeerTable;
import io.edgebid.core.peer.Prober;
import io.edgebid.core.proto.DeclineReason;
import io.edgebid.core.proto.LoadReport;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Chooses who gets a round's announcement. Drawing at random by estimated room is the defense against herding. */
final class BidderSelector {
    private static final int MAX_BIDDER_COUNT = 8;
    /** Sites that are probably full take no holds, so a round may ask more of them. */
    private static final int MAX_UNLIKELY_BIDDER_COUNT = 32;

    /** Within a batch, a site that already gets an announcement is this much more likely to get the next few. */
    private static final double BATCH_AFFINITY = 400;

    /** The same for a host of this origin's tasks while processor time is short: fewer hosts share more envelopes. */
    private static final double HOST_AFFINITY = 50;

    private static final int MAX_AFFINITY_TASK_COUNT = 8;

    /** The room at a host of this many of an origin's tasks is probably what that origin's own tasks have freed. */
    private static final int MAJOR_HOST_TASK_COUNT = 16;

    private static final double LIKELY_ROOM = 0.75;
    /**
     * A report that a site is full or shedding is believed for this long per site within the limit. That bounds the rate
     * of futile announcements, and a task with only a few sites to choose from always asks them.
     */
    private static final long REPORT_VALIDITY_PER_SITE = Timing.fromMillis(20);

    // A site that has freed nothing for a while is believed for several times that long, within two bounds.
    private static final int STABILITY_FACTOR = 4;
    private static final int MAX_VALIDITY_FACTOR = 10;
    private static final long MAX_REPORT_VALIDITY = Timing.fromMillis(5000);

    /** With this few likely bidders, the origin looks for further candidates. */
    private static final int SHORTAGE_SITE_COUNT = 3;

    private static final int ALWAYS_ASKED_SITE_COUNT = 4;

    private static final long ASK_AGAIN_DELAY = Timing.fromMillis(40);
    /** Longer than a failover, so a site that is silent for this long is not worth waiting for. */
    private static final long OUTAGE_SILENCE = Timing.fromMillis(1500);

    /** How likely a site is to bid, in ascending order. */
    enum Prospect {
        NONE,
        LATER,
        UNLIKELY,
        LIKELY
    }

    /** The sites to ask now; if there are none, whether one may become worth asking. */
    record Selection(List<Peer> bidders, boolean worthWaiting) {}

    private record Weighted(Peer peer, double weight) {}

    private final LeaderContext context;
    private final PeerTable peers;
    private final Prober prober;
    private final SiteLeaseGrantor leases;
    private final NegotiationPolicy policy;
    private final Steering steering;
    private final Map<Peer, Integer> batchTaskCounts = new HashMap<>();
    private final Map<Long, Peer> batchBiddersByLimitNanos = new HashMap<>();

    BidderSelector(
            LeaderContext context,
            PeerTable peers,
            Prober prober,
            SiteLeaseGrantor leases,
            NegotiationPolicy policy,
            Steering steering) {
        this.context = context;
        this.peers = peers;
        this.prober = prober;
        this.leases = leases;
        this.policy = policy;
        this.steering = steering;
    }

    void startBatch() {
        batchTaskCounts.clear();
        batchBiddersByLimitNanos.clear();
    }

    /** A batch fills a major host before it draws again, which saves envelopes and scans (journal/single-origin.md). */
    Selection selectBidders(Negotiation negotiation, boolean burst) {
        if (negotiation.roundCount > 0 || policy.addressing() != NegotiationPolicy.Addressing.SPLIT) {
            return drawBidders(negotiation, burst);
        }
        Peer previous = batchBiddersByLimitNanos.get(negotiation.limitNanos);
        if (previous != null
                && context.getLedger().getTasks().countPlacedAt(previous.getId()) >= MAJOR_HOST_TASK_COUNT
                && isEligible(negotiation, previous)
                && assess(negotiation, previous, 0) == Prospect.LIKELY
                && previous.getLoad().estimateRoom(negotiation.resources, context.getNowNanos()) >= LIKELY_ROOM) {
            batchTaskCounts.merge(previous, 1, Integer::sum);
            return new Selection(List.of(previous), false);
        }
        Selection selection = drawBidders(negotiation, burst);
        if (selection.bidders().size() == 1) {
            batchBiddersByLimitNanos.put(
                    negotiation.limitNanos, selection.bidders().getFirst());
        }
        return selection;
    }

    private Selection drawBidders(Negotiation negotiation, boolean burst) {
        List<Weighted> likely = new ArrayList<>();
        List<Weighted> unlikely = new ArrayList<>();
        boolean worthWaiting = false;
        List<Peer> addressees = listAddressees(negotiation);
        long validityNanos = REPORT_VALIDITY_PER_SITE * Math.max(0, addressees.size() - ALWAYS_ASKED_SITE_COUNT);
        for (Peer peer : addressees) {
            Prospect prospect = assess(negotiation, peer, validityNanos);
            if (prospect == Prospect.LATER) {
                worthWaiting = true;
            } else if (prospect != Prospect.NONE) {
                double room = peer.getLoad().estimateRoom(negotiation.resources, context.getNowNanos());
                if (prospect == Prospect.LIKELY && room >= LIKELY_ROOM) {
                    likely.add(new Weighted(peer, room * getAffinity(peer, room)));
                } else {
                    unlikely.add(new Weighted(peer, Math.clamp(room, 0.05, LIKELY_ROOM)));
                }
            }
        }
        double scarcity = 1 - (double) likely.size() / Math.max(1, addressees.size());
        likely.replaceAll(bidder -> new Weighted(
                bidder.peer(),
                bidder.weight()
                        * steering.getWeight(
                                negotiation.limitNanos,
                                bidder.peer().getRtt().getUpperBoundNanos(),
                                scarcity,
                                bidder.peer().getLoad().estimateDepletion(context.getNowNanos()))));
        if (likely.size() <= SHORTAGE_SITE_COUNT) {
            prober.recordShortage(negotiation.limitNanos, negotiation.resources);
        }
        if (likely.isEmpty()) {
            // After a restart, a site may turn out to be within the limit.
            worthWaiting |= peers.getCandidates().stream()
                    .anyMatch(peer -> !peer.getRtt().isMeasured()
                            && !isUnreachable(peer)
                            && negotiation.demand.allowsSite(peer.getSite()));
        }
        if (policy.addressing() != NegotiationPolicy.Addressing.SPLIT) {
            return new Selection(
                    Stream.concat(likely.stream(), unlikely.stream())
                            .map(Weighted::peer)
                            .toList(),
                    worthWaiting);
        }
        // Only declines widen a round. Late replies mean overload or a fault, where more holds would do harm.
        int doublingCount = negotiation.hasUndecidedOffer() ? 0 : Math.min(negotiation.roundCount, MAX_BIDDER_COUNT);
        int bidderCount = (burst ? policy.burstBidderCount() : policy.quietBidderCount()) << doublingCount;
        return new Selection(
                likely.isEmpty()
                        ? draw(unlikely, Math.min(2 * bidderCount, MAX_UNLIKELY_BIDDER_COUNT))
                        : draw(likely, Math.min(bidderCount, MAX_BIDDER_COUNT)),
                worthWaiting);
    }

    boolean isUnreachable(Peer peer) {
        return peer.getSilenceNanos(context.getNowNanos()) > OUTAGE_SILENCE || leases.isRevoked(peer.getId());
    }

    private double getAffinity(Peer peer, double room) {
        int taskCount = batchTaskCounts.getOrDefault(peer, 0);
        // Other origins are drawing on the same room.
        double roomShare = room / 4;
        if (taskCount > 0 && taskCount < Math.min(MAX_AFFINITY_TASK_COUNT, roomShare)) {
            return BATCH_AFFINITY;
        }
        boolean busy = context.getTimers().getDelay().getPacingFactor() > 1;
        return busy && roomShare >= 1 && context.getLedger().getTasks().hasTasksAt(peer.getId()) ? HOST_AFFINITY : 1;
    }

    private List<Peer> listAddressees(Negotiation negotiation) {
        List<Peer> addressees = new ArrayList<>(
                policy.addressing() == NegotiationPolicy.Addressing.NEAREST_8
                        ? peers.listNearestCandidates(MAX_BIDDER_COUNT)
                        : peers.getCandidates());
        addressees.removeIf(peer -> !isEligible(negotiation, peer));
        return addressees;
    }

    private static boolean isEligible(Negotiation negotiation, Peer peer) {
        return negotiation.isWithinLimit(peer)
                && !negotiation.isSource(peer)
                && negotiation.demand.allowsSite(peer.getSite());
    }

    private Prospect assess(Negotiation negotiation, Peer peer, long validityNanos) {
        if (isUnreachable(peer)) {
            return Prospect.NONE;
        }
        LoadEstimate load = peer.getLoad();
        LoadReport report = load.getReport();
        boolean fits = load.fitsReported(negotiation.resources);
        Offer previous = negotiation.offers.get(peer);
        if (previous != null && previous.getState() != Offer.State.CLOSED) {
            return Prospect.LATER;
        }
        if (previous != null && isFinalDecline(previous)) {
            return Prospect.NONE;
        }
        boolean overQuota = negotiation.demand.findExceededQuota(report) != null;
        long extendedValidityNanos = Math.min(
                STABILITY_FACTOR * load.getStableNanos(),
                Math.min(MAX_VALIDITY_FACTOR * validityNanos, MAX_REPORT_VALIDITY));
        boolean believed =
                negotiation.startNanos - load.getReportNanos() < Math.max(validityNanos, extendedValidityNanos);
        boolean full = (!fits || overQuota)
                && (report.getHoldCount() == 0
                        || (previous != null && previous.reason != DeclineReason.DECLINE_REASON_HELD));
        if ((believed
                        && (full
                                || (overQuota && negotiation.demand.isBackground())
                                || (report.getShedding() && negotiation.isRunning())))
                || (!fits && !load.fitsDeclared(negotiation.resources))) {
            return Prospect.NONE;
        }
        if (previous != null && context.getAge(previous.getChangeNanos()) < ASK_AGAIN_DELAY) {
            return Prospect.LATER;
        }
        return previous != null
                        || overQuota
                        || report.getShedding()
                        || peers.isSilent(peer)
                        || peer.lacksModel(negotiation.demand.spec())
                ? Prospect.UNLIKELY
                : Prospect.LIKELY;
    }

    /** Returns whether the site declined for a reason that its load report does not show. */
    private static boolean isFinalDecline(Offer offer) {
        return switch (offer.reason) {
            case DECLINE_REASON_UNSPECIFIED,
                    DECLINE_REASON_MODEL,
                    DECLINE_REASON_DISTRICT,
                    DECLINE_REASON_DRAINING,
                    DECLINE_REASON_TASK_LIMIT,
                    DECLINE_REASON_FAILED,
                    DECLINE_REASON_QUARANTINED,
                    DECLINE_REASON_CLAIMED -> true;
            case DECLINE_REASON_HELD, DECLINE_REASON_NO_REPLY, DECLINE_REASON_LATENCY -> false;
            default -> offer.negotiation.demand.targetMachine() != null;
        };
    }

    /** Draws without replacement, with probability proportional to weight. */
    private List<Peer> draw(List<Weighted> pool, int count) {
        List<Peer> drawn = new ArrayList<>();
        while (drawn.size() < count && !pool.isEmpty()) {
            double totalWeight = 0;
            for (Weighted candidate : pool) {
                totalWeight += candidate.weight();
            }
            double remainingWeight = context.getRandom().nextDouble() * totalWeight;
            int index = 0;
            while (index < pool.size() - 1 && remainingWeight >= pool.get(index).weight()) {
                remainingWeight -= pool.get(index).weight();
                index++;
            }
            drawn.add(pool.remove(index).peer());
            batchTaskCounts.merge(drawn.getLast(), 1, Integer::sum);
        }
        return drawn;
    }
}
