package io.edgebid.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.edgebid.api.ClientConfig;
import io.edgebid.api.Problem;
import io.edgebid.api.ProblemType;
import io.edgebid.api.TaskEvent;
import io.edgebid.api.json.Json;
import io.edgebid.client.ClientTransport;
import io.edgebid.client.SiteAccess;
import io.edgebid.dashboard.Dashboard;
import io.edgebid.dashboard.web.SiteAction;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;

/** The API of one site, with the answers and events that a test sets. */
final class StubSite implements AutoCloseable {
    static final String ID = "harbor-north-terminal";

    private final Map<String, Object> bodiesByPath = new ConcurrentHashMap<>();
    private final Queue<TaskEvent> unsentEvents = new ConcurrentLinkedQueue<>();
    private final ClientTransport transport = ClientTransport.createWithoutWarmUp(1);
    private final HttpServer server;

    StubSite() throws IOException {
        server = HttpServer.create(
                new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0), 0, "/", this::handleExchange);
        server.start();
    }

    void setBody(String path, Object body) {
        bodiesByPath.put(path, body);
    }

    /** {@code fields} are the JSON members of the event, other than its cursor and time. */
    TaskEvent addEvent(String fields) {
        String json = "{\"cursor\": \"1-1\", \"time\": \"%s\", %s}".formatted(Instant.now(), fields);
        TaskEvent event = Json.parse(json.getBytes(UTF_8), TaskEvent.class, "event");
        unsentEvents.add(event);
        return event;
    }

    Dashboard startDashboard(int port, Map<String, SiteAction> actionsByLabel) throws IOException {
        List<URI> urls =
                List.of(URI.create("http://127.0.0.1:" + server.getAddress().getPort()));
        ClientConfig city = new ClientConfig(
                ClientConfig.VERSION,
                null,
                "unused",
                List.of(new ClientConfig.Site(ID, null, null, null, urls, "unused")));
        return new Dashboard(city, List.of(new SiteAccess(ID, urls, "secret", null)), transport, port, actionsByLabel);
    }

    private void handleExchange(HttpExchange exchange) throws IOException {
        try (exchange) {
            String path = exchange.getRequestURI().getPath();
            if (path.equals("/v1/events")) {
                exchange.sendResponseHeaders(200, 0);
                while (!unsentEvents.isEmpty()) {
                    exchange.getResponseBody().write((Json.toText(unsentEvents.remove()) + "\n").getBytes(UTF_8));
                }
                return;
            }
            Object value = bodiesByPath.getOrDefault(path, ProblemType.TASK_NOT_FOUND.createProblem(path));
            byte[] body = Json.toBytes(value);
            exchange.sendResponseHeaders(value instanceof Problem problem ? problem.status() : 200, body.length);
            exchange.getResponseBody().write(body);
        }
    }

    void stopAnswering() {
        server.stop(0);
    }

    @Override
    public void close() {
        stopAnswering();
        transport.close();
    }
}
