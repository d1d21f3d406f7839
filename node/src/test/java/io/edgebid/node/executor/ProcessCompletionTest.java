package io.edgebid.node.executor;

import static org.assertj.core.api.Assertions.assertThat;

import io.edgebid.core.proto.ExecutionPhase;
import io.edgebid.core.proto.ExecutionStatus;
import io.edgebid.testing.Prerequisites;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

@EnabledOnOs(OS.LINUX)
class ProcessCompletionTest {
    @Test
    void completionIsReportedBeforeTheExit(@TempDir Path directory) throws Exception {
        Prerequisites.requireUserNamespaces();
        String script = "trap '' TERM; echo edgebid:ready; echo edgebid:completed; sleep 600";
        Map<String, ?> model = Map.of("command", ProcessWorker.createShellCommand(script));

        try (ProcessWorker worker =
                new ProcessWorker(directory, Map.of("models", Map.of("slow", model), "stop_timeout_ms", 60_000))) {
            ExecutionStatus status = worker.startTask("slow").waitForStatus(ExecutionStatus::getCompleted);

            assertThat(status.getPhase()).isNotEqualTo(ExecutionPhase.EXECUTION_PHASE_COMPLETED);
        }
    }

    @Test
    void childOfAParentThatIgnoresSigtermStopsAtItsDuration(@TempDir Path directory) throws Exception {
        Prerequisites.requireUserNamespaces();
        String script = "trap '' TERM; (trap 'echo edgebid:checkpoint in time; exit' TERM; echo edgebid:ready;"
                + " for _ in $(seq 100); do sleep 0.1; done; echo edgebid:checkpoint overrun); exit";
        Map<String, ?> model = Map.of("command", ProcessWorker.createShellCommand(script));

        try (ProcessWorker worker =
                new ProcessWorker(directory, Map.of("models", Map.of("forked", model), "stop_timeout_ms", 60_000))) {
            assertThat(worker.startTask("forked", "", 300).waitForOutput()).isEqualTo("in time");
        }
    }

    @Test
    @ExpectedToFail(
            value = "Known issue: a parent that handles SIGTERM may need its child, for up to half of stop_timeout_ms",
            withExceptions = AssertionError.class)
    void processWorksNoLongerThanItsDuration(@TempDir Path directory) throws Exception {
        Prerequisites.requireUserNamespaces();
        String script = "(trap 'echo edgebid:checkpoint in time; exit' TERM; echo edgebid:ready;"
                + " sleep 1 & wait; echo edgebid:checkpoint overrun) & trap : TERM; wait; wait";
        Map<String, ?> model = Map.of("command", ProcessWorker.createShellCommand(script));

        try (ProcessWorker worker = new ProcessWorker(directory, Map.of("models", Map.of("forked", model)))) {
            assertThat(worker.startTask("forked", "", 300).waitForOutput()).isEqualTo("in time");
        }
    }
}
