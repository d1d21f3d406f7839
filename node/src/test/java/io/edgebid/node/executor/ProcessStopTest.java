package io.edgebid.node.executor;

import static io.edgebid.node.executor.ProcessWorker.createShellCommand;
import static org.assertj.core.api.Assertions.assertThat;

import io.edgebid.core.model.Timing;
import io.edgebid.core.proto.ExecutionPhase;
import io.edgebid.core.proto.ExecutionStatus;
import io.edgebid.node.executor.ProcessWorker.Task;
import io.edgebid.node.executor.health.HealthMonitor;
import io.edgebid.testing.Prerequisites;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.assertj.core.api.SoftAssertions;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

@EnabledOnOs(OS.LINUX)
class ProcessStopTest {
    /** Takes its argument in seconds to report its last checkpoint, and reports another if it gets SIGTERM twice. */
    private static final String TASK_SCRIPT = """
            trap 'trap "echo edgebid:checkpoint repeated; exit" TERM; sleep $1 && echo edgebid:checkpoint final && echo edgebid:stopped; exit' TERM
            echo edgebid:checkpoint periodic
            echo edgebid:ready
            sleep 600 & wait
            """;

    @TempDir
    Path directory;

    @BeforeAll
    static void checkPrerequisites() {
        Prerequisites.requireUserNamespaces();
    }

    @Test
    void defaultStopTimeoutOutlastsACheckpointOfThreeSeconds() throws Exception {
        assertFinalCheckpoints(Map.of(), Map.of("direct", "exec sh task.sh 3", "wrapped", "sh task.sh 3; exit $?"));
    }

    @Test
    void descendantGetsSigtermOnceAndTimeForItsCheckpoint() throws Exception {
        assertFinalCheckpoints(
                Map.of("stop_timeout_ms", 4000),
                Map.of(
                        "nested", "sh -c 'sh task.sh 0.2; exit $?'; exit $?",
                        "loop", "while true; do sh task.sh 0.2; done",
                        "pipeline", "sh task.sh 0.2 2>&1 | cat | cat",
                        "daemon", "(setsid sh task.sh 0.2 &); exec sleep 600",
                        "forwarding", "trap 'kill $child; wait' TERM; sh task.sh 0.2 & child=$!; wait",
                        "not-forwarding", "trap : TERM; sh task.sh 0.2; exit $?",
                        "group-signal", "trap 'trap : TERM; kill 0; wait; wait' TERM; sh task.sh 0.2 & wait"));
    }

    @Test
    void pipelinePassesOnACheckpointFromTheSecondHalfOfTheTimeout() throws Exception {
        String task =
                "trap 'trap \"\" TERM; sleep 3.3; echo edgebid:checkpoint final && echo edgebid:stopped; exit' TERM;"
                        + " echo edgebid:ready; sleep 600 & wait";

        assertFinalCheckpoints(Map.of("stop_timeout_ms", 6000), Map.of("pipeline", "(" + task + ") | tee /dev/null"));
    }

    @Test
    void namedPipePassesOnTheFinalCheckpoint() throws Exception {
        assertFinalCheckpoints(
                Map.of("stop_timeout_ms", 60_000),
                Map.of(
                        "redirected", "mkfifo first; tee /dev/null < first & sh task.sh 0.3 > first",
                        "argument", "mkfifo second; cat second & sh task.sh 0.3 > second",
                        "removed",
                                "mkfifo third; trap 'rm third; exit' TERM; cat third & sh task.sh 0.3 > third & wait"));
    }

    @Test
    void namedPipeThatItsReaderCanAlsoWritePassesOnTheFinalCheckpoint() throws Exception {
        assertFinalCheckpoints(
                Map.of("stop_timeout_ms", 4000),
                Map.of("read-write", "mkfifo pipe; cat <> pipe & sh task.sh 0.3 1<> pipe"));
    }

