package io.edgebid.node.http;

import io.netty.handler.codec.http.HttpMethod;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;

/** Finds the routes of a path. A template's third segment may be {@code {id}}. */
final class Router {
    private static final int ID_SEGMENT_INDEX = 3;

    private final Map<String, Map<HttpMethod, Route>> routesByTemplate = new HashMap<>();

    /**
     * The routes of one path; none if the path is unknown.
     *
     * @param encodedId the segment that matched {@code {id}}, still percent-encoded
     */
    record Match(Map<HttpMethod, Route> routesByMethod, String encodedId) {}

    void addRoute(HttpMethod method, String template, Route route) {
        routesByTemplate.computeIfAbsent(template, _ -> new LinkedHashMap<>()).put(method, route);
        if (method.equals(HttpMethod.GET)) {
            addRoute(HttpMethod.HEAD, template, route);
        }
    }

    /** Splits before decoding, so that an id may contain a slash. */
    Match matchPath(String encodedPath) {
        String[] segments = encodedPath.split("/", -1);
        if (segments.length > ID_SEGMENT_INDEX) {
            String encodedId = segments[ID_SEGMENT_INDEX];
            segments[ID_SEGMENT_INDEX] = "{id}";
            Map<HttpMethod, Route> routes = routesByTemplate.get(String.join("/", segments));
            if (routes != null) {
                return new Match(routes, encodedId);
            }
        }
        return new Match(routesByTemplate.getOrDefault(encodedPath, Map.of()), "");
    }
}
