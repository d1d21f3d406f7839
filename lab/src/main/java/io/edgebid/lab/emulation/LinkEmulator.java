package io.edgebid.lab.emulation;

import io.edgebid.core.model.NodeId;
import io.edgebid.core.proto.Frame;
import io.edgebid.node.platform.EventLoop;
import io.edgebid.node.platform.FrameReceiver;
import io.edgebid.node.transport.LinkInterceptor;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.ToLongFunction;
import java.util.random.RandomGenerator;

/** Applies a {@link LinkModel} to one real node: drops frames at both ends of a cut, and delays them at the receiver. */
public final class LinkEmulator implements LinkInterceptor {
    /** Per sender; further frames are dropped. */
    private static final int MAX_DELAYED_FRAME_COUNT = 4096;

    private final NodeId self;
    private final EventLoop loop;
    private final EmulationFiles files;
    private final boolean sharedClock;
    private final ToLongFunction<NodeId> networkDelayNanos;
    private final LinkModel links;
    private LinkFaults appliedFaults = LinkFaults.NONE;
    private final RandomGenerator random = new SplittableRandom();
    private final Map<NodeId, Deque<DelayedFrame>> delayedFramesBySender = new HashMap<>();

    public LinkEmulator(NodeId self, EventLoop loop, EmulationFiles files, boolean sharedClock) {
        this(self, loop, files, sharedClock, _ -> 0);
    }

    /** {@code networkDelayNanos} gives the part of the delay from a sender that the real network has already caused. */
    LinkEmulator(
            NodeId self,
            EventLoop loop,
            EmulationFiles files,
            boolean sharedClock,
            ToLongFunction<NodeId> networkDelayNanos) {
        this.networkDelayNanos = networkDelayNanos;
        this.self = self;
        this.loop = loop;
        this.files = files;
        this.links = files.createModel();
        this.sharedClock = sharedClock;
    }

    /** The sender checks too: a paused receiver would otherwise find the frames in its socket after the cut ends. */
    @Override
    public boolean canSend(NodeId destination) {
        return !getCurrentModel().isDropped(self, destination);
    }

    @Override
    public boolean hasSharedClock() {
        return sharedClock;
    }

    @Override
    public void deliverFrame(NodeId sender, Frame frame, long sentNanos, long arrivalNanos, FrameReceiver receiver) {
        LinkModel model = getCurrentModel();
        if (model.isCut(sender, self)) {
            return;
        }
        long nowNanos = System.nanoTime();
        long clockOffsetNanos = loop.nanoTime() - nowNanos;
        // Counting from the send time keeps the real transit and wake-up out of the emulated delay.
        // A wait in the sender's process precedes that delay, although the arrival time excludes it.
        long queueingNanos = sharedClock ? 0 : Math.clamp(-sentNanos, 0, Math.max(0, loop.nanoTime() - arrivalNanos));
        long startNanos = sharedClock ? Math.min(sentNanos, nowNanos) : arrivalNanos + queueingNanos - clockOffsetNanos;
        long delayNanos = model.drawDelayNanos(self.site(), sender.site(), random);
        long dueNanos = startNanos + Math.max(0, delayNanos - networkDelayNanos.applyAsLong(sender));
        Deque<DelayedFrame> queue = delayedFramesBySender.computeIfAbsent(sender, _ -> new ArrayDeque<>());
        if (queue.isEmpty() && dueNanos <= nowNanos) {
            receiver.receive(sender, frame, dueNanos + clockOffsetNanos - queueingNanos);
        } else if (queue.size() < MAX_DELAYED_FRAME_COUNT) {
            if (!queue.isEmpty()) {
                dueNanos = Math.max(dueNanos, queue.getLast().dueNanos());
            }
            queue.add(new DelayedFrame(frame, dueNanos, dueNanos + clockOffsetNanos - queueingNanos));
            // Timers with nearly equal deadlines may fire in either order, so each takes the oldest frame.
            loop.schedule(dueNanos - nowNanos, () -> {
                DelayedFrame oldest = queue.remove();
                receiver.receive(sender, oldest.frame(), oldest.arrivalNanos());
            });
        }
    }

    @SuppressWarnings("ReferenceEquality") // Each revision is another object, and this runs for every frame.
    private LinkModel getCurrentModel() {
        LinkFaults faults = files.getCurrentFaults();
        if (faults != appliedFaults) {
            appliedFaults = faults;
            links.setFaults(faults);
        }
        return links;
    }

    private record DelayedFrame(Frame frame, long dueNanos, long arrivalNanos) {}
}
