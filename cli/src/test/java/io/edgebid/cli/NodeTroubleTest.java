package io.edgebid.cli;

import static io.edgebid.cli.CommandProcesses.waitForValue;
import static io.edgebid.cli.CommandProcesses.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.edgebid.api.TaskStatus;
import io.edgebid.api.json.Json;
import io.edgebid.node.config.ProcessExecutorConfig;
import io.edgebid.testing.Prerequisites;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** What a node's own trouble does to its tasks. The node is a real process, and nobody reads its standard error. */
@Tag("slow")
@Timeout(60)
class NodeTroubleTest {
    /** Logs more than a pipe holds, so its reports and responses wait while the node is paused. */
    private static final String SERVER = """
            import http.server, json, sys, threading, time
            task = json.loads(sys.stdin.readline())
            class Handler(http.server.BaseHTTPRequestHandler):
                def do_GET(self):
                    time.sleep(0.2)
                    print("x" * 100_000, file=sys.stderr, flush=True)
                    self.send_response(200)
                    self.end_headers()
                def log_request(self, *_):
                    pass
            server = http.server.socketserver.TCPServer((task["host"], task["port"]), Handler)
            threading.Thread(target=server.serve_forever, daemon=True).start()
            print("edgebid:ready", flush=True)
            while True:
                print("x" * 100_000 + "\\nedgebid:heartbeat", flush=True)
                time.sleep(0.05)
            """;

    @TempDir
    Path directory;

    @AutoClose
    private final HttpClient client = HttpClient.newHttpClient();

    private Process node;
    private String apiAddress;

    @AfterEach
    void killNode() throws InterruptedException {
        if (node != null) {
            node.destroyForcibly().waitFor();
        }
    }

    @Test
    void pauseOfTheNodeFailsNoTask() throws Exception {
        assertServerSurvives("127.0.0.1", () -> {
            for (int count = 0; count < 2; count++) {
                String script = "kill -STOP $0; sleep 1.8; kill -CONT $0; sleep 1.2";
                assertThat(new ProcessBuilder("sh", "-c", script, Long.toString(node.pid()))
                                .start()
                                .waitFor())
                        .isZero();
            }
        });
    }

    @Test
    void hostThatDoesNotResolveFailsNoTask() throws Exception {
        // The name has an empty label, so the task's resolver rejects it without a query.
        assertServerSurvives("edge..1", () -> Thread.sleep(1500));
    }

    @Test
    void logLinesAreDroppedAndCountedWhileNobodyReadsThem() throws Exception {
        String script = "for i in $(seq 200); do printf '%1000s\\n' x; done; echo edgebid:ready; sleep 600";
        startNode("127.0.0.1", Map.of("command", List.of("sh", "-c", script)));
        for (int index = 0; index < 16; index++) {
            startTask("task-" + index);
        }

        sendRequest("DELETE", "/v1/tasks/task-0", "");

        waitUntil(
                "the task is cancelled",
                () -> sendRequest("GET", "/v1/tasks/task-0", "").contains("\"cancelled\""));
        assertThat(sendRequest("GET", "/metrics", "")).containsPattern("edgebid_dropped_log_lines_total\\S* [1-9]");
        assertThat(node.errorReader(UTF_8).lines().anyMatch(line -> line.contains("log lines were dropped")))
                .isTrue();
    }

    private void assertServerSurvives(String host, Trouble trouble) throws Exception {
        Map<String, ?> probe =
                Map.of("url", "http://{host}:{port}/", "interval_s", 0.1, "timeout_s", 1.2, "failure_count", 1);
        startNode(host, Map.of("command", List.of("python3", "-c", SERVER), "heartbeat_timeout_s", 1, "probe", probe));
        TaskStatus initial = startTask("task");

        trouble.run();

        assertThat(getStatus("task")).isEqualTo(initial);
        assertThat(initial.endpoint()).startsWith(host + ":");
    }

    private void startNode(String host, Map<String, ?> model) throws Exception {
        Prerequisites.requireUserNamespaces();
        Path files = Files.createDirectory(directory.resolve("node"));
        byte[] executor =
                Json.toText(Map.of("models", Map.of("*", model), "host", host)).getBytes(UTF_8);
        apiAddress = SingleNodeFiles.writeFiles(
                files, "harbor", 0, Json.parse(executor, ProcessExecutorConfig.class, "executor"));
        ProcessBuilder builder = new CommandProcesses(files)
                .createBuilder("node --config=node.json")
                .redirectErrorStream(false);
        // The node then asks no name server.
        builder.command().add(1, "-Djdk.net.hosts.file=" + Files.createFile(files.resolve("hosts")));
        node = builder.start();
        waitUntil("the node is ready", () -> {
            try {
                return sendRequest("GET", "/v1/node", "").contains("\"ready\":true");
            } catch (IOException _) {
                return false;
            }
        });
    }

    private TaskStatus startTask(String id) throws Exception {
        sendRequest("POST", "/v1/tasks", """
                {"id": "%s", "kind": "camera", "model": "model", "accelerator_slots": 0, "memory_mib": 1,
                 "uplink_mbps": 1, "latency_limit_ms": 50, "duration_s": 3600}""".formatted(id));
        return waitForValue(id + " is ready", () -> getStatus(id), TaskStatus::ready);
    }

    private TaskStatus getStatus(String id) throws Exception {
        return Json.parse(sendRequest("GET", "/v1/tasks/" + id, "").getBytes(UTF_8), TaskStatus.class, "status");
    }

    private String sendRequest(String method, String path, String body) throws IOException, InterruptedException {
        HttpRequest request = HttpRequest.newBuilder(URI.create("http://" + apiAddress + path))
                .header("Authorization", "Bearer " + SingleNodeFiles.TOKEN)
                .header("Content-Type", "application/json")
                .method(method, HttpRequest.BodyPublishers.ofString(body))
                .build();
        return client.send(request, HttpResponse.BodyHandlers.ofString()).body();
    }

    private interface Trouble {
        void run() throws Exception;
    }
}
