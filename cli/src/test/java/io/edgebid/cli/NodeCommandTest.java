package io.edgebid.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.edgebid.api.json.JsonFiles;
import io.edgebid.cli.output.ExitCodes;
import io.edgebid.core.model.Directory;
import io.edgebid.core.model.Machine;
import io.edgebid.core.model.NodeId;
import io.edgebid.core.model.Site;
import io.edgebid.node.config.DirectoryFile;
import io.edgebid.node.config.NodeConfig;
import io.edgebid.node.config.TokenFile;
import io.edgebid.node.tls.CertificateAuthority;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Runs real processes, each the only node of its city. */
@Timeout(120)
class NodeCommandTest {
    private static final CertificateAuthority AUTHORITY = CertificateAuthority.generate();
    private static final String TOKEN = "token-that-must-not-be-logged";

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
        assertThat(owner.logFile()).content().contains("node harbor/0 stopped").doesNotContain(TOKEN);

        startNode("stadium", 0).expectInvalidInput("belongs to node harbor/0, not stadium/0");
    }

    @Test
    void writesNothingWhenAPortIsInUse() throws Exception {
        try (ServerSocket occupied = openListener()) {
            int port = occupied.getLocalPort();

            startNode("harbor", port).expectInvalidInput("cannot listen on 127.0.0.1:" + port);
        }

        assertThat(directory.resolve("data")).doesNotExist();
        assertThat(directory.resolve("record")).doesNotExist();
    }

    /** All nodes get the same data directory. An {@code apiPort} of 0 means any free one. */
    private NodeProcess startNode(String site, int apiPort) throws IOException {
        NodeId id = new NodeId(site, 0);
        Path files = Files.createTempDirectory(directory, site);

        Files.writeString(files.resolve("ca.pem"), AUTHORITY.getCredential().certificate());
        AUTHORITY.issueCertificate(id, "127.0.0.1", 0).writeFiles(files.resolve("node.pem"), files.resolve("node.key"));
        TokenFile.ofOperator(TOKEN).write(files.resolve("token"));

        try (ServerSocket peerListener = openListener();
                ServerSocket apiListener = openListener()) {
            Directory city = new Directory(List.of(new Site(site, "", 100, List.of(new Machine(0, 8, 1024)))));
            JsonFiles.write(
                    files.resolve("directory.json"),
                    DirectoryFile.of(city, Map.of(id, "127.0.0.1:" + peerListener.getLocalPort())));
            String apiAddress = "127.0.0.1:" + (apiPort == 0 ? apiListener.getLocalPort() : apiPort);
            NodeConfig.Tls tls = new NodeConfig.Tls("ca.pem", "node.pem", "node.key");
            JsonFiles.write(
                    files.resolve("node.json"),
                    new NodeConfig(
                            1,
                            site,
                            0,
                            "../data",
                            null,
                            "directory.json",
                            "token",
                            tls,
                            null,
                            apiAddress,
                            "../record",
                            null,
                            null,
                            null));
        }
        Process process = new CommandProcesses(files).startCommand("node --config=node.json");
        processes.add(process);
        return new NodeProcess(process, files.resolve("command.log"));
    }

    private static ServerSocket openListener() throws IOException {
        return new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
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
