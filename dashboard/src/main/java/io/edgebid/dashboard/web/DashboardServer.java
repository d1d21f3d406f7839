package io.edgebid.dashboard.web;

import com.sun.net.httpserver.Headers;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.edgebid.dashboard.monitor.CityMonitor;
import io.edgebid.dashboard.web.DashboardRoutes.Response;
import java.io.IOException;
import java.net.BindException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.util.Arrays;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Serves the dashboard on loopback only, to whoever knows its URL, and keeps other web pages in the user's browser from using it. */
public final class DashboardServer implements AutoCloseable {
    private static final String LOOPBACK_ADDRESS = "127.0.0.1";
    /** Any port is valid, since a tunnel may forward another. Any other name may be DNS rebinding. */
    private static final Pattern HOST_PATTERN = Pattern.compile("(?i)(127\\.0\\.0\\.1|localhost|\\[::1])(:\\d+)?");

    private static final Map<String, String> RESPONSE_HEADERS = Map.of(
            "Content-Security-Policy",
                    "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self';"
                            + " base-uri 'none'; form-action 'none'; frame-ancestors 'none';"
                            + " require-trusted-types-for 'script'",
            "Cross-Origin-Resource-Policy", "same-origin",
            "X-Content-Type-Options", "nosniff",
            "Cache-Control", "no-store");

    static {
        // The JDK's server reads its limits only from system properties. Times are in seconds.
        Map.of(
                        "jdk.httpserver.maxConnections", "256",
                        "sun.net.httpserver.maxReqHeaderSize", "65536",
                        "sun.net.httpserver.maxReqTime", "10",
                        "sun.net.httpserver.maxRspTime", "30",
                        "sun.net.httpserver.nodelay", "true")
                .forEach(System.getProperties()::putIfAbsent);
    }

    /** Every user of the host can connect to loopback. A cookie would not do: browsers send it to every port. */
    private final String secretPath = "/" + UUID.randomUUID() + "/";

    private final HttpServer server;
    private final DashboardRoutes routes;
    private final ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();

    /** Starts listening on {@code port}, or on a free port if it is 0. */
    public DashboardServer(int port, CityMonitor monitor, Map<String, SiteAction> actionsByLabel) throws IOException {
        routes = new DashboardRoutes(monitor, actionsByLabel);
        try {
            server = HttpServer.create(
                    new InetSocketAddress(InetAddress.ofLiteral(LOOPBACK_ADDRESS), port), 0, "/", this::handleExchange);
        } catch (BindException e) {
            throw new IOException("cannot listen on " + LOOPBACK_ADDRESS + ":" + port + ": " + e.getMessage(), e);
        }
        server.setExecutor(executor);
        server.start();
    }

    public URI getUrl() {
        return URI.create(
                "http://" + LOOPBACK_ADDRESS + ":" + server.getAddress().getPort() + secretPath);
    }

    private void handleExchange(HttpExchange exchange) throws IOException {
        try (exchange) {
            Response response = createResponse(exchange);
            byte[] body = response.body().getBytes(StandardCharsets.UTF_8);
            RESPONSE_HEADERS.forEach(exchange.getResponseHeaders()::set);
            exchange.getResponseHeaders().set("Content-Type", response.contentType() + "; charset=utf-8");
            exchange.sendResponseHeaders(response.status(), body.length);
            exchange.getResponseBody().write(body);
        }
    }

    private Response createResponse(HttpExchange exchange) {
        URI target = exchange.getRequestURI();
        // The authority of a target in absolute form overrides Host (RFC 9112, section 3.2.2).
        String host = target.isAbsolute()
                ? target.getRawAuthority()
                : exchange.getRequestHeaders().getFirst("Host");
        if (host == null || !HOST_PATTERN.matcher(host).matches()) {
            return Response.createError(403, "Host must be 127.0.0.1, localhost or [::1], got " + host);
        }
        URI uri = removeSecret(target.getRawPath() + (target.getRawQuery() == null ? "" : "?" + target.getRawQuery()));
        if (uri == null) {
            return Response.createError(
                    403,
                    "This URL is not the dashboard's, which changes at each start. Open the one that 'edgebid dashboard' or 'edgebid demo' printed last.");
        }
        if (isCrossOrigin(exchange, host, uri)) {
            return Response.createError(403, "the request must come from a page of http://" + host);
        }
        try {
            return routes.routeRequest(exchange.getRequestMethod(), uri);
        } catch (IllegalArgumentException e) {
            return Response.createError(400, String.valueOf(e.getMessage()));
        } catch (IOException e) {
            return Response.createError(502, String.valueOf(e.getMessage()));
        } catch (InterruptedException | RuntimeException e) {
            return Response.createError(500, e.toString());
        }
    }

    /** Returns null if {@code target} does not start with the secret, which is compared in constant time. */
    private @Nullable URI removeSecret(String target) {
        byte[] prefix = Arrays.copyOf(target.getBytes(StandardCharsets.UTF_8), secretPath.length());
        return MessageDigest.isEqual(secretPath.getBytes(StandardCharsets.UTF_8), prefix)
                ? URI.create("http://" + LOOPBACK_ADDRESS + "/" + target.substring(secretPath.length()))
                : null;
    }

    /** A browser sends Origin with every request but a GET. Other pages may link to the dashboard, but not its API. */
    private static boolean isCrossOrigin(HttpExchange exchange, String host, URI uri) {
        Headers headers = exchange.getRequestHeaders();
        if (!exchange.getRequestMethod().equals("GET")) {
            return !("http://" + host).equals(headers.getFirst("Origin"));
        }
        String fetchSite = headers.getFirst("Sec-Fetch-Site");
        return uri.getPath().startsWith("/api/") && ("cross-site".equals(fetchSite) || "same-site".equals(fetchSite));
    }

    @Override
    public void close() {
        server.stop(0);
        executor.shutdownNow();
    }
}
