package io.edgebid.node.platform;

import io.edgebid.core.model.FrameSender;
import io.edgebid.core.model.NodeId;
import java.util.Collection;

/** Authenticated frames to other nodes, connecting on demand. Called on the event loop, never for the node itself. */
public interface Network extends FrameSender {
    /** Replaces the set of nodes to which a connection is kept open, so that a send need not wait for a handshake. */
    void keepConnected(Collection<NodeId> nodes);
}
