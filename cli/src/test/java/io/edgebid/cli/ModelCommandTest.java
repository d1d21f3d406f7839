package io.edgebid.cli;

import static io.edgebid.cli.CommandProcesses.runInProcess;
import static io.edgebid.cli.CommandProcesses.waitForValue;
import static io.edgebid.cli.CommandProcesses.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.edgebid.api.ExitCodes;
import io.edgebid.api.json.JsonFiles;
import io.edgebid.testing.LocalRegistry;
import io.edgebid.testing.Prerequisites;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Adds a model to a running site of three nodes, from a real registry. */
@EnabledOnOs(OS.LINUX)
@Tag("slow")
class ModelCommandTest {
    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path directory;

    @AfterEach
    void stopCity() throws Exception {
        new CommandProcesses(directory).killNodeProcesses();
    }

    @Test
    void siteFetchesAModelOnceAndApplyRollsOutItsNextVersion() throws Exception {
        Prerequisites.requireUserNamespaces();
        CommandProcesses commands = new CommandProcesses(directory);
        try (LocalRegistry registry = new LocalRegistry(directory.resolve("registry"))) {
            JsonFiles.write(
                    directory.resolve("executor.json"),
                    Map.of("trusted_sources", List.of(registry.getAddress() + "/team")));
            Files.writeString(directory.resolve("city.json"), """
                    {"sites": [{"id": "harbor", "uplink_mbps": 100, "machines": [{"count": 3, "accelerator_slots": 2, "memory_mib": 1024}]}], "links": []}""");
            Path fleet = Files.writeString(directory.resolve("fleet.yaml"), """
                    version: 1
                    tasks:
                      - {id: gate-7, site: harbor, kind: camera, model: detector, accelerator_slots: 1, memory_mib: 64, uplink_mbps: 1, latency_limit_ms: 50}
                    """);
            commands.runCommand(0, "cluster up --city city.json --dir city --process-executor executor.json");
            String first =
                    registry.pushImage("team/detector", "oci", "echo version one; echo edgebid:ready; exec sleep 600");

            assertThat(applyModel(ExitCodes.INVALID_INPUT, "client.json", first))
                    .contains("needs an admin token");
            assertThat(applyModel(ExitCodes.INVALID_INPUT, "admin-client.json", first.replace("/team/", "/other/")))
                    .contains("trusted_sources");
            assertThat(applyModel(0, "admin-client.json", first))
                    .containsPattern("harbor +detector +\\w{16} +yes +no +3 +0 +0");
            commands.runSiteCommand(0, "harbor", "apply " + fleet);
            waitUntil(
                    "it runs",
                    () -> commands.runSiteCommand(0, "harbor", "logs gate-7").contains("version one"));

            assertThat(applyModel(
                            ExitCodes.FAILURE, "admin-client.json", first.replaceFirst("\\w{64}", "0".repeat(64))))
                    .containsPattern("cannot fetch \\S+ skopeo failed: reading");
            applyModel(
                    0,
                    "admin-client.json",
                    registry.pushImage(
                            "team/detector", "v2s2", "echo version two; echo edgebid:ready; exec sleep 600"));
            assertThat(commands.runSiteCommand(0, "harbor", "logs gate-7")).doesNotContain("version two");
            commands.runSiteCommand(0, "harbor", "apply --all-at-once " + fleet);
            waitUntil(
                    "it is updated",
                    () -> commands.runSiteCommand(0, "harbor", "logs gate-7").contains("version two"));

            assertThat(registry.countBaseDownloads()).isEqualTo(1);
            assertThat(runInProcess(
                            ExitCodes.INVALID_INPUT,
                            "model",
                            "delete",
                            "detector",
                            "--dir",
                            directory + "/city/admin-client.json"))
                    .contains("has tasks, so nothing was deleted");
            assertThat(runInProcess(
                            ExitCodes.INVALID_INPUT,
                            "model",
                            "delete",
                            "detecter",
                            "--dir",
                            directory + "/city/admin-client.json"))
                    .contains("does not exist");

            assertPausedNodeLosesItsContainer(commands);
        }
    }

    /** The site starts the task elsewhere only after the paused node's lease, so the kernel must have killed it by then. */
    private static void assertPausedNodeLosesItsContainer(CommandProcesses commands) throws Exception {
        List<ProcessHandle> nodes = commands.listNodeProcesses();
        ProcessHandle container = waitForValue(
                        "one container runs", () -> listContainers(nodes), list -> list.size() == 1)
                .getFirst();
        ProcessHandle node = nodes.stream()
                .filter(candidate -> candidate.descendants().anyMatch(container::equals))
                .findFirst()
                .orElseThrow();

        assertThat(new ProcessBuilder("sh", "-c", "kill -STOP " + node.pid())
                        .start()
                        .waitFor())
                .isZero();

        List<ProcessHandle> otherNodes =
                nodes.stream().filter(other -> !other.equals(node)).toList();
        waitUntil("another node runs it", () -> !listContainers(otherNodes).isEmpty());
        assertThat(isContainer(container)).isFalse();
    }

    private static List<ProcessHandle> listContainers(List<ProcessHandle> nodes) {
        return nodes.stream()
                .flatMap(ProcessHandle::descendants)
                .filter(ModelCommandTest::isContainer)
                .toList();
    }

    /** A process that has been killed has no command line, even before it is reaped. */
    private static boolean isContainer(ProcessHandle process) {
        return process.info().commandLine().orElse("").endsWith("busybox 600");
    }

    private String applyModel(int expectedExitCode, String clientFile, String image) throws IOException {
        Path file = Files.writeString(directory.resolve("models.yaml"), "models: {detector: {image: '" + image + "'}}");
        return runInProcess(
                expectedExitCode, "model", "apply", file.toString(), "--dir", directory + "/city/" + clientFile);
    }
}
