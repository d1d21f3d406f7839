package io.edgebid.node.transport;

import io.edgebid.core.model.NodeId;
import io.edgebid.core.proto.Frame;
import io.edgebid.node.platform.FrameReceiver;

/** Drops or delays the frames of a {@link Transport}. Called on that transport's loop. */
public interface LinkInterceptor {
    LinkInterceptor NONE = (sender, frame, _, arrivalNanos, receiver) -> receiver.receive(sender, frame, arrivalNanos);

    /**
     * Passes {@code frame} to {@code receiver} after the sender's earlier frames, or drops it.
     *
     * @param sentNanos the sender's {@link System#nanoTime}, if the clock is shared, and otherwise the negated time
     *     for which the frame waited in its process
     * @param arrivalNanos when the real link delivered it, as {@link FrameReceiver} would get it
     */
    void deliverFrame(NodeId sender, Frame frame, long sentNanos, long arrivalNanos, FrameReceiver receiver);

    default boolean canSend(NodeId destination) {
        return true;
    }

    /** Returns whether all nodes run on this host, where {@link System#nanoTime} is one clock. */
    default boolean hasSharedClock() {
        return false;
    }
}
