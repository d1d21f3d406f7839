package io.edgebid.node.transport;

import static io.edgebid.node.transport.TestNetwork.takeNext;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;
import static org.assertj.core.api.Assertions.assertThat;

import io.edgebid.core.model.NodeId;
import io.edgebid.core.proto.Frame;
import io.edgebid.core.proto.SiteEnvelope;
import io.edgebid.core.proto.StateKey;
import io.edgebid.core.proto.StateTransfer;
import io.edgebid.core.state.SaveRequest;
import io.edgebid.core.state.StatePlan;
import io.edgebid.core.state.StateResult;
import io.edgebid.node.platform.FrameReceiver;
import io.edgebid.node.platform.Network;
import io.edgebid.node.state.ChannelStateFile;
import io.edgebid.node.state.ChunkFormat;
import io.edgebid.node.state.StateService;
import io.edgebid.node.storage.FileDisk;
import io.edgebid.node.transport.TestNetwork.TestNode;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The state stores' connections share the nodes' ports, and nothing else. */
class StateTransportTest {
    private static final NodeId SOURCE = new NodeId("a", 0);
    private static final NodeId WINNER = new NodeId("b", 0);
    private static final StateKey KEY =
            StateKey.newBuilder().setTaskId("camera").build();
    private static final Frame STATE_FRAME = Frame.newBuilder()
            .setStateTransfer(StateTransfer.newBuilder().setKey(KEY))
            .build();
    private static final Frame ENVELOPE_FRAME = Frame.newBuilder()
            .setEnvelope(SiteEnvelope.newBuilder().setLeader(1))
            .build();

    @TempDir
    Path directory;

    private final List<NettyEventLoop> stateLoops = new ArrayList<>();
    private final List<Throwable> fatalErrors = new CopyOnWriteArrayList<>();
    private TestNetwork network;

    @BeforeEach
    void createNetwork() throws IOException {
        network = new TestNetwork(directory);
    }

    @AfterEach
    void closeNetwork() {
        stateLoops.forEach(NettyEventLoop::close);
        network.close();
        assertThat(fatalErrors).isEmpty();
    }

    @Test
    void stateMovesBetweenFilesWhileBothNodesLoopsAreBlocked() throws Exception {
        StateNode source = new StateNode(SOURCE, 8);
        StateNode winner = new StateNode(WINNER, 8);
        source.sendFrame(WINNER, STATE_FRAME);
        assertThat(takeNext(winner.senders)).isEqualTo(SOURCE);
        byte[] content = new byte[(5 << 20) + 1];
        new SplittableRandom(1).nextBytes(content);
        Files.write(directory.resolve("saved"), content);
        BlockingQueue<StateResult> results = new LinkedBlockingQueue<>();
        Semaphore resumption = new Semaphore(0);
        Stream.of(source, winner).forEach(each -> each.node.loop.execute(resumption::acquireUninterruptibly));

        try (FileChannel saved = FileChannel.open(directory.resolve("saved"));
                FileChannel loaded = FileChannel.open(directory.resolve("loaded"), CREATE, READ, WRITE)) {
            source.store.setPlan(KEY, new StatePlan(List.of(new StatePlan.Group(List.of(WINNER), 1)), 0));
            source.store.saveState(
                    KEY, new SaveRequest(new ChannelStateFile(saved), null, null, 1, 0, true), results::add);
            StateResult.Success save = (StateResult.Success) takeNext(results);
            winner.store.loadState(KEY, save.state(), new ChannelStateFile(loaded), null, results::add);
            assertThat(takeNext(results)).isEqualTo(save);
        } finally {
            resumption.release(2);
        }

        assertThat(directory.resolve("loaded")).hasSameBinaryContentAs(directory.resolve("saved"));
        assertThat(source.node.transport.getSendCounters().getWanByteCount())
                .isBetween(5L << 20, (5L << 20) * 101 / 100);
        source.node.sendFrame(WINNER, ENVELOPE_FRAME);
        winner.node.expectFrame(SOURCE, ENVELOPE_FRAME);
    }

