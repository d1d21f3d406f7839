package io.edgebid.node.runtime;

import io.edgebid.core.model.Directory;
import io.edgebid.core.model.NodeId;
import io.edgebid.core.negotiation.NegotiationPolicy;
import io.edgebid.node.replication.SnapshotInterval;

/** What a node's logic is configured with. */
public record NodeSettings(
        NodeId id, Directory directory, NegotiationPolicy policy, SnapshotInterval snapshotInterval) {
    public NodeSettings(NodeId id, Directory directory, NegotiationPolicy policy) {
        this(id, directory, policy, SnapshotInterval.DEFAULT);
    }
}
