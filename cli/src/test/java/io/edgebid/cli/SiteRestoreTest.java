package io.edgebid.cli;

import static io.edgebid.cli.CommandProcesses.runInProcess;
import static io.edgebid.cli.CommandProcesses.waitForValue;
import static io.edgebid.cli.CommandProcesses.waitUntil;
import static java.nio.file.attribute.PosixFilePermission.OWNER_READ;
import static java.nio.file.attribute.PosixFilePermission.OWNER_WRITE;
import static org.assertj.core.api.Assertions.assertThat;

import io.edgebid.api.PlacementAnswer;
import io.edgebid.api.TaskState;
import io.edgebid.api.TaskStatus;
import io.edgebid.api.TaskSubmission;
import io.edgebid.api.json.Json;
import io.edgebid.client.ClientTransport;
import io.edgebid.client.SiteClient;
import io.edgebid.core.model.GroupEpochs;
import io.edgebid.install.FileTrees;
import io.edgebid.node.config.TokenFile.Role;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Backs up and restores site a on real processes, while site b keeps running. */
@Tag("slow")
class SiteRestoreTest {
    private static final List<String> MACHINES = List.of("a.0", "a.1", "a.2");
    private static final String TASK_ID = "camera";

    @TempDir
    Path directory;

    @AutoClose
    private final ClientTransport transport = new ClientTransport(1);

    @AutoClose
    private RunningCity city;

    private final List<Process> nodes = new ArrayList<>();
    private final List<Long> fencingTokens = new ArrayList<>();
    private SiteClient client;

    @Test
    void fencingTokensRiseThroughEveryRestoreOfOneBackup() throws Exception {
        city = new RunningCity(directory, 3, "127.0.0.1");
        client = new SiteClient(transport, city.files.getAccess("a", Role.OPERATOR));
        city.startNode(3);
        startSite();
        submitTask();
        stopSite();
        Files.createDirectory(directory.resolve("backup"));
        copyMachines("data", "backup", MACHINES);
        long minEpoch = GroupEpochs.countTicks(System.currentTimeMillis()) / 2 + 1;
        startSite();
        long restartToken = recordFencingToken();
        assertThat(restartToken / 10_000)
                .as("the epoch of a restart, which is half that of a restore")
                .isBetween(minEpoch, GroupEpochs.countTicks(System.currentTimeMillis()) / 2 + 1);
        assertThat(restartToken % 10_000).isOne();
        for (int node = 0; node < MACHINES.size(); node++) {
            assertThat(city.getConfigFile(node).resolveSibling("command.log"))
                    .content()
                    .as("a restart is no restore")
                    .doesNotContain("is a copy", "may lack");
        }
        moveTask();

        stopSite();
        deleteData();
        copyMachines("backup", "data", MACHINES);
        startSite();
        moveTask();

        // A rollback of a whole disk, which the node cannot recognize as a copy.
        stopSite();
        deleteData();
        copyMachines("backup", "data", List.of("a.1"));
        Files.delete(directory.resolve("data/a.1/raft/stamp-ctime"));
        runSiteCommand(0, 1, "restore --in-place --accept-loss rollback");
        startSite();
        moveTask();

        assertThat(fencingTokens).isSorted().allMatch(token -> token < 1L << 53);
    }

    @Test
    void siteThatHasLostEveryVoterRefusesToRecoverAndContinuesFromABackup() throws Exception {
        city = new RunningCity(directory, 4, "127.0.0.1");
        client = new SiteClient(transport, city.files.getAccess("a", Role.OPERATOR));
        city.startNode(4);
        Process standby = city.startNode(3);
        startSite();
        submitTask();
        long firstToken = recordFencingToken();
        waitUntil(
                "the task has a checkpoint",
                () -> Files.size(directory.resolve("data/a.1/raft/states"))
                                + Files.size(directory.resolve("data/a.2/raft/states"))
                        > 0);
        Path archive = directory.resolve("a.zip");
        assertThat(runSiteCommand(2, 3, "backup " + archive)).contains("has no log", "machines [0, 1, 2]");
        assertThat(runSiteCommand(0, client.getSite().join().leader(), "backup " + archive))
                .contains("site a as of");
        assertThat(Files.getPosixFilePermissions(archive)).containsOnly(OWNER_READ, OWNER_WRITE);
        stopSite();
        deleteData();

        String recovery = "site recover --force --site a --dir " + city.files.root() + "/clients/operator";
        assertThat(runInProcess(2, recovery.split(" "))).contains("All of its tasks", "--accept-loss all_tasks");
        assertThat(runSiteCommand(2, 3, "restore --accept-loss rollback " + archive))
                .contains("machines [3] of site a are running");
        standby.destroyForcibly().onExit().join();
        assertThat(runSiteCommand(2, 3, "restore " + archive)).contains("--accept-loss rollback");
        assertThat(directory.resolve("data/a.3/restored")).doesNotExist();
        assertDamagedArchivesAreRefused(archive);
        runSiteCommand(0, 3, "restore --accept-loss rollback " + archive);
        city.startNode(3);
        startSite();

        assertThat(recordFencingToken()).isGreaterThan(firstToken);
        assertThat(Files.size(archive)).isGreaterThan(3_000_000);
        assertThat(runInProcess(
                        0, ("history camera --site a --dir " + city.files.root() + "/clients/operator").split(" ")))
                .doesNotContain("checkpoint");
        moveTask();
    }

