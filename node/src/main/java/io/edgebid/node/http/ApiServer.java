package io.edgebid.node.http;

import io.edgebid.api.Problem;
import io.edgebid.api.ProblemType;
import io.edgebid.node.config.DescriptorBudget;
import io.edgebid.node.config.TokenFile;
import io.edgebid.node.config.TokenFile.Role;
import io.edgebid.node.runtime.NodeService;
import io.edgebid.node.runtime.NodeStatus;
import io.edgebid.node.transport.HandshakePacer;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.channel.socket.SocketChannel;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.ssl.SslHandler;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Serves the API on every channel that it initializes. All of them must be on one event loop. */
public final class ApiServer extends ChannelInitializer<Channel> {
    static final int MAX_BUFFERING_UNAUTHENTICATED_COUNT = 1_024;
    private static final String BEARER_PREFIX = "Bearer ";
    private static final int MAX_ADDED_ROUTE_BODY_BYTES = 1 << 20;

    /**
     * Bounds what clients can occupy.
     *
     * @param requestTimeout from a request's first byte to its last
     */
    record Limits(int maxConnectionCount, Duration requestTimeout, Duration idleTimeout) {
        static final Limits DEFAULT = new Limits(
                DescriptorBudget.readCurrent().getMaxConnectionCount(), Duration.ofSeconds(10), Duration.ofMinutes(5));

        Problem createTimeoutProblem() {
            return ProblemType.REQUEST_TIMEOUT.createProblem(
                    "a request must arrive completely within " + requestTimeout.toMillis() + " ms");
        }
    }

    /** {@code clientHandlerFactory} serves only the warm-up, and must accept this server's certificate. */
    public record Tls(
            Function<ByteBufAllocator, SslHandler> serverHandlerFactory,
            Function<ByteBufAllocator, SslHandler> clientHandlerFactory) {}

    private final NodeService service;
    private final Limits limits;
    private final Router router;
    private final BufferBudget buffers = new BufferBudget();
    private final StallDetector stalls = new StallDetector();
    private final HandshakePacer handshakePacer = new HandshakePacer();
    private final SequencedSet<Channel> unauthenticatedChannels = new LinkedHashSet<>();
    /** Those of them that occupy memory with TLS state, a request or a response. */
    private final SequencedSet<Channel> bufferingChannels = new LinkedHashSet<>();

    private final Map<Channel, Set<String>> tokenDigestsByChannel = new HashMap<>();
    private final Map<String, Role> rolesByDigest = new HashMap<>();
    private @Nullable Function<ByteBufAllocator, SslHandler> tlsHandlerFactory;
    private int connectionCount;

    public ApiServer(TokenFile tokens, NodeService service) {
        this(tokens, service, (Tls) null);
    }

    /** {@code tls} is null to serve plain HTTP. */
    public ApiServer(TokenFile tokens, NodeService service, @Nullable Tls tls) {
        this(tokens, service, Limits.DEFAULT);
        if (tls != null) {
            requireTls(tls.serverHandlerFactory());
        }
    }

    ApiServer(TokenFile tokens, NodeService service, Limits limits) {
        this.service = service;
        this.limits = limits;
        this.router = new ApiRoutes(service).createRouter(limits.requestTimeout());
        replaceTokens(tokens);
    }

    public int getConnectionCount() {
        return connectionCount;
    }

    /** Serves every later connection over TLS only. */
    void requireTls(Function<ByteBufAllocator, SslHandler> handlerFactory) {
        tlsHandlerFactory = handlerFactory;
    }

    public Router getRouter() {
        return router;
    }

    /** Also closes the connections of removed tokens, since a streamed response is authenticated only at its start. */
    public void replaceTokens(TokenFile tokens) {
        rolesByDigest.clear();
        tokens.tokens().forEach(entry -> rolesByDigest.put(entry.sha256(), entry.role()));
        Map.copyOf(tokenDigestsByChannel).forEach((channel, digests) -> {
            if (!rolesByDigest.keySet().containsAll(digests)) {
                var _ = channel.close();
            }
        });
    }