    @Test
    void stopThatEndsTheInputOfATaskDoesNotCompleteIt() throws Exception {
        String task = "sh -c 'read frame; echo edgebid:ready; read frame; echo edgebid:completed'";
        String producer = "sh -c 'echo frame; exec sleep 600'";
        Map<String, String> scripts = Map.of(
                "anonymous", producer + " | " + task,
                "named", "mkfifo frames; " + producer + " > frames & exec " + task + " < frames");

        try (ProcessWorker worker = startWorker(Map.of(), scripts)) {
            assertThat(List.of(stopTask(worker.startTask("anonymous")), stopTask(worker.startTask("named"))))
                    .map(ExecutionStatus::getPhase)
                    .containsOnly(ExecutionPhase.EXECUTION_PHASE_STOPPED);
        }
    }

    /** The consumer has a handler, but its parent delays its SIGTERM until the producer's has taken effect. */
    @Test
    void stopThatEndsAProducerFirstDoesNotCompleteItsConsumer() throws Exception {
        Prerequisites.requireProgram("python3");
        Files.writeString(directory.resolve("consumer.sh"), """
                trap exit TERM
                read frame; echo edgebid:ready; read frame; echo edgebid:completed
                """);
        Files.writeString(directory.resolve("parent.py"), """
                import signal, socket, subprocess
                producer_end, consumer_end = socket.socketpair()
                signal.signal(signal.SIGTERM, lambda *_: producer_end.close())
                producer_end.sendall(b'frame\\n')
                subprocess.run(['sh', 'consumer.sh'], stdin=consumer_end)
                """);
        String producer =
                "mkfifo frames; sh -c 'trap exit TERM; exec 3> frames; echo frame >&3; sleep 600 3>&- & wait'";
        Map<String, String> scripts = Map.of(
                "sibling",
                producer + " & sh -c 'trap : TERM; sh consumer.sh < frames; exit'; exit",
                "parent",
                "exec python3 parent.py");

        try (ProcessWorker worker = startWorker(Map.of("stop_timeout_ms", 60_000), scripts)) {
            assertThat(List.of(stopTask(worker.startTask("sibling")), stopTask(worker.startTask("parent"))))
                    .map(ExecutionStatus::getPhase)
                    .containsOnly(ExecutionPhase.EXECUTION_PHASE_STOPPED);
        }
    }

    @Test
    void stopOfAParentThatWritesToATerminalDoesNotCompleteItsChild() throws Exception {
        Prerequisites.requireProgram("python3");
        Files.writeString(directory.resolve("terminal.py"), """
                import os, signal, subprocess
                producer_end, consumer_end = os.openpty()
                signal.signal(signal.SIGTERM, lambda *_: os.close(producer_end))
                os.write(producer_end, b'frame\\n')
                script = 'read frame; echo edgebid:ready; read frame; echo edgebid:completed'
                subprocess.run(['sh', '-c', script], stdin=consumer_end)
                """);

        try (ProcessWorker worker = startWorker(Map.of(), Map.of("terminal", "exec python3 terminal.py"))) {
            assertThat(stopTask(worker.startTask("terminal")).getPhase())
                    .isEqualTo(ExecutionPhase.EXECUTION_PHASE_STOPPED);
        }
    }

    /** The wait stands for the time between the command's exit and the kernel's kill of its child. */
    @Test
    void crashOfAProducerDoesNotCompleteItsConsumer() throws Exception {
        String script = "mkfifo frames; (cat frames; echo edgebid:completed) & : > frames; wait; exit 1";

        try (ProcessWorker worker = startWorker(Map.of(), Map.of("crash", script))) {
            assertThat(worker.startTask("crash").waitUntilEnded().getPhase())
                    .isEqualTo(ExecutionPhase.EXECUTION_PHASE_FAILED);
        }
    }

    @Test
    void filterFinishesItsInputAfterTheCommandHasExited() throws Exception {
        Prerequisites.requireProgram("bash");
        String filter = "sh -c 'echo edgebid:ready; reports=$(cat); sleep 0.1; echo \"$reports\"'";
        Files.writeString(
                directory.resolve("logged.sh"),
                "exec > >(" + filter + "); until [ -e exit ]; do sleep 0.01; done; echo edgebid:completed");

        try (ProcessWorker worker = startWorker(Map.of(), Map.of("logged", "exec bash logged.sh"))) {
            Task task = worker.startTask("logged");
            task.waitUntilReady();
            Files.createFile(directory.resolve("exit"));

            assertThat(task.waitUntilEnded().getPhase()).isEqualTo(ExecutionPhase.EXECUTION_PHASE_COMPLETED);
        }
    }

