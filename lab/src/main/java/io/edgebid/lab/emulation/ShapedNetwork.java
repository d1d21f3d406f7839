package io.edgebid.lab.emulation;

import io.edgebid.core.model.NodeId;
import io.edgebid.core.proto.Frame;
import io.edgebid.node.platform.EventLoop;
import io.edgebid.node.platform.Network;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Queue;
import java.util.function.LongSupplier;

/** Holds each frame that a real node sends to another site until it has passed the site's {@link Uplink}. */
final class ShapedNetwork implements Network {
    /** A timer is no more precise than this, and would keep the frames of one batch from sharing a write. */
    private static final long MIN_DELAY_NANOS = 100_000;

    private record HeldFrame(NodeId destination, Frame frame, long delayNanos, long dueNanos) {}

    private final Network network;
    private final String site;
    private final Uplink uplink;
    private final EventLoop loop;
    private final LongSupplier clock;
    private final Queue<HeldFrame> heldFrames = new ArrayDeque<>();

    /** {@code clock} is that of {@code uplink}. */
    ShapedNetwork(Network network, String site, Uplink uplink, EventLoop loop, LongSupplier clock) {
        this.network = network;
        this.site = site;
        this.uplink = uplink;
        this.loop = loop;
        this.clock = clock;
    }

    @Override
    public void send(NodeId destination, Frame frame) {
        sendDelayed(destination, frame, 0);
    }

    @Override
    public void sendDelayed(NodeId destination, Frame frame, long delayNanos) {
        if (destination.site().equals(site)) {
            network.sendDelayed(destination, frame, delayNanos);
            return;
        }
        uplink.enqueueFrame(frame, clock.getAsLong()).ifPresent(backlogNanos -> {
            heldFrames.add(new HeldFrame(destination, frame, delayNanos, loop.nanoTime() + backlogNanos));
            if (heldFrames.size() == 1) {
                releaseDueFrames();
            }
        });
    }

    @Override
    public void keepConnected(Collection<NodeId> nodes) {
        network.keepConnected(nodes);
    }

    /** Leaves one timer running as long as any frame is held. */
    private void releaseDueFrames() {
        while (!heldFrames.isEmpty()) {
            long delayNanos = heldFrames.element().dueNanos() - loop.nanoTime();
            if (delayNanos >= MIN_DELAY_NANOS) {
                loop.schedule(delayNanos, this::releaseDueFrames);
                return;
            }
            HeldFrame held = heldFrames.remove();
            network.sendDelayed(held.destination(), held.frame(), held.delayNanos());
        }
    }
}
