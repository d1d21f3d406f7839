package io.edgebid.node.executor;

import static io.edgebid.node.executor.ProcessWorker.createShellCommand;
import static org.assertj.core.api.Assertions.assertThat;

import io.edgebid.core.proto.ExecutionPhase;
import io.edgebid.core.proto.ExecutionStatus;
import io.edgebid.node.executor.ProcessWorker.Task;
import io.edgebid.testing.Prerequisites;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

/** Many launches, loads or stops at once. */
@EnabledOnOs(OS.LINUX)
class BurstTest {
    private static final int PERMIT_COUNT = Runtime.getRuntime().availableProcessors();
    /** Answers one instruction at a time, and takes 0.1 s for a stop. It ignores the stop of its first task. */
    private static final String SERIAL_SERVER = """
            echo edgebid:loaded
            while IFS='"' read -r _ _ _ op _ _ _ id _; do
              case $op$id in
                start*) echo edgebid:ready $id;;
                stop1) ;;
                stop*) sleep 0.1; echo edgebid:checkpoint $id final; echo edgebid:stopped $id;;
              esac
            done
            """;

    @TempDir
    Path directory;

    @BeforeAll
    static void checkPrerequisites() {
        Prerequisites.requireUserNamespaces();
    }

    @Test
    void serverThatAnswersItsStopsInTurnKeepsEveryFinalStateAndItsOtherTasks() throws Exception {
        try (ProcessWorker worker = startServerWorker()) {
            Task remaining = startReadyTasks(worker, 1).getFirst();
            List<Task> tasks = startReadyTasks(worker, 40);

            tasks.forEach(Task::stop);

            for (Task task : tasks) {
                ExecutionStatus status = task.waitUntilEnded();
                assertThat(status.getCheckpoint().getState().toStringUtf8() + status.getCheckpointError())
                        .isEqualTo("final");
            }
            assertThat(remaining.listStatuses().getLast().getPhase()).isEqualTo(ExecutionPhase.EXECUTION_PHASE_READY);
        }
    }

    @Test
    void serverThatIgnoresOneStopIsKilledAlthoughItAnswersLaterOnes() throws Exception {
        try (ProcessWorker worker = startServerWorker()) {
            Task ignored = startReadyTasks(worker, 1).getFirst();

            ignored.stop();

            // Together they take three times the timeout.
            for (int index = 0;
                    index < 60 && countInPhase(List.of(ignored), ExecutionPhase.EXECUTION_PHASE_READY) > 0;
                    index++) {
                Task later = worker.startTask("model");
                later.waitForStatus(status -> status.getPhase() != ExecutionPhase.EXECUTION_PHASE_STARTED);
                later.stop();
                later.waitUntilEnded();
            }

            assertThat(ignored.listStatuses().getLast().getCheckpointError()).contains("stop_timeout_ms");
        }
    }

    @Test
    void onlyOneProcessForEachProcessorLoadsAtATime() throws Exception {
        String script =
                "touch $(mktemp -u loading.XXXXXX); until [ -e loaded ]; do :; done; echo edgebid:ready; sleep 600";
        try (ProcessWorker worker = startWorker(Map.of("command", createShellCommand(script)))) {
            List<Task> tasks = startTasks(worker, PERMIT_COUNT + 2);

            worker.waitUntil(() -> countFiles("loading.") >= PERMIT_COUNT);
            Thread.sleep(500);

            assertThat(countFiles("loading.")).isEqualTo(PERMIT_COUNT);
            tasks.getLast().stop();
            assertThat(tasks.getLast().waitUntilEnded().getPhase()).isEqualTo(ExecutionPhase.EXECUTION_PHASE_STOPPED);
            Files.createFile(directory.resolve("loaded"));
            tasks.get(PERMIT_COUNT).waitUntilReady();
            assertThat(countFiles("loading.")).isEqualTo(PERMIT_COUNT + 1);
        }
    }

    @Test
    void nodeReportsHowManyTasksItCanTakeWhileSlowLoadsWait() throws Exception {
        String script = "until [ -e loaded ]; do :; done; rm -f loaded; echo edgebid:ready; sleep 600";
        try (ProcessWorker worker = startWorker(Map.of("command", createShellCommand(script)))) {
            Task measured = worker.startTask("model");
            // At this rate it can begin fewer than 500 launches in 30 s.
            Thread.sleep(1000 + 100L * PERMIT_COUNT);
            Files.createFile(directory.resolve("loaded"));
            measured.waitUntilReady();
            assertThat(worker.waitForReport(_ -> true).getMaxAdmittedCount()).isZero();

            startTasks(worker, PERMIT_COUNT + 1);

            worker.waitForReport(report -> report.getMaxAdmittedCount() > 0);
        }
    }

    @Test
    void processesThatOnlyWaitBlockNoOthers() throws Exception {
        int taskCount = 3 * PERMIT_COUNT + 1;
        String script = "touch $(mktemp -u waiting.XXXXXX); sleep 600";
        try (ProcessWorker worker = startWorker(Map.of("command", createShellCommand(script)))) {
            startTasks(worker, taskCount);

            worker.waitUntil(() -> countFiles("waiting.") == taskCount);
        }
    }

    /** The loads end only after one has timed out, and after a further timeout. */
    @Test
    void loadsThatSlowEachOtherDownDoNotAllTimeOut() throws Exception {
        String script = "until [ -e loaded ]; do sleep 0.2; done; echo edgebid:ready; sleep 600";
        try (ProcessWorker worker =
                startWorker(Map.of("command", createShellCommand(script), "startup_timeout_s", 3))) {
            List<Task> tasks = startTasks(worker, 6);

            worker.waitUntil(() -> countInPhase(tasks, ExecutionPhase.EXECUTION_PHASE_FAILED) > 0);
            Thread.sleep(3000);
            Files.createFile(directory.resolve("loaded"));

            worker.waitUntil(() -> countInPhase(tasks, ExecutionPhase.EXECUTION_PHASE_STARTED) == 0);
            assertThat(countInPhase(tasks, ExecutionPhase.EXECUTION_PHASE_READY))
                    .isEqualTo(5);
        }
    }

    private static long countInPhase(List<Task> tasks, ExecutionPhase phase) {
        return tasks.stream()
                .map(Task::listStatuses)
                .filter(statuses -> !statuses.isEmpty() && statuses.getLast().getPhase() == phase)
                .count();
    }

    private int countFiles(String prefix) {
        return directory.toFile().list((_, name) -> name.startsWith(prefix)).length;
    }

    private static List<Task> startTasks(ProcessWorker worker, int count) {
        return Stream.generate(() -> worker.startTask("model")).limit(count).toList();
    }

    private static List<Task> startReadyTasks(ProcessWorker worker, int count) throws InterruptedException {
        List<Task> tasks = startTasks(worker, count);
        for (Task task : tasks) {
            task.waitUntilReady();
        }
        return tasks;
    }

    private ProcessWorker startServerWorker() throws IOException {
        return startWorker(Map.of(
                "command", createShellCommand(SERIAL_SERVER), "server", Map.of("max_tasks", 100, "weights_mib", 1)));
    }

    private ProcessWorker startWorker(Map<String, ?> model) throws IOException {
        return new ProcessWorker(
                directory, Map.of("models", Map.of("model", model), "working_directory", ".", "stop_timeout_ms", 2000));
    }
}
