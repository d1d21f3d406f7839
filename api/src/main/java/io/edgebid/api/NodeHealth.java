package io.edgebid.api;

import com.fasterxml.jackson.annotation.JsonEnumDefaultValue;
import org.jspecify.annotations.Nullable;

/**
 * What one node knows about itself: the body of {@code /livez} and {@code /readyz}.
 *
 * @param reason null if the node is ready
 */
public record NodeHealth(
        boolean ready,
        boolean leader,
        boolean voter,
        @Nullable Reason reason) {
    /** Why a node is not ready. */
    public enum Reason {
        STOPPING,
        /** No leader has been heard since the node started. */
        NO_LEADER,
        /** The site has lost its quorum, or this node is cut off from it. */
        NO_WORKER_LEASE,
        /** The leader is still measuring the round trips to other sites. */
        MEASURING_PEERS,
        /** The site needs this node as a voter, and it is still catching up. */
        JOINING,
        /** This node's certificate or its authority has expired, so no new connection succeeds. */
        CERTIFICATE_EXPIRED,
        /** This node cannot apply the site's log, so it neither votes nor leads. */
        WITHDRAWN,
        /** The site was restored or recovered, and waits until the executions that it has forgotten have stopped. */
        RECONCILING,
        /** This voter's latest sync took over 0.9 s, so the site needs both other voters. */
        SLOW_DISK,
        /** A reason of a later release. */
        @JsonEnumDefaultValue
        UNRECOGNIZED
    }
}