    /**
     * Adds an authenticated route, before the server is bound. {@code handler} runs on the event loop and may reject
     * the body with {@link IllegalArgumentException}.
     */
    public <T> void addPostRoute(String path, Class<T> bodyType, Function<T, Object> handler) {
        router.addRoute(
                HttpMethod.POST,
                path,
                new Route(
                        Role.OPERATOR,
                        MAX_ADDED_ROUTE_BODY_BYTES,
                        (request, responder) -> responder.sendJson(
                                ApiRequest.validateInput(() -> handler.apply(request.parseBody(bodyType))))));
    }

    @Override
    protected void initChannel(Channel channel) {
        // Clients without the token must not be able to lock out those that have it.
        if (connectionCount >= limits.maxConnectionCount() && !unauthenticatedChannels.isEmpty()) {
            var _ = unauthenticatedChannels.removeFirst().close();
        }
        if (tlsHandlerFactory != null && connectionCount >= limits.maxConnectionCount()) {
            // A response would need a handshake, during which the connection keeps its descriptor.
            var _ = channel.close();
            return;
        }
        if (tlsHandlerFactory != null) {
            SslHandler tls = tlsHandlerFactory.apply(channel.alloc());
            tls.setHandshakeTimeoutMillis(limits.requestTimeout().toMillis());
            // An evicted client that does not read must not keep its connection.
            tls.setCloseNotifyFlushTimeoutMillis(1);
            channel.pipeline().addLast(tls);
        }
        // The kernel would otherwise queue megabytes for a client that does not read.
        channel.config().setOption(EpollChannelOption.TCP_NOTSENT_LOWAT, (long) ResponseStream.MAX_UNSENT_BYTES);
        ApiConnection connection = new ApiConnection(this, channel, limits, new InputClock(stalls, channel));
        if (connectionCount >= limits.maxConnectionCount()) {
            connection.abortConnection(ProblemType.TOO_MANY_CONNECTIONS.createProblem(
                    "a node accepts at most " + limits.maxConnectionCount() + " connections"));
            return;
        }
        if (channel instanceof SocketChannel) {
            stalls.start(channel.eventLoop());
        }
        connectionCount++;
        unauthenticatedChannels.add(channel);
        channel.closeFuture().addListener(_ -> {
            connectionCount--;
            tokenDigestsByChannel.remove(channel);
            unauthenticatedChannels.remove(channel);
            bufferingChannels.remove(channel);
            buffers.removeChannel(channel);
        });
        SslHandler tls = channel.pipeline().get(SslHandler.class);
        if (tls != null) {
            handshakePacer.paceHandshake(channel, tls.handshakeFuture()::isDone);
            limitBuffering(channel);
        }
    }

    BufferBudget getBuffers() {
        return buffers;
    }

    /** Records that {@code channel} occupies memory, of which clients without a token get a bounded amount. */
    void limitBuffering(Channel channel) {
        if (unauthenticatedChannels.contains(channel)
                && bufferingChannels.add(channel)
                && bufferingChannels.size() > MAX_BUFFERING_UNAUTHENTICATED_COUNT) {
            var _ = bufferingChannels.removeFirst().close();
        }
    }

    /** Returns the role of the token in the {@code authorization} header, received on {@code channel}, if any. */
    @Nullable
    Role authenticateRequest(Channel channel, @Nullable String authorization) {
        if (authorization == null || !authorization.regionMatches(true, 0, BEARER_PREFIX, 0, BEARER_PREFIX.length())) {
            return null;
        }
        // The look-up's running time depends only on digests, which reveal nothing about a token.
        String digest = TokenFile.computeDigest(
                authorization.substring(BEARER_PREFIX.length()).trim());
        Role role = rolesByDigest.get(digest);
        if (role != null) {
            unauthenticatedChannels.remove(channel);
            bufferingChannels.remove(channel);
            tokenDigestsByChannel
                    .computeIfAbsent(channel, _ -> HashSet.newHashSet(1))
                    .add(digest);
        }
        return role;
    }

    NodeStatus getStatus() {
        return service.getStatus();
    }
}
