package io.edgebid.core.negotiation;

import io.edgebid.core.model.Timing;
import io.edgebid.core.proto.DeclineReason;
import io.edgebid.core.proto.OfferTrace;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Whom a negotiation asked in each round, and what each replied. It explains a decision and never affects one. */
public final class NegotiationTrace {
    /** Bounds a trace, which is stored. Of later offers, only the winner is listed. */
    private static final int MAX_LISTED_COUNT = 48;

    private final List<Offer> offers = new ArrayList<>(2);
    private @Nullable Offer winner;

    NegotiationTrace() {}

    /** Returns the offers in the order of their announcement, with times that count from {@code startNanos}. */
    public List<OfferTrace> listOffers(long startNanos) {
        List<OfferTrace> traces = new ArrayList<>(offers.size());
        for (Offer offer : offers) {
            if (traces.size() < MAX_LISTED_COUNT || offer.equals(winner)) {
                traces.add(describeOffer(offer, startNanos));
            }
        }
        return traces;
    }

    void addOffer(Offer offer) {
        offers.add(offer);
    }

    void setWinner(Offer offer) {
        winner = offer;
    }

    private OfferTrace describeOffer(Offer offer, long startNanos) {
        OfferTrace.Builder trace = OfferTrace.newBuilder()
                .setRound(offer.round)
                .setSite(offer.peer.getId())
                .setWon(offer.equals(winner))
                .setRttMs((float) offer.peer.getRtt().getMedianMillis())
                .setAskedMicros(Timing.toMicros(offer.announcedNanos - startNanos));
        if (offer.bid.hasAttempt()) {
            trace.setPrice(offer.bid.getPrice());
        }
        if (offer.reason != DeclineReason.DECLINE_REASON_NO_REPLY && !trace.getWon()) {
            trace.setReason(offer.reason);
        }
        if (trace.hasPrice() || trace.hasReason()) {
            trace.setRepliedMicros(Timing.toMicros(offer.getFirstChangeNanos() - startNanos));
        }
        return trace.build();
    }
}
