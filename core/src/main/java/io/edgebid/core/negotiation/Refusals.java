package io.edgebid.core.negotiation;

import io.edgebid.core.lease.SiteLeaseGrantor;
import io.edgebid.core.model.DeviceRooms;
import io.edgebid.core.peer.LoadEstimate;
import io.edgebid.core.peer.Peer;
import io.edgebid.core.peer.PeerTable;
import io.edgebid.core.proto.CandidateView;
import io.edgebid.core.proto.DeclineReason;
import io.edgebid.core.proto.LoadReport;
import io.edgebid.core.proto.RefusalReason;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Explains why a negotiation found no site. */
public final class Refusals {
    /** Every refusal is stored, so it lists only the nearest candidates. */
    private static final int MAX_LISTED_COUNT = 16;

    private Refusals() {}

    /**
     * Returns the reason for all sites together.
     *
     * @param otherSites the reason for the other sites; null if the task may only run at its origin
     * @param origin why the origin declined; null if it was not a candidate
     */
    public static RefusalReason combineReasons(
            Demand demand, @Nullable RefusalReason otherSites, @Nullable DeclineReason origin) {
        boolean onlyOriginHasModel = otherSites == null || otherSites == RefusalReason.REFUSAL_REASON_UNKNOWN_MODEL;
        boolean noOtherSite = otherSites == RefusalReason.REFUSAL_REASON_NO_SITE_WITHIN_LIMIT;
        if (otherSites != null
                && (origin == null
                        || origin == DeclineReason.DECLINE_REASON_DISTRICT
                        || !(onlyOriginHasModel || noOtherSite))) {
            return otherSites;
        }
        if (origin == DeclineReason.DECLINE_REASON_MODEL) {
            return RefusalReason.REFUSAL_REASON_UNKNOWN_MODEL;
        }
        // The limit is to blame only if nothing else confines the task to its full origin.
        return noOtherSite && demand.sourceSite() == null && demand.spec().getAllowedDistrictsCount() == 0
                ? RefusalReason.REFUSAL_REASON_NO_SITE_WITHIN_LIMIT
                : RefusalReason.REFUSAL_REASON_NO_CAPACITY;
    }

    static NegotiationResult.Refused explain(Negotiation negotiation, PeerTable peers, RefusalReason reason) {
        List<CandidateView> views = new ArrayList<>();
        String targetSite = negotiation.demand.targetSite();
        for (Peer peer : targetSite == null ? peers.listNearestCandidates(MAX_LISTED_COUNT) : peers.getCandidates()) {
            if (!negotiation.isSource(peer) && (targetSite == null || targetSite.equals(peer.getId()))) {
                // With this reason, a site that has just gone silent was ruled out by its last load report.
                boolean silent = reason != RefusalReason.REFUSAL_REASON_NO_CAPACITY && peers.isSilent(peer);
                views.add(describeCandidate(negotiation, peer, silent));
            }
        }

        return new NegotiationResult.Refused(reason, views, negotiation.roundCount, negotiation.trace);
    }

    static CandidateView describeCandidate(Negotiation negotiation, Peer peer, boolean silent) {
        DeclineReason reason = findReason(negotiation, peer, silent);
        LoadReport report = peer.getLoad().getReport();
        return Shortages.describeCandidate(peer.getId(), reason, negotiation.demand.spec(), report)
                .setRttMs(peer.getRtt().getMedianMillis())
                .build();
    }

    /** A removed site stays a candidate until the directory changes, but is no reason to try again. */
    static List<Peer> listRemainingCandidates(PeerTable peers, SiteLeaseGrantor leases) {
        return peers.getCandidates().stream()
                .filter(peer -> !leases.isRemoved(peer.getId()))
                .toList();
    }

    /** Returns why there is nobody left to ask. */
    static RefusalReason findExhaustionReason(
            Negotiation negotiation, List<Peer> candidates, Predicate<Peer> isUnreachable) {
        List<Peer> others = candidates.stream().filter(negotiation::allowsSite).toList();
        List<Peer> withinLimit =
                others.stream().filter(negotiation::isWithinLimit).toList();
        List<Peer> withModel = withinLimit.stream()
                .filter(peer -> !lacksModel(negotiation, peer))
                .toList();
        if (withModel.stream().anyMatch(isUnreachable)
                || others.stream().anyMatch(peer -> !peer.getRtt().isMeasured())) {
            return RefusalReason.REFUSAL_REASON_SITE_UNREACHABLE;
        }
        if (withinLimit.isEmpty()) {
            return RefusalReason.REFUSAL_REASON_NO_SITE_WITHIN_LIMIT;
        }
        return withModel.isEmpty()
                ? RefusalReason.REFUSAL_REASON_UNKNOWN_MODEL
                : RefusalReason.REFUSAL_REASON_NO_CAPACITY;
    }

    /** Returns why a negotiation ends at its deadline. More time would not have found a model that no site has. */
    static RefusalReason findDeadlineReason(Negotiation negotiation, PeerTable peers) {
        RefusalReason reason = findExhaustionReason(negotiation, peers.getCandidates(), _ -> false);
        return reason == RefusalReason.REFUSAL_REASON_UNKNOWN_MODEL
                ? reason
                : RefusalReason.REFUSAL_REASON_DEADLINE_EXCEEDED;
    }

    private static boolean lacksModel(Negotiation negotiation, Peer peer) {
        Offer offer = negotiation.offers.get(peer);
        return (offer != null && offer.reason == DeclineReason.DECLINE_REASON_MODEL)
                || peer.lacksModel(negotiation.demand.spec());
    }

    private static DeclineReason findReason(Negotiation negotiation, Peer peer, boolean silent) {
        Offer offer = negotiation.offers.get(peer);
        if (offer != null) {
            return offer.reason;
        }
        if (!peer.getSite().isInAllowedDistrict(negotiation.demand.spec())) {
            return DeclineReason.DECLINE_REASON_DISTRICT;
        }
        if (!peer.getRtt().isMeasured() || silent) {
            return DeclineReason.DECLINE_REASON_NO_REPLY;
        }
        if (!negotiation.isWithinLimit(peer)) {
            return DeclineReason.DECLINE_REASON_LATENCY;
        }
        if (lacksModel(negotiation, peer)) {
            return DeclineReason.DECLINE_REASON_MODEL;
        }
        LoadEstimate load = peer.getLoad();
        if (!load.fitsReported(negotiation.resources)) {
            return load.findShortage(negotiation.resources);
        }
        DeclineReason deviceShortage = DeviceRooms.findShortage(load.getReport(), negotiation.demand.spec());
        if (deviceShortage != null) {
            return deviceShortage;
        }
        DeclineReason quota = negotiation.demand.findExceededQuota(load.getReport());
        if (quota != null) {
            return quota;
        }
        return load.getReport().getShedding() && negotiation.isRunning()
                ? DeclineReason.DECLINE_REASON_SHEDDING
                : DeclineReason.DECLINE_REASON_NOT_ASKED;
    }
}
