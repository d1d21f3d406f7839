package io.edgebid.cli;

import static io.edgebid.cli.CommandProcesses.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.edgebid.api.EventFilter;
import io.edgebid.api.EventType;
import io.edgebid.api.TaskEvent;
import io.edgebid.api.TaskStatus;
import io.edgebid.client.ClientTransport;
import io.edgebid.client.SiteClient;
import io.edgebid.lab.cluster.ClusterManifest;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Follows a task through the death of its machine, which also leads its site, on real processes. */
class EventCommandsTest {
    private static final String TASK_OPTIONS =
            " --kind camera --model m --accelerator-slots 1 --uplink-mbps 1 --latency-limit-ms 50 --duration-s 3600";

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path directory;

    @AfterEach
    void stopNodes() throws Exception {
        new CommandProcesses(directory).killNodeProcesses();
    }

    @Test
    @Tag("slow")
    void streamHistoryAndRefusalsSurviveTheLeader() throws Exception {
        Files.writeString(directory.resolve("city.json"), """
                {"sites": [{"id": "a", "uplink_mbps": 100,
                            "machines": [{"count": 3, "accelerator_slots": 1, "memory_mib": 100}]}], "links": []}
                """);
        new CommandProcesses(directory).runCommand(0, "cluster up --city city.json --dir city");
        ClusterManifest manifest = ClusterManifest.read(directory.resolve("city"));
        List<TaskEvent> lines = new CopyOnWriteArrayList<>();
        try (ClientTransport transport = new ClientTransport(1)) {
            SiteClient client =
                    new SiteClient(transport, manifest.listSiteAccess().getFirst());
            var _ = client.followEvents("0", new EventFilter("gate", List.of()), lines::add);
            int leader = client.getSite().join().leader();
            runCommand(0, "submit gate --memory-mib 1 --machine " + leader + TASK_OPTIONS);
            runCommand(3, "submit large --memory-mib 101" + TASK_OPTIONS);

            ProcessHandle.of(manifest.nodes().get(leader).pid()).orElseThrow().destroyForcibly();
            waitUntil(
                    "the task is ready on another machine",
                    () -> lines.stream().anyMatch(line -> line.type() == EventType.READY && line.machine() != leader));

            List<TaskEvent> events = lines.stream()
                    .filter(line -> line.type() != EventType.HEARTBEAT)
                    .toList();
            TaskStatus task = client.getTask("gate").join();
            assertThat(task.machine()).isNotEqualTo(leader);
            assertThat(events).isEqualTo(client.getTaskHistory("gate").join().events());
            assertThat(events.getLast())
                    .extracting(TaskEvent::machine, TaskEvent::fencingToken)
                    .containsExactly(task.machine(), task.fencingToken());
            assertThat(runCommand(
                            0,
                            "events --until-idle --type started --after "
                                    + events.get(1).cursor()))
                    .hasLineCount(1)
                    .contains(
                            "started task=gate site=a machine=" + task.machine(),
                            events.get(events.size() - 2).cursor());
            assertThat(runCommand(0, "history gate"))
                    .hasLineCount(events.size())
                    .contains("placed task=gate cause=submission");
        }
        assertThat(runCommand(0, "refusals --since 10m")).contains("refused task=large");
        assertThat(runCommand(0, "refusals --until 10m --json").strip()).isEqualTo("{\"refusals\":[]}");
        assertThat(runCommand(2, "history unknown")).contains("not the origin");
        assertThat(runCommand(2, "events --after now")).contains("after must be");
    }

    private String runCommand(int expectedExitCode, String commandLine) {
        return new CommandProcesses(directory).runSiteCommand(expectedExitCode, "a", commandLine);
    }
}
