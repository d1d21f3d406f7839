package io.edgebid.node.transport;

import static io.edgebid.node.transport.TestFrames.createEnvelope;
import static io.edgebid.node.transport.TestFrames.createReplication;
import static io.edgebid.node.transport.TestFrames.encodeMessage;
import static io.edgebid.node.transport.TestNetwork.AUTHORITY;
import static io.edgebid.node.transport.TestNetwork.takeNext;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.params.provider.Arguments.arguments;

import io.edgebid.core.model.NodeId;
import io.edgebid.core.proto.Frame;
import io.edgebid.core.proto.RelayedEnvelope;
import io.edgebid.node.config.PeerEntry;
import io.edgebid.node.tls.CertificateAuthority;
import io.edgebid.node.tls.Credential;
import io.edgebid.node.tls.PeerTls;
import io.edgebid.node.transport.TestNetwork.TestNode;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.net.Socket;
import java.net.SocketException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import javax.net.ssl.SSLException;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class PeerRejectionTest {
    private static final NodeId A0 = new NodeId("a", 0);
    private static final NodeId B0 = new NodeId("b", 0);
    private static final NodeId C0 = new NodeId("c", 0);

    @AutoClose
    private TestNetwork network;

    private TestNode a0;
    private TestNode b0;

    @BeforeEach
    void startNodes(@TempDir Path directory) throws IOException {
        network = new TestNetwork(directory);
        a0 = network.startNode(A0);
        b0 = network.startNode(B0);
    }

    @Test
    void connectionReleasesTheInputOfAHandshake() {
        ByteBuf partialRecord = Unpooled.directBuffer().writeMedium(0x160303);

        CompletableFuture.runAsync(
                        () -> {
                            EmbeddedChannel channel = new EmbeddedChannel();
                            Connection connection = new Connection(a0.transport, channel, a0.tls, null);
                            connection.startHandshake();
                            channel.writeInbound(partialRecord);
                            connection.close();
                        },
                        a0.loop::execute)
                .join();

        assertThat(partialRecord.refCnt()).isZero();
    }

    static Stream<Arguments> listInvalidMessages() {
        Frame relayed = Frame.newBuilder()
                .setRelayed(RelayedEnvelope.newBuilder().setSite("c"))
                .build();
        return Stream.of(
                arguments("may send only envelopes and blobs, got REPLICATION", encodeMessage(createReplication(8))),
                arguments("may send only envelopes and blobs, got RELAYED", encodeMessage(relayed)),
                arguments("malformed frame", encodeMessage(3, new byte[] {10, 100, 1})),
                arguments("at most 4194304 bytes, got 4194305", encodeMessage((4 << 20) + 1, new byte[0])),
                arguments("at most 4194304 bytes, got 4294967295", encodeMessage(-1, new byte[0])));
    }

    @ParameterizedTest(name = "{0}")
    @MethodSource("listInvalidMessages")
    void closesTheConnectionOnAnInvalidMessage(String expectedWarning, byte[] message) throws Exception {
        sendUntilClosed(AUTHORITY, B0, PeerTls.PROTOCOL, message);

        assertThat(takeNext(a0.warnings)).contains("closed the connection with b/0", expectedWarning);
        expectOnlyLaterFrames();
    }

    @Test
    void rejectsAClientWithoutACertificate() throws Exception {
        sendUntilClosed(null, B0, PeerTls.PROTOCOL, new byte[0]);

        assertThat(takeNext(a0.warnings)).containsIgnoringCase("certificate");
        expectOnlyLaterFrames();
    }

    @Test
    void rejectsACertificateOfAnotherAuthority() throws Exception {
        // It has the real authority's name, since a client offers no certificate of an issuer that the server does not
        // list.
        Credential impostor = new Credential(
                AUTHORITY.getCredential().certificate(),
                CertificateAuthority.generate().getCredential().privateKey());
        sendUntilClosed(new CertificateAuthority(impostor), B0, PeerTls.PROTOCOL, new byte[0]);

        assertThat(takeNext(a0.warnings)).containsIgnoringCase("signature");
        expectOnlyLaterFrames();
    }

    @ParameterizedTest
    @ValueSource(strings = {"its certificate is revoked", "b/0 is not a peer in the directory"})
    void closesOpenAndLaterConnectionsAfterRevocation(String expectedReason) throws Exception {
        expectOnlyLaterFrames();
        Map<NodeId, PeerEntry> entries = new HashMap<>(network.entries);
        entries.compute(
                B0, (_, entry) -> expectedReason.endsWith("revoked") ? new PeerEntry(entry.address(), 1) : null);

        a0.loop.execute(() -> a0.transport.reconfigure(entries, a0.tls));
        assertThat(takeNext(a0.warnings)).contains(expectedReason);

        b0.loop.execute(() -> b0.transport.keepConnected(List.of(A0)));
        b0.sendFrame(A0, createEnvelope(3));
        assertThat(takeNext(a0.warnings)).contains(expectedReason);
        assertThat(a0.deliveries).isEmpty();
    }

    @Test
    void reportsADialFailureOnlyOnceThePeerHasEnded() throws Exception {
        expectOnlyLaterFrames();
        a0.loop.execute(() -> a0.transport.findPeer(B0, false).listConnections().forEach(Connection::close));
        assertThat(takeNext(a0.disconnections)).isEqualTo(B0);
        a0.sendFrame(B0, createEnvelope(3));
        b0.expectFrame(A0, createEnvelope(3));
        assertThat(a0.dialFailures).isEmpty();

        a0.loop.execute(() -> a0.transport.keepConnected(List.of(B0)));
        b0.loop.close();

        assertThat(takeNext(a0.dialFailures)).isEqualTo(B0);
    }

    @Test
    void skipsAFrameWithAnUnknownBody() throws Exception {
        try (Socket socket = network.connectSocket(A0, B0)) {
            // Field 1000, with an empty message.
            socket.getOutputStream().write(encodeMessage(3, new byte[] {(byte) 0xc2, 0x3e, 0}));
            socket.getOutputStream().write(encodeMessage(createEnvelope(1)));

            a0.expectFrame(B0, createEnvelope(1));
            assertThat(a0.warnings).isEmpty();
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"edgebid/1", "edgebid/99"})
    void rejectsAnotherProtocolVersion(String protocol) throws Exception {
        sendUntilClosed(AUTHORITY, B0, protocol, new byte[0]);

        assertThat(takeNext(a0.warnings))
                .contains("b/0 does not support protocol version edgebid/2", "incompatible release");
        expectOnlyLaterFrames();
    }

    @Test
    void rejectsACertifiedNodeOutsideTheDirectory() throws Exception {
        sendUntilClosed(AUTHORITY, C0, PeerTls.PROTOCOL, new byte[0]);

        assertThat(takeNext(a0.warnings)).contains("c/0 is not a peer in the directory");
        expectOnlyLaterFrames();
    }

    @Test
    void sendsNothingToASiteThatAnswersAtTheAddressOfAnother() throws Exception {
        network.entries.put(C0, network.entries.get(A0));

        b0.sendFrame(C0, createEnvelope(1));

        assertThat(takeNext(b0.warnings)).contains("expected c/0, got the certificate of a/0");
        expectOnlyLaterFrames();
    }

    /** Sends {@code message} and a valid envelope to a/0 in one write, and requires that a/0 closes the connection. */
    private void sendUntilClosed(CertificateAuthority issuer, NodeId id, String protocol, byte[] message)
            throws IOException {
        try (Socket socket = network.connectSocket(A0, issuer, id, protocol)) {
            OutputStream output = new BufferedOutputStream(socket.getOutputStream());
            output.write(message);
            output.write(encodeMessage(createEnvelope(1)));
            output.flush();
            assertThat(socket.getInputStream().read()).isEqualTo(-1);
        } catch (SSLException | SocketException expected) {
            // An alert or a reset also closes the connection. A read timeout is neither.
        }
    }

    private void expectOnlyLaterFrames() throws InterruptedException {
        b0.sendFrame(A0, createEnvelope(2));
        a0.expectFrame(B0, createEnvelope(2));
    }
}
