package io.edgebid.node.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.edgebid.api.RecoveryLoss;
import io.edgebid.core.proto.Answer;
import io.edgebid.core.proto.ClientReply;
import io.edgebid.core.proto.ClientRequest;
import io.edgebid.core.proto.Outcome;
import io.edgebid.node.config.TokenFile;
import io.edgebid.node.replication.ReplicatedLog.RecoveryResult;
import io.edgebid.node.runtime.NodeService;
import io.edgebid.node.runtime.NodeStatus;
import io.edgebid.node.tls.CertificateAuthority;
import io.edgebid.node.tls.Credential;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.handler.codec.http2.Http2Settings;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.SocketAddress;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;

/** An API server on a loopback port, over a service that records requests and replies as the test specifies. */
final class TestServer implements NodeService, AutoCloseable {
    final List<ClientRequest> requests = new CopyOnWriteArrayList<>();
    volatile Function<ClientRequest, ClientReply.Builder> replyFactory = request -> ClientReply.newBuilder()
            .setAnswer(Answer.newBuilder().setTaskId(request.getOffloadTaskId()).setOutcome(Outcome.OUTCOME_PLACED));
    volatile long firstReplyDelayMs;
    volatile NodeStatus status = new NodeStatus(null, true, true);
    volatile RecoveryResult recoveryResult;

    private final EventLoopGroup loop = new MultiThreadIoEventLoopGroup(
            1, Epoll.isAvailable() ? EpollIoHandler.newFactory() : NioIoHandler.newFactory());
    private final ApiServer apiServer;
    private final SocketAddress address;

    TestServer(ApiServer.Limits limits) {
        apiServer = new ApiServer(TokenFile.ofOperator("secret"), this, limits);
        address = new ServerBootstrap()
                .group(loop)
                .channel(Epoll.isAvailable() ? EpollServerSocketChannel.class : NioServerSocketChannel.class)
                .childHandler(apiServer)
                .bind(InetAddress.getLoopbackAddress(), 0)
                .syncUninterruptibly()
                .channel()
                .localAddress();
    }

    TestConnection openConnection() throws IOException {
        return new TestConnection(address, null);
    }

    Http2TestClient openHttp2Connection(Http2Settings settings) {
        return new Http2TestClient(address, settings);
    }

    /** Makes the server require TLS, with the provider that a node uses. */
    TestConnection openTlsConnection() throws IOException, InterruptedException {
        Credential credential = CertificateAuthority.generate().getCredential();
        SslContext serverContext = SslContextBuilder.forServer(
                        toStream(credential.certificate()), toStream(credential.privateKey()))
                .build();
        loop.submit(() -> apiServer.requireTls(serverContext::newHandler)).sync();
        JdkSslContext clientContext = (JdkSslContext) SslContextBuilder.forClient()
                .sslProvider(SslProvider.JDK)
                .trustManager(toStream(credential.certificate()))
                .build();
        return new TestConnection(address, clientContext.context());
    }

    private static InputStream toStream(String text) {
        return new ByteArrayInputStream(text.getBytes(UTF_8));
    }

    /** Stalls the server until the returned future is completed. */
    CompletableFuture<Boolean> blockLoop() {
        CompletableFuture<Boolean> blocked = new CompletableFuture<>();
        CompletableFuture<Boolean> released = new CompletableFuture<>();
        loop.execute(() -> {
            blocked.complete(true);
            released.join();
        });
        blocked.join();
        return released;
    }

    /** The calling test needs a timeout. */
    void waitUntilNoConnections() throws InterruptedException {
        while (loop.submit(apiServer::getConnectionCount).sync().getNow() > 0) {
            Thread.sleep(10);
        }
    }

    TestConnection.Response sendRequest(String methodAndPath, String body, String... headers) throws IOException {
        try (TestConnection connection = openConnection()) {
            return connection
                    .sendText(TestConnection.formatRequest(methodAndPath, body, headers))
                    .readResponse();
        }
    }

    @Override
    public void handleRequest(ClientRequest request, Consumer<ClientReply> onReply) {
        long delayMs = requests.isEmpty() ? firstReplyDelayMs : 0;
        requests.add(request);
        ClientReply reply = replyFactory.apply(request).build();
        var _ = loop.schedule(() -> onReply.accept(reply), delayMs, TimeUnit.MILLISECONDS);
    }

    @Override
    public NodeStatus getStatus() {
        return status;
    }

    @Override
    public void forceRecovery(RecoveryLoss acceptedLoss, Consumer<RecoveryResult> onResult) {
        onResult.accept(recoveryResult);
    }

    @Override
    public void close() {
        loop.shutdownGracefully(0, 1, TimeUnit.SECONDS).syncUninterruptibly();
    }
}
