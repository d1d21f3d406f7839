package io.edgebid.cli;

import static io.edgebid.cli.CommandProcesses.waitForValue;
import static io.edgebid.cli.CommandProcesses.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.edgebid.api.ClientConfig;
import io.edgebid.api.Outcome;
import io.edgebid.api.PlacementAnswer;
import io.edgebid.api.TaskState;
import io.edgebid.api.TaskStatus;
import io.edgebid.api.TaskSubmission;
import io.edgebid.api.json.Json;
import io.edgebid.cli.InstalledCity.Host;
import io.edgebid.cli.site.SiteOptions;
import io.edgebid.client.ClientTransport;
import io.edgebid.client.SiteClient;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Follows docs/operations.md on real processes from the archive. It is one test, since each start costs seconds. */
@Tag("slow")
class InstalledCityIT {
    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path root;

    @AutoClose
    private final ClientTransport transport = new ClientTransport(1);

    @AutoClose
    private InstalledCity city;

    private final List<String> taskIds = new ArrayList<>();

    @Test
    void keepsEveryTaskThroughEveryChange() throws Exception {
        installCity();
        Map<String, Long> expectedFencingTokens = readFencingTokens();
        rejectInvalidFiles();
        addMachineAndSite();
        rotateAllSecrets();
        assertThat(readFencingTokens()).as("no task has restarted").containsAllEntriesOf(expectedFencingTokens);

        replaceRunningMachine();
        removeMachineAndSite();
        restartMachinesInTurn();
        assertThat(readFencingTokens()).containsOnlyKeys(taskIds);
    }

    private void installCity() throws Exception {
        city = new InstalledCity(root, Path.of(System.getProperty("archive")));
        Path logFile = root.resolve("example.log");
        Process example =
                city.startLauncher(logFile, "city", "init", "opt/examples/inventory.yaml", "--dir", "example");
        startHosts(city.addHost("a", 0), city.addHost("a", 1), city.addHost("a", 2));
        assertThat(example.waitFor()).as(Files.readString(logFile)).isZero();
        for (int machine = 0; machine < 3; machine++) {
            submitTask(machine);
        }
    }

    private void rejectInvalidFiles() throws Exception {
        Files.writeString(getHost(0).directory.resolve("directory.json"), "{\"version\": 2}");

        waitUntil("the file is refused", () -> getHost(0).readLog().contains("kept the previous configuration"));
        assertThat(city.runCityCommand(1, "status")).contains("rejected", "directory.json, line 1: version must be 1");
        submitTask(0);
    }

    private void addMachineAndSite() throws Exception {
        getHost(1).slotCount = 6;
        startHosts(city.addHost("a", 3), city.addHost("b", 0));

        assertThat(createClient().getSite().join().capacity().acceleratorSlots())
                .isEqualTo(21);
        String taskId = submitTask(3);
        waitUntil(
                "the new site is measured and hosts a task",
                () -> "b".equals(createClient().offloadTask(taskId).join().site()));
    }

    private void rotateAllSecrets() throws Exception {
        SiteClient oldClient = createClient();
        String oldAuthority = Files.readString(getHost(0).directory.resolve("authority.pem"));
        for (String stage : List.of("prepare", "activate", "finish")) {
            assertThat(oldClient.getSite().join().failureTolerance()).isEqualTo(1);
            city.runCityCommand(0, "rotate authority " + stage);
            city.runCityCommand(0, "rotate tokens --force " + stage);
            if (stage.equals("prepare")) {
                assertThat(city.runCityCommand(1, "rotate authority activate")).contains("a.0, a.1, a.2, a.3, b.0");
            } else {
                city.runCityCommand(0, "rotate certificates --force " + stage);
            }
            city.copyFiles();
            city.waitUntilCurrent();
        }
        assertThat(getHost(0).directory.resolve("authority.pem")).content().doesNotContain(oldAuthority);
        assertThatThrownBy(() -> oldClient.getSite().join()).hasMessageContaining("token");
        submitTask(1);
    }

    private void replaceRunningMachine() throws Exception {
        Host oldHost = getHost(3);
        int logLength = getHost(0).readLog().length();
        Host newHost = city.addHost("a", 3);
        city.applyInventory("--replace a.3");
        city.copyFiles();

        waitUntil(
                "the old machine is refused",
                () -> getHost(0).readLog().indexOf("its certificate is revoked", logLength) >= 0);
        oldHost.stopNode();
        // The hosts share a file system, but the new one must start with an empty disk.
        Files.move(root.resolve("data/a.3"), root.resolve("data/old"));
        newHost.startNode();
        city.waitUntilCurrent();
        submitTask(3);
    }

    private void removeMachineAndSite() throws Exception {
        city.sites.get("b").get(0).stopNode();
        city.sites.get("a").remove(2).stopNode();
        waitUntil(
                "a standby has replaced the voter",
                () -> createClient().getSite().join().voters().equals(List.of(0, 1, 3)));
        waitUntil(
                "the site has been silent for long enough",
                () -> createClient()
                        .removeSite("b")
                        .handle((site, _) -> site != null)
                        .join());
        // Accepted without --force, since the earlier replacement is live.
        city.applyInventory("");
        city.runCommand(0, "site remove b --force --dir " + getClientDirectory());
        city.sites.remove("b");
        city.applyInventory("--force");
        startHosts();

        assertThat(createClient().getSite().join().machineCount()).isEqualTo(3);
    }

    private void restartMachinesInTurn() throws Exception {
        for (Host host : city.sites.get("a").values()) {
            host.stopNode();
            // It commits only if the previously restarted machine is a voter again.
            submitTask(null);
            host.startNode();
            city.waitUntilCurrent();
        }
    }

    private void startHosts(Host... hosts) throws IOException {
        city.applyInventory("");
        city.copyFiles();
        for (Host host : hosts) {
            host.startNode();
        }
        city.waitUntilCurrent();
    }

    private String submitTask(Integer machine) throws IOException {
        taskIds.add("task-" + taskIds.size());
        Map<String, Object> fields = new HashMap<>(Map.of(
                "id",
                taskIds.getLast(),
                "kind",
                "camera",
                "model",
                "m",
                "accelerator_slots",
                1,
                "memory_mib",
                1,
                "uplink_mbps",
                1,
                "latency_limit_ms",
                1000,
                "duration_s",
                3600));
        fields.put("machine", machine);
        TaskSubmission task = Json.parse(Json.toBytes(fields), TaskSubmission.class, "task");
        PlacementAnswer answer = createClient().submitTask(task).join();
        assertThat(answer.outcome()).as("%s", answer).isEqualTo(Outcome.PLACED);
        return task.id();
    }

    /** Waits until every task runs. */
    private Map<String, Long> readFencingTokens() throws Exception {
        SiteClient client = createClient();
        List<TaskStatus> runningTasks = waitForValue(
                "all tasks run",
                () -> client.listTasks().join(),
                tasks -> tasks.stream()
                        .allMatch(task -> task.state() == TaskState.RUNNING && city.sites.containsKey(task.site())));
        return runningTasks.stream().collect(Collectors.toMap(TaskStatus::id, TaskStatus::fencingToken));
    }

    private SiteClient createClient() throws IOException {
        return new SiteClient(
                transport,
                SiteOptions.readSites(ClientConfig.read(getClientDirectory())).getFirst());
    }

    private Path getClientDirectory() {
        return city.getDirectory().resolve("clients/operator");
    }

    private Host getHost(int index) {
        return city.sites.get("a").get(index);
    }
}
