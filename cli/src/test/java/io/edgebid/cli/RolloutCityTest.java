package io.edgebid.cli;

import static io.edgebid.cli.CommandProcesses.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.edgebid.api.TaskStatus;
import io.edgebid.client.ClientTransport;
import io.edgebid.client.SiteClient;
import io.edgebid.lab.cluster.ClusterManifest;
import io.edgebid.testing.Prerequisites;
import java.io.IOException;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Applies failing versions to 48 cameras on real processes. Each start is observed from the task itself. */
@Tag("slow")
class RolloutCityTest {
    private static final int CAMERA_COUNT = 48;
    private static final String APPLY = "apply fleet.yaml --dir city";

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path directory;

    private final Map<String, List<String>> startedVersionsByTask = new ConcurrentHashMap<>();
    private final ClientTransport transport = ClientTransport.createWithoutWarmUp(1);
    private CommandProcesses commands;
    private DatagramSocket observer;
    private SiteClient origin;

    @AfterEach
    void stopCity() throws Exception {
        if (observer != null) {
            commands.killNodeProcesses();
            observer.close();
        }
        transport.close();
    }

    @Test
    void failingVersionReachesOneCameraAndIsReverted() throws Exception {
        startCity();
        writeFleet("first");
        commands.runCommand(0, APPLY);
        waitForFleet("first");

        writeFleet("crashing");
        assertThat(commands.runCommand(1, APPLY))
                .contains("the rollout stopped", "cannot decode the first frame", "; reverted", "47 skipped");
        waitForFleet("first");
        assertThat(countStartedTasks("crashing")).isEqualTo(1);

        writeFleet("unpreparable");
        assertThat(commands.runCommand(1, APPLY)).contains("no such weights", "; reverted", "47 skipped");
        waitForFleet("first");

        writeFleet("second");
        Process interrupted = commands.startCommand(APPLY + " --min-ready-s 600");
        waitUntil("the first batch has started", () -> countStartedTasks("second") == 1);
        interrupted.destroyForcibly().waitFor();
        assertThat(commands.runCommand(0, APPLY + " --min-ready-s 1"))
                .contains("checking 1 task of an interrupted rollout", "48 updated");
        waitForFleet("second");
        assertThat(commands.runCommand(0, APPLY)).contains("48 unchanged");
    }

    private void startCity() throws Exception {
        Prerequisites.requireUserNamespaces();
        Prerequisites.requireProgram("python3");
        commands = new CommandProcesses(directory);
        observer = new DatagramSocket(0, InetAddress.ofLiteral("127.0.0.1"));
        Thread.startVirtualThread(this::recordStarts);
        Files.copy(Path.of("src/test/resources/rollout_camera.py"), directory.resolve("camera.py"));
        // Room for three more cameras, so that a batch cannot be prepared at once.
        Files.writeString(directory.resolve("city.json"), """
                {"sites": [{"id": "a", "uplink_mbps": 1000, "machines": [{"count": 3, "accelerator_slots": 17, "memory_mib": 4096}]}],
                 "links": []}""");
        Files.writeString(directory.resolve("executor.json"), """
                {"models": {"m": {"command": ["python3", "camera.py"], "server": {"max_tasks": 20, "weights_mib": 64}}}}""");
        commands.runCommand(0, "cluster up --city city.json --dir city --process-executor executor.json");
        origin = new SiteClient(
                transport, ClusterManifest.read(directory.resolve("city")).getSiteAccess("a"));
    }

    private void recordStarts() {
        DatagramPacket packet = new DatagramPacket(new byte[100], 100);
        try {
            while (true) {
                observer.receive(packet);
                String[] words = new String(packet.getData(), 0, packet.getLength(), UTF_8).split(" ", 2);
                startedVersionsByTask
                        .computeIfAbsent(words[0], _ -> new CopyOnWriteArrayList<>())
                        .add(words[1]);
            }
        } catch (IOException _) {
            // The test has closed the socket.
        }
    }

    private void writeFleet(String version) throws IOException {
        Files.writeString(
                directory.resolve("fleet.yaml"),
                """
                version: 1
                defaults: {site: a, kind: camera, model: m, accelerator_slots: 1, memory_mib: 16, uplink_mbps: 1,
                           latency_limit_ms: 1000, parameters: %d %s}
                tasks:
                """.formatted(observer.getLocalPort(), version)
                        + IntStream.range(0, CAMERA_COUNT)
                                .mapToObj(index -> "- {id: camera-" + index + "}\n")
                                .collect(Collectors.joining()));
    }

    private long countStartedTasks(String version) {
        return startedVersionsByTask.values().stream()
                .filter(versions -> versions.contains(version))
                .count();
    }

    private void waitForFleet(String version) throws Exception {
        waitUntil(
                "every camera is ready as version " + version,
                () -> startedVersionsByTask.size() == CAMERA_COUNT
                        && startedVersionsByTask.values().stream()
                                .allMatch(versions -> !versions.isEmpty()
                                        && versions.getLast().equals(version))
                        && origin.listTasks().join().stream().allMatch(TaskStatus::ready));
    }
}
