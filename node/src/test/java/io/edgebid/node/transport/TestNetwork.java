package io.edgebid.node.transport;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.edgebid.core.model.NodeId;
import io.edgebid.core.proto.Frame;
import io.edgebid.lab.emulation.EmulationFiles;
import io.edgebid.lab.emulation.LinkEmulator;
import io.edgebid.node.config.PeerEntry;
import io.edgebid.node.platform.FrameReceiver;
import io.edgebid.node.tls.CertificateAuthority;
import io.edgebid.node.tls.PeerTls;
import io.netty.channel.Channel;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.LinkedBlockingQueue;
import javax.net.ssl.SSLSocket;

/** Transports and hand-driven TLS sockets on loopback ports that the kernel assigns. */
final class TestNetwork implements AutoCloseable {
    static final CertificateAuthority AUTHORITY = CertificateAuthority.generate();
    static final int TIMEOUT_SECONDS = 20;

    final Map<NodeId, PeerEntry> entries = new ConcurrentHashMap<>();
    /** No test asks the system's resolver. */
    volatile AddressCache.Resolver resolver = _ -> InetAddress.getLoopbackAddress();

    private final Path directory;
    private final List<TestNode> nodes = new ArrayList<>();
    private final List<Throwable> fatalErrors = new CopyOnWriteArrayList<>();

    TestNetwork(Path directory) throws IOException {
        this.directory = directory;
        Files.writeString(
                directory.resolve("authority"), AUTHORITY.getCredential().certificate());
    }

    /** Starts {@code id}, on its earlier port if it has run before. */
    TestNode startNode(NodeId id) throws IOException {
        return new TestNode(id, null, false);
    }

    TestNode startEmulatedNode(NodeId id, Path emulationDirectory, boolean sharedClock) throws IOException {
        return new TestNode(id, new EmulationFiles(emulationDirectory), sharedClock);
    }

    /** Connects to {@code target} as {@code id}, or with no certificate if {@code issuer} is null. */
    SSLSocket connectSocket(NodeId target, CertificateAuthority issuer, NodeId id, String protocol) throws IOException {
        SslContextBuilder builder = SslContextBuilder.forClient()
                .sslProvider(SslProvider.JDK)
                .trustManager(directory.resolve("authority").toFile());
        if (issuer != null) {
            Path credentials = issueCredentials(issuer, id);
            builder.keyManager(
                    credentials.resolve("certificate").toFile(),
                    credentials.resolve("key").toFile());
        }
        SSLSocket socket = (SSLSocket)
                ((JdkSslContext) builder.build()).context().getSocketFactory().createSocket();
        var parameters = socket.getSSLParameters();
        parameters.setApplicationProtocols(new String[] {protocol});
        socket.setSSLParameters(parameters);
        socket.setSoTimeout(TIMEOUT_SECONDS * 1000);
        socket.connect(entries.get(target).address());
        socket.startHandshake();
        return socket;
    }

    SSLSocket connectSocket(NodeId target, NodeId id) throws IOException {
        return connectSocket(target, AUTHORITY, id, PeerTls.PROTOCOL);
    }

    @Override
    public void close() {
        nodes.forEach(node -> node.loop.close());
        assertThat(fatalErrors).isEmpty();
    }

    static <T> T takeNext(BlockingQueue<T> queue) throws InterruptedException {
        T next = queue.poll(TIMEOUT_SECONDS, SECONDS);
        assertThat(next).as("next element within %d s", TIMEOUT_SECONDS).isNotNull();
        return next;
    }

    private Path issueCredentials(CertificateAuthority issuer, NodeId id) throws IOException {
        Path credentials = Files.createTempDirectory(directory, "credentials");
        issuer.issueCertificate(id, "127.0.0.1", 0)
                .writeFiles(credentials.resolve("certificate"), credentials.resolve("key"));
        return credentials;
    }

    /** The times are those of {@link System#nanoTime}. */
    record Delivery(NodeId sender, Frame frame, long timeNanos, long arrivalNanos) {}

    final class TestNode implements FrameReceiver {
        final BlockingQueue<NodeId> disconnections = new LinkedBlockingQueue<>();
        final BlockingQueue<NodeId> dialFailures = new LinkedBlockingQueue<>();
        final BlockingQueue<Delivery> deliveries = new LinkedBlockingQueue<>();
        final BlockingQueue<String> warnings = new LinkedBlockingQueue<>();
        final NettyEventLoop loop = new NettyEventLoop(fatalErrors::add);
        final Transport transport;
        final PeerTls tls;

        private TestNode(NodeId id, EmulationFiles emulation, boolean sharedClock) throws IOException {
            nodes.add(this);
            Path credentials = issueCredentials(AUTHORITY, id);
            tls = PeerTls.load(
                    id, directory.resolve("authority"), credentials.resolve("certificate"), credentials.resolve("key"));
            LinkInterceptor emulator =
                    emulation == null ? LinkInterceptor.NONE : new LinkEmulator(id, loop, emulation, sharedClock);
            transport =
                    new Transport(id, entries, loop, tls, emulator, warnings::add, host -> resolver.resolveHost(host));
            int port = entries.containsKey(id) ? entries.get(id).address().getPort() : 0;
            Channel listener =
                    transport.bindListener(new InetSocketAddress(InetAddress.getLoopbackAddress(), port), this);
            port = ((InetSocketAddress) listener.localAddress()).getPort();
            entries.putIfAbsent(id, new PeerEntry(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), port), 0));
            listener.config().setAutoRead(true);
        }

        @Override
        public void receive(NodeId sender, Frame frame, long arrivalNanos) {
            long ageNanos = loop.nanoTime() - arrivalNanos;
            long nowNanos = System.nanoTime();
            deliveries.add(new Delivery(sender, frame, nowNanos, nowNanos - ageNanos));
        }

        @Override
        public void handleDisconnection(NodeId peer) {
            disconnections.add(peer);
        }

        @Override
        public void handleDialFailure(NodeId peer) {
            dialFailures.add(peer);
        }

        /** Returns once the transport has accepted {@code frame}. */
        void sendFrame(NodeId destination, Frame frame) {
            CompletableFuture.runAsync(() -> transport.send(destination, frame), loop::execute)
                    .join();
        }

        Delivery expectFrame(NodeId sender, Frame frame) throws InterruptedException {
            Delivery delivery = takeNext(deliveries);
            assertThat(delivery.sender()).isEqualTo(sender);
            assertThat(delivery.frame()).isEqualTo(frame);
            return delivery;
        }
    }
}
