package io.edgebid.cli;

import static io.edgebid.cli.CommandProcesses.waitForValue;
import static io.edgebid.cli.CommandProcesses.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.edgebid.api.Outcome;
import io.edgebid.api.PlacementAnswer;
import io.edgebid.api.TaskStatus;
import io.edgebid.api.TaskSubmission;
import io.edgebid.api.json.Json;
import io.edgebid.cli.CounterConsumer.Result;
import io.edgebid.client.ClientTransport;
import io.edgebid.client.SiteClient;
import io.edgebid.lab.cluster.ClusterManifest;
import io.edgebid.testing.Prerequisites;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Runs counter_server.py on real nodes with empty caches. The consumer's output does not depend on the nodes. */
@EnabledOnOs(OS.LINUX)
@Tag("slow")
class ModelServerCityTest {
    private static final String CITY = """
            {"sites": [
               {"id": "harbor", "uplink_mbps": 1000, "cache_fraction": 0,
                "machines": [{"count": 3, "accelerator_slots": 2, "memory_mib": 4096}]},
               {"id": "market", "uplink_mbps": 1000, "cache_fraction": 0,
                "machines": [{"count": 3, "accelerator_slots": 2, "memory_mib": 4096}]}],
             "links": [{"from": "harbor", "to": "market", "rtt_ms": 4}]}""";
    private static final String ADDED_MODEL = """
            "added": {"command": ["sleep", "600"], "readiness": "start"},""";
    private static final String TASK = "gate-7";

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path directory;

    private final ClientTransport transport = new ClientTransport(1);
    private CommandProcesses commands;
    private CounterConsumer consumer;
    private List<Result> results;
    private ClusterManifest manifest;
    private SiteClient origin;

    @BeforeEach
    void startCity() throws Exception {
        Prerequisites.requireUserNamespaces();
        Prerequisites.requireProgram("python3");
        commands = new CommandProcesses(directory);
        consumer = new CounterConsumer(directory);
        results = consumer.viewResults();
        Files.copy(Path.of("src/test/resources/counter_server.py"), directory.resolve("server.py"));
        Files.writeString(directory.resolve("city.json"), CITY);
        Files.writeString(directory.resolve("executor.json"), """
                {"models": {"counter": {"command": ["python3", "server.py"], "server": {"max_tasks": 2, "weights_mib": 256}}}}""");
        commands.runCommand(0, "cluster up --city city.json --dir city --process-executor executor.json");
        manifest = ClusterManifest.read(directory.resolve("city"));
        origin = new SiteClient(transport, manifest.getSiteAccess("harbor"));
    }

    @AfterEach
    void stopCity() throws Exception {
        if (consumer != null) {
            commands.killNodeProcesses();
            consumer.close();
        }
        transport.close();
    }

    @Test
    void taskRunsThroughAReloadAndWhileItsWinnerLoads() throws Exception {
        submitTask(TASK, "counter");
        TaskStatus source = waitForResultAfter(0);

        assertThat(submitTask("other", "added").outcome()).isEqualTo(Outcome.REFUSED);
        for (ClusterManifest.Node node : manifest.nodes()) {
            Path file = Path.of(node.command().getLast());
            Files.writeString(file, Files.readString(file).replaceFirst("\"models\" ?: ?\\{", "$0" + ADDED_MODEL));
        }
        waitUntil(
                "the added model is accepted",
                () -> submitTask("other", "added").outcome() == Outcome.PLACED);
        assertThat(origin.getTask(TASK).join().fencingToken()).isEqualTo(source.fencingToken());

        PlacementAnswer answer = origin.offloadTask(TASK).join();
        int answerIndex = results.size();
        assertThat(answer.delay()).isEqualTo(PlacementAnswer.DELAY_PREPARING);
        TaskStatus winner = waitForResultAfter(source.fencingToken());

        assertThat(winner.site()).isEqualTo("market");
        assertThat(results.stream().skip(answerIndex).filter(result -> result.fencingToken() == source.fencingToken()))
                .as("results of the source while the winner loaded")
                .hasSizeGreaterThan(5);
        List<Result> received = List.copyOf(results);
        assertThat(received).allMatch(Result::accepted);
        assertThat(received)
                .extracting(Result::count)
                .isSorted()
                .doesNotHaveDuplicates()
                .endsWith((long) received.size());
    }

    private PlacementAnswer submitTask(String id, String model) {
        String body = """
                {"id": "%s", "kind": "camera", "model": "%s", "accelerator_slots": 1, "memory_mib": 64, "uplink_mbps": 1,
                 "latency_limit_ms": 1000, "duration_s": 3600, "parameters": "%s"}""".formatted(id, model, consumer.getUrl());
        return origin.submitTask(Json.parse(body.getBytes(UTF_8), TaskSubmission.class, "submission"))
                .join();
    }

    private TaskStatus waitForResultAfter(long previousToken) throws Exception {
        return waitForValue(
                "an execution after " + previousToken + " is ready and has a result",
                () -> origin.getTask(TASK).join(),
                status -> status.ready()
                        && status.fencingToken() > previousToken
                        && !results.isEmpty()
                        && results.getLast().fencingToken() > previousToken);
    }
}
