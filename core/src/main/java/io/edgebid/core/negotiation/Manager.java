package io.edgebid.core.negotiation;

import io.edgebid.core.cache.ModelDemand;
import io.edgebid.core.leader.LeaderContext;
import io.edgebid.core.leader.TimeSlice;
import io.edgebid.core.lease.SiteLeaseGrantor;
import io.edgebid.core.model.Cutovers;
import io.edgebid.core.model.Timing;
import io.edgebid.core.peer.Peer;
import io.edgebid.core.peer.PeerTable;
import io.edgebid.core.peer.Prober;
import io.edgebid.core.proto.Announcement;
import io.edgebid.core.proto.Attempt;
import io.edgebid.core.proto.Award;
import io.edgebid.core.proto.Bid;
import io.edgebid.core.proto.Decline;
import io.edgebid.core.proto.DeclineReason;
import io.edgebid.core.proto.MoveCause;
import io.edgebid.core.proto.RefusalReason;
import io.edgebid.core.proto.Release;
import io.edgebid.core.proto.SiteMessage;
import io.edgebid.core.proto.TaskSpec;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The contract net manager: announces each task in widening rounds, collects the bids and awards the best. */
public final class Manager {
    /** How long the first bid waits for a cheaper one. */
    private static final long BID_COLLECTION_TIME = Timing.fromMillis(10);

    /** Further rounds would take processor time from requests that the origin is refusing without any. */
    private static final int MAX_OVERLOAD_ROUND_COUNT = 2;

    /** A negotiation that starts within this time of the previous one is part of a burst. */
    private static final long BURST_GAP = Timing.fromMillis(500);

    /** A negotiation that has no site to ask looks again after a short round trip. */
    private static final long POLL_INTERVAL = Timing.fromMillis(20);

    /** Each negotiation adds this to the budget of second announcements, which thus cannot feed an overload. */
    private static final double HEDGED_SHARE = 0.1;

    /** About the announcements that a busy origin sends one site before it can know that the site has stalled. */
    private static final double MAX_HEDGE_BUDGET = 64;

    private static final Comparator<Negotiation> URGENCY_ORDER = Comparator.comparing(
                    (Negotiation negotiation) -> negotiation.demand.isBackground())
            .thenComparing(negotiation -> negotiation.demand.spec(), Demand.URGENCY_ORDER);

    private final LeaderContext context;
    private final PeerTable peers;
    private final Prober prober;
    private final ModelDemand modelDemand;
    private final NegotiationPolicy policy;
    private final BooleanSupplier isOverloaded;
    private final SiteLeaseGrantor leases;
    private final BidderSelector selector;
    private final ReportRefresher refresher;
    private final BidDelays bidDelays = new BidDelays();
    private final Map<Long, Offer> openOffersByAttemptId = new LinkedHashMap<>();
    private final SequencedSet<Negotiation> changedNegotiations = new LinkedHashSet<>();
    private final Map<String, Long> heldDeclineNanosBySite = new HashMap<>();
    private long lastStartNanos = Timing.NEVER;
    private boolean burst;
    private double hedgeBudget = MAX_HEDGE_BUDGET;

    public Manager(
            LeaderContext context,
            PeerTable peers,
            Prober prober,
            SiteLeaseGrantor leases,
            ModelDemand modelDemand,
            NegotiationPolicy policy,
            BooleanSupplier isOverloaded) {
        this.context = context;
        this.peers = peers;
        this.prober = prober;
        this.modelDemand = modelDemand;
        this.policy = policy;
        this.isOverloaded = isOverloaded;
        this.leases = leases;
        this.refresher = new ReportRefresher(context, peers);
        this.selector = new BidderSelector(context, peers, prober, leases, policy, bidDelays);
    }

    /** Notes a task of this origin, wherever it runs, so that selection knows which limits to expect, and the cache which models. */
    public void recordTask(TaskSpec spec) {
        selector.recordTask(spec);
        modelDemand.recordRequest(spec);
    }

    /** Starts a negotiation. {@code onResult} runs once, in a later {@link #advanceNegotiations}. */
    public void negotiate(Demand demand, Consumer<NegotiationResult> onResult) {
        burst = context.getAge(lastStartNanos) < BURST_GAP;
        lastStartNanos = context.getNowNanos();
        hedgeBudget = Math.min(MAX_HEDGE_BUDGET, hedgeBudget + HEDGED_SHARE);
        if (burst) {
            prober.recordBurst(openOffersByAttemptId.size() + changedNegotiations.size());
        }
        changedNegotiations.add(new Negotiation(demand, context.getNowNanos(), onResult));
    }

