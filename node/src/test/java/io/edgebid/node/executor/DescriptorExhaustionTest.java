package io.edgebid.node.executor;

import static io.edgebid.node.executor.ProcessWorker.createShellCommand;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.edgebid.core.model.Timing;
import io.edgebid.node.executor.ProcessWorker.Task;
import io.edgebid.testing.Prerequisites;
import java.io.FileInputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

@EnabledOnOs(OS.LINUX)
@Timeout(120)
class DescriptorExhaustionTest {
    @Test
    void nodeWithoutAFreeDescriptorKillsOnlyTheTaskWhoseLeaseEnds(@TempDir Path directory) throws Exception {
        Prerequisites.requireUserNamespaces();
        Process node = new ProcessBuilder(
                        "prlimit",
                        "--nofile=4096",
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "--enable-native-access=ALL-UNNAMED",
                        "-cp",
                        System.getProperty("java.class.path"),
                        ExhaustedNode.class.getName(),
                        directory.toString())
                .redirectErrorStream(true)
                .start();

        assertThat(new String(node.getInputStream().readAllBytes(), UTF_8))
                .contains("guest: EXECUTION_PHASE_STOPPED, own task: EXECUTION_PHASE_READY");
    }

    static final class ExhaustedNode {
        static final List<FileInputStream> FILES = new ArrayList<>();

        public static void main(String[] arguments) throws Exception {
            Map<String, ?> model =
                    Map.of("command", createShellCommand("echo a log line; echo edgebid:ready; sleep 600"));
            try (ProcessWorker worker =
                    new ProcessWorker(Path.of(arguments[0]), Map.of("models", Map.of("*", model)))) {
                // Loads the classes, each of which is a file here.
                startGuest(worker).waitUntilEnded();
                Task ownTask = worker.startTask("model");
                ownTask.waitUntilReady();
                Task guest = startGuest(worker);

                // Repeated, since other threads close descriptors.
                Thread.ofPlatform().daemon().start(() -> {
                    while (true) {
                        try {
                            FILES.add(new FileInputStream("/dev/null"));
                        } catch (IOException _) {
                            Thread.onSpinWait();
                        }
                    }
                });

                System.out.println("guest: " + guest.waitUntilEnded().getPhase() + ", own task: "
                        + ownTask.listStatuses().getLast().getPhase());
            } finally {
                System.out.flush();
            }
            Runtime.getRuntime().halt(0);
        }

        private static Task startGuest(ProcessWorker worker) throws InterruptedException {
            Task guest = worker.startTask(ProcessWorker.createAssignment("model", "", 3_600_000), Timing.SITE_LEASE);
            guest.waitUntilReady();
            return guest;
        }
    }
}
