package io.edgebid.install;

import static io.edgebid.install.InventoryTest.TEXT;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.edgebid.api.EventFilter;
import io.edgebid.client.ClientTransport;
import io.edgebid.client.EventSubscription;
import io.edgebid.client.SiteAccess;
import io.edgebid.client.SiteClient;
import io.edgebid.core.model.NodeId;
import io.edgebid.install.RotatingSecret.Stage;
import io.edgebid.node.tls.PeerTls;
import io.edgebid.node.transport.NettyEventLoop;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.ssl.SslHandler;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.CertificateException;
import java.util.List;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLEngine;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Presents a machine's certificate, in memory, to a client and to another site's node that have the latest files. */
class RevocationTest {
    private static final String LARGER_TEXT = TEXT.replace(
            "machines:\n", "machines:\n      - {index: 4, host: a4.test, accelerator_slots: 4, memory_mib: 64}\n");

    @TempDir
    Path directory;

    private CityDirectory city;

    @BeforeEach
    void createCity() throws IOException {
        city = new CityDirectory(directory.resolve("city"));
        applyInventory(TEXT);
    }

    @Test
    void removedAndReplacedMachinesAreRefused() throws IOException {
        PeerTls removed = loadMachine("a", 1);
        PeerTls replaced = loadMachine("a", 2);
        PeerTls kept = loadMachine("a", 0);

        applyInventory(TEXT.replaceAll(".*a1.test.*\n", ""), "a.2");

        assertAccepted(false, removed, replaced);
        assertAccepted(true, kept, loadMachine("a", 2));
    }

    @Test
    void rotationRevokesAMachineThatARestoredDirectoryLacks() throws IOException {
        for (int rotationCount = 0; rotationCount < 2; rotationCount++) {
            CityState backup = city.readState();
            applyInventory(LARGER_TEXT);
            PeerTls unlisted = loadMachine("a", 4);
            PeerTls listed = loadMachine("a", 0);
            city.replaceState(city.readState(), backup);

            rotateCertificates(Stage.ACTIVATE);
            assertAccepted(true, unlisted, listed, loadMachine("a", 0));
            rotateCertificates(Stage.FINISH);
            assertAccepted(false, unlisted, listed);
        }
    }

    @Test
    void machineAddedDuringARotationDoesNotWeakenIt() throws IOException {
        rotateCertificates(Stage.ACTIVATE);
        applyInventory(LARGER_TEXT);
        PeerTls added = loadMachine("a", 4);
        rotateCertificates(Stage.FINISH);

        assertAccepted(true, added);
        assertThat(city.readState().formatAuthorities()).contains("edgebid://node/a/* 1");
    }

    @Test
    @Timeout(60)
    void runningClientLeavesANodeOnceItsFileRevokesIt() throws Exception {
        PeerTls replaced = loadMachine("a", 2);
        BlockingQueue<Channel> connections = new LinkedBlockingQueue<>();
        try (NettyEventLoop loop = new NettyEventLoop(Throwable::printStackTrace);
                ClientTransport transport = ClientTransport.createWithoutWarmUp(1)) {
            Channel listener =
                    loop.bindListener(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0), channel -> {
                        channel.pipeline().addLast(replaced.createApiHandler(channel.alloc()));
                        connections.add(channel);
                    });
            listener.config().setAutoRead(true);
            URI url = URI.create("https://127.0.0.1:" + ((InetSocketAddress) listener.localAddress()).getPort());
            SiteClient client = new SiteClient(
                    transport,
                    SiteAccess.withAuthorityFile(
                            "a", List.of(url), "token", city.root().resolve("clients/operator/authority.pem")));
            try (EventSubscription _ = client.followEvents(null, EventFilter.ALL, _ -> {})) {
                Channel first = connections.take();
                first.pipeline().get(SslHandler.class).handshakeFuture().sync();
                // A body that never ends, and never falls silent.
                var _ = first.writeAndFlush(Unpooled.copiedBuffer("HTTP/1.1 200 OK\r\n\r\n", UTF_8));
                var _ = first.eventLoop()
                        .scheduleWithFixedDelay(
                                () -> {
                                    var _ = first.writeAndFlush(Unpooled.copiedBuffer(" ", UTF_8));
                                },
                                0,
                                100,
                                TimeUnit.MILLISECONDS);

                applyInventory(TEXT, "a.2");

                first.closeFuture().sync();
                assertThatThrownBy(() -> client.getSite().join()).hasStackTraceContaining("revoked");
            }
        }
    }

    private void assertAccepted(boolean expected, PeerTls... machines) throws IOException {
        String authority = Files.readString(city.root().resolve("clients/operator/authority.pem"));
        PeerTls node = loadMachine("b", 0);
        for (PeerTls machine : machines) {
            SSLEngine client = new SiteAccess("a", List.of(URI.create("https://a.test:1")), "token", authority)
                    .createSslContext()
                    .createSSLEngine();
            client.setUseClientMode(true);
            assertThat(runHandshake(new SslHandler(client), machine.createApiHandler(ByteBufAllocator.DEFAULT)))
                    .as("the client accepts it")
                    .isEqualTo(expected);
            assertThat(isAcceptedByNode(node, machine))
                    .as("the node accepts it")
                    .isEqualTo(expected);
        }
    }

    /** As for a peer that the node's directory does not list. */
    private static boolean isAcceptedByNode(PeerTls node, PeerTls machine) throws IOException {
        SslHandler server = node.createHandler(ByteBufAllocator.DEFAULT, false);
        assertThat(runHandshake(machine.createHandler(ByteBufAllocator.DEFAULT, true), server))
                .isTrue();
        try {
            node.checkNotRevoked(server.engine(), 0);
            return true;
        } catch (CertificateException _) {
            return false;
        }
    }

    private static boolean runHandshake(SslHandler clientHandler, SslHandler serverHandler) {
        EmbeddedChannel server = new EmbeddedChannel(serverHandler);
        EmbeddedChannel client = new EmbeddedChannel(clientHandler);
        server.freezeTime();
        client.freezeTime();
        try {
            while (!client.outboundMessages().isEmpty()) {
                transferMessages(client, server);
                transferMessages(server, client);
            }
        } catch (DecoderException e) {
            assertThat(e).hasStackTraceContaining("revoked");
        }
        return clientHandler.handshakeFuture().isSuccess();
    }

    private static void transferMessages(EmbeddedChannel source, EmbeddedChannel target) {
        for (Object message = source.readOutbound(); message != null; message = source.readOutbound()) {
            target.writeInbound(message);
        }
    }

    private PeerTls loadMachine(String site, int index) throws IOException {
        Path files = city.root().resolve("machines", site + "." + index);
        return PeerTls.load(
                new NodeId(site, index),
                files.resolve("authority.pem"),
                files.resolve("certificate.pem"),
                files.resolve("private-key.pem"));
    }

    private void rotateCertificates(Stage stage) throws IOException {
        city.replaceState(city.readState(), city.readState().rotateCertificates(stage, _ -> true));
    }

    private void applyInventory(String text, String... replaced) throws IOException {
        city.applyInventory(
                Inventory.read(Files.writeString(directory.resolve("city.yaml"), text)),
                Set.of(replaced),
                Set.of(CityDirectory.Option.FORCE));
    }
}