    @Test
    void endlessPipelineDoesNotOutliveItsCommand() throws Exception {
        String script = "sleep 600 | sh -c 'touch started; exec cat' & until [ -e started ]; do sleep 0.01; done";

        try (ProcessWorker worker = startWorker(Map.of(), Map.of("endless", script))) {
            assertThat(worker.startTask("endless").waitUntilEnded().getFailure())
                    .contains("exited with status 0");
        }
    }

    @Test
    void completionOfOneProcessCountsWhateverItsExitStatus() throws Exception {
        String script = "mkfifo gate; exec 3<> gate; echo edgebid:ready; read _ <&3; echo edgebid:completed; exit 3";
        HealthMonitor monitor = new HealthMonitor();
        Map<String, ?> config =
                Map.of("models", Map.of("*", Map.of("command", createShellCommand(script))), "working_directory", ".");

        try (ProcessWorker worker = new ProcessWorker(directory, config, monitor)) {
            Task task = worker.startTask("model");
            task.waitUntilReady();
            monitor.checkProcesses();
            Files.writeString(directory.resolve("gate"), "\n");

            assertThat(task.waitUntilEnded().getPhase()).isEqualTo(ExecutionPhase.EXECUTION_PHASE_COMPLETED);
        }
    }

    @Test
    void completionCountsBeforeAStopAndDuringTheStopOfOneProcess() throws Exception {
        Map<String, String> scripts = Map.of(
                "before", "(echo edgebid:completed; sleep 600) | cat",
                "during",
                        "mkfifo idle; trap 'echo edgebid:completed; exit' TERM; exec 3<> idle; echo edgebid:ready; read _ <&3");

        try (ProcessWorker worker = startWorker(Map.of(), scripts)) {
            assertThat(List.of(worker.startTask("before").waitUntilEnded(), stopTask(worker.startTask("during"))))
                    .map(ExecutionStatus::getPhase)
                    .containsOnly(ExecutionPhase.EXECUTION_PHASE_COMPLETED);
        }
    }

    /** The node cannot tell these from {@code producer | task}. {@link ControlSocketTest} shows how they can complete. */
    @Test
    void completionOfSeveralProcessesAfterSigtermLeavesTheTaskToRunAgain() throws Exception {
        String task = "(trap 'echo edgebid:completed; exit' TERM; echo edgebid:ready; sleep 600 > /dev/null & wait)";

        try (ProcessWorker worker =
                startWorker(Map.of(), Map.of("pipeline", task + " | cat", "wrapped", task + "; exit"))) {
            assertThat(List.of(stopTask(worker.startTask("pipeline")), stopTask(worker.startTask("wrapped"))))
                    .map(ExecutionStatus::getPhase)
                    .containsOnly(ExecutionPhase.EXECUTION_PHASE_STOPPED);
        }
    }

    @Test
    void namedPipeThatItsWriterOpensPassesOnTheFinalCheckpoint() throws Exception {
        Files.writeString(directory.resolve("writer.sh"), """
                exec 3> $1
                trap 'trap "" TERM; sleep $2; echo edgebid:checkpoint final >&3; echo edgebid:stopped >&3; exit' TERM
                echo edgebid:ready >&3
                sleep 600 3>&- & wait
                """);

        assertFinalCheckpoints(
                Map.of("stop_timeout_ms", 60_000),
                Map.of(
                        "tee", "mkfifo copy; cat copy & sh task.sh 2 | tee copy > /dev/null",
                        "chain", "mkfifo in out; cat out & tee out < in > /dev/null & sh task.sh 2 > in",
                        "task", "mkfifo sibling; cat sibling & sh writer.sh sibling 2"));
        assertFinalCheckpoints(
                Map.of("stop_timeout_ms", 10_000), Map.of("slow", "mkfifo slow; cat slow & sh writer.sh slow 6"));
    }