    /** Returns whether the open negotiations are waiting for the network, and not for any site's work. */
    public boolean isCutOff() {
        return peers.isRecentlyCutOff();
    }

    /** Returns the result of a negotiation that reaches no site. */
    public NegotiationResult explainCutOff(Demand demand) {
        Negotiation negotiation = new Negotiation(demand, context.getNowNanos(), _ -> {});
        return Refusals.explain(
                negotiation,
                peers,
                Refusals.findExhaustionReason(negotiation, Refusals.listRemainingCandidates(peers, leases), _ -> true));
    }

    public void handleBid(String site, Bid bid) {
        Offer offer = findOffer(site, bid.getAttempt());
        // An attempt that is not open was released or has won. If the release was lost, the hold expires.
        if (offer == null
                || (offer.getState() == Offer.State.ACCEPTED
                        && (!bid.getAccepted() || bid.getRevision() <= offer.bid.getRevision()))) {
            return;
        }
        if (offer.getState() == Offer.State.ANNOUNCED) {
            bidDelays.recordBid(offer.peer, context.getAge(offer.announcedNanos), context.getNowNanos());
        }
        if (bid.getAccepted()) {
            offer.setState(Offer.State.ACCEPTED, context.getNowNanos());
        } else if (offer.getState() == Offer.State.AWARDED || bid.getRevision() < offer.bid.getRevision()) {
            return;
        } else if (offer.getState() != Offer.State.BID) {
            offer.setState(Offer.State.BID, context.getNowNanos());
        }
        offer.bid = bid;
        changedNegotiations.add(offer.negotiation);
    }

    /** Returns when the site last declined a task only because of holds, or {@link Timing#NEVER}. */
    public long getHeldDeclineNanos(String site) {
        return heldDeclineNanosBySite.getOrDefault(site, Timing.NEVER);
    }

    public void handleDecline(String site, Decline decline) {
        if (decline.getReason() == DeclineReason.DECLINE_REASON_HELD) {
            heldDeclineNanosBySite.put(site, context.getNowNanos());
        }
        Offer offer = findOffer(site, decline.getAttempt());
        if (offer == null || offer.bid.hasAttempt()) {
            return;
        }
        offer.reason = decline.getReason();
        if (decline.getRevisable()) {
            offer.setState(Offer.State.DECLINED_REVISABLY, context.getNowNanos());
        } else {
            closeOffer(offer);
        }
        changedNegotiations.add(offer.negotiation);
    }

    public void handleHoldGone(String site, Attempt attempt) {
        Offer offer = findOffer(site, attempt);
        if (offer != null) {
            closeOffer(offer);
            changedNegotiations.add(offer.negotiation);
        }
    }

    /** Repeats what the site's previous leader left unanswered. */
    public void handleLeaderChange(String site) {
        for (Offer offer : openOffersByAttemptId.values()) {
            if (offer.peer.getId().equals(site)) {
                sendRequest(offer);
            }
        }
    }

    /** Takes the next step of each negotiation that has changed, the most urgent first, until {@code slice} is over. */
    public void advanceNegotiations(TimeSlice slice, Runnable afterEach) {
        if (changedNegotiations.isEmpty()) {
            return;
        }
        List<Negotiation> negotiations = new ArrayList<>(changedNegotiations);
        changedNegotiations.clear();
        negotiations.sort(URGENCY_ORDER);
        selector.startBatch();
        for (int index = 0; index < negotiations.size(); index++) {
            if (!negotiations.get(index).closed) {
                advance(negotiations.get(index));
                afterEach.run();
            }
            if (slice.isOver()) {
                negotiations.subList(index + 1, negotiations.size()).reversed().forEach(changedNegotiations::addFirst);
                return;
            }
        }
    }

