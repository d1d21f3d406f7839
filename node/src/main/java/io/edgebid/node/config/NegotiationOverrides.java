package io.edgebid.node.config;

import static java.util.Objects.requireNonNullElse;

import io.edgebid.api.ApiLimits;
import io.edgebid.core.negotiation.NegotiationPolicy;
import io.edgebid.core.negotiation.NegotiationPolicy.Addressing;
import org.jspecify.annotations.Nullable;

/** The fields of a {@link NegotiationPolicy} to change; null keeps a field. */
public record NegotiationOverrides(
        @Nullable AddressingName addressing,
        @Nullable Integer burstBidderCount,
        @Nullable Integer quietBidderCount,
        @Nullable Double reservePrice,
        @Nullable Double steering,
        @Nullable Boolean bidRevision) {
    private static final int MAX_BIDDER_COUNT = 8;
    private static final int MAX_STEERING = 100;

    public NegotiationOverrides {
        if (burstBidderCount != null) {
            ApiLimits.checkRange("burst_bidder_count", burstBidderCount, 1, MAX_BIDDER_COUNT);
        }
        if (quietBidderCount != null) {
            ApiLimits.checkRange("quiet_bidder_count", quietBidderCount, 1, MAX_BIDDER_COUNT);
        }
        ApiLimits.checkDecimalRange("steering", steering, 0, MAX_STEERING);
    }

    /** All but {@code SPLIT} name a baseline, which the laboratory implements. */
    public enum AddressingName {
        SPLIT,
        ALL,
        NEAREST_8
    }

    /** Returns the default policy with these changes. {@code baseline} implements {@link #addressing}. */
    public NegotiationPolicy toPolicy(@Nullable Addressing baseline) {
        NegotiationPolicy policy = NegotiationPolicy.DEFAULT;
        return new NegotiationPolicy(
                baseline,
                requireNonNullElse(burstBidderCount, policy.burstBidderCount()),
                requireNonNullElse(quietBidderCount, policy.quietBidderCount()),
                requireNonNullElse(reservePrice, policy.reservePrice()),
                requireNonNullElse(steering, policy.steering()),
                requireNonNullElse(bidRevision, policy.bidRevision()));
    }
}
