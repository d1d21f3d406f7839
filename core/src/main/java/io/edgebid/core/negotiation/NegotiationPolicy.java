package io.edgebid.core.negotiation;

import io.edgebid.core.peer.Peer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The choices that affect placement quality and speed but never safety.
 *
 * @param addressing null to announce to a few sites, drawn in proportion to their estimated room
 * @param burstBidderCount bidders per task in the first round of a burst
 * @param quietBidderCount bidders per task in the first round when the origin has few requests
 * @param reservePrice a bid at or under this price is awarded in advance; negative for never
 * @param steering how strongly a task avoids sites that tighter limits need; 0 for not at all
 * @param bidRevision whether bidders revise declines and prices
 */
public record NegotiationPolicy(
        @Nullable Addressing addressing,
        int burstBidderCount,
        int quietBidderCount,
        double reservePrice,
        double steering,
        boolean bidRevision) {

    /** In seconds. Just above the highest scarcity, so a site that can serve at once is awarded in advance. */
    private static final double DEFAULT_RESERVE_PRICE = 1.1;

    /** A reserved site costs as much as a certain decline. */
    private static final double DEFAULT_STEERING_FACTOR = 8;

    public static final NegotiationPolicy DEFAULT =
            new NegotiationPolicy(null, 1, 2, DEFAULT_RESERVE_PRICE, DEFAULT_STEERING_FACTOR, true);

    /** Replaces the draw of bidders, so that a benchmark can compare it with a baseline. */
    public interface Addressing {
        /** Returns the sites that receive every announcement for which they are eligible. */
        List<Peer> selectRecipients(List<Peer> nearestFirst);
    }
}
