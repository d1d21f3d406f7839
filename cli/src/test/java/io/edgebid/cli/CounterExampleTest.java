package io.edgebid.cli;

import static io.edgebid.cli.CommandProcesses.waitForValue;
import static io.edgebid.cli.CommandProcesses.waitUntil;
import static io.edgebid.cli.CounterConsumer.EXAMPLE;
import static org.assertj.core.api.Assertions.assertThat;

import io.edgebid.api.ExitCodes;
import io.edgebid.api.Outcome;
import io.edgebid.api.PlacementAnswer;
import io.edgebid.api.TaskKind;
import io.edgebid.api.TaskStatus;
import io.edgebid.api.TaskSubmission;
import io.edgebid.api.json.Json;
import io.edgebid.api.json.JsonFiles;
import io.edgebid.cli.CounterConsumer.Result;
import io.edgebid.client.ClientTransport;
import io.edgebid.client.SiteClient;
import io.edgebid.lab.cluster.ClusterManifest;
import io.edgebid.node.config.ProcessExecutorConfig;
import io.edgebid.node.executor.linux.ChildProcesses;
import io.edgebid.testing.Prerequisites;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Runs examples/counter on real nodes. */
@EnabledOnOs(OS.LINUX)
class CounterExampleTest {
    private static final String TASK = "gate-7";

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path directory;

    private final ClientTransport transport = new ClientTransport(1);
    private List<Result> results;
    private CommandProcesses commands;
    private CounterConsumer consumer;
    private ClusterManifest manifest;
    private SiteClient origin;

    @BeforeAll
    static void checkPrerequisites() {
        Prerequisites.requireUserNamespaces();
        Prerequisites.requireProgram("python3");
    }

    @BeforeEach
    void startCity() throws Exception {
        commands = new CommandProcesses(directory);
        consumer = new CounterConsumer(directory);
        results = consumer.viewResults();

        Map<String, ProcessExecutorConfig.Model> models =
                new HashMap<>(JsonFiles.read(EXAMPLE.resolve("executor.json"), ProcessExecutorConfig.class)
                        .models());
        models.put("crashing", createModel("sh", "-c", "echo no such weights; exit 1"));
        models.put("redirecting", createModel("sh", "-c", "echo edgebid:ready rtsp://relay; sleep 600"));
        JsonFiles.write(
                directory.resolve("executor.json"),
                new ProcessExecutorConfig(models, null, EXAMPLE.toString(), null, null, null, null, null, null, null));
        Files.copy(EXAMPLE.resolve("city.json"), directory.resolve("city.json"));
        commands.runCommand(0, "cluster up --city city.json --dir city --process-executor executor.json");
        manifest = ClusterManifest.read(directory.resolve("city"));
        origin = createClient("harbor");
    }

    @AfterEach
    void stopCity() throws Exception {
        commands.killNodeProcesses();
        consumer.close();
        transport.close();
    }

    @Test
    @Tag("slow")
    void countContinuesAcrossMovesAndFaultsWithNoOverlap() throws Exception {
        checkOtherModels();
        PlacementAnswer submitted = submitTask(TASK, "counter");
        assertThat(waitForRestart(0).endpoint()).isEqualTo(submitted.endpoint());

        PlacementAnswer offloaded = origin.offloadTask(TASK).join();
        TaskStatus status = waitForRestart(submitted.fencingToken());
        assertThat(URI.create(offloaded.endpoint()).toURL().openStream())
                .asString(StandardCharsets.UTF_8)
                .contains("\"fencing_token\": " + offloaded.fencingToken());

        int drainedMachine = status.machine();
        createClient("market").setDraining(drainedMachine, true, "drain").join();
        status = waitForRestart(status.fencingToken());
        assertThat(status.site()).isEqualTo("market");
        assertThat(status.machine()).isNotEqualTo(drainedMachine);
        createClient("market").setDraining(drainedMachine, false, "undrain").join();
        assertNoCountRepeatedSince(0);

        ProcessHandle pausedNode = findNode(status);
        status = signalNodeAndWaitForRestart(status, "STOP");
        sendSignal(pausedNode, "CONT");
        waitUntil(
                "the node has a lease again",
                () -> createClient("market").getSite().join().availableMachineCount() == 3);

        int firstIndex = results.size() - 1;
        status = signalNodeAndWaitForRestart(status, "TERM");
        assertNoCountRepeatedSince(firstIndex);

        // The host site loses its quorum, so the checkpoint must come from the origin.
        long storedCount = results.getLast().count();
        waitUntil(
                "a later checkpoint reaches the origin", () -> results.getLast().count() > storedCount + 30);
        TaskStatus recovered = signalNodeAndWaitForRestart(status, "KILL");
        assertThat(recovered.site()).isEqualTo("harbor");
        assertThat(results)
                .filteredOn(result -> result.fencingToken() == recovered.fencingToken())
                .allMatch(result -> result.count() > storedCount);

        assertThat(results).allMatch(Result::accepted);
        assertThat(postResult(results.getFirst())).isEqualTo(409);
    }

