package io.edgebid.node.executor;

import static io.edgebid.node.executor.ProcessWorker.createShellCommand;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.edgebid.core.proto.ExecutionStatus;
import io.edgebid.node.config.SecretFiles;
import io.edgebid.testing.Prerequisites;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@EnabledOnOs(OS.LINUX)
class ProcessLaunchTest {
    @TempDir
    Path directory;

    @BeforeAll
    static void checkPrerequisites() {
        Prerequisites.requireUserNamespaces();
    }

    @Test
    void startsWithAPathThatLacksTheSystemDirectories() throws Exception {
        Map<String, ?> model = Map.of(
                "command", List.of("/bin/sh", "-c", "echo edgebid:checkpoint $PATH"),
                "environment", Map.of("PATH", "/nonexistent"));

        assertThat(runModel(model)).isEqualTo("/nonexistent");
    }

    @Test
    void taskIsTheOomKillersFirstChoice() throws Exception {
        assertThat(runScript("echo edgebid:checkpoint $(cat /proc/self/oom_score_adj)"))
                .isEqualTo("1000");
    }

    @Test
    void taskIsNotRootAndCanReopenItsStandardStreams() throws Exception {
        assertThat(runScript("cat /dev/stdin > /dev/stderr && echo edgebid:checkpoint $(id -u) > /dev/stdout"))
                .matches("[1-9]\\d*");
    }

    @ParameterizedTest
    @ValueSource(strings = {"fd12::1", "[fd12::1]"})
    void ipv6HostHasBracketsOnlyWhereAPortOrUrlNeedsThem(String host) throws Exception {
        Map<String, ?> model = Map.of(
                "command",
                createShellCommand("echo 'edgebid:checkpoint {host} {host}:1 [{host}]:2'\"$(cat)\""),
                "endpoint",
                "http://{host}:{port}/");
        try (ProcessWorker worker = new ProcessWorker(directory, Map.of("models", Map.of("*", model), "host", host))) {
            ProcessWorker.Task task = worker.startTask("model");

            assertThat(task.waitForOutput())
                    .startsWith("fd12::1 [fd12::1]:1 [fd12::1]:2")
                    .contains("\"host\":\"fd12::1\"");
            assertThat(task.listStatuses().getFirst().getEndpoint()).matches("http://\\[fd12::1]:\\d+/");
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"{slot}", "{hostname}", "--port={PORT}", "{fencing-token}"})
    void rejectsAnUnknownPlaceholder(String text) {
        List<Map<String, ?>> models = List.of(
                Map.of("command", List.of("true", text)),
                Map.of("command", List.of("true"), "environment", Map.of("NAME", text)),
                Map.of("command", List.of("true"), "endpoint", text));

        for (Map<String, ?> model : models) {
            assertThatThrownBy(() -> runModel(model))
                    .hasMessageContaining("models.model.")
                    .hasMessageContaining("unknown placeholder " + text.substring(text.indexOf('{')));
        }
    }

    @Test
    void keepsOtherBracesAndUnescapesDoubledOnes() throws Exception {
        String unchanged = "{\"a\":{\"b\":{}}} ${HOME} ${a:-b} {a,b} x{2} { print }";

        assertThat(runScript("echo 'edgebid:checkpoint " + unchanged + " {{slot}} {{port}} {\"t\":{fencing_token}}'"))
                .isEqualTo(unchanged + " {slot} {port} {\"t\":0}");
    }

    @Test
    void replacesASecretReferenceOnlyInTheInputOfAModelThatHasTheSecret() throws Exception {
        SecretFiles.writeSecret(
                Files.createDirectory(directory.resolve("cameras")).resolve("gate"), "pass$1word\n");
        List<String> command = createShellCommand("echo edgebid:checkpoint $(cat - cameras/gate)");
        Map<String, ?> models = Map.of(
                "camera", Map.of("command", command, "secret_directory", "cameras"),
                "other", Map.of("command", command));
        try (ProcessWorker worker = new ProcessWorker(directory, Map.of("models", models, "working_directory", "."))) {
            assertThat(worker.startTask("camera", "rtsp://u:{secret:gate}@c {{secret:gate}}", 60_000)
                            .waitForOutput())
                    .contains("rtsp://u:pass$1word@c {secret:gate}")
                    .containsOnlyOnce("pass");

            for (String model : List.of("camera", "other")) {
                ExecutionStatus status =
                        worker.startTask(model, "{secret:door}", 60_000).waitUntilEnded();
                assertThat(status.getFailure()).contains("{secret:door}");
            }
            assertThat(worker.startTask("other").waitForOutput()).doesNotContain("pass");
        }
    }

    private String runScript(String script) throws Exception {
        return runModel(Map.of("command", createShellCommand(script)));
    }

    private String runModel(Map<String, ?> model) throws Exception {
        try (ProcessWorker worker = new ProcessWorker(directory, Map.of("models", Map.of("model", model)))) {
            return worker.startTask("model").waitForOutput();
        }
    }
}