    private void advance(Negotiation negotiation) {
        long nowNanos = context.getNowNanos();
        if (nowNanos >= negotiation.demand.deadlineNanos()) {
            finish(negotiation, Refusals.explain(negotiation, peers, Refusals.findDeadlineReason(negotiation, peers)));
            return;
        }
        Offer accepted = null;
        Offer best = null;
        long repliesDueNanos = Timing.NEVER;
        long awardDueNanos = Timing.NEVER;
        for (Offer offer : negotiation.offers.values()) {
            long dueNanos = offer.getChangeNanos() + peers.getReplyTimeout(offer.peer);
            if (offer.hasBid() && !offer.isLatencyVerified()) {
                // Usually queueing delay rather than a slower link, which another sample will show.
                offer.reason = DeclineReason.DECLINE_REASON_LATENCY;
                prober.requestSample(offer.peer, createReview(negotiation));
                repliesDueNanos = Math.max(repliesDueNanos, dueNanos);
            } else if (offer.getState() == Offer.State.ACCEPTED) {
                accepted = chooseCheaper(accepted, offer);
            } else if (offer.getState() == Offer.State.BID) {
                best = chooseCheaper(best, offer);
            } else if (offer.getState() == Offer.State.AWARDED) {
                awardDueNanos = Math.max(awardDueNanos, dueNanos);
            } else if (offer.getState() == Offer.State.ANNOUNCED) {
                repliesDueNanos = Math.max(repliesDueNanos, dueNanos);
            }
        }
        if (accepted != null) {
            if (isTooSlowToStart(accepted)) {
                refuseAsOverloaded(negotiation);
            } else if (accepted.getReadiness().isImmediate() || !seekWarmBid(negotiation, accepted)) {
                closeOffer(accepted);
                negotiation.trace.setWinner(accepted);
                finish(
                        negotiation,
                        new NegotiationResult.Awarded(
                                accepted.toPlacement(),
                                accepted.getReadiness(),
                                negotiation.roundCount,
                                negotiation.trace));
            }
            return;
        }
        long waitUntilNanos = Math.max(
                awardDueNanos,
                best == null
                        ? repliesDueNanos
                        : Math.min(repliesDueNanos, best.getChangeNanos() + BID_COLLECTION_TIME));
        if (waitUntilNanos > nowNanos) {
            hedgeIfOverdue(negotiation);
            scheduleReview(negotiation, waitUntilNanos);
        } else if (best != null) {
            award(best);
        } else {
            startRound(negotiation);
        }
    }

    /** Asks a second site if the only one that was asked is much later than the others have been. The first bid wins. */
    private void hedgeIfOverdue(Negotiation negotiation) {
        Offer offer = findHedgeableOffer(negotiation);
        if (offer == null) {
            return;
        }
        if (context.getNowNanos() < computeHedgeNanos(offer)) {
            scheduleReview(negotiation, computeHedgeNanos(offer));
            return;
        }
        if (hedgeBudget >= 1
                && !isOverloaded.getAsBoolean()
                && !context.getTimers().getDelay().isSaturated()) {
            List<Peer> bidders =
                    selector.selectBidders(negotiation, /* burst= */ true).bidders();
            if (!bidders.isEmpty()) {
                hedgeBudget--;
                announce(negotiation, bidders.subList(0, 1));
            }
        }
    }

    private static @Nullable Offer findHedgeableOffer(Negotiation negotiation) {
        if (negotiation.offers.size() != 1 || negotiation.demand.isBackground()) {
            return null;
        }
        Offer offer = negotiation.offers.values().iterator().next();
        return offer.getState() == Offer.State.ANNOUNCED || (offer.hasBid() && !offer.isLatencyVerified())
                ? offer
                : null;
    }

    private long computeHedgeNanos(Offer offer) {
        return offer.announcedNanos + offer.peer.getRtt().getMedianNanos() + bidDelays.getBidLimitNanos();
    }

    /** A handover has three commits, and takes about twice as long as the bid's round trip, which has one. */
    private boolean isTooSlowToStart(Offer winner) {
        Demand demand = winner.negotiation.demand;
        // Not the first reply, which may be a decline that waited for no commit.
        long handoverNanos = 2 * (winner.getChangeNanos() - winner.announcedNanos);
        return mayExceedHandoverBudget(demand)
                && context.getNowNanos() + handoverNanos > demand.deadlineNanos() + Timing.HANDOVER_BUDGET;
    }

    /** It may where processor time is short, which matters only if a client waits (journal/client-throttle.md). */
    private boolean mayExceedHandoverBudget(Demand demand) {
        return context.getTimers().getDelay().isSaturated()
                && !demand.isBackground()
                && demand.cause() != MoveCause.MOVE_CAUSE_RECOVERY;
    }