    private void checkOtherModels() throws Exception {
        assertThat(submitTask("a", "unconfigured").candidates())
                .extracting(PlacementAnswer.Candidate::reason)
                .containsOnly("model");

        assertThat(submitTask("b", "crashing").outcome()).isEqualTo(Outcome.PLACED);
        submitTask("c", "redirecting");
        waitUntil("the task has failed twice", () -> origin.getTask("b").join().failureCount() >= 2);
        assertThat(origin.getTask("b").join().lastFailure())
                .isEqualTo("the command exited with status 1; its last line: no such weights");
        String readOnlyCity = directory.resolve("city/read-only-client.json").toString();
        for (String command : List.of("status", "history")) {
            assertThat(CommandProcesses.runInProcess(0, command, "b", "--site", "harbor", "--dir", readOnlyCity))
                    .contains("exited with status 1")
                    .doesNotContain("no such weights");
        }
        assertThat(CommandProcesses.runInProcess(
                        ExitCodes.INVALID_INPUT, "logs", "b", "--site", "harbor", "--dir", readOnlyCity))
                .contains("needs an operator token");
        waitUntil(
                "another site has run it",
                () -> commands.runSiteCommand(0, "harbor", "logs b")
                        .matches("(?s)== harbor, .*Z no such weights.*== market, .*Z no such weights.*"));
        waitUntil(
                "the endpoint is replaced",
                () -> "rtsp://relay".equals(origin.getTask("c").join().endpoint()));
        List.of("b", "c").forEach(id -> origin.cancelTask(id).join());
    }

    private static ProcessExecutorConfig.Model createModel(String... command) {
        return Json.parse(
                Json.toBytes(Map.of("command", List.of(command))), ProcessExecutorConfig.Model.class, "model");
    }

    private PlacementAnswer submitTask(String id, String model) {
        return origin.submitTask(new TaskSubmission(
                        id,
                        TaskKind.CAMERA,
                        model,
                        1,
                        64,
                        1,
                        1000,
                        3600,
                        null,
                        null,
                        null,
                        null,
                        null,
                        consumer.getUrl()))
                .join();
    }

    private TaskStatus signalNodeAndWaitForRestart(TaskStatus status, String signal) throws Exception {
        ProcessHandle node = findNode(status);
        List<ProcessHandle> taskProcesses = node.descendants()
                .filter(process -> process.info().command().orElse("").contains("python"))
                .toList();
        sendSignal(node, signal);
        waitUntil("the task starts again", () -> origin.getTask(TASK).join().fencingToken() > status.fencingToken());
        // Once the watchdog is dead, the host's first process reaps the command, which may take seconds.
        assertThat(taskProcesses)
                .hasSize(1)
                .allMatch(process -> ChildProcesses.isZombie(process.pid()) || !process.isAlive());
        return waitForRestart(status.fencingToken());
    }

    private TaskStatus waitForRestart(long previousToken) throws Exception {
        return waitForValue(
                "an execution after " + previousToken + " is ready and has a result",
                () -> origin.getTask(TASK).join(),
                status -> status.ready()
                        && status.fencingToken() > previousToken
                        && !results.isEmpty()
                        && results.getLast().fencingToken() == status.fencingToken());
    }

    private void assertNoCountRepeatedSince(int firstIndex) {
        assertThat(results.stream().skip(firstIndex).map(Result::count))
                .isSorted()
                .doesNotHaveDuplicates();
    }

    private ProcessHandle findNode(TaskStatus status) {
        return manifest.nodes().stream()
                .filter(node ->
                        node.site().equals(status.site()) && node.machines().contains(status.machine()))
                .findAny()
                .flatMap(node -> ProcessHandle.of(node.pid()))
                .orElseThrow();
    }

    private static void sendSignal(ProcessHandle process, String signal) throws Exception {
        assertThat(new ProcessBuilder("sh", "-c", "kill -" + signal + " " + process.pid())
                        .start()
                        .waitFor())
                .isZero();
    }

    private int postResult(Result result) throws IOException {
        HttpURLConnection connection =
                (HttpURLConnection) URI.create(consumer.getUrl()).toURL().openConnection();
        connection.setDoOutput(true);
        connection.getOutputStream().write(Json.toBytes(result));
        return connection.getResponseCode();
    }

    private SiteClient createClient(String site) {
        return new SiteClient(transport, manifest.getSiteAccess(site));
    }
}
