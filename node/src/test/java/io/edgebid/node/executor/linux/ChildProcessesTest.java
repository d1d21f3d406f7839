package io.edgebid.node.executor.linux;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.charset.StandardCharsets;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

@EnabledOnOs(OS.LINUX)
class ChildProcessesTest {
    @Test
    void findsAChildOnlyWhileItsParentHasOne() throws Exception {
        Process shell = new ProcessBuilder("sh", "-c", "sleep 30 & echo $!; wait").start();
        long childPid = Long.parseLong(shell.inputReader(StandardCharsets.UTF_8).readLine());
        ProcessHandle child = ProcessHandle.of(childPid).orElseThrow();
        try {
            assertThat(ChildProcesses.findChild(shell.toHandle())).contains(child);
            assertThat(ChildProcesses.listChildren(shell.toHandle())).containsExactly(child);
            assertThat(ChildProcesses.findChild(child)).isEmpty();
        } finally {
            child.destroyForcibly();
        }
        shell.waitFor();

        assertThat(ChildProcesses.findChild(shell.toHandle())).isEmpty();
    }
}
