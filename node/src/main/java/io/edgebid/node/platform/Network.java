package io.edgebid.node.platform;

import io.edgebid.core.model.FrameSender;
import io.edgebid.core.model.NodeId;
import io.edgebid.core.proto.Frame;
import java.util.Collection;

/** Authenticated frames to other nodes, connecting on demand. Called on the event loop, never for the node itself. */
public interface Network extends FrameSender {
    /** As {@link #send}, for a frame that has already waited {@code delayNanos}, which must not count as distance. */
    default void sendDelayed(NodeId destination, Frame frame, long delayNanos) {
        send(destination, frame);
    }

    /** Replaces the set of nodes to which a connection is kept open, so that a send need not wait for a handshake. */
    void keepConnected(Collection<NodeId> nodes);
}
