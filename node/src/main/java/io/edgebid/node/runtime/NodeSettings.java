package io.edgebid.node.runtime;

import io.edgebid.core.model.Directory;
import io.edgebid.core.model.NodeId;
import io.edgebid.core.negotiation.NegotiationPolicy;

/** What a node's logic is configured with. */
public record NodeSettings(NodeId id, Directory directory, NegotiationPolicy policy) {}
