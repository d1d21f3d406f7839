package io.edgebid.node.server;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.edgebid.core.model.NodeId;
import io.edgebid.core.proto.Frame;
import io.edgebid.node.platform.FrameReceiver;
import io.edgebid.node.platform.Network;
import io.edgebid.node.transport.MigratingEventLoop;
import io.edgebid.node.transport.NettyEventLoop;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class NetworkBridgeTest implements FrameReceiver, Network {
    private static final NodeId PEER = new NodeId("a", 1);
    private static final Frame VALID_FRAME = Frame.getDefaultInstance();
    private static final Frame LARGE_FRAME = Frame.newBuilder()
            .setReplication(ByteString.copyFrom(new byte[1 << 20]))
            .build();

    private final NettyEventLoop nodeThread = new NettyEventLoop(Throwable::printStackTrace);
    private final NettyEventLoop networkLoop = nodeThread.createSibling("network-loop");
    private final MigratingEventLoop nodeLoop = new MigratingEventLoop(networkLoop, nodeThread);
    private final NetworkBridge bridge = new NetworkBridge(nodeLoop, networkLoop);
    private final FrameReceiver receiver = bridge.wrapReceiver(this, VALID_FRAME::equals);
    private final BlockingQueue<String> events = new LinkedBlockingQueue<>();
    private final CompletableFuture<Long> sendDelayNanos = new CompletableFuture<>();
    private final CompletableFuture<Boolean> resumed = new CompletableFuture<>();

    @AfterEach
    void closeLoops() {
        resumed.complete(true);
        networkLoop.close();
        nodeThread.close();
    }

    @Test
    void keepsTheOrderOfFramesAndDisconnections() throws InterruptedException {
        networkLoop.execute(() -> {
            receiver.receive(PEER, VALID_FRAME, 1);
            receiver.receive(PEER, LARGE_FRAME, 2);
            receiver.handleDisconnection(PEER);
            receiver.handleDialFailure(PEER);
            networkLoop.execute(() -> receiver.receive(PEER, VALID_FRAME, 3));
        });

        assertThat(takeEvents(5)).containsExactly("valid 1", "unchecked 2", "disconnection", "dial failure", "valid 3");
    }

    @Test
    void stopsReadingWhileTheNodeIsBlockedAndLosesNoFrame() throws InterruptedException {
        int frameCount = 3 * NetworkBridge.MAX_PENDING_BYTES / LARGE_FRAME.getSerializedSize();
        AtomicInteger readCount = new AtomicInteger();
        CompletableFuture<Thread> networkThread = new CompletableFuture<>();
        nodeThread.execute(resumed::join);

        networkLoop.execute(() -> {
            networkThread.complete(Thread.currentThread());
            while (readCount.get() < frameCount) {
                receiver.receive(PEER, LARGE_FRAME, readCount.get());
                readCount.incrementAndGet();
            }
        });
        while (networkThread.join().getState() != Thread.State.WAITING && readCount.get() < frameCount) {
            Thread.sleep(1);
        }

        assertThat(readCount.get() * LARGE_FRAME.getSerializedSize()).isLessThan(NetworkBridge.MAX_PENDING_BYTES);
        resumed.complete(true);
        assertThat(takeEvents(frameCount))
                .isEqualTo(LongStream.range(0, frameCount)
                        .mapToObj(index -> "unchecked " + index)
                        .toList());
    }

    @Test
    void tellsTheTransportHowLongAFrameHasWaited() throws InterruptedException {
        networkLoop.execute(() -> nodeLoop.blockNetworkThread(resumed::join));
        Network network = bridge.wrapNetwork(this);
        CompletableFuture.runAsync(() -> network.send(PEER, VALID_FRAME), nodeLoop::execute)
                .join();

        long startNanos = nodeLoop.nanoTime();
        Thread.sleep(20);
        long blockedNanos = nodeLoop.nanoTime() - startNanos;
        resumed.complete(true);

        assertThat(sendDelayNanos.join()).isGreaterThanOrEqualTo(blockedNanos);
    }

    private List<String> takeEvents(int count) throws InterruptedException {
        List<String> taken = new ArrayList<>();
        while (taken.size() < count) {
            taken.add(events.take());
        }
        return taken;
    }

    @Override
    public void receive(NodeId sender, Frame frame, long arrivalNanos) {
        events.add("unchecked " + arrivalNanos);
    }

    @Override
    public void receiveValid(NodeId sender, Frame frame, long arrivalNanos) {
        events.add("valid " + arrivalNanos);
    }

    @Override
    public void handleDisconnection(NodeId peer) {
        events.add("disconnection");
    }

    @Override
    public void handleDialFailure(NodeId peer) {
        events.add("dial failure");
    }

    @Override
    public void send(NodeId destination, Frame frame) {
        sendDelayNanos.complete(0L);
    }

    @Override
    public void sendDelayed(NodeId destination, Frame frame, long delayNanos) {
        sendDelayNanos.complete(delayNanos);
    }

    @Override
    public void keepConnected(Collection<NodeId> nodes) {}
}
