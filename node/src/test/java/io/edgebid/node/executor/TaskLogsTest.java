package io.edgebid.node.executor;

import static org.assertj.core.api.Assertions.assertThat;

import io.edgebid.core.proto.Assignment;
import io.edgebid.core.proto.LogLine;
import io.edgebid.node.executor.control.ProcessOutput;
import io.edgebid.node.executor.control.SecretReferences;
import io.edgebid.node.executor.control.TaskLogs;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class TaskLogsTest extends ModelServerFixture {
    @Test
    void keepsAllOutputOfAFailedCommandWithoutItsParameters() throws Exception {
        otherModel.put(
                "command",
                ProcessWorker.createShellCommand(
                        "seq 300; echo edgebid:ready; echo cannot open rtsp://camera-7; exit 3"));
        startWorker();

        worker.startTask("other", "rtsp://camera-7", 3_600_000).waitUntilEnded();

        assertThat(readTexts("", "task-1"))
                .hasSize(302)
                .startsWith("1", "2")
                .contains("300", "cannot open {parameters}")
                .last()
                .asString()
                .startsWith("the command exited with status 3");
        assertThat(readTexts("another-origin", "task-1")).isEmpty();
    }

    @Test
    void keepsTheEndOfALongOutput() throws Exception {
        otherModel.put("command", ProcessWorker.createShellCommand("seq 100000"));
        startWorker();

        worker.startTask("other").waitUntilEnded();

        assertThat(readTexts("", "task-1")).hasSizeBetween(500, 1000).contains("100000");
    }

    @Test
    void taskOfAServerHasOnlyTheLinesOfItsOwnTime() throws Exception {
        startWorker();
        ProcessWorker.Task first = startReadyTask("log a");
        worker.waitUntil(() -> !readTexts("", first.getTaskId()).isEmpty());
        first.stop();
        first.waitUntilEnded();

        ProcessWorker.Task second = startReadyTask("log b");
        worker.waitUntil(() -> !readTexts("", second.getTaskId()).isEmpty());

        assertThat(readTexts("", first.getTaskId())).containsExactly("opening log a");
        assertThat(readTexts("", second.getTaskId())).containsExactly("opening log b");
    }

    @Test
    void taskOfAServerGetsTheLinesThatItsLastReportHasOvertaken() {
        TaskLogs logs = new TaskLogs();
        ProcessOutput output = new ProcessOutput(new SecretReferences(null), _ -> {});
        Assignment assignment = createAssignment("", "").build();
        List<Runnable> timers = new ArrayList<>();

        logs.openEntry(assignment, output).closeLater(timers::add);
        output.logLine("its traceback");
        timers.forEach(Runnable::run);
        output.logLine("a later line");

        assertThat(logs.readLines("", assignment.getSpec().getId()).getLinesList())
                .extracting(LogLine::getText)
                .containsExactly("its traceback");
    }

    private List<String> readTexts(String origin, String taskId) {
        return worker
                .callExecutor((executor, _) -> executor.getLogs().readLines(origin, taskId))
                .getLinesList()
                .stream()
                .map(LogLine::getText)
                .toList();
    }
}
