package io.edgebid.cli.site;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.edgebid.api.PlacementAnswer;
import io.edgebid.api.ProblemType;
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
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SilentSiteTest {
    private static final TaskSubmission TASK = Json.parse("""
            {"id": "new", "kind": "camera", "model": "m", "accelerator_slots": 1, "memory_mib": 1, "uplink_mbps": 1,
             "latency_limit_ms": 10}""".getBytes(UTF_8), TaskSubmission.class, "task");

    private static final PlacementAnswer REFUSAL = Json.parse("""
            {"id": "new", "outcome": "refused", "round_count": 1, "reason": "no_capacity"}""".getBytes(UTF_8), PlacementAnswer.class, "answer");

    private volatile boolean created;
    private volatile boolean full;

    /** Site a answers its cancel only after site b has got the PUT of its new task. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void siteCreatesItsTasksWhileAnotherStillRetriesItsCancels(boolean needsCancelledRoom) throws IOException {
        full = needsCancelledRoom;
        HttpServer server = HttpServer.create(
                new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0), 0, "/", this::handleExchange);
        server.start();
        try (ClientTransport transport = ClientTransport.createWithoutWarmUp(1)) {
            URI url = URI.create("http://127.0.0.1:" + server.getAddress().getPort());
            SiteClient client = new SiteClient(transport, new SiteAccess(null, List.of(url), "secret", null));
            Semaphore permits = new Semaphore(1);
            Duration timeout = Duration.ofHours(1);

            List<FleetChange> results = ApplyCommand.makeChanges(
                    List.of(
                            new FleetChange("a", "old", Action.CANCEL, List.of(), null),
                            new FleetChange("b", "new", Action.CREATE, List.of(), null)),
                    Map.of(
                            "a", new SiteReconciler("a", client, Map.of(), new SiteCaller(permits, timeout)),
                            "b",
                                    new SiteReconciler(
                                            "b", client, Map.of("new", TASK), new SiteCaller(permits, timeout))));

            assertThat(results).map(FleetChange::failure).containsExactly("answered", null);
        } finally {
            server.stop(0);
        }
    }

    private void handleExchange(HttpExchange exchange) throws IOException {
        try (exchange) {
            boolean put = exchange.getRequestMethod().equals("PUT");
            created = created || put;
            var problem = created
                    ? ProblemType.TASK_NOT_FOUND.createProblem("answered")
                    : ProblemType.UNAVAILABLE.createProblem("silent");
            full = full && (put || !created);
            PlacementAnswer answer =
                    full ? REFUSAL : PlacementAnswer.createStarted("new", "b", 1, 2, "host:7500", 3, 1, null);
            byte[] body = Json.toBytes(put ? answer : problem);
            exchange.sendResponseHeaders(put ? 200 : problem.status(), body.length);
            exchange.getResponseBody().write(body);
        }
    }
}
