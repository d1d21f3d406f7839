package io.edgebid.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.edgebid.api.ExitCodes;
import java.io.IOException;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Runs real processes, each the only node of its city. */
@Timeout(120)
class NodeCommandTest {
    private final List<Process> processes = new ArrayList<>();

    @TempDir
    private Path directory;

    @AfterEach
    void killProcesses() throws InterruptedException {
        for (Process process : processes) {
            process.destroyForcibly().waitFor();
        }
    }

    @Test
    void protectsItsDataDirectoryWhileRunningAndAfterSigterm() throws Exception {
        NodeProcess owner = startNode("harbor", 0);
        owner.waitForOutput("node harbor/0 started");

        startNode("harbor", 0).expectInvalidInput("the data directory is locked by another process");

        owner.process().destroy();
        owner.process().waitFor();
        assertThat(owner.logFile()).content().contains("node harbor/0 stopped").doesNotContain(SingleNodeFiles.TOKEN);

        startNode("stadium", 0).expectInvalidInput("belongs to node harbor/0, not stadium/0");
    }

    @Test
    void writesNothingWhenAPortIsInUse() throws Exception {
        try (ServerSocket occupied = SingleNodeFiles.openListener()) {
            int port = occupied.getLocalPort();

            startNode("harbor", port).expectInvalidInput("cannot listen on 127.0.0.1:" + port);
        }

        assertThat(directory.resolve("data")).doesNotExist();
        assertThat(directory.resolve("record")).doesNotExist();
    }

    /** All nodes get the same data directory. An {@code apiPort} of 0 means any free one. */
    private NodeProcess startNode(String site, int apiPort) throws IOException {
        Path files = Files.createTempDirectory(directory, site);

        SingleNodeFiles.writeFiles(files, site, apiPort, null);
        Process process = new CommandProcesses(files).startCommand("node --config=node.json");
        processes.add(process);
        return new NodeProcess(process, files.resolve("command.log"));
    }

    private record NodeProcess(Process process, Path logFile) {
        void waitForOutput(String expected) throws IOException, InterruptedException {
            while (process.isAlive() && !Files.readString(logFile).contains(expected)) {
                TimeUnit.MILLISECONDS.sleep(20);
            }
            assertThat(logFile).content().contains(expected);
        }

        void expectInvalidInput(String expected) throws IOException, InterruptedException {
            int exitCode = process.waitFor();
            assertThat(Files.readAllLines(logFile)).singleElement().asString().contains(expected);
            assertThat(exitCode).isEqualTo(ExitCodes.INVALID_INPUT);
        }
    }
}
