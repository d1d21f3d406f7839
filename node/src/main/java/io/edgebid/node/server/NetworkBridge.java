package io.edgebid.node.server;

import io.edgebid.core.model.NodeId;
import io.edgebid.core.proto.Frame;
import io.edgebid.node.platform.EventLoop;
import io.edgebid.node.platform.FrameReceiver;
import io.edgebid.node.platform.Network;
import io.edgebid.node.transport.MigratingEventLoop;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.function.Predicate;

/**
 * Connects the network's event loop to the node's. Sockets, TLS, and the encoding and validation of frames then take no
 * time from a busy leader's decisions (journal/origin-loop.md). The two loops must have the same clock.
 */
final class NetworkBridge {
    /** With this much waiting for the node's loop, the network's stops reading, so that TCP slows the senders down. */
    static final int MAX_PENDING_BYTES = 16 << 20;

    /** Counted for each frame, for the objects that represent it. */
    private static final int FRAME_OVERHEAD_BYTES = 256;

    private final MigratingEventLoop nodeLoop;
    private final LoopMailbox toNetwork;
    private final LoopMailbox toNode;
    private final Semaphore pendingBytes = new Semaphore(MAX_PENDING_BYTES);

    NetworkBridge(MigratingEventLoop nodeLoop, EventLoop networkLoop) {
        this.nodeLoop = nodeLoop;
        this.toNetwork = new LoopMailbox(nodeLoop, networkLoop);
        this.toNode = new LoopMailbox(networkLoop, nodeLoop);
    }

    /** Returns the node's side of {@code network}, which runs on the network's loop. */
    Network wrapNetwork(Network network) {
        return new Network() {
            @Override
            public void send(NodeId destination, Frame frame) {
                long sentNanos = nodeLoop.nanoTime();
                toNetwork.sendTask(() -> network.sendDelayed(destination, frame, nodeLoop.nanoTime() - sentNanos));
            }

            @Override
            public void keepConnected(Collection<NodeId> nodes) {
                List<NodeId> copiedNodes = List.copyOf(nodes);
                toNetwork.sendTask(() -> network.keepConnected(copiedNodes));
            }
        };
    }

    /** Returns the network's side of {@code receiver}. It calls {@code isValid}, as {@link FrameReceiver#receiveValid} defines it. */
    FrameReceiver wrapReceiver(FrameReceiver receiver, Predicate<Frame> isValid) {
        return new FrameReceiver() {
            @Override
            public void receive(NodeId sender, Frame frame, long arrivalNanos) {
                boolean valid = isValid.test(frame);
                int byteCount = frame.getSerializedSize() + FRAME_OVERHEAD_BYTES;
                if (!pendingBytes.tryAcquire(byteCount)) {
                    toNode.flushTasks();
                    nodeLoop.blockNetworkThread(() -> pendingBytes.acquireUninterruptibly(byteCount));
                }
                toNode.sendTask(() -> {
                    pendingBytes.release(byteCount);
                    if (valid) {
                        receiver.receiveValid(sender, frame, arrivalNanos);
                    } else {
                        receiver.receive(sender, frame, arrivalNanos);
                    }
                });
            }

            @Override
            public void handleDisconnection(NodeId peer) {
                toNode.sendTask(() -> receiver.handleDisconnection(peer));
            }

            @Override
            public void handleDialFailure(NodeId peer) {
                toNode.sendTask(() -> receiver.handleDialFailure(peer));
            }
        };
    }

    /** Called on the node's loop. Runs {@code task} on the network's, after every frame sent so far. */
    void executeAfterFrames(Runnable task) {
        toNetwork.sendTask(task);
    }
}
