package io.edgebid.lab.emulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.edgebid.core.model.NodeId;
import io.edgebid.core.proto.Frame;
import io.edgebid.node.platform.EventLoop;
import io.edgebid.node.platform.EventQueue;
import io.edgebid.node.platform.Network;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.channels.DatagramChannel;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class UplinkTest implements Network, EventLoop {
    private static final long MILLISECOND = 1_000_000;
    private static final Frame EMPTY_FRAME = Frame.getDefaultInstance();
    /** The headers of an empty frame take 10 ms. */
    private static final double BANDWIDTH_MBPS = 0.0688;

    private final EventQueue events = new EventQueue();
    private final List<String> sends = new ArrayList<>();

    @Test
    void queuesTheFramesOfTwoProcessesBehindEachOther(@TempDir Path directory) throws IOException {
        Network first = createNetwork(new Backlog.Mapped(directory.resolve("uplink")));
        Network second = createNetwork(new Backlog.Mapped(directory.resolve("uplink")));

        first.send(new NodeId("b", 0), EMPTY_FRAME);
        second.send(new NodeId("c", 0), EMPTY_FRAME);
        first.send(new NodeId("d", 0), EMPTY_FRAME);
        first.send(new NodeId("a", 1), EMPTY_FRAME);
        events.schedule(100 * MILLISECOND, () -> second.send(new NodeId("e", 0), EMPTY_FRAME));
        events.runUntil(() -> false, 1_000 * MILLISECOND);

        assertThat(sends).containsExactly("a 0", "b 10", "c 20", "d 30", "e 110");
    }

    @Test
    void dropsFramesBeyondABacklogOfFiveSeconds() {
        Network network = createNetwork(Backlog.createLocal());
        for (int count = 0; count < 600; count++) {
            network.send(new NodeId("b", 0), EMPTY_FRAME);
        }
        events.runUntil(() -> false, 10_000 * MILLISECOND);

        assertThat(sends).hasSize(501).endsWith("b 5010");
    }

    @Test
    @Timeout(60)
    void appendsTheWorkOfAnotherHostAtItsOwnTime() throws IOException, InterruptedException {
        DatagramChannel firstChannel = bindChannel();
        DatagramChannel secondChannel = bindChannel();
        List<InetSocketAddress> peers = List.of(InetSocketAddress.createUnresolved(
                InetAddress.getLoopbackAddress().getHostAddress(),
                secondChannel.socket().getLocalPort()));
        try (ReplicatedBacklog first = new ReplicatedBacklog(firstChannel, peers, () -> 0);
                ReplicatedBacklog second = new ReplicatedBacklog(secondChannel, List.of(), () -> 9 * MILLISECOND)) {
            first.appendWork(5 * MILLISECOND, MILLISECOND / 2);
            first.appendWork(5 * MILLISECOND, 20 * MILLISECOND);
            while (second.appendWork(0, 0) == 0) {
                Thread.sleep(1);
            }

            assertThat(second.appendWork(9 * MILLISECOND, MILLISECOND)).isEqualTo(26_500_000);
        }
    }

    private static DatagramChannel bindChannel() throws IOException {
        return DatagramChannel.open().bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
    }

    private Network createNetwork(Backlog backlog) {
        return new ShapedNetwork(this, "a", new Uplink(BANDWIDTH_MBPS, backlog), this, this::nanoTime);
    }

    @Override
    public void send(NodeId destination, Frame frame) {
        sends.add(destination.site() + " " + nanoTime() / MILLISECOND);
    }

    @Override
    public void keepConnected(Collection<NodeId> nodes) {}

    @Override
    public long nanoTime() {
        return events.getNowNanos();
    }

    @Override
    public void execute(Runnable task) {
        schedule(0, task);
    }

    @Override
    public void schedule(long delayNanos, Runnable task) {
        events.schedule(delayNanos, task);
    }
}
