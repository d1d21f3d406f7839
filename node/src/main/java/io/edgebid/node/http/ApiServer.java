package io.edgebid.node.http;

import io.edgebid.api.ProblemType;
import io.edgebid.node.runtime.NodeService;
import io.netty.channel.Channel;
import io.netty.channel.ChannelInitializer;
import io.netty.handler.codec.http.HttpMethod;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Serves the API on every channel that it initializes. All of them must be on the node's event loop. */
public final class ApiServer extends ChannelInitializer<Channel> {
    private static final String BEARER_PREFIX = "Bearer ";
    private static final int MAX_ADDED_ROUTE_BODY_BYTES = 1 << 20;

    /**
     * Bounds what clients can occupy.
     *
     * @param requestTimeout from a request's first byte to its last
     */
    record Limits(int maxConnectionCount, Duration requestTimeout, Duration idleTimeout) {
        static final Limits DEFAULT = new Limits(8_192, Duration.ofSeconds(10), Duration.ofMinutes(5));
    }

    private final byte[] token;
    private final NodeService service;
    private final Limits limits;
    private final Router router;
    private final SequencedSet<Channel> unauthenticatedChannels = new LinkedHashSet<>();
    private int connectionCount;

    /** Blocks while it warms up the request path, without calling {@code service}. */
    public ApiServer(String token, NodeService service) {
        this(token, service, Limits.DEFAULT);
        WarmUp.exerciseRequestPath();
    }

    ApiServer(String token, NodeService service, Limits limits) {
        this.token = token.getBytes(StandardCharsets.UTF_8);
        this.service = service;
        this.limits = limits;
        this.router = new ApiRoutes(service).createRouter();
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
                        true,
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
        ApiConnection connection = new ApiConnection(this, channel, router, limits);
        if (connectionCount >= limits.maxConnectionCount()) {
            connection.abortConnection(ProblemType.TOO_MANY_CONNECTIONS.createProblem(
                    "a node accepts at most " + limits.maxConnectionCount() + " connections"));
            return;
        }
        connectionCount++;
        unauthenticatedChannels.add(channel);
        channel.closeFuture().addListener(_ -> {
            connectionCount--;
            unauthenticatedChannels.remove(channel);
        });
    }

    /** Returns whether the {@code authorization} header, received on {@code channel}, has the token. */
    boolean authenticateRequest(Channel channel, @Nullable String authorization) {
        if (authorization == null || !authorization.regionMatches(true, 0, BEARER_PREFIX, 0, BEARER_PREFIX.length())) {
            return false;
        }
        // The decoder maps each header byte to one character.
        byte[] presented =
                authorization.substring(BEARER_PREFIX.length()).trim().getBytes(StandardCharsets.ISO_8859_1);
        // Its running time depends only on the length of its first argument.
        if (!MessageDigest.isEqual(presented, token)) {
            return false;
        }
        unauthenticatedChannels.remove(channel);
        return true;
    }

    boolean isLeader() {
        return service.getStatus().leader();
    }
}
