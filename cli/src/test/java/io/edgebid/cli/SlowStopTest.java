package io.edgebid.cli;

import static io.edgebid.cli.CommandProcesses.waitForValue;
import static io.edgebid.cli.CommandProcesses.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.edgebid.api.Outcome;
import io.edgebid.api.PlacementAnswer;
import io.edgebid.api.TaskKind;
import io.edgebid.api.TaskStatus;
import io.edgebid.api.TaskSubmission;
import io.edgebid.client.ClientTransport;
import io.edgebid.client.SiteClient;
import io.edgebid.node.config.TokenFile.Role;
import io.edgebid.testing.Prerequisites;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** On default settings, real processes that take 3 s to write a checkpoint of 1 MiB move without losing a byte. */
@Tag("slow")
class SlowStopTest {
    private static final int MACHINE_COUNT = 3;

    @TempDir
    Path directory;

    @AutoClose
    private RunningCity city;

    @AutoClose
    private final ClientTransport transport = new ClientTransport(1);

    private final List<Process> nodes = new ArrayList<>();
    private final Map<String, Long> tokensByTaskId = new HashMap<>();
    private SiteClient origin;

    @BeforeEach
    void startCity() throws IOException {
        Prerequisites.requireUserNamespaces();
        Path python = Prerequisites.requireProgram("python3").toPath();
        Path script = directory.resolve("slow-stop.py");
        try (InputStream source = getClass().getResourceAsStream("/slow-stop.py")) {
            Files.copy(source, script);
        }
        city = new RunningCity(directory, MACHINE_COUNT, "127.0.0.1");
        Files.writeString(
                city.getInventoryFile(),
                Files.readString(city.getInventoryFile())
                                .replace("simulate_tasks: true\n", "")
                                .replace("accelerator_slots: 64", "accelerator_slots: 400")
                        + "process_executor: {models: {chat: {command: [%s, %s]}}}\n".formatted(python, script));
        city.runInit(0, "");
        for (int node = 0; node <= MACHINE_COUNT; node++) {
            nodes.add(city.startNode(node));
        }
        city.runCityCommand(0, "status --wait 120");
        origin = new SiteClient(transport, city.files.getAccess("a", Role.OPERATOR));
    }

    @Test
    void offloadDrainAndShutdownLoseNoByte() throws Exception {
        submitTasks(1);

        assertThat(origin.offloadTask("chat-0").join().delay()).isEqualTo(PlacementAnswer.DELAY_PREPARING);
        assertThat(awaitMoves().getFirst().site()).isEqualTo("b");

        new SiteClient(transport, city.files.getAccess("b", Role.OPERATOR))
                .setDraining(null, true, "drain-site")
                .join();
        TaskStatus returned = awaitMoves().getFirst();
        assertThat(returned.site()).isEqualTo("a");

        origin.setDraining(returned.machine(), true, "drain-machine").join();
        TaskStatus relocated = awaitMoves().getFirst();
        assertThat(relocated.machine()).isNotEqualTo(returned.machine());

        nodes.get(relocated.machine()).destroy();
        assertThat(awaitMoves().getFirst().machine()).isNotIn(returned.machine(), relocated.machine());
        assertThat(nodes.get(relocated.machine()).waitFor(Duration.ofSeconds(10)))
                .isTrue();
    }

    @Test
    void shutdownOfTheWholeCityLosesNoByte() throws Exception {
        submitTasks(1);

        nodes.forEach(Process::destroy);
        for (int node = 0; node < MACHINE_COUNT; node++) {
            assertThat(nodes.get(node).waitFor(Duration.ofSeconds(40))).isTrue();
        }
        for (int node = 0; node < MACHINE_COUNT; node++) {
            city.startNode(node);
        }
        waitUntil(
                "site a answers",
                () -> origin.getSite().handle((site, _) -> site != null).join());

        assertThat(awaitMoves().getFirst().site()).isEqualTo("a");
    }

    @Test
    void burstOfOffloadsIsAnsweredInTimeAndLosesNoByte() throws Exception {
        submitTasks(300);

        long startNanos = System.nanoTime();
        List<CompletableFuture<PlacementAnswer>> answers =
                tokensByTaskId.keySet().stream().map(origin::offloadTask).toList();

        assertThat(answers)
                .extracting(CompletableFuture::join)
                .allSatisfy(answer -> assertThat(answer)
                        .extracting(PlacementAnswer::outcome, PlacementAnswer::delay)
                        .containsExactly(Outcome.PLACED, PlacementAnswer.DELAY_PREPARING));
        assertThat(Duration.ofNanos(System.nanoTime() - startNanos)).isLessThan(Duration.ofSeconds(2));
        assertThat(awaitMoves()).extracting(TaskStatus::site).containsOnly("b");
    }

    private void submitTasks(int taskCount) throws Exception {
        for (int index = 0; index < taskCount; index++) {
            TaskSubmission task = new TaskSubmission(
                    "chat-" + index,
                    TaskKind.CHAT,
                    "chat",
                    1,
                    64,
                    1,
                    1000,
                    3600,
                    null,
                    null,
                    index % MACHINE_COUNT,
                    null,
                    null,
                    null);
            assertThat(origin.submitTask(task).join().site()).isEqualTo("a");
        }
        awaitNewExecutions().forEach(task -> tokensByTaskId.put(task.id(), task.fencingToken()));
    }

    /** Asserts that each task's next execution has the last checkpoint of the one before. */
    private List<TaskStatus> awaitMoves() throws Exception {
        List<TaskStatus> tasks = awaitNewExecutions();
        assertThat(tasks).allSatisfy(task -> {
            assertThat(task.endpoint()).isEqualTo("restored-" + tokensByTaskId.put(task.id(), task.fencingToken()));
            assertThat(task.checkpointError()).isNull();
        });
        return tasks;
    }

    private List<TaskStatus> awaitNewExecutions() throws Exception {
        return waitForValue(
                "each task is ready under a new token",
                () -> origin.listTasks().join(),
                tasks -> tasks.stream()
                        .allMatch(task ->
                                task.ready() && task.fencingToken() > tokensByTaskId.getOrDefault(task.id(), 0L)));
    }
}