    @Test
    void eachConnectionCarriesOnlyItsOwnFrames() throws Exception {
        StateNode source = new StateNode(SOURCE, 8);
        StateNode winner = new StateNode(WINNER, 8);

        source.sendFrame(WINNER, ENVELOPE_FRAME);
        assertThat(takeNext(winner.warnings)).contains("a/0", "got ENVELOPE");
        source.node.sendFrame(WINNER, STATE_FRAME);
        assertThat(takeNext(winner.node.warnings)).contains("a/0", "got STATE_TRANSFER");

        assertThat(winner.senders).isEmpty();
        assertThat(winner.node.deliveries).isEmpty();
    }

    @Test
    void nodeThatHasLeftTheDirectoryLosesItsConnection() throws Exception {
        StateNode source = new StateNode(SOURCE, 8);
        StateNode winner = new StateNode(WINNER, 8);
        source.sendFrame(WINNER, STATE_FRAME);
        takeNext(winner.senders);

        winner.node.loop.execute(
                () -> winner.node.transport.reconfigure(Map.of(WINNER, network.entries.get(WINNER)), winner.node.tls));

        assertThat(takeNext(winner.warnings)).contains("a/0 is not a peer in the directory");
        assertThat(takeNext(source.disconnections)).isEqualTo(WINNER);
    }

    @Test
    void nodeWithoutAStoreRefusesTheConnection() throws Exception {
        StateNode source = new StateNode(SOURCE, 8);
        TestNode older = network.startNode(WINNER);

        source.sendFrame(WINNER, STATE_FRAME);

        assertThat(takeNext(older.warnings)).contains("closed the connection");
        assertThat(older.deliveries).isEmpty();
    }

    @Test
    void leastRecentlyUsedConnectionIsClosedAtTheLimitAndDialedAgain() throws Exception {
        StateNode source = new StateNode(SOURCE, 2);
        List<StateNode> peers = new ArrayList<>();
        for (int index = 0; index < 3; index++) {
            peers.add(new StateNode(new NodeId("b", index), 8));
        }

        for (int index : List.of(0, 1, 0, 2, 1)) {
            source.sendFrame(new NodeId("b", index), STATE_FRAME);
            assertThat(takeNext(peers.get(index).senders)).isEqualTo(SOURCE);
        }

        assertThat(List.of(takeNext(source.disconnections), takeNext(source.disconnections)))
                .containsExactly(new NodeId("b", 1), new NodeId("b", 0));
    }

    private final class StateNode implements FrameReceiver {
        final BlockingQueue<NodeId> senders = new LinkedBlockingQueue<>();
        final BlockingQueue<NodeId> disconnections = new LinkedBlockingQueue<>();
        final BlockingQueue<String> warnings = new LinkedBlockingQueue<>();
        final NettyEventLoop loop = new NettyEventLoop("state-loop", fatalErrors::add);
        final TestNode node;
        final Network stateNetwork;
        final StateService store;

        StateNode(NodeId id, int maxPeerCount) throws IOException {
            stateLoops.add(loop);
            node = network.startNode(id);
            stateNetwork = CompletableFuture.supplyAsync(
                            () -> node.transport.createStateNetwork(
                                    loop, LinkInterceptor.NONE, warnings::add, maxPeerCount, this),
                            node.loop::execute)
                    .join();
            store = new StateService(
                    new StateService.Settings(id, ChunkFormat.STANDARD, 1 << 30),
                    loop,
                    Runnable::run,
                    new FileDisk(directory.resolve(id.toString())),
                    stateNetwork);
            store.start((_, _) -> {});
        }

        void sendFrame(NodeId destination, Frame frame) {
            loop.execute(() -> stateNetwork.send(destination, frame));
        }

        @Override
        public void receive(NodeId sender, Frame frame, long arrivalNanos) {
            assertThat(Thread.currentThread().getName()).startsWith("state-loop");
            if (frame.equals(STATE_FRAME)) {
                senders.add(sender);
            } else {
                store.handleTransfer(sender, frame.getStateTransfer(), arrivalNanos);
            }
        }

        @Override
        public void handleDisconnection(NodeId peer) {
            disconnections.add(peer);
        }
    }
}
