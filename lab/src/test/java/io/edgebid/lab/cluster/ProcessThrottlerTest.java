package io.edgebid.lab.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.edgebid.core.model.NodeId;
import io.edgebid.lab.emulation.LinkFaults;
import io.edgebid.lab.emulation.Slowdown;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

@EnabledOnOs(OS.LINUX)
@Timeout(60)
class ProcessThrottlerTest {
    private static final NodeId NODE = new NodeId("a", 0);

    private Process process;
    private final ProcessThrottler throttler = new ProcessThrottler(_ -> process);

    @BeforeEach
    void startThrottledProcess() throws IOException {
        process = new ProcessBuilder("sleep", "600").start();
        throttler.applyFaults(LinkFaults.NONE.withSlowdowns(List.of(new Slowdown(NODE, 0, 0.5))));
    }

    @AfterEach
    void killProcess() throws IOException {
        throttler.close();
        process.destroyForcibly();
    }

    @Test
    void stopsAndContinuesItsProcessUntilItIsClosed() throws Exception {
        for (boolean stopped : List.of(true, false, true, false, true)) {
            waitUntilStopped(stopped);
        }
        throttler.close();

        waitUntilStopped(false);
    }

    @Test
    void leavesAPausedProcessStopped() throws Exception {
        throttler.suspendThrottling(List.of(NODE));
        Thread.sleep(250);
        // Every signal has then been sent.
        throttler.close();

        waitUntilStopped(true);
        assertThat(process.isAlive()).isTrue();
    }

    private void waitUntilStopped(boolean expected) throws IOException, InterruptedException {
        Path statusFile = Path.of("/proc", Long.toString(process.pid()), "stat");
        while (Files.readString(statusFile).contains(") T ") != expected) {
            Thread.sleep(1);
        }
    }
}
