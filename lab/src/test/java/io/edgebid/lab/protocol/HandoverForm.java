package io.edgebid.lab.protocol;

import io.edgebid.core.negotiation.NegotiationPolicy;

/** The two forms of the handover, as policies that do not depend on the default one. */
enum HandoverForm {
    THREE_TRIP(-1),
    /** Every bid is under the reserve price, so no award is sent. */
    RESERVE_PRICE(10);

    private final double reservePrice;

    HandoverForm(double reservePrice) {
        this.reservePrice = reservePrice;
    }

    NegotiationPolicy createPolicy(int bidderCount) {
        return createPolicy(bidderCount, true);
    }

    NegotiationPolicy createPolicy(int bidderCount, boolean bidRevision) {
        return new NegotiationPolicy(null, bidderCount, bidderCount, reservePrice, 0, bidRevision);
    }
}
