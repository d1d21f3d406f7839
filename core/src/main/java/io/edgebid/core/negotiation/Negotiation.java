package io.edgebid.core.negotiation;

import io.edgebid.core.model.Models;
import io.edgebid.core.model.Resources;
import io.edgebid.core.model.Timing;
import io.edgebid.core.peer.Peer;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Consumer;

/** The state of one task's rounds. It lives only in the leader's memory: its holds expire if the leader dies. */
final class Negotiation {
    final Demand demand;
    final Resources resources;
    final int modelHash;
    final long limitNanos;
    final long startNanos;
    final Consumer<NegotiationResult> onResult;
    /** The latest offer to each site that was asked. */
    final Map<Peer, Offer> offers = new LinkedHashMap<>();

    final NegotiationTrace trace = new NegotiationTrace();

    int roundCount;
    /** A round has looked for a warm bid to replace a cold one. */
    boolean warmRoundStarted;

    long reviewNanos = Timing.NEVER;
    boolean closed;
    boolean lastResort;

    Negotiation(Demand demand, long startNanos, Consumer<NegotiationResult> onResult) {
        this.demand = demand;
        this.resources = Resources.of(demand.spec());
        this.modelHash = Models.hashName(demand.spec().getModel());
        // Round trips are measured on this node's clock, which may run slow.
        this.limitNanos = Timing.fromLatencyLimit(demand.spec().getLatencyLimitMs());
        this.startNanos = startNanos;
        this.onResult = onResult;
    }

    boolean hasUndecidedOffer() {
        for (Offer offer : offers.values()) {
            if (offer.getState() != Offer.State.CLOSED && offer.getState() != Offer.State.DECLINED_REVISABLY) {
                return true;
            }
        }
        return false;
    }

    /** Forgets the declines that a last resort overrides, so that those sites are asked again. Returns whether there were any. */
    boolean startLastResort() {
        boolean found = offers.values()
                .removeIf(offer -> !offer.announcement.getLastResort()
                        && Demand.allowsLastResort(offer.peer.getId(), offer.reason, offer.announcement));
        lastResort |= found;
        return found;
    }

    boolean isRunning() {
        return Demand.isWorking(demand.sourceSite() != null, demand.cause());
    }

    boolean isSource(Peer peer) {
        return peer.getId().equals(demand.sourceSite());
    }

    /** Returns whether the task may move to the site, whatever its distance and load. */
    boolean allowsSite(Peer peer) {
        return !isSource(peer) && demand.allowsSite(peer.getSite());
    }

    /** Returns whether the site last reported room on a machine that has loaded the model. */
    boolean isWarm(Peer peer) {
        return peer.getLoad().countWarmRoom(modelHash) > 0;
    }

    /** A site that has never reported is neither warm nor cold. */
    boolean isCold(Peer peer) {
        return peer.getLoad().getReportNanos() != Timing.NEVER && !isWarm(peer);
    }

    boolean isWithinLimit(Peer peer) {
        return peer.isWithinLimit(limitNanos);
    }
}