    private static Offer chooseCheaper(@Nullable Offer best, Offer offer) {
        return best == null || offer.bid.getPrice() < best.bid.getPrice() ? offer : best;
    }

    /**
     * Returns whether a bid with a load or a queue must wait for sites that have reported warm room: those already asked, and one further
     * round. It keeps its hold, and wins once half of the time for a decision has passed.
     */
    private boolean seekWarmBid(Negotiation negotiation, Offer cold) {
        long endNanos = negotiation.demand.deadlineNanos() - Timing.DECISION_DEADLINE / 2;
        if (context.getNowNanos() >= endNanos || isOverloaded.getAsBoolean()) {
            return false;
        }
        for (Offer offer : negotiation.offers.values()) {
            long dueNanos = offer.getChangeNanos() + peers.getReplyTimeout(offer.peer);
            if (offer.getState() == Offer.State.ANNOUNCED
                    && dueNanos > context.getNowNanos()
                    && (negotiation.isWarm(offer.peer)
                            || (negotiation.warmRoundStarted && offer.round == negotiation.roundCount))) {
                scheduleReview(negotiation, Math.min(dueNanos, endNanos));
                return true;
            }
        }
        // A shorter wait is hidden by the task's preparation, and is not worth another round.
        if (!Cutovers.isSlow(cold.getReadiness().getReadyNanos()) || negotiation.warmRoundStarted) {
            return false;
        }
        negotiation.warmRoundStarted = true;
        List<Peer> bidders = selector.selectFurtherBidders(negotiation, negotiation::isWarm);
        if (bidders.isEmpty() && cold.bid.getQueueNanos() > 0) {
            // A site with a shorter queue does not report warm room either.
            bidders = selector.selectFurtherBidders(negotiation, _ -> true);
        }
        if (!bidders.isEmpty()) {
            announce(negotiation, bidders);
            scheduleReview(negotiation, endNanos);
        }
        return !bidders.isEmpty();
    }

    private void startRound(Negotiation negotiation) {
        // Slow handovers fill the sites with holds, so wide rounds would be declined, and slow them further.
        boolean throttled = isOverloaded.getAsBoolean() && negotiation.demand.cause() != MoveCause.MOVE_CAUSE_RECOVERY;
        if (throttled && negotiation.roundCount >= MAX_OVERLOAD_ROUND_COUNT && !negotiation.hasUndecidedOffer()) {
            refuseAsOverloaded(negotiation);
            return;
        }
        BidderSelector.Selection selection = selector.selectBidders(negotiation, burst);
        if (selection.bidders().isEmpty()) {
            if (negotiation.startLastResort()) {
                startRound(negotiation);
            } else if (selection.worthWaiting() || refresher.refreshReports(negotiation)) {
                resendOverdueRequests(negotiation);
                scheduleReview(negotiation, context.getNowNanos() + POLL_INTERVAL);
            } else {
                finish(
                        negotiation,
                        Refusals.explain(
                                negotiation,
                                peers,
                                Refusals.findExhaustionReason(
                                        negotiation,
                                        Refusals.listRemainingCandidates(peers, leases),
                                        selector::isUnreachable)));
            }
            return;
        }
        announce(
                negotiation,
                throttled || isCongested(negotiation) ? selection.bidders().subList(0, 1) : selection.bidders());
    }

    /**
     * Returns whether slow handovers seem to fill the sites with holds. Every site of a wide round would bid once those
     * end, and slow the next handovers further (journal/client-throttle.md).
     */
    private boolean isCongested(Negotiation negotiation) {
        return mayExceedHandoverBudget(negotiation.demand)
                && context.getAge(negotiation.startNanos) > Timing.REPLY_TIMEOUT
                && negotiation.offers.values().stream()
                        .anyMatch(offer -> offer.reason == DeclineReason.DECLINE_REASON_HELD);
    }

