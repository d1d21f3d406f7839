package io.edgebid.node.platform;

import io.edgebid.core.model.NodeId;
import io.edgebid.core.proto.Frame;

/** Takes the frames that reach a node. */
@FunctionalInterface
public interface FrameReceiver {
    /**
     * Handles a frame from {@code sender}, whose identity the network has authenticated.
     *
     * @param arrivalNanos on the event loop's clock, no earlier than when the link delivered the frame. Round trips are
     *     measured with it, so that time spent waiting for the processor does not count as distance
     */
    void receive(NodeId sender, Frame frame, long arrivalNanos);
}
