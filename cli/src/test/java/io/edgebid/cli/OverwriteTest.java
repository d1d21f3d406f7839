package io.edgebid.cli;

import static io.edgebid.api.ExitCodes.INVALID_INPUT;
import static io.edgebid.api.ExitCodes.SUCCESS;
import static io.edgebid.cli.CommandProcesses.runInProcess;
import static org.assertj.core.api.Assertions.assertThat;

import io.edgebid.install.FileTrees;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** No command deletes or replaces a file that it was not asked to. In command lines, {@code ~} is the directory. */
class OverwriteTest {
    @TempDir
    Path directory;

    @BeforeEach
    void writeScenarioAndRun() throws IOException {
        Path scenario = Files.createDirectory(directory.resolve("scenario"));
        Files.writeString(scenario.resolve("city.json"), """
                {"sites": [{"id": "a", "uplink_mbps": 10,
                            "machines": [{"count": 3, "accelerator_slots": 1, "memory_mib": 1}]}], "links": []}
                """);
        Files.writeString(scenario.resolve("workload.jsonl"), "{\"at_ms\": 0, \"op\": \"heal\"}");
        Files.writeString(directory.resolve("notes.txt"), "notes");
        runCommand(SUCCESS, "simulate ~/scenario --output ~/run");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            simulate ~/scenario --output ~/run                                  | --overwrite
            simulate ~/scenario --output ~/run --trace ~/new.log                | --overwrite
            simulate --random --seeds 1 --output ~/run                          | --overwrite
            simulate ~/scenario --output ~/new --trace ~/notes.txt              | --overwrite
            simulate --random --seeds 1 --trace ~/scenario/city.json            | --overwrite
            bench ~/scenario --output ~/run                                     | --overwrite
            demo --exit --output ~/run                                          | --overwrite
            simulate ~/scenario --output ~/scenario --trace ~/notes.txt --overwrite | new or empty directory
            simulate ~/scenario --output ~/notes.txt --overwrite                | new or empty directory
            simulate ~/scenario --output ~/run --trace ~/missing/a --overwrite  | no such file
            bench ~/scenario --output ~/scenario --overwrite                    | new or empty directory
            scenario generate --shape small --output ~/run                      | already exists
            cluster up --city ~/scenario/city.json --dir ~/notes.txt            | not a directory
            cluster init --city ~/scenario/city.json --dir ~/run --hosts 127.0.0.1,127.0.0.2,127.0.0.3 | new or empty
            """)
    void refusesAndChangesNoFile(String commandLine, String expectedMessage) throws IOException {
        assertRefused(commandLine, expectedMessage);
    }

    @Test
    void keepsTheKeysOfAHostOfSeveral() throws IOException {
        runCommand(
                SUCCESS, "cluster init --city ~/scenario/city.json --dir ~/city --hosts 127.0.0.1,127.0.0.2,127.0.0.3");

        // The JVM option keeps nodes from running if the command is not refused.
        assertRefused(
                "cluster up --city ~/scenario/city.json --dir ~/city/hosts/127.0.0.1 --jvm-option=-XX:+Missing",
                "cluster start");
    }

    @Test
    void replacesOnlyTheRecordAndTheTraceWhenAsked() throws IOException {
        Path oldLog = Files.writeString(directory.resolve("run/executions/old.jsonl"), "");
        Path notes = Files.writeString(directory.resolve("run/notes.txt"), "notes");

        runCommand(SUCCESS, "simulate ~/scenario --output ~/run --trace ~/notes.txt --overwrite");

        assertThat(oldLog).doesNotExist();
        assertThat(notes).hasContent("notes");
        assertThat(directory.resolve("notes.txt"))
                .content()
                .doesNotStartWith("notes")
                .isNotEmpty();
        runCommand(SUCCESS, "check ~/run");
    }

    @Test
    void writesATraceInsideANewOutputOrToAnEmptyFile() throws IOException {
        Path emptyFile = Files.createFile(directory.resolve("empty.log"));

        runCommand(SUCCESS, "simulate ~/scenario --output ~/first --trace ~/first/trace.log");
        runCommand(SUCCESS, "simulate ~/scenario --output ~/second --trace ~/empty.log");

        assertThat(emptyFile).isNotEmptyFile().hasSameTextualContentAs(directory.resolve("first/trace.log"));
    }

    private void assertRefused(String commandLine, String expectedMessage) throws IOException {
        Map<Path, String> expectedFiles = readFiles();

        assertThat(runCommand(INVALID_INPUT, commandLine)).contains(expectedMessage);

        assertThat(readFiles()).isEqualTo(expectedFiles);
    }

    private String runCommand(int expectedExitCode, String commandLine) {
        return runInProcess(
                expectedExitCode,
                Stream.of(commandLine.split(" "))
                        .map(argument -> argument.replace("~", directory.toString()))
                        .toArray(String[]::new));
    }

    private Map<Path, String> readFiles() throws IOException {
        Map<Path, String> descriptions = new HashMap<>();
        for (Path path : FileTrees.listTree(directory)) {
            if (Files.isRegularFile(path)) {
                descriptions.put(path, Files.size(path) + " bytes of " + Files.getLastModifiedTime(path));
            }
        }
        return descriptions;
    }
}
