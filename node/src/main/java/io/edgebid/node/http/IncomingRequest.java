package io.edgebid.node.http;

import io.edgebid.api.Problem;
import io.edgebid.api.ProblemType;
import io.edgebid.api.TaskIds;
import io.edgebid.node.config.TokenFile.Role;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.io.ByteArrayOutputStream;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * A request whose headers have arrived, over either version of HTTP. It checks the token, the route and the size
 * before it stores any of a body, which Netty's aggregator cannot do.
 */
final class IncomingRequest {
    /** The scheme and authority of a target in absolute form (RFC 9112, section 3.2.2). */
    private static final Pattern ORIGIN_PATTERN = Pattern.compile("(?i)^https?://[^/?#]*/?");

    private final ApiRequest.HeaderSource headers;
    private final QueryStringDecoder target;
    private final String encodedId;
    private final boolean isOperator;
    private final @Nullable Route route;
    private final ByteArrayOutputStream body = new ByteArrayOutputStream(0);
    private @Nullable Consumer<Responder> rejection;

    /** {@code role} is that of the request's token, and {@code contentLength} is 0 if it is not stated. */
    IncomingRequest(
            Router router,
            HttpMethod method,
            String uri,
            ApiRequest.HeaderSource headers,
            @Nullable Role role,
            long contentLength) {
        this.headers = headers;
        this.isOperator = role != null && role.compareTo(Role.OPERATOR) >= 0;
        target = ApiRequest.splitTarget(
                uri.startsWith("/") ? uri : ORIGIN_PATTERN.matcher(uri).replaceFirst("/"));
        Router.Match match = router.matchPath(target.rawPath());
        encodedId = match.encodedId();
        route = match.routesByMethod().get(method);

        if (role == null && (route == null || route.requiredRole() != null)) {
            Problem problem = ProblemType.UNAUTHORIZED.createProblem(
                    "the API token is missing or wrong; expected 'Authorization: Bearer TOKEN'");
            rejection = responder -> responder
                    .withHeader(HttpHeaderNames.WWW_AUTHENTICATE, "Bearer")
                    .sendProblem(problem);
        } else if (uri.contains("#")) {
            // Netty would drop the rest of an id as a fragment.
            reject(ProblemType.INVALID_REQUEST.createProblem("a # in the request target must be encoded as %23"));
        } else if (match.routesByMethod().isEmpty()) {
            reject(ProblemType.ROUTE_NOT_FOUND.createProblem("no route matches " + target.rawPath()));
        } else if (route == null) {
            String methods = match.routesByMethod().keySet().stream()
                    .map(HttpMethod::name)
                    .collect(Collectors.joining(", "));
            Problem problem = ProblemType.METHOD_NOT_ALLOWED.createProblem("expected " + methods + ", got " + method);
            rejection = responder ->
                    responder.withHeader(HttpHeaderNames.ALLOW, methods).sendProblem(problem);
        } else if (!isPermitted(role, route.requiredRole(), encodedId)) {
            reject(ProblemType.FORBIDDEN.createProblem(
                    route.requiredRole() == Role.ADMIN
                            ? "this request needs an admin token"
                            : role == Role.GATEWAY
                                    ? "a gateway's token can only read, and put or cancel tasks whose id starts with "
                                            + TaskIds.GATEWAY_PREFIX
                                    : "the token is read-only, and this request needs an operator token"));
        } else {
            checkBodySize(contentLength);
        }
    }

    private static boolean isPermitted(@Nullable Role role, @Nullable Role requiredRole, String encodedId) {
        return role == Role.ADMIN
                || (role == Role.OPERATOR && requiredRole != Role.ADMIN)
                || requiredRole == null
                || requiredRole == Role.READ_ONLY
                || (role == Role.GATEWAY
                        && requiredRole == Role.GATEWAY
                        && encodedId.startsWith(TaskIds.GATEWAY_PREFIX));
    }

    /** A rejected request is answered without waiting for the rest of its body. */
    boolean isRejected() {
        return rejection != null;
    }

    void reject(Problem problem) {
        rejection = responder -> responder.sendProblem(problem);
    }

    int getBodySize() {
        return body.size();
    }

    void appendContent(ByteBuf content) {
        checkBodySize((long) body.size() + content.readableBytes());
        if (!isRejected()) {
            body.writeBytes(ByteBufUtil.getBytes(content));
        }
    }

    /** Returns what answers the request, which is complete or rejected. */
    Consumer<Responder> createHandler(long arrivalNanos) {
        if (rejection != null) {
            return rejection;
        }
        ApiRequest request = new ApiRequest(headers, target, encodedId, body.toByteArray(), arrivalNanos);
        var handler = Objects.requireNonNull(route).handler();
        return responder -> handler.accept(request, responder.withProcessText(isOperator));
    }

    private void checkBodySize(long byteCount) {
        int maxBytes = Objects.requireNonNull(route).maxBodyBytes();
        if (byteCount > maxBytes) {
            reject(ProblemType.BODY_TOO_LARGE.createProblem("the request body must be at most " + maxBytes + " bytes"));
        }
    }
}
