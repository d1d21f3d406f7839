package io.edgebid.node.executor.resource;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Plain files stand for the kernel's. */
class CgroupsTest {
    @TempDir
    Path root;

    @ParameterizedTest
    @CsvSource({
        "cpu io, '', lacks the cpu or memory controller",
        "cpu memory, 1, other processes share the node's cgroup"
    })
    void changesNothingInACgroupThatWasNotDelegated(String controllers, String otherPid, String expectedError)
            throws IOException {
        Path own = createCgroup(controllers, otherPid);

        Cgroups cgroups = Cgroups.open(root);

        assertThat(cgroups.findError()).contains(expectedError, "Delegate=yes");
        assertThat(cgroups.createGroup(7, new ProcessLimits(100, 1))).isNull();
        assertThat(own.toFile().list()).hasSize(2);
    }

    @Test
    void setsTheLimitsOfAProcess() throws IOException {
        Path own = createCgroup("cpuset cpu memory", "");

        var _ = Cgroups.open(root).createGroup(7, new ProcessLimits(100, 3));

        assertThat(own.resolve("node/cgroup.procs"))
                .hasContent(Long.toString(ProcessHandle.current().pid()));
        assertThat(own.resolve("tasks/7-0/memory.max")).hasContent("104857600");
        assertThat(own.resolve("tasks/7-0/cpu.weight")).hasContent("30");
        assertThat(own.resolve("tasks/7-0/cgroup.procs")).hasContent("7");
    }

    private Path createCgroup(String controllers, String otherPid) throws IOException {
        Path own = Files.createDirectories(root.resolve("sys/fs/cgroup/edgebid.service"));
        Files.writeString(
                Files.createDirectories(root.resolve("proc/self")).resolve("cgroup"), "0::/edgebid.service\n");
        Files.writeString(own.resolveSibling("cgroup.controllers"), "cpu memory\n");
        Files.writeString(own.resolve("cgroup.controllers"), controllers + "\n");
        Files.writeString(own.resolve("cgroup.procs"), ProcessHandle.current().pid() + "\n" + otherPid);
        return own;
    }
}
