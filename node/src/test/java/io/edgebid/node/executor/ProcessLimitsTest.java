package io.edgebid.node.executor;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.edgebid.core.proto.Assignment;
import io.edgebid.core.proto.ExecutionPhase;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Where the host has no cgroup for this JVM alone, tools/test/cgroup-vm runs these on a kernel that has. */
class ProcessLimitsTest extends ModelServerFixture {
    @Test
    void storageOfAServerGrowsWithItsTasks() throws Exception {
        model.put("server", Map.of("max_tasks", 3, "weights_mib", 32));
        // Before Linux 6.3, a root node cannot give its tasks the rights of an owner in a tmpfs.
        Files.setPosixFilePermissions(getFile(""), PosixFilePermissions.fromString("rwxrwxrwx"));
        startWorker();
        startTask("fill 8", 16).waitUntilReady();

        ProcessWorker.Task large = startTask("fill 128", 256);
        large.waitUntilReady();

        assertThat(readLines("launches")).hasSize(1);
        assertThat(startTask("fill 200", 16).waitUntilEnded().getFailure())
                .containsPattern("No space left on device|exceeded its memory of 320 MiB");
    }

    @Test
    void commandThatExceedsItsMemoryFailsAlone() throws Exception {
        otherModel.put("command", List.of("python3", "-uc", """
                import json, time
                data = b"x" * (int(json.loads(input())["parameters"]) << 20)
                print("edgebid:ready")
                time.sleep(600)"""));
        startWorker();
        String error = worker.callExecutor((executor, _) -> executor.findLimitsError());
        assumeTrue(error == null || Boolean.getBoolean("edgebid.requireCgroups"), error);
        assertThat(error).isNull();
        ProcessWorker.Task modest = startCommand("100", 128);
        modest.waitUntilReady();

        assertThat(startCommand("100", 64).waitUntilEnded().getFailure())
                .startsWith("the command was killed, since it exceeded its memory of 64 MiB");
        assertThat(modest.listStatuses().getLast().getPhase()).isEqualTo(ExecutionPhase.EXECUTION_PHASE_READY);
        Path tasks = Path.of("/sys/fs/cgroup"
                        + Files.readString(Path.of("/proc/self/cgroup")).strip().substring("0::".length()))
                .resolveSibling("tasks");
        try (Stream<Path> groups = Files.list(tasks)) {
            assertThat(groups.filter(Files::isDirectory))
                    .singleElement()
                    .satisfies(group -> assertThat(group.resolve("cpu.weight")).hasContent("10"));
        }
    }

    private ProcessWorker.Task startTask(String parameters, int memoryMib) {
        Assignment.Builder assignment = createAssignment(parameters, "");
        assignment.getSpecBuilder().setMemoryMib(memoryMib);
        return worker.startTask(assignment);
    }

    private ProcessWorker.Task startCommand(String parameters, int memoryMib) {
        Assignment.Builder assignment = createAssignment(parameters, "");
        assignment.getSpecBuilder().setModel("other").setMemoryMib(memoryMib);
        return worker.startTask(assignment);
    }
}
