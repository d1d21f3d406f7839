package io.edgebid.node.executor;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.edgebid.api.json.Json;
import io.edgebid.core.proto.ServerLoad;
import io.edgebid.node.config.ProcessExecutorConfig;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ServerLoadTest extends ModelServerFixture {
    @Test
    void readsThePrometheusMetricAfterErrors() throws Exception {
        model.put("load_metric", Map.of("url", "http://127.0.0.1:{port}/metrics", "name", "queue", "high", 4));
        model.put(
                "command",
                ProcessWorker.createShellCommand(
                        "python3 -m http.server --bind 127.0.0.1 {port} 2> requests & exec python3 server.py"));
        startWorker();
        startReadyTask("");
        startReadyTask("");
        worker.waitUntil(() -> readLines("requests").toString().contains("404"));

        Files.writeString(getFile("metrics"), "queue{camera=\"a\"} 3\nqueue{camera=\"b\"} 4\n");
        waitForLoad(7, true, 1);
        Files.writeString(getFile("metrics"), "queue 1\n");

        // Both tasks have stayed, and need not leave now.
        waitForLoad(1, false, 2);
    }

    @Test
    void takesValidReports() throws Exception {
        model.put("load_metric", Map.of("high", 0.9));
        model.put(
                "command",
                ProcessWorker.createShellCommand(
                        "echo edgebid:load 0.95; echo edgebid:load NaN; echo edgebid:load; exec python3 server.py"));
        startWorker();

        startReadyTask("");

        waitForLoad(0.95, true, 0);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            {}                                                    | high
            {"high": -1}                                          | high must be from 0
            {"high": 1, "low": 2}                                 | low must be from 0.0 to 1.0
            {"high": 1, "name": "queue"}                          | url and name must be set together
            {"high": 1, "name": "a{b=1}", "url": "http://h/m"}    | without labels
            {"high": 1, "name": "a", "url": "tcp://h:{port}"}     | url must be http
            {"high": 1, "name": "a", "url": "http://h/{slots}"}   | {slots}
            {"high": 1}, "server": null                           | server
            """)
    void rejectsAnInvalidConfiguration(String metric, String expectedMessage) {
        String server = metric.contains("server") ? "" : ", \"server\": {\"max_tasks\": 1, \"weights_mib\": 1}";
        byte[] text =
                ("{\"command\": [\"a\"], \"load_metric\": " + metric + server + "}").getBytes(StandardCharsets.UTF_8);

        assertThatThrownBy(() -> Json.parse(text, ProcessExecutorConfig.Model.class, "model"))
                .hasMessageContaining(expectedMessage);
    }

    private void waitForLoad(double value, boolean overloaded, int taskLimit) throws InterruptedException {
        ServerLoad expected = ServerLoad.newBuilder()
                .setValue(value)
                .setOverloaded(overloaded)
                .setTaskLimit(taskLimit)
                .build();
        worker.waitUntil(() -> worker.listServerLoads().contains(expected));
        assertThat(readLines("launches")).hasSize(1);
    }
}
