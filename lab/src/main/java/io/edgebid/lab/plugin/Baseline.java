package io.edgebid.lab.plugin;

import io.edgebid.core.negotiation.NegotiationPolicy;
import io.edgebid.core.peer.Peer;
import io.edgebid.node.config.NegotiationOverrides;
import io.edgebid.node.config.NegotiationOverrides.AddressingName;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The ways of addressing an announcement with which the node's own is compared. */
public enum Baseline implements NegotiationPolicy.Addressing {
    /** Every site within the limit: the textbook contract net. */
    ALL(Integer.MAX_VALUE),
    NEAREST_8(8);

    private final int maxSiteCount;

    Baseline(int maxSiteCount) {
        this.maxSiteCount = maxSiteCount;
    }

    public static @Nullable Baseline findByName(@Nullable AddressingName name) {
        return name == null || name == AddressingName.SPLIT ? null : valueOf(name.name());
    }

    public static NegotiationPolicy createPolicy(NegotiationOverrides overrides) {
        return overrides.toPolicy(findByName(overrides.addressing()));
    }

    @Override
    public List<Peer> selectRecipients(List<Peer> nearestFirst) {
        return nearestFirst.subList(0, Math.min(maxSiteCount, nearestFirst.size()));
    }
}
