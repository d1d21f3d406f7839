package io.edgebid.cli;

import static io.edgebid.cli.CommandProcesses.runInProcess;
import static io.edgebid.cli.CommandProcesses.waitUntil;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.edgebid.node.config.SecretFiles;
import io.edgebid.node.config.TokenFile.Role;
import io.edgebid.testing.Prerequisites;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A task of site a whose process runs at site b, as its client and the disks of both sites see it. */
@Tag("slow")
class HostedProcessTest {
    private static final String PASSWORD = "camera-password";

    @TempDir
    Path directory;

    @AutoClose
    private RunningCity city;

    @BeforeEach
    void startCity() throws IOException {
        Prerequisites.requireUserNamespaces();
        Prerequisites.requireProgram("python3");
        city = new RunningCity(directory, 1, "127.0.0.1");
        Path secrets = Files.createDirectory(directory.resolve("cameras"));
        SecretFiles.writeSecret(secrets.resolve("gate"), PASSWORD);
        Path program = Files.createDirectory(directory.resolve("program")).resolve("large-state.py");
        try (InputStream source = HostedProcessTest.class.getResourceAsStream("/large-state.py")) {
            Files.copy(source, program);
        }
        String executor = """
                process_executor:
                  models:
                    oversized:
                      command: [sh, -c, 'printf "edgebid:checkpoint %%1048577s\\n" x; echo edgebid:ready; sleep 600']
                    tracker:
                      command: [python3, %3$s]
                    tracker-server:
                      command: [python3, %3$s, server]
                      server: {weights_mib: 1, max_tasks: 2}
                    camera:
                      command: [sh, -c, 'grep -q %s && echo edgebid:ready; sleep 600']
                      secret_directory: %s
                """.formatted(PASSWORD, secrets, program);
        Files.writeString(
                city.getInventoryFile(),
                Files.readString(city.getInventoryFile()).replace("simulate_tasks: true\n", "") + executor);
        city.runInit(0, "");
        city.startNode(0);
        city.startNode(1);
        city.runCityCommand(0, "status --wait 120");
    }

    @Test
    void droppedCheckpointShowsInTheOriginsStatusAndHistory() throws Exception {
        startTask("--model oversized");

        assertThat(runClientCommand("status gate")).contains("checkpoint not stored", "1048576 bytes");
        assertThat(runClientCommand("history gate")).contains("1048576 bytes");
    }

    @Test
    void referencedPasswordReachesTheProcessAndNoFileOfASite() throws Exception {
        startTask("--model camera --parameters {secret:gate}");
        city.close();

        for (String machine : new String[] {"a.0", "b.0"}) {
            assertThat(readDataFiles(machine)).contains("{secret:gate}").doesNotContain(PASSWORD);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"tracker", "tracker-server"})
    void stateFileOfManyMebibytesKeepsEveryByteThroughItsMoves(String model) throws Exception {
        startTask("--model " + model);
        waitForEndpoint("stops-0");
        runClientCommand("offload gate");
        waitForEndpoint("stops-1");
        runClientCommand("offload gate");
        waitForEndpoint("stops-2");

        assertThat(runClientCommand("history gate")).doesNotContain("checkpoint");
    }

    private void waitForEndpoint(String endpoint) throws Exception {
        waitUntil("the task is ready at " + endpoint, () -> {
            String status = runClientCommand("status gate --json");
            return status.contains(endpoint) && status.matches("(?s).*\"ready\" ?: ?true.*");
        });
    }

    private void startTask(String options) throws Exception {
        runClientCommand("submit gate --kind camera --accelerator-slots 1 --memory-mib 1 --uplink-mbps 1"
                + " --latency-limit-ms 1000 --duration-s 3600 --host b " + options);
        waitUntil(
                "the task is ready",
                () -> runClientCommand("status gate --json").matches("(?s).*\"ready\" ?: ?true.*"));
    }

    private String runClientCommand(String arguments) {
        return runInProcess(
                0, (arguments + " --site a --dir " + city.files.getClientDirectory(Role.OPERATOR)).split(" "));
    }

    private String readDataFiles(String machine) throws IOException {
        StringBuilder content = new StringBuilder();
        try (Stream<Path> paths = Files.walk(directory.resolve("data").resolve(machine))) {
            for (Path file : paths.filter(Files::isRegularFile).toList()) {
                content.append(Files.readString(file, ISO_8859_1));
            }
        }
        return content.toString();
    }
}
