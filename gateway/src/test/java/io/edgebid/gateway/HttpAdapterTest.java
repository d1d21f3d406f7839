package io.edgebid.gateway;

import static io.edgebid.gateway.LoopbackServer.parseJson;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpExchange;
import io.edgebid.api.HttpCalls;
import io.edgebid.api.json.Json;
import io.edgebid.gateway.adapter.AdapterFixture;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class HttpAdapterTest {
    private static final String START_AND_STOP = """
            'start': {'path': '/streams/{task}', 'body': {'url': '{parameters}', 'state': '{checkpoint}'}},
            'stop': {'method': 'DELETE', 'path': '/streams/{task}'}""";

    private final List<String> calls = new CopyOnWriteArrayList<>();
    private final Queue<Integer> nextStatuses = new ConcurrentLinkedQueue<>();
    private final BlockingQueue<String> reports = new LinkedBlockingQueue<>();

    @AutoClose
    private LoopbackServer server;

    @BeforeEach
    void startServer() throws IOException {
        server = new LoopbackServer() {
            @Override
            void handleExchange(HttpExchange exchange) throws IOException {
                String method = exchange.getRequestMethod();
                calls.add((method + " " + exchange.getRequestURI() + " "
                                + new String(exchange.getRequestBody().readAllBytes(), UTF_8))
                        .strip());
                if (exchange.getRequestURI().getPath().startsWith("/crash/")) {
                    throw new IOException("closes the connection without a response");
                }
                sendJson(exchange, nextStatuses.isEmpty() ? 200 : nextStatuses.remove(), Map.of("after", method));
            }
        };
    }

    @Test
    void instructionsBecomeCallsAndATaskIsStoppedOnlyOnceItsServerSaysSo() throws Exception {
        AdapterFixture adapter = startAdapter(START_AND_STOP);

        adapter.sendInstruction("prepare", 7, "", "");
        assertThat(takeReport()).isEqualTo("edgebid:prepared 7");
        adapter.sendInstruction("start", 7, "a \"quoted\" {task}", "5");
        assertThat(takeReport()).isEqualTo("edgebid:ready 7");
        nextStatuses.add(500);
        adapter.sendInstruction("stop", 7, null, null);
        assertThat(takeReport()).isEqualTo("edgebid:stopped 7");

        assertThat(calls)
                .containsExactly(
                        "POST /streams/gate%2F7 {\"url\":\"a \\\"quoted\\\" {task}\",\"state\":\"5\"}",
                        "DELETE /streams/gate%2F7", "DELETE /streams/gate%2F7");
    }

    @Test
    void stateComesFromTheCheckpointCallAndLastFromTheStop() throws Exception {
        AdapterFixture adapter = startAdapter(START_AND_STOP + ", 'checkpoint': {'path': '/state/{id}'}");

        adapter.sendInstruction("start", 7, "", "");
        assertThat(takeReport()).isEqualTo("edgebid:ready 7");
        assertThat(takeReport()).isEqualTo("edgebid:checkpoint 7 {\"after\":\"GET\"}");
        adapter.sendInstruction("stop", 7, null, null);

        assertThat(takeReport()).isEqualTo("edgebid:checkpoint 7 {\"after\":\"DELETE\"}");
        assertThat(takeReport()).isEqualTo("edgebid:stopped 7");
    }

    @Test
    void rejectedStartFailsTheTaskAndDoesNotBlockItsStop() throws Exception {
        AdapterFixture adapter = startAdapter(START_AND_STOP);
        nextStatuses.addAll(List.of(400, 500, 500));

        adapter.sendInstruction("start", 7, "", "");
        assertThat(takeReport()).startsWith("edgebid:failed 7 the call for start failed: status 400");
        adapter.sendInstruction("stop", 7, null, null);

        assertThat(takeReport()).isEqualTo("edgebid:stopped 7");
        assertThat(calls).hasSize(2);
    }

    @Test
    void startWithoutAResponsePointsToTheServersOutput() throws Exception {
        AdapterFixture adapter = startAdapter(START_AND_STOP.replaceFirst("/streams/", "/crash/"));

        adapter.sendInstruction("start", 7, "", "");

        assertThat(takeReport()).contains("failed 7", "sent no complete HTTP response", "edgebid logs");
        adapter.sendInstruction("stop", 7, null, null);
        assertThat(takeReport()).isEqualTo("edgebid:stopped 7");
    }

    @Test
    void unknownPlaceholderIsRejected() {
        assertThatThrownBy(() -> startAdapter(START_AND_STOP.replace("{parameters}", "{paramters}")))
                .hasMessageContaining("unknown placeholder {paramters}");
    }

    private AdapterFixture startAdapter(String members) throws InterruptedException {
        HttpCalls parsed = Json.parse(Json.toBytes(parseJson("{" + members + "}")), HttpCalls.class, "http_calls");
        AdapterFixture adapter = new AdapterFixture(server.getPort(), parsed, reports::add);
        calls.clear();
        return adapter;
    }

    private String takeReport() throws InterruptedException {
        String report = reports.take();
        return report.startsWith("edgebid:heartbeat") ? takeReport() : report;
    }
}
