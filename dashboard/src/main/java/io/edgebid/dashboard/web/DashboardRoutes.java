package io.edgebid.dashboard.web;

import io.edgebid.api.json.Json;
import io.edgebid.dashboard.monitor.CityMonitor;
import io.edgebid.dashboard.view.CityView;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.io.IOException;
import java.net.URI;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Answers the requests that {@link DashboardServer} has admitted. */
record DashboardRoutes(CityMonitor monitor, Map<String, SiteAction> actionsByLabel) {
    record Response(int status, String contentType, String body) {
        static Response createJson(Object value) {
            return new Response(200, "application/json", Json.toText(value));
        }

        static Response createError(int status, String message) {
            return new Response(status, "text/plain", message);
        }
    }

    record ActionView(String label, @Nullable String disabledReason) {}

    /** Throws {@link IllegalArgumentException} for an invalid parameter. */
    Response routeRequest(String method, URI uri) throws IOException, InterruptedException {
        QueryStringDecoder query = new QueryStringDecoder(uri);
        String route = method + " " + query.rawPath();
        return switch (route) {
            case "GET /api/city" -> Response.createJson(monitor.createView(parseCityQuery(query)));
            case "GET /api/site" -> Response.createJson(monitor.fetchSiteDetail(getParameter(query, "id")));
            case "GET /api/task" ->
                Response.createJson(monitor.searchTask(getParameter(query, "id"), listParameters(query, "origin")));
            case "GET /api/actions" -> Response.createJson(listActions(getParameter(query, "site")));
            case "POST /api/actions" -> applyAction(getParameter(query, "label"), getParameter(query, "site"));
            default ->
                Assets.findAsset(route.equals("GET /") ? "index.html" : route.replaceFirst("^GET /", ""))
                        .map(asset -> new Response(200, asset.contentType(), asset.text()))
                        .orElseGet(() -> Response.createError(404, "no route matches " + route));
        };
    }

    private static CityView.Query parseCityQuery(QueryStringDecoder query) {
        return new CityView.Query(
                Integer.parseInt(getParameter(query, "period_s")),
                findParameter(query, "after").map(Long::parseLong).orElse(Long.MAX_VALUE),
                new CityView.EntryFilter(
                        findParameter(query, "site").orElse(null),
                        listParameters(query, "cause"),
                        findParameter(query, "refusals_only")
                                .map(Boolean::parseBoolean)
                                .orElse(false)),
                findParameter(query, "before_ms")
                        .map(timeMs -> new CityView.Position(
                                Long.parseLong(timeMs), Long.parseLong(getParameter(query, "before_sequence"))))
                        .orElse(null));
    }

    private List<ActionView> listActions(String siteId) {
        return actionsByLabel.entrySet().stream()
                .map(action -> new ActionView(
                        action.getKey(),
                        action.getValue().findDisabledReason(siteId).orElse(null)))
                .toList();
    }

    private Response applyAction(String label, String siteId) throws IOException, InterruptedException {
        SiteAction action = actionsByLabel.get(label);
        return action == null
                ? Response.createError(404, "no action has the label " + label)
                : Response.createJson(action.applyTo(siteId));
    }

    private static Optional<String> findParameter(QueryStringDecoder query, String name) {
        return listParameters(query, name).stream().findFirst();
    }

    private static List<String> listParameters(QueryStringDecoder query, String name) {
        return query.parameters().getOrDefault(name, List.of());
    }

    private static String getParameter(QueryStringDecoder query, String name) {
        return findParameter(query, name)
                .orElseThrow(() -> new IllegalArgumentException("the parameter " + name + " is required"));
    }
}
