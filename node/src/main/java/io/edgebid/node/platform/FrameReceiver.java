package io.edgebid.node.platform;

import io.edgebid.core.model.NodeId;
import io.edgebid.core.proto.Frame;

/** Takes the frames that reach a node. */
@FunctionalInterface
public interface FrameReceiver {
    /**
     * Handles a frame from {@code sender}, whose identity the network has authenticated.
     *
     * @param arrivalNanos on the event loop's clock, no earlier than when the link would have delivered the frame had it
     *     left at once. Round trips are measured with it, so that neither end's wait for its processor counts as distance
     */
    void receive(NodeId sender, Frame frame, long arrivalNanos);

    /** As {@link #receive}, for a frame that is known to satisfy the rules of validation as it is. */
    default void receiveValid(NodeId sender, Frame frame, long arrivalNanos) {
        receive(sender, frame, arrivalNanos);
    }

    /** Follows the last frame from {@code peer} once no connection to it is left, as when its process has ended. */
    default void handleDisconnection(NodeId peer) {}

    /** Follows each failed dial to an unconnected {@code peer}. A live peer that closed its connection accepts the next. */
    default void handleDialFailure(NodeId peer) {}
}
