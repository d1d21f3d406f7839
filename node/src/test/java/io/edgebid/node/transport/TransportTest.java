package io.edgebid.node.transport;

import static io.edgebid.node.transport.TestFrames.createEnvelope;
import static io.edgebid.node.transport.TestFrames.createReplication;
import static io.edgebid.node.transport.TestFrames.encodeMessage;
import static io.edgebid.node.transport.TestNetwork.takeNext;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.edgebid.core.model.FrameLimits;
import io.edgebid.core.model.NodeId;
import io.edgebid.core.proto.BlobTransfer;
import io.edgebid.core.proto.Frame;
import io.edgebid.lab.disk.MemoryDisk;
import io.edgebid.node.config.PeerEntry;
import io.edgebid.node.tls.PeerTls;
import io.edgebid.node.transport.TestNetwork.TestNode;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLSocket;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(60)
class TransportTest {
    private static final NodeId A0 = new NodeId("a", 0);
    private static final NodeId A1 = new NodeId("a", 1);
    private static final NodeId B0 = new NodeId("b", 0);
    private static final int TLS_HANDSHAKE_RECORD_TYPE = 22;

    @AutoClose
    private TestNetwork network;

    private TestNode a0;

    @BeforeEach
    void startFirstNode(@TempDir Path directory) throws IOException {
        network = new TestNetwork(directory);
        a0 = network.startNode(A0);
    }

    @Test
    void deliversFramesInOrderUpToTheSizeLimit() throws Exception {
        TestNode a1 = network.startNode(A1);
        Frame largest = createReplication(FrameLimits.MAX_FRAME_BYTES - 5);
        assertThat(largest.getSerializedSize()).isEqualTo(FrameLimits.MAX_FRAME_BYTES);
        List<Frame> frames = List.of(createReplication(0), largest, createReplication(17_000), createEnvelope(1));

        a0.sendFrame(A1, createReplication(FrameLimits.MAX_FRAME_BYTES - 4));
        a0.loop.execute(() -> frames.forEach(frame -> a0.transport.send(A1, frame)));

        for (Frame frame : frames) {
            a1.expectFrame(A0, frame);
        }
        assertThat(takeNext(a0.warnings)).contains("at most 4194304 bytes, got 4194305");
    }

    @Test
    void reachesAPeerThatHasNotYetLoadedItsNewPort() throws Exception {
        TestNode b0 = network.startNode(B0);

        loadDirectory(a0, changePort(B0));
        a0.sendFrame(B0, createEnvelope(1));

        b0.expectFrame(A0, createEnvelope(1));
    }

    @Test
    void reachesAPeerOnItsOldPortAfterARestart() throws Exception {
        TestNode b0 = network.startNode(B0);
        MemoryDisk disk = new MemoryDisk();
        CompletableFuture<Void> saved = new CompletableFuture<>();
        disk.setFaultHook((operation, _) -> {
            if (operation == MemoryDisk.Operation.SYNC_DIRECTORY) {
                saved.complete(null);
            }
        });
        a0.transport.restoreAddresses(disk);
        saved.get(TestNetwork.TIMEOUT_SECONDS, TimeUnit.SECONDS);
        a0.loop.close();

        network.entries.putAll(changePort(B0));
        a0 = network.startNode(A0);
        a0.transport.restoreAddresses(disk);
        a0.sendFrame(B0, createEnvelope(1));

        b0.expectFrame(A0, createEnvelope(1));
    }

    @Test
    void listensOnItsNewPortWithoutARestart() throws Exception {
        Map<NodeId, PeerEntry> changed = changePort(A0);
        // A node dials those of its own site, which would hide a closed port.
        changed.put(B0, new PeerEntry(new InetSocketAddress(InetAddress.getLoopbackAddress(), findFreePort()), 0));
        loadDirectory(a0, changed);
        // As after a restart, the peer knows only the new port.
        network.entries.putAll(changed);
        TestNode b0 = network.startNode(B0);

        for (int attempt = 0; attempt < 100 && a0.deliveries.isEmpty(); attempt++) {
            b0.sendFrame(A0, createEnvelope(1));
            Thread.sleep(50);
        }

        assertThat(a0.deliveries).isNotEmpty();
    }