    private void assertDamagedArchivesAreRefused(Path archive) throws IOException {
        byte[] content = Files.readAllBytes(archive);
        byte[] flipped = content.clone();
        // In the compressed data of the first entry.
        flipped[50] ^= 1;
        for (byte[] damaged : List.of(new byte[0], Arrays.copyOf(content, content.length / 2), flipped)) {
            Path file = Files.write(directory.resolve("damaged.zip"), damaged);
            assertThat(runSiteCommand(2, 3, "restore --accept-loss rollback " + file))
                    .contains("damaged.zip");
        }
    }

    private String runSiteCommand(int expectedExitCode, int node, String arguments) {
        return runInProcess(
                expectedExitCode, ("site " + arguments + " --config " + city.getConfigFile(node)).split(" "));
    }

    private void submitTask() {
        String task = """
                {"id": "%s", "kind": "camera", "model": "m", "accelerator_slots": 1, "memory_mib": 1, "uplink_mbps": 1,
                 "latency_limit_ms": 1000, "duration_s": 3600,
                 "parameters": "state_bytes=3000000 changed_bytes_per_s=1000000 context_tokens=0"}""".formatted(TASK_ID);
        PlacementAnswer answer = client.submitTask(
                        Json.parse(task.getBytes(StandardCharsets.UTF_8), TaskSubmission.class, "task"))
                .join();
        assertThat(answer.site()).isEqualTo("a");
    }

    /** Site b accepts the task only under a lease generation above all that it has seen. */
    private void moveTask() throws Exception {
        TaskStatus task = recordReadyTask(_ -> true);
        for (String site : task.site().equals("a") ? List.of("b", "a", "b") : List.of("a", "b", "a", "b")) {
            long sourceToken = task.fencingToken();
            waitUntil(
                    "site " + site + " has won the task",
                    () -> site.equals(client.offloadTask(TASK_ID).join().site()));
            // An offload is answered while its source is still ready.
            task = recordReadyTask(site::equals);
            assertThat(task.fencingToken()).isGreaterThan(sourceToken);
        }
    }

    private long recordFencingToken() throws Exception {
        return recordReadyTask(_ -> true).fencingToken();
    }

    private TaskStatus recordReadyTask(Predicate<String> isExpectedSite) throws Exception {
        TaskStatus task = waitForValue(
                "the task is ready at the expected site",
                () -> client.getTask(TASK_ID).join(),
                status -> status.state() == TaskState.RUNNING && status.ready() && isExpectedSite.test(status.site()));
        fencingTokens.add(task.fencingToken());
        return task;
    }

    private void startSite() throws IOException {
        for (int node = 0; node < MACHINES.size(); node++) {
            nodes.add(city.startNode(node));
        }
        city.runCityCommand(0, "status --wait 120");
    }

    private void stopSite() {
        nodes.forEach(node -> node.destroyForcibly().onExit().join());
        nodes.clear();
    }

    private void deleteData() throws IOException {
        for (String machine : MACHINES) {
            FileTrees.deleteTree(directory.resolve("data", machine));
        }
    }

    private void copyMachines(String source, String target, List<String> machines) throws IOException {
        for (String machine : machines) {
            FileTrees.copyTree(directory.resolve(source, machine), directory.resolve(target, machine));
        }
    }
}
