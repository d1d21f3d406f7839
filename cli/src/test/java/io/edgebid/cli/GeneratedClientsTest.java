package io.edgebid.cli;

import static io.edgebid.testing.Prerequisites.requireCondition;
import static io.edgebid.testing.Prerequisites.requireProgram;
import static org.assertj.core.api.Assertions.assertThat;

import io.edgebid.client.SiteAccess;
import io.edgebid.lab.cluster.ClusterManifest;
import io.edgebid.lab.cluster.NodeJvm;
import java.io.IOException;
import java.io.InputStream;
import java.net.URLConnection;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Generates clients from the document that a node serves, and runs them against a city of real processes. */
@Tag("slow")
@Timeout(300)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class GeneratedClientsTest {
    private static final Path TOOLS = Path.of("target/openapi-tools").toAbsolutePath();
    private static final Path SCRIPTS = Path.of("src/test/resources/generated-clients");

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    static Path directory;

    private static SiteAccess site;

    @BeforeAll
    static void startCity() throws Exception {
        requireCondition(Files.isDirectory(TOOLS), "the programs that .ci/install-openapi-tools installs");
        String machines = "[{\"count\": 3, \"accelerator_slots\": 4, \"memory_mib\": 100}]";
        Files.writeString(directory.resolve("city.json"), """
                {"sites": [{"id": "a", "uplink_mbps": 100, "machines": %1$s},
                           {"id": "b", "uplink_mbps": 100, "machines": %1$s}],
                 "links": [{"from": "a", "to": "b", "rtt_ms": 2}]}
                """.formatted(machines));
        new CommandProcesses(directory).runCommand(0, "cluster up --city city.json --dir city");
        site = ClusterManifest.read(directory.resolve("city")).getSiteAccess("a");

        URLConnection request =
                site.nodeUrls().getFirst().resolve("/openapi.json").toURL().openConnection();
        request.setRequestProperty("Authorization", "Bearer " + site.token());
        try (InputStream document = request.getInputStream()) {
            Files.copy(document, directory.resolve("openapi.json"));
        }
    }

    @AfterAll
    static void stopCity() throws Exception {
        new CommandProcesses(directory).killNodeProcesses();
    }

    /** Last, since it ends the quorum of site b. */
    @Test
    @Order(2)
    void pythonClientReadsEveryKindOfAnswer() throws Exception {
        runProgram(
                List.of(NodeJvm.getExecutable(), "-jar", TOOLS + "/openapi-generator-cli.jar"),
                "generate -g python -i openapi.json -o python");
        Files.copy(SCRIPTS.resolve("client_test.py"), directory.resolve("python/client_test.py"));

        assertThat(runProgram(List.of(TOOLS + "/python/bin/python"), "python/client_test.py city/cluster.json"))
                .endsWith("OK");
    }

    @Test
    @Order(1)
    void typeScriptClientNeedsOnlyTheRequiredFields() throws Exception {
        List<String> node = List.of(requireProgram("node").toString());
        Files.createSymbolicLink(directory.resolve("node_modules"), TOOLS.resolve("node_modules"));
        Files.copy(SCRIPTS.resolve("client.mts"), directory.resolve("client.mts"));

        runProgram(node, "node_modules/.bin/openapi-typescript openapi.json -o api.d.ts");
        runProgram(node, "node_modules/.bin/tsc --strict --skipLibCheck --module nodenext --target es2022 client.mts");

        assertThat(runProgram(node, "client.mjs " + site.nodeUrls().getFirst() + " " + site.token()))
                .endsWith("placed no_capacity 409 5");
    }

    /** Splits {@code arguments} at spaces, and returns the output. */
    private static String runProgram(List<String> program, String arguments) throws IOException, InterruptedException {
        Path logFile = Files.createTempFile(directory, "output", ".log");
        Process process = new ProcessBuilder(Stream.concat(program.stream(), Stream.of(arguments.split(" ")))
                        .toList())
                .directory(directory.toFile())
                .redirectErrorStream(true)
                .redirectOutput(logFile.toFile())
                .start();
        try {
            int exitCode = process.waitFor();
            String output = Files.readString(logFile);
            assertThat(exitCode).as("%s:%n%s", arguments, output).isZero();
            return output.strip();
        } finally {
            process.destroyForcibly();
        }
    }
}