    @Test
    void repliesOnTheConnectionThatThePeerDialed() throws Exception {
        TestNode b0 = network.startNode(B0);
        try (Socket socket = network.connectSocket(A0, B0)) {
            socket.getOutputStream().write(encodeMessage(createEnvelope(1)));
            a0.expectFrame(B0, createEnvelope(1));

            a0.sendFrame(B0, createEnvelope(2));

            expectMessage(socket, createEnvelope(2));
            assertThat(b0.deliveries).isEmpty();
        }
    }

    @Test
    void losesNoFrameWhenBothNodesDialAtOnce() throws Exception {
        TestNode b0 = network.startNode(B0);
        CompletableFuture<Void> resumed = new CompletableFuture<>();
        b0.loop.execute(() -> {
            resumed.join();
            b0.transport.send(A0, createEnvelope(2));
        });

        a0.sendFrame(B0, createEnvelope(1));
        resumed.complete(null);

        b0.expectFrame(A0, createEnvelope(1));
        a0.expectFrame(B0, createEnvelope(2));
    }

    @Test
    void closesTheDuplicateThatTheHigherNodeDialed() throws Exception {
        TestNode b0 = network.startNode(B0);
        a0.sendFrame(B0, createEnvelope(1));
        b0.expectFrame(A0, createEnvelope(1));

        try (Socket duplicate = network.connectSocket(A0, B0)) {
            assertThat(duplicate.getInputStream().read()).isEqualTo(-1);
        }

        a0.sendFrame(B0, createEnvelope(2));
        b0.expectFrame(A0, createEnvelope(2));
    }

    @Test
    void replacesAConnectionThatThePeerAbandonedWithoutClosing() throws Exception {
        network.startNode(B0);
        try (Socket abandoned = network.connectSocket(A0, B0)) {
            abandoned.getOutputStream().write(encodeMessage(createEnvelope(1)));
            a0.expectFrame(B0, createEnvelope(1));
            try (Socket current = network.connectSocket(A0, B0)) {
                assertThat(abandoned.getInputStream().read()).isEqualTo(-1);

                a0.sendFrame(B0, createEnvelope(2));

                expectMessage(current, createEnvelope(2));
            }
        }
    }

