package io.edgebid.gateway.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.edgebid.api.json.Json;
import io.edgebid.gateway.chat.ChatClient;
import io.edgebid.gateway.chat.ChatService;
import io.edgebid.gateway.http.ApiKey.Role;
import io.edgebid.gateway.metrics.GatewayMetrics;
import io.edgebid.gateway.protocol.ApiError;
import io.edgebid.gateway.protocol.SessionParameters;
import io.edgebid.gateway.routing.Discovery;
import io.edgebid.gateway.routing.TaskDirectory;
import io.edgebid.gateway.tcp.TunnelServer;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The gateway's HTTP routes, and who may call each. Thread-safe. */
public final class Routes {
    private static final String MODEL_PREFIX = "/v1/models/";
    private static final String BEARER_PREFIX = "Bearer ";

    private record Model(String id, String object, long created, String ownedBy) {}

    private final @Nullable Map<String, ApiKey> keysByDigest;
    private final GatewayMetrics metrics;
    private final ChatService chat;
    private final TaskDirectory directory;
    private final Discovery discovery;
    private final TunnelServer tunnels;
    private final long startSeconds = Instant.now().getEpochSecond();

    /** Without {@code keys}, any program but a browser may call each route except that of peers. */
    public Routes(
            @Nullable List<ApiKey> keys,
            ChatService chat,
            TaskDirectory directory,
            Discovery discovery,
            TunnelServer tunnels,
            GatewayMetrics metrics) {
        this.metrics = metrics;
        this.keysByDigest = keys == null ? null : keys.stream().collect(Collectors.toMap(ApiKey::sha256, key -> key));
        this.chat = chat;
        this.directory = directory;
        this.discovery = discovery;
        this.tunnels = tunnels;
    }

    /** Returns what gets the request's body. Throws {@link ApiError.RequestException} to reject the request. */
    Consumer<byte[]> findHandler(HttpRequest request, HttpExchange exchange) {
        if (request.method().equals(HttpMethod.CONNECT)) {
            var _ = authorizeRequest(request, Role.PEER);
            return _ ->
                    tunnels.openTunnel(exchange.getChannel(), HttpConnection.class, request.uri(), exchange::sendError);
        }
        String path = parsePath(request.uri());
        String route = path.startsWith(MODEL_PREFIX) ? MODEL_PREFIX : path;
        return switch (request.method() + " " + route) {
            case "POST /v1/chat/completions" -> {
                ChatClient client = authorizeRequest(request, Role.CHAT);
                yield body -> chat.completeChat(body, client, exchange);
            }
            case "GET /v1/models" -> {
                var _ = authorizeRequest(request, Role.CHAT);
                yield _ -> sendResult(exchange, chat.listModels().thenApply(this::describeModels));
            }
            case "GET " + MODEL_PREFIX -> {
                var _ = authorizeRequest(request, Role.CHAT);
                String name = path.substring(MODEL_PREFIX.length());
                yield _ -> sendResult(
                        exchange,
                        chat.listModels()
                                .thenApply(names -> names.contains(name)
                                        ? describeModel(name)
                                        : ChatService.createModelError(name)));
            }
            case "GET /discovery/prometheus" -> {
                var _ = authorizeRequest(request, Role.DISCOVERY);
                yield _ -> sendResult(exchange, discovery.listPrometheusTargets());
            }
            case "GET /discovery/traefik" -> {
                var _ = authorizeRequest(request, Role.DISCOVERY);
                yield _ -> sendResult(exchange, discovery.createTraefikConfig());
            }
            case "GET /metrics" -> {
                var _ = authorizeRequest(request, Role.DISCOVERY);
                yield _ -> exchange.sendBody(HttpResponseStatus.OK, GatewayMetrics.CONTENT_TYPE, metrics.formatText());
            }
            case "GET /readyz" ->
                _ -> sendResult(
                        exchange,
                        CompletableFuture.completedFuture(
                                directory.isCurrent()
                                        ? Map.of("ready", true)
                                        : new ApiError(503, "site_unavailable", "the site does not answer")));
            default ->
                throw new ApiError(
                                404, "unknown_url", "there is no route " + request.method() + " " + Json.toText(path))
                        .toException();
        };
    }

    private static String parsePath(String uri) {
        try {
            return new QueryStringDecoder(uri, UTF_8).path();
        } catch (IllegalArgumentException e) {
            throw new ApiError(400, "invalid_http", "the path is invalid: " + e.getMessage()).toException();
        }
    }

    private ChatClient authorizeRequest(HttpRequest request, Role requiredRole) {
        if (keysByDigest == null) {
            // Any web page can make a browser send a request to loopback.
            if (requiredRole == Role.PEER
                    || request.headers().contains(HttpHeaderNames.ORIGIN)
                    || request.headers().contains("sec-fetch-site")) {
                throw new ApiError(403, "forbidden", "a gateway without api_keys serves no browser and no peer")
                        .toException();
            }
            return ChatClient.LOCAL;
        }
        String header = request.headers().get(HttpHeaderNames.AUTHORIZATION, "");
        String digest = header.regionMatches(/* ignoreCase= */ true, 0, BEARER_PREFIX, 0, BEARER_PREFIX.length())
                ? SessionParameters.computeDigest(
                        header.substring(BEARER_PREFIX.length()).strip())
                : "";
        ApiKey key = keysByDigest.get(digest);
        if (key == null) {
            throw new ApiError(401, "invalid_api_key", "the header Authorization must be Bearer and a valid API key")
                    .toException();
        }
        if (key.getRole() != requiredRole) {
            throw new ApiError(403, "forbidden", "this route needs a key with the role " + Json.toText(requiredRole))
                    .toException();
        }
        return key.toClient();
    }

    private Object describeModels(List<String> names) {
        return Map.of(
                "object",
                "list",
                "data",
                names.stream().map(this::describeModel).toList());
    }

    private Model describeModel(String name) {
        return new Model(name, "model", startSeconds, "edgebid");
    }

    private static void sendResult(HttpExchange exchange, CompletableFuture<?> result) {
        var _ = result.whenCompleteAsync(
                (value, failure) -> {
                    switch (value) {
                        case null ->
                            exchange.sendError(new ApiError(
                                    503, "site_unavailable", "the site does not answer: " + failure.getMessage()));
                        case ApiError error -> exchange.sendError(error);
                        default -> exchange.sendJson(value);
                    }
                },
                exchange.getLoop());
    }
}
