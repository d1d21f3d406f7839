package io.edgebid.cli.site;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.edgebid.api.PlacementAnswer;
import io.edgebid.api.TaskSubmission;
import io.edgebid.api.json.Json;
import io.edgebid.cli.site.FleetChange.Action;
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
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class SlowCancelTest {
    private static final int POLL_COUNT_UNTIL_STOPPED = 3;
    private static final TaskSubmission TASK = Json.parse("""
            {"id": "new", "kind": "camera", "model": "m", "accelerator_slots": 1, "memory_mib": 1, "uplink_mbps": 1,
             "latency_limit_ms": 10}""".getBytes(UTF_8), TaskSubmission.class, "task");

    private final AtomicInteger pollCount = new AtomicInteger();

    @Test
    void taskThatIsRefusedDuringASlowStopIsCreatedAfterIt() throws IOException {
        HttpServer server = HttpServer.create(
                new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0), 0, "/", this::handleExchange);
        server.start();
        try (ClientTransport transport = ClientTransport.createWithoutWarmUp(1)) {
            URI url = URI.create("http://127.0.0.1:" + server.getAddress().getPort());
            SiteClient client = new SiteClient(transport, new SiteAccess(null, List.of(url), "secret", null));
            SiteCaller caller = new SiteCaller(new Semaphore(1), Duration.ofHours(1));

            List<FleetChange> results = ApplyCommand.makeChanges(
                    List.of(
                            new FleetChange("a", "old", Action.CANCEL, List.of(), null),
                            new FleetChange("a", "new", Action.CREATE, List.of(), null)),
                    Map.of("a", new SiteReconciler("a", client, Map.of("new", TASK), caller)));

            assertThat(results).map(FleetChange::failure).containsExactly(null, null);
        } finally {
            server.stop(0);
        }
    }

    private void handleExchange(HttpExchange exchange) throws IOException {
        try (exchange) {
            String method = exchange.getRequestMethod();
            boolean stopped = pollCount.addAndGet(method.equals("GET") ? 1 : 0) >= POLL_COUNT_UNTIL_STOPPED;
            Object answer = stopped
                    ? PlacementAnswer.createStarted("new", "a", 1, 2, "host:7500", 3, 1, null)
                    : Map.of("id", "new", "outcome", "refused", "round_count", 1, "reason", "no_capacity");
            byte[] body =
                    method.equals("PUT") ? Json.toBytes(answer) : formatStatus(stopped ? "cancelled" : "cancelling");
            exchange.sendResponseHeaders(200, body.length);
            exchange.getResponseBody().write(body);
        }
    }

    private static byte[] formatStatus(String state) {
        return """
                {"id": "old", "state": "%s", "fencing_token": 1, "ready": false, "failure_count": 0, "kind": "camera",
                 "model": "m", "accelerator_slots": 1, "memory_mib": 1, "uplink_mbps": 1, "latency_limit_ms": 10,
                 "duration_s": 1, "priority": 0, "forwarding_mbps": 0}""".formatted(state).getBytes(UTF_8);
    }
}