    @Test
    void reconnectsToARestartedPeer() throws Exception {
        TestNode a1 = network.startNode(A1);
        a0.sendFrame(A1, createEnvelope(1));
        a1.expectFrame(A0, createEnvelope(1));

        a1.loop.close();
        a0.sendFrame(A1, createEnvelope(2));
        TestNode restarted = network.startNode(A1);
        while (restarted.deliveries.isEmpty()) {
            a0.sendFrame(A1, createEnvelope(2));
            TimeUnit.MILLISECONDS.sleep(10);
        }

        restarted.expectFrame(A0, createEnvelope(2));
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void redialsKeptAndInSitePeersWithNothingToSend(boolean inSite) throws Exception {
        try (ServerSocket listener = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            listener.setSoTimeout(TestNetwork.TIMEOUT_SECONDS * 1000);
            network.entries.put(
                    inSite ? A1 : B0,
                    new PeerEntry(InetSocketAddress.createUnresolved("localhost", listener.getLocalPort()), 0));

            a0.loop.execute(() -> a0.transport.keepConnected(List.of(B0)));

            for (int attempt = 0; attempt < 3; attempt++) {
                try (Socket accepted = listener.accept()) {
                    assertThat(accepted.getInputStream().read()).isEqualTo(TLS_HANDSHAKE_RECORD_TYPE);
                }
            }
        }
    }

    @Test
    void closesAnIdleConnectionThatIsNoLongerKept() throws Exception {
        TestNode b0 = network.startNode(B0);
        a0.loop.execute(() -> a0.transport.keepConnected(List.of(B0)));
        waitUntilConnected(b0, true);

        a0.loop.execute(() -> a0.transport.keepConnected(List.of()));

        waitUntilConnected(b0, false);
        a0.sendFrame(B0, createEnvelope(1));
        b0.expectFrame(A0, createEnvelope(1));
    }

    private static void waitUntilConnected(TestNode node, boolean expected) throws InterruptedException {
        while (expected
                != CompletableFuture.supplyAsync(
                                () -> requireNonNull(node.transport.findPeer(A0, false))
                                        .isConnected(),
                                node.loop::execute)
                        .join()) {
            Thread.sleep(20);
        }
    }

    @Test
    void blobsHaveAConnectionOfTheirOwn() throws Exception {
        network.startNode(B0);
        Frame blobFrame = Frame.newBuilder()
                .setBlobTransfer(BlobTransfer.newBuilder().setPresent(true))
                .build();
        try (SSLSocket main = network.connectSocket(A0, B0);
                SSLSocket blobs = network.connectSocket(A0, TestNetwork.AUTHORITY, B0, PeerTls.BLOB_PROTOCOL)) {
            main.getOutputStream().write(TestFrames.encodeMessage(createEnvelope(1)));
            a0.expectFrame(B0, createEnvelope(1));
            blobs.getOutputStream().write(TestFrames.encodeMessage(blobFrame));
            a0.expectFrame(B0, blobFrame);

            a0.sendFrame(B0, blobFrame);
            a0.sendFrame(B0, createEnvelope(2));

            assertThat(readFrame(main)).isEqualTo(createEnvelope(2));
            assertThat(readFrame(blobs)).isEqualTo(blobFrame);
        }
    }

    private static Frame readFrame(SSLSocket socket) throws IOException {
        int length = ByteBuffer.wrap(socket.getInputStream().readNBytes(FrameCodec.HEADER_BYTES))
                .getInt();
        return Frame.parseFrom(socket.getInputStream().readNBytes(length));
    }

    @Test
    void dropsFramesWhileThePeerDoesNotRead() throws Exception {
        TestNode a1 = network.startNode(A1);
        a0.sendFrame(A1, createEnvelope(1));
        a1.expectFrame(A0, createEnvelope(1));
        CompletableFuture<Void> resumed = new CompletableFuture<>();
        a1.loop.execute(resumed::join);
        Frame mebibyte = createReplication(1 << 20);

        for (int index = 0; index < 100; index++) {
            a0.sendFrame(A1, mebibyte);
        }
        resumed.complete(null);
        while (a1.deliveries.stream().noneMatch(delivery -> delivery.frame().hasEnvelope())) {
            a0.sendFrame(A1, createEnvelope(2));
            TimeUnit.MILLISECONDS.sleep(10);
        }

        assertThat(a1.deliveries.stream()
                        .filter(delivery -> delivery.frame().hasReplication())
                        .count())
                .isLessThan(50);
    }

    @Test
    void dropsAFrameToANodeOutsideTheDirectory() throws Exception {
        a0.sendFrame(B0, createEnvelope(1));

        assertThat(takeNext(a0.warnings)).contains("b/0", "not a peer in the directory");
    }

    private static void expectMessage(Socket socket, Frame frame) throws IOException {
        byte[] expected = encodeMessage(frame);
        ByteBuffer actual = ByteBuffer.wrap(socket.getInputStream().readNBytes(expected.length));
        assertThat(actual.getLong(Integer.BYTES)).as("relative send time").isNotPositive();
        assertThat(actual.putLong(Integer.BYTES, 0).array()).isEqualTo(expected);
    }

    private Map<NodeId, PeerEntry> changePort(NodeId id) throws IOException {
        Map<NodeId, PeerEntry> changed = new HashMap<>(network.entries);
        changed.put(id, new PeerEntry(new InetSocketAddress(InetAddress.getLoopbackAddress(), findFreePort()), 0));
        return changed;
    }

    private static int findFreePort() throws IOException {
        try (ServerSocket socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            return socket.getLocalPort();
        }
    }

    private static void loadDirectory(TestNode node, Map<NodeId, PeerEntry> entries) {
        CompletableFuture.runAsync(() -> node.transport.reconfigure(entries, node.tls), node.loop::execute)
                .join();
    }
}