    /** In each, what passes on the reports ends before the task. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "sh task.sh 1 | sh -c 'trap exit TERM; while read -r line; do echo \"$line\"; done'",
                "mkfifo pipe; sh task.sh 1 > pipe & exec cat pipe",
                "mkfifo pipe; while true; do sh task.sh 1 > pipe; done & exec cat pipe",
                "mkfifo pipe; trap : TERM; sh task.sh 1 > pipe & exec < pipe; cat; wait",
                "touch log; sh task.sh 1 > log & exec tail -f log"
            })
    void finalCheckpointArrivesOrItsLossIsAnError(String script) throws Exception {
        try (ProcessWorker worker = startWorker(Map.of("stop_timeout_ms", 4000), Map.of("model", script))) {
            assertThat(stopTask(worker.startTask("model")))
                    .satisfiesAnyOf(
                            status -> assertThat(
                                            status.getCheckpoint().getState().toStringUtf8())
                                    .isEqualTo("final"),
                            status -> assertThat(status.getCheckpointError()).contains("edgebid:stopped"));
        }
    }

    @Test
    void onlyACommandOfSeveralProcessesThatReportsMustAcknowledgeItsStop() throws Exception {
        Map<String, ?> models = Map.of(
                "single",
                        Map.of(
                                "command",
                                createShellCommand("echo edgebid:checkpoint 1; echo edgebid:ready; exec sleep 600")),
                "several", Map.of("command", createShellCommand("sleep 600 & echo edgebid:ready; wait")),
                "silent",
                        Map.of("command", createShellCommand("sleep 600 & touch forked; wait"), "readiness", "start"));

        try (ProcessWorker worker = new ProcessWorker(directory, Map.of("models", models, "working_directory", "."))) {
            Task silent = worker.startTask("silent");
            worker.waitUntil(() -> Files.exists(directory.resolve("forked")));

            assertThat(stopTask(silent).getCheckpointError()).isEmpty();
            assertThat(stopTask(worker.startTask("single")).getCheckpointError())
                    .isEmpty();
            assertThat(stopTask(worker.startTask("several")).getCheckpointError())
                    .contains("edgebid:stopped");
        }
    }

    @Test
    void taskGetsSigtermIfItsWrapperHoldsThePipeThatItsProducerHasOpened() throws Exception {
        Files.writeString(directory.resolve("producer.sh"), """
                trap 'sleep 3; exit' TERM
                exec 3> frames
                sleep 600 3>&- & wait
                """);
        Files.writeString(
                directory.resolve("consumer.sh"),
                "trap 'echo edgebid:checkpoint final && echo edgebid:stopped; exit' TERM; echo edgebid:ready; read frame");

        assertFinalCheckpoints(
                Map.of(), Map.of("wrapped", "mkfifo frames; sh producer.sh & exec < frames; sh consumer.sh; exit"));
    }

    @Test
    void wrappedTaskThatReadsAProducerReportsItsFinalCheckpoint() throws Exception {
        Files.writeString(
                directory.resolve("consumer.sh"),
                "trap 'echo edgebid:checkpoint final && echo edgebid:stopped; exit' TERM; echo edgebid:ready; read frame");

        assertFinalCheckpoints(Map.of(), Map.of("wrapped", "sleep 600 | (sh consumer.sh; exit)"));
    }

    /** The test waits for less than half of the timeout. */
    @Test
    void processesWithoutAHandlerGetSigtermAtOnce() throws Exception {
        String start = "echo edgebid:ready; exec sleep 600";
        Map<String, String> scripts = Map.of(
                "cycle", "mkfifo up down; sleep 600 3< up 4> down & exec 3> up 4< down; " + start,
                "own-writer", "mkfifo own; exec 3<> own 4< own 5> own 3>&-; trap exit TERM; (" + start + ") & wait",
                "device", "sleep 600 > /dev/null & sleep 600 < /dev/null & echo edgebid:ready; wait",
                "no-writer", "mkfifo input; exec 3<> input; exec < input; " + start,
                "busy", "while :; do :; done & echo edgebid:ready; wait");

        try (ProcessWorker worker = startWorker(Map.of("stop_timeout_ms", 60_000), scripts)) {
            for (String model : scripts.keySet()) {
                assertThat(stopTask(worker.startTask(model)).getPhase())
                        .isEqualTo(ExecutionPhase.EXECUTION_PHASE_STOPPED);
            }
        }
    }

