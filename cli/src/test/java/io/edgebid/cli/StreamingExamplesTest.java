package io.edgebid.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.edgebid.testing.Prerequisites;
import java.io.File;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/**
 * Moves the tasks of examples/camera and examples/chat on real nodes, through a gateway, with the real ffmpeg, llama-server and OpenAI SDK.
 * examples/measure/measure.py applies the moves, and fails if one corrupts a vehicle count or a chat's history.
 */
@EnabledOnOs(OS.LINUX)
@Tag("slow")
class StreamingExamplesTest {
    private static final Path EXAMPLES = Path.of("../examples").toAbsolutePath();
    private static final Path LLAMA_PROGRAMS = Path.of("target/llama/bin").toAbsolutePath();
    private static final Path NODE_MODULES =
            Path.of("target/openapi-tools/node_modules").toAbsolutePath();
    private static final Duration TIMEOUT = Duration.ofMinutes(10);

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path directory;

    private String searchPath = System.getenv().getOrDefault("PATH", "");

    @BeforeAll
    static void checkPrerequisites() {
        Prerequisites.requireUserNamespaces();
        Prerequisites.requireProgram("python3");
    }

    /** The chat's model is written into its example's directory, where a developer may have a real one. */
    @BeforeEach
    void copyExamples() throws Exception {
        runProgram(new ProcessBuilder("cp", "-R", EXAMPLES.toString(), "examples"));
        Files.deleteIfExists(directory.resolve("examples/chat/model.gguf"));
    }

    @AfterEach
    void stopCity() throws Exception {
        new CommandProcesses(directory).killNodeProcesses();
    }

    @Test
    void cameraKeepsItsStateAndRepeatsNoFrame() throws Exception {
        Prerequisites.requireProgram("ffmpeg");

        List<JsonNode> phases = measureSteps("camera", "offload", "shed", "site-drain", "restart");

        assertThat(phases)
                .extracting(phase -> phase.required("phase").asText())
                .containsExactly("offload", "return", "shed", "return", "site drain", "return", "rolling restart");
        assertThat(phases).allSatisfy(phase -> {
            assertThat(phase.required("move_count").asInt()).isPositive();
            assertThat(phase.required("repeated_count").asInt()).isZero();
        });
    }

    @Test
    void chatLosesAndRepeatsNoToken() throws Exception {
        Prerequisites.requireCondition(
                Files.isExecutable(LLAMA_PROGRAMS.resolve("llama-server")),
                "llama.cpp and gguf in cli/target/llama, where .ci/run installs them");
        Prerequisites.requireCondition(
                Files.exists(NODE_MODULES.resolve("openai")),
                "the package openai, which .ci/install-openapi-tools installs");
        searchPath = LLAMA_PROGRAMS + File.pathSeparator + searchPath;
        runProgram(new ProcessBuilder(
                LLAMA_PROGRAMS + "/python3", "examples/chat/write_model.py", "examples/chat/model.gguf"));

        List<JsonNode> phases = measureSteps("chat", "offload", "machine-drain", "restart", "host-kill");

        assertThat(phases).hasSize(7).allSatisfy(phase -> {
            assertThat(phase.required("move_count").asInt()).isPositive();
            assertThat(phase.required("lost_count").asInt()).isZero();
            assertThat(phase.required("repeated_count").asInt()).isZero();
        });
        assertThat(phases)
                .anyMatch(phase -> phase.required("mid_stream_move_count").asInt() > 0);
    }

    /** Returns what the consumer saw in each phase of {@code steps}. */
    private List<JsonNode> measureSteps(String example, String... steps) throws Exception {
        runProgram(new CommandProcesses(directory)
                .createBuilder("cluster up --city examples/common/city.json --dir city --process-executor examples/"
                        + example + "/executor.json"));
        String edgebid = new CommandProcesses(directory)
                .createBuilder("gateway").command().stream()
                        .takeWhile(word -> !word.equals("gateway"))
                        .collect(Collectors.joining("' '", "'", "'"));
        ProcessBuilder measurement = new ProcessBuilder(
                "python3", "examples/measure/measure.py", example, "--dir", "city", "--edgebid", edgebid, "--steps");
        measurement.command().addAll(List.of(steps));
        return new ObjectMapper()
                .readerFor(JsonNode.class)
                .<JsonNode>readValues(runProgram(measurement))
                .readAll();
    }

    /** Asserts that the program succeeds, and returns its standard output. */
    private String runProgram(ProcessBuilder builder) throws Exception {
        Path outputFile = directory.resolve("stdout.log");
        Path errorFile = directory.resolve("stderr.log");
        builder.environment().put("PATH", searchPath);
        builder.environment().put("NODE_PATH", NODE_MODULES.toString());
        Process process = builder.directory(directory.toFile())
                .redirectErrorStream(false)
                .redirectOutput(outputFile.toFile())
                .redirectError(errorFile.toFile())
                .start();
        if (!process.waitFor(TIMEOUT)) {
            process.descendants().forEach(ProcessHandle::destroyForcibly);
            process.destroyForcibly();
        }
        String output = Files.readString(outputFile);
        assertThat(process.waitFor())
                .as("%s:%n%s%s", builder.command(), output, Files.readString(errorFile))
                .isZero();
        return output;
    }
}
