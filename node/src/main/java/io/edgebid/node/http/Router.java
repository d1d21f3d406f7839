package io.edgebid.node.http;

import io.edgebid.api.ApiLimits;
import io.edgebid.api.TaskIds;
import io.edgebid.core.proto.ClientReply;
import io.edgebid.core.proto.ClientRequest;
import io.edgebid.node.config.TokenFile.Role;
import io.edgebid.node.runtime.NodeService;
import io.netty.handler.codec.http.HttpMethod;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Function;

/**
 * Holds the routes, which are added before the server accepts connections. A template's third segment may be a
 * parameter, such as {@code {id}}.
 */
public final class Router {
    static final int MAX_BODY_BYTES = ApiLimits.MAX_BODY_BYTES;

    private static final int ID_SEGMENT_INDEX = 3;
    private static final String ID_SEGMENT = "{}";

    private final NodeService service;
    private final Map<String, Map<HttpMethod, Route>> routesByTemplate = new HashMap<>();
    private final List<String> routeNames = new ArrayList<>();
    private ApiObserver observer = new ApiObserver() {};

    /**
     * The routes of one path; none if the path is unknown.
     *
     * @param encodedId the segment that matched the parameter, still percent-encoded
     */
    record Match(Map<HttpMethod, Route> routesByMethod, String encodedId) {}

    Router(NodeService service) {
        this.service = service;
    }

    /** Adds a route that any token may call if {@code method} is GET. Of the others, a gateway needs only a task's own. */
    public void addRoute(HttpMethod method, String template, BiConsumer<ApiRequest, Responder> handler) {
        Role writerRole = switch (template) {
            case "/v1/tasks/{id}" -> Role.GATEWAY;
            case "/v1/models/{name}" -> Role.ADMIN;
            default -> Role.OPERATOR;
        };
        Role role = method.equals(HttpMethod.GET) ? Role.READ_ONLY : writerRole;
        addRoute(method, template, new Route(role, MAX_BODY_BYTES, handler));
    }

    public void addRoute(HttpMethod method, String template, Route route) {
        Map<HttpMethod, Route> routes = routesByTemplate.computeIfAbsent(
                template.replaceFirst("\\{\\w+}", ID_SEGMENT), _ -> new LinkedHashMap<>());
        if (routes.putIfAbsent(method, route) != null) {
            throw new IllegalStateException("route " + method + " " + template + " was added twice");
        }
        if (method.equals(HttpMethod.GET)) {
            routes.put(HttpMethod.HEAD, route);
        }
        routeNames.add(method + " " + template);
    }

    /** Adds a route that is one request to the site's leader, with a reply converted by {@link LeaderReplies#toBody}. */
    void addLeaderRoute(
            HttpMethod method, String template, BiConsumer<ApiRequest, ClientRequest.Builder> operationSetter) {
        addLeaderRoute(method, template, operationSetter, LeaderReplies::toBody);
    }

    /** Adds a route that is one request to the site's leader. {@code replyConverter} gets no error replies. */
    void addLeaderRoute(
            HttpMethod method,
            String template,
            BiConsumer<ApiRequest, ClientRequest.Builder> operationSetter,
            Function<ClientReply, Object> replyConverter) {
        boolean taskRoute = TaskIds.isTaskRoute(template);
        addRoute(method, template, (request, responder) -> {
            ClientRequest.Builder call = ClientRequest.newBuilder().setIdempotencyKey(request.parseIdempotencyKey());
            call.setOrigin(taskRoute ? request.parseOrigin() : "");
            operationSetter.accept(request, call);
            request.rejectUnparsedInput();
            ClientRequest sent = call.setAgeNanos(request.computeAgeNanos()).build();
            // The callback must not keep the request's headers and body.
            long firstSentNanos = request.parseFirstSentNanos();
            service.handleRequest(sent, () -> System.nanoTime() - firstSentNanos, reply -> {
                LeaderReplies.sendReply(reply, replyConverter, responder);
                observer.onLeaderReply(sent, reply, System.nanoTime() - firstSentNanos);
            });
        });
    }

    public void setObserver(ApiObserver newObserver) {
        observer = newObserver;
    }

    ApiObserver getObserver() {
        return observer;
    }

    /** Returns each route as "METHOD TEMPLATE". */
    public List<String> listRoutes() {
        return List.copyOf(routeNames);
    }

    /** Splits before decoding, so that an id may contain a slash. */
    Match matchPath(String encodedPath) {
        String[] segments = encodedPath.split("/", -1);
        if (segments.length > ID_SEGMENT_INDEX) {
            String encodedId = segments[ID_SEGMENT_INDEX];
            segments[ID_SEGMENT_INDEX] = ID_SEGMENT;
            Map<HttpMethod, Route> routes = routesByTemplate.get(String.join("/", segments));
            if (routes != null) {
                return new Match(routes, encodedId);
            }
        }
        return new Match(routesByTemplate.getOrDefault(encodedPath, Map.of()), "");
    }
}
