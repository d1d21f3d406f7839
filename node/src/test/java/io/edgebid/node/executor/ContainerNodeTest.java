package io.edgebid.node.executor;

import static io.edgebid.node.executor.ProcessWorker.createShellCommand;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.edgebid.node.executor.ProcessWorker.Task;
import io.edgebid.testing.Prerequisites;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

/** The node is root of a user namespace that maps no other user, and the first process of its PID namespace. It reaps no orphan. */
@EnabledOnOs(OS.LINUX)
@Timeout(120)
class ContainerNodeTest {
    @Test
    void tasksAreConfinedAndEndWithTheirWatchdog(@TempDir Path directory) throws Exception {
        Prerequisites.requireUserNamespaces();
        Process node = new ProcessBuilder(
                        "unshare",
                        "--user",
                        "--map-root-user",
                        "--pid",
                        "--fork",
                        "--kill-child",
                        "--mount-proc",
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "--enable-native-access=ALL-UNNAMED",
                        "-cp",
                        System.getProperty("java.class.path"),
                        ContainerNode.class.getName(),
                        directory.toString())
                .redirectErrorStream(true)
                .start();

        assertThat(new String(node.getInputStream().readAllBytes(), UTF_8))
                .contains("ended with: 65534 read-only; the next is EXECUTION_PHASE_READY");
    }

    static final class ContainerNode {
        public static void main(String[] arguments) throws Exception {
            String script = "test -w /proc/sys/kernel/core_pattern || access=read-only;"
                    + " echo edgebid:checkpoint $(id -u) $access; echo edgebid:ready; sleep 600";
            Map<String, ?> model = Map.of("command", createShellCommand(script));
            try (ProcessWorker worker =
                    new ProcessWorker(Path.of(arguments[0]), Map.of("models", Map.of("*", model)))) {
                Task task = worker.startTask("model");
                task.waitUntilReady();

                ProcessHandle.current().children().forEach(ProcessHandle::destroyForcibly);

                System.out.println("ended with: " + task.waitForOutput() + "; the next is "
                        + worker.startTask("model").waitUntilReady().getPhase());
            }
        }
    }
}