    private void announce(Negotiation negotiation, List<Peer> bidders) {
        negotiation.roundCount++;
        Announcement.Builder announcement = negotiation
                .demand
                .createAnnouncement()
                .setLoadNanos(modelDemand.getMeasuredLoadNanos(
                        negotiation.demand.spec().getModel()));
        if (negotiation.lastResort) {
            announcement.setLastResort(true);
        }
        if (policy.reservePrice() >= 0) {
            announcement.setReservePrice((float) policy.reservePrice());
        }
        // After a first decline another site usually has room, so a revised bid would only waste a hold.
        if (policy.bidRevision() && negotiation.roundCount > 1) {
            announcement.setOpenNanos(negotiation.demand.deadlineNanos() - context.getNowNanos());
        }
        long timeoutNanos = 0;
        for (Peer peer : bidders) {
            announcement.setAttemptId(context.generateId());
            // Room at a site that is too far for the preferred version is of no use to it.
            boolean tooFar = announcement.hasPreferredSpec()
                    && !peer.isWithinLimit(Timing.fromLatencyLimit(
                            announcement.getPreferredSpec().getLatencyLimitMs()));
            Offer offer = new Offer(
                    negotiation,
                    peer,
                    (tooFar ? announcement.clone().clearPreferredSpec() : announcement).build(),
                    context.getNowNanos());
            negotiation.offers.put(peer, offer);
            openOffersByAttemptId.put(announcement.getAttemptId(), offer);
            sendRequest(offer);
            timeoutNanos = Math.max(timeoutNanos, peers.getReplyTimeout(peer));
        }
        long reviewNanos = context.getNowNanos() + timeoutNanos;
        Offer only = findHedgeableOffer(negotiation);
        scheduleReview(negotiation, only == null ? reviewNanos : Math.min(reviewNanos, computeHedgeNanos(only)));
    }

    private void award(Offer winner) {
        for (Offer offer : winner.negotiation.offers.values()) {
            if (!offer.equals(winner)) {
                release(offer);
            }
        }
        winner.reason = DeclineReason.DECLINE_REASON_NO_REPLY;
        winner.setState(Offer.State.AWARDED, context.getNowNanos());
        sendRequest(winner);
        scheduleReview(winner.negotiation, context.getNowNanos() + peers.getReplyTimeout(winner.peer));
    }

    private void resendOverdueRequests(Negotiation negotiation) {
        for (Offer offer : negotiation.offers.values()) {
            if (context.getAge(offer.requestNanos) > peers.getReplyTimeout(offer.peer)) {
                sendRequest(offer);
            }
        }
    }

    /** Sends the message whose reply the offer is waiting for, if there is one. */
    private void sendRequest(Offer offer) {
        offer.requestNanos = context.getNowNanos();
        switch (offer.getState()) {
            case ANNOUNCED, DECLINED_REVISABLY ->
                context.sendImmediately(
                        offer.peer.getId(), SiteMessage.newBuilder().setAnnouncement(offer.announcement));
            case AWARDED ->
                context.sendImmediately(
                        offer.peer.getId(),
                        SiteMessage.newBuilder().setAward(Award.newBuilder().setAttempt(offer.toAttempt())));
            case BID, ACCEPTED, CLOSED -> {}
        }
    }

    private void release(Offer offer) {
        if (offer.getState() != Offer.State.CLOSED) {
            closeOffer(offer);
            context.sendImmediately(
                    offer.peer.getId(),
                    SiteMessage.newBuilder().setRelease(Release.newBuilder().setAttempt(offer.toAttempt())));
        }
    }

    private void closeOffer(Offer offer) {
        offer.setState(Offer.State.CLOSED, context.getNowNanos());
        openOffersByAttemptId.remove(offer.announcement.getAttemptId());
    }

    private void refuseAsOverloaded(Negotiation negotiation) {
        finish(
                negotiation,
                new NegotiationResult.Refused(
                        RefusalReason.REFUSAL_REASON_OVERLOADED, List.of(), negotiation.roundCount, negotiation.trace));
    }

    private void finish(Negotiation negotiation, NegotiationResult result) {
        negotiation.closed = true;
        negotiation.offers.values().forEach(this::release);
        negotiation.onResult.accept(result);
    }

    private void scheduleReview(Negotiation negotiation, long timeNanos) {
        long dueNanos = Math.min(timeNanos, negotiation.demand.deadlineNanos());
        if (negotiation.reviewNanos <= context.getNowNanos() || dueNanos < negotiation.reviewNanos) {
            negotiation.reviewNanos = dueNanos;
            context.scheduleAt(dueNanos, createReview(negotiation));
        }
    }

    private Runnable createReview(Negotiation negotiation) {
        return () -> changedNegotiations.add(negotiation);
    }

    private @Nullable Offer findOffer(String site, Attempt attempt) {
        Offer offer = openOffersByAttemptId.get(attempt.getId());
        return offer != null && offer.peer.getId().equals(site) ? offer : null;
    }
}
