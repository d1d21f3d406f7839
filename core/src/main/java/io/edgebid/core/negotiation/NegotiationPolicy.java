package io.edgebid.core.negotiation;

/**
 * The choices that affect placement quality and speed but never safety.
 *
 * @param burstBidderCount bidders per task in the first round of a burst
 * @param quietBidderCount bidders per task in the first round when the origin has few requests
 * @param reservePrice a bid at or under this price is awarded in advance; negative for never
 * @param steering how strongly a task avoids sites that tighter limits need; 0 for not at all
 * @param bidRevision whether bidders revise declines and prices
 */
public record NegotiationPolicy(
        Addressing addressing,
        int burstBidderCount,
        int quietBidderCount,
        double reservePrice,
        double steering,
        boolean bidRevision) {
    public static final NegotiationPolicy DEFAULT = new NegotiationPolicy(Addressing.SPLIT, 1, 2, 1.1, 8, true);

    /** Who receives an announcement. */
    public enum Addressing {
        /** A few sites, drawn in proportion to their estimated room. */
        SPLIT,
        /** Every site within the limit: the textbook contract net, kept as a baseline. */
        ALL,
        /** The eight nearest sites, kept as a baseline. */
        NEAREST_8
    }
}
