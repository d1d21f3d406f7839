package io.edgebid.cli.site;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.edgebid.api.DiffAnswer;
import io.edgebid.api.NodeHealth;
import io.edgebid.api.PlacementAnswer;
import io.edgebid.api.TaskSubmission;
import io.edgebid.api.json.Json;
import io.edgebid.client.ClientTransport;
import io.edgebid.client.SiteAccess;
import io.edgebid.client.SiteClient;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class ConditionalChangeTest {
    private static final TaskSubmission TASK = Json.parse("""
            {"id": "gate", "kind": "camera", "model": "m", "accelerator_slots": 1, "memory_mib": 1, "uplink_mbps": 1,
             "latency_limit_ms": 10}""".getBytes(UTF_8), TaskSubmission.class, "task");

    private final List<String> conditions = new CopyOnWriteArrayList<>();

    @Test
    void updateHasTheEtagOfThePlanAndItsRevertThatOfTheAnswer() throws IOException {
        HttpServer server = HttpServer.create(
                new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0), 0, "/", this::handleExchange);
        server.start();
        try (ClientTransport transport = ClientTransport.createWithoutWarmUp(1)) {
            URI url = URI.create("http://127.0.0.1:" + server.getAddress().getPort());
            SiteClient client = new SiteClient(transport, new SiteAccess(null, List.of(url), "secret", null));
            SiteReconciler site = new SiteReconciler(
                    "a", client, Map.of("gate", TASK), new SiteCaller(new Semaphore(1), Duration.ofHours(1)));
            FleetChange change = site.planChanges(Set.of()).getFirst().change();

            assertThat(site.updateTask(change, true).failure()).isNull();
            assertThat(site.revertTask(change).failure()).isNull();

            // The client repeats a request that a busy host answers late.
            assertThat(conditions.stream().distinct())
                    .containsExactly("/v1/tasks/gate \"4-1\"", "/v1/tasks/gate/revert \"4-2\"");
        } finally {
            server.stop(0);
        }
    }

    private void handleExchange(HttpExchange exchange) throws IOException {
        try (exchange) {
            String path = exchange.getRequestURI().getPath();
            if (exchange.getRequestHeaders().containsKey("If-Match")) {
                conditions.add(path + " " + exchange.getRequestHeaders().getFirst("If-Match"));
            }
            byte[] body = Json.toBytes(
                    switch (path) {
                        case "/livez" -> new NodeHealth(true, true, true, null);
                        case "/v1/diff" ->
                            new DiffAnswer(
                                    List.of(new DiffAnswer.Diff("gate", true, List.of("model"), false, "\"4-1\"")));
                        case "/v1/tasks" -> Map.of("tasks", List.of());
                        default -> PlacementAnswer.createStarted("gate", "a", 1, 2, null, 0, 0, "\"4-2\"");
                    });
            exchange.sendResponseHeaders(200, body.length);
            exchange.getResponseBody().write(body);
        }
    }
}
