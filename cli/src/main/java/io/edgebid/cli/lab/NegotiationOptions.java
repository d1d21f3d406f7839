package io.edgebid.cli.lab;

import io.edgebid.node.config.NegotiationOverrides;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that override fields of the default negotiation policy. */
final class NegotiationOptions {
    @Option(
            names = "--addressing",
            paramLabel = "MODE",
            description = "Who receives an announcement: split, or the baselines all and nearest_8.")
    NegotiationOverrides.@Nullable AddressingName addressing;

    @Option(
            names = "--burst-bidder-count",
            paramLabel = "N",
            description = "Bidders per task in the first round of a burst.")
    @Nullable
    Integer burstBidderCount;

    @Option(
            names = "--quiet-bidder-count",
            paramLabel = "N",
            description = "Bidders per task in the first round when the origin has few requests.")
    @Nullable
    Integer quietBidderCount;

    @Option(
            names = "--reserve-price",
            paramLabel = "PRICE",
            description = "Award in advance any bid at or under this price; negative for never.")
    @Nullable
    Double reservePrice;

    @Option(
            names = "--steering",
            paramLabel = "WEIGHT",
            description = "How strongly tasks avoid the sites that tighter limits need.")
    @Nullable
    Double steering;

    @Option(
            names = "--bid-revision",
            arity = "1",
            paramLabel = "true|false",
            description = "Whether bidders revise declines and prices.")
    @Nullable
    Boolean bidRevision;

    NegotiationOverrides toOverrides() {
        return new NegotiationOverrides(
                addressing, burstBidderCount, quietBidderCount, reservePrice, steering, bidRevision);
    }
}