    /** Such a task has no handler, and so looks like a filter. */
    @Test
    void taskThatHasReadAPipeToItsEndGetsSigterm() throws Exception {
        Prerequisites.requireProgram("python3");
        String task = "import signal; signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGTERM]);"
                + " print('edgebid:ready', flush=True); signal.sigwait([signal.SIGTERM]);"
                + " print('edgebid:checkpoint final'); print('edgebid:stopped')";

        assertFinalCheckpoints(
                Map.of("stop_timeout_ms", 4000), Map.of("piped", "echo input | python3 -c \"" + task + "\" | cat"));
    }

    @Test
    void helperLivesWhileItsParentCheckpoints() throws Exception {
        String script =
                "sleep 600 & helper=$!; trap 'sleep 0.3; kill $helper && echo edgebid:checkpoint final && echo edgebid:stopped; exit' TERM;"
                        + " echo edgebid:ready; wait";

        assertFinalCheckpoints(Map.of("stop_timeout_ms", 60_000), Map.of("helper", script));
    }

    @Test
    @ExpectedToFail(
            value = "Known issue: it is killed before it has a final state",
            withExceptions = AssertionError.class)
    void processThatOutlastsItsStopTimeoutKeepsItsFinalState() throws Exception {
        assertFinalCheckpoints(Map.of("stop_timeout_ms", 100), Map.of("slow", "exec sh task.sh 600"));
    }

    @Test
    void killDuringAStopShowsAnErrorEvenWithoutAnEarlierCheckpoint() throws Exception {
        Map<String, String> scripts = Map.of("slow", "trap '' TERM; echo edgebid:ready; sleep 600");
        try (ProcessWorker worker = startWorker(Map.of("stop_timeout_ms", 100), scripts)) {
            assertThat(stopTask(worker.startTask("slow")).getCheckpointError()).contains("killed at stop_timeout_ms");
        }
        try (ProcessWorker worker = startWorker(Map.of("stop_timeout_ms", 60_000), scripts)) {
            Task task = worker.startTask(ProcessWorker.createAssignment("slow", "", 3_600_000), Timing.SITE_LEASE);
            assertThat(stopTask(task).getCheckpointError()).contains("lease ended before it had stopped");
        }
    }

    private static ExecutionStatus stopTask(Task task) throws InterruptedException {
        task.waitUntilReady();
        task.stop();
        return task.waitUntilEnded();
    }

    private void assertFinalCheckpoints(Map<String, ?> settings, Map<String, String> scripts) throws Exception {
        try (ProcessWorker worker = startWorker(settings, scripts)) {
            Map<String, Task> tasks = new HashMap<>();
            scripts.keySet().forEach(name -> tasks.put(name, worker.startTask(name)));
            for (Task task : tasks.values()) {
                task.waitUntilReady();
                task.stop();
            }
            SoftAssertions assertions = new SoftAssertions();
            for (Map.Entry<String, Task> entry : tasks.entrySet()) {
                ExecutionStatus status = entry.getValue().waitUntilEnded();
                assertions
                        .assertThat(status.getCheckpoint().getState().toStringUtf8() + status.getCheckpointError())
                        .as(entry.getKey())
                        .isEqualTo("final");
            }
            assertions.assertAll();
        }
    }

    private ProcessWorker startWorker(Map<String, ?> settings, Map<String, String> scripts) throws IOException {
        Files.writeString(directory.resolve("task.sh"), TASK_SCRIPT);
        Map<String, Object> models = new HashMap<>();
        scripts.forEach((name, script) -> models.put(name, Map.of("command", createShellCommand(script))));
        Map<String, Object> config = new HashMap<>(settings);
        config.putAll(Map.of("models", models, "working_directory", "."));
        return new ProcessWorker(directory, config);
    }
}
