package io.edgebid.cli;

import static io.edgebid.cli.CommandProcesses.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.edgebid.api.ApiException;
import io.edgebid.api.SiteStatus;
import io.edgebid.api.TaskState;
import io.edgebid.api.json.JsonFiles;
import io.edgebid.cli.CounterConsumer.Result;
import io.edgebid.client.ClientTransport;
import io.edgebid.client.SiteClient;
import io.edgebid.core.model.SitePolicy;
import io.edgebid.lab.cluster.ClusterDirectory;
import io.edgebid.lab.cluster.ClusterManifest;
import io.edgebid.lab.emulation.EmulationFiles;
import io.edgebid.lab.emulation.LinkFaults;
import io.edgebid.lab.scenario.City;
import io.edgebid.lab.scenario.City.CityLink;
import io.edgebid.lab.scenario.City.CitySite;
import io.edgebid.lab.scenario.City.MachineGroup;
import io.edgebid.testing.Prerequisites;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** What a consumer gets from the tasks of examples/counter while their origin is in trouble, on real nodes. */
@EnabledOnOs(OS.LINUX)
@Tag("slow")
class OutageTest {
    private static final String ORIGIN = "harbor";
    private static final String HOST = "market";
    /** The example counts at most ten frames a second, so this many take 60 s or more. */
    private static final int OUTAGE_FRAME_COUNT = 600;

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path directory;

    private final ClientTransport transport = new ClientTransport(1);
    private CommandProcesses commands;
    private CounterConsumer consumer;
    private ClusterManifest manifest;
    private SiteClient origin;

    @BeforeAll
    static void checkPrerequisites() {
        Prerequisites.requireUserNamespaces();
        Prerequisites.requireProgram("python3");
    }

    @BeforeEach
    void startConsumer() throws IOException {
        commands = new CommandProcesses(directory);
        consumer = new CounterConsumer(directory);
    }

    @AfterEach
    void stopCity() throws Exception {
        commands.killNodeProcesses();
        consumer.close();
        transport.close();
    }

    @Test
    void onlyAReturningTaskRestartsAtAnOriginThatIsCutOff() throws Exception {
        startCity(createSite(ORIGIN, 3), createSite(HOST, 3), createSite("witness", 1));
        submitTask("returning", "--host " + HOST + " --on-origin-unreachable return");
        submitTask("continuing", "--host " + HOST);
        waitForResults("returning", 20);
        long hostToken = listResults("returning").getLast().fencingToken();

        publishFaults(LinkFaults.NONE.withPartition(List.of(ORIGIN), null, false));
        long cutNanos = System.nanoTime();
        waitUntil(
                "the task has a result from its origin",
                () -> listResults("returning").getLast().fencingToken() > hostToken);
        Duration returnTime = Duration.ofNanos(System.nanoTime() - cutNanos);
        assertThat(returnTime).isLessThan(Duration.ofSeconds(7));
        assertThat(origin.getTask("returning").join().site()).isEqualTo(ORIGIN);

        waitForResults("continuing", OUTAGE_FRAME_COUNT);
        publishFaults(LinkFaults.NONE);
        waitUntil(
                "the host has freed the task",
                () -> new SiteClient(transport, manifest.getSiteAccess(HOST))
                                .getSite()
                                .join()
                                .committed()
                                .acceleratorSlots()
                        == 1);

        assertUninterrupted("continuing");
        assertThat(listResults("returning").stream().map(Result::fencingToken).distinct())
                .hasSize(2);
        assertThat(consumer.viewResults()).allMatch(Result::accepted);
    }

    @Test
    void aWitnessTakesOverTheTasksOfADeadOrigin() throws Exception {
        List<String> witnesses = List.of(HOST, "second", "third");
        startCity(
                createSite(ORIGIN, 1).withPolicy(SitePolicy.NONE.withFailoverWitnesses(witnesses)),
                createSite(HOST, 1),
                createSite("second", 1),
                createSite("third", 1));
        waitUntil(
                "the origin acts for its table",
                () -> origin.getTask("absent")
                        .handle((_, error) -> error instanceof ApiException e
                                && e.getProblem().status() == 404)
                        .join());
        submitTask("camera", "--on-origin-unreachable failover");
        waitForResults("camera", 20);
        long originToken = listResults("camera").getLast().fencingToken();

        manifest.nodes().stream()
                .filter(node -> node.site().equals(ORIGIN))
                .forEach(node -> ProcessHandle.of(node.pid()).orElseThrow().destroyForcibly());
        waitUntil(
                "the task has a result from another site",
                () -> listResults("camera").getLast().fencingToken() > originToken);

        // A further takeover is legal on a busy host, and costs a request its answer.
        String[] cancel = {
            "cancel",
            "camera",
            "--site",
            ORIGIN,
            "--dir",
            directory.resolve("city").toString()
        };
        waitUntil(
                "the command line has cancelled it",
                () -> Main.createCommandLine(cancel).execute(cancel) == 0);
        SiteClient client = origin.withFailoverWitnesses(
                ORIGIN,
                witnesses.stream()
                        .map(site -> new SiteClient(transport, manifest.getSiteAccess(site)))
                        .toList());
        waitUntil(
                "the task is cancelled",
                () -> client.getTask("camera")
                        .handle((status, error) -> error == null && status.state() == TaskState.CANCELLED)
                        .join());
        assertThat(consumer.viewResults())
                .allMatch(result -> result.accepted() && result.origin().equals(ORIGIN));
    }

    @Test
    void tasksOutliveTwoVoters() throws Exception {
        startCity(createSite(ORIGIN, 5));
        IntStream.range(0, 5).forEach(machine -> submitTask("camera-" + machine, "--machine " + machine));
        waitForResults("camera-4", 20);
        SiteStatus site = origin.getSite().join();
        List<Integer> killed = List.of(
                site.leader(),
                site.voters().stream()
                        .filter(voter -> voter != site.leader())
                        .findFirst()
                        .orElseThrow());
        List<String> survivingTasks = IntStream.range(0, 5)
                .filter(machine -> !killed.contains(machine))
                .mapToObj(machine -> "camera-" + machine)
                .toList();

        manifest.nodes().stream()
                .filter(node -> killed.contains(node.toNodeId().index()))
                .forEach(node -> ProcessHandle.of(node.pid()).orElseThrow().destroyForcibly());
        // Longer than a worker lease.
        waitForResults(survivingTasks.getFirst(), 50);
        for (int machine : killed) {
            waitForResults("camera-" + machine, 20);
        }

        for (String task : survivingTasks) {
            waitForResults(task, 1);
            assertUninterrupted(task);
        }
        assertThat(consumer.viewResults()).allMatch(Result::accepted);
    }

    private static CitySite createSite(String id, int machineCount) {
        return CitySite.of(id, null, 1000, List.of(new MachineGroup(machineCount, 2, 4096)));
    }

    private void startCity(CitySite... sites) throws Exception {
        List<CityLink> links = Stream.of(sites)
                .skip(1)
                .map(site -> new CityLink(ORIGIN, site.id(), 4, null))
                .toList();
        JsonFiles.write(directory.resolve("city.json"), new City(null, List.of(sites), links));
        commands.runCommand(
                0,
                "cluster up --city city.json --dir city --processes-per-site all --process-executor "
                        + CounterConsumer.EXAMPLE.resolve("executor.json"));
        manifest = ClusterManifest.read(directory.resolve("city"));
        origin = new SiteClient(transport, manifest.getSiteAccess(ORIGIN));
    }

    private void submitTask(String id, String options) {
        commands.runSiteCommand(
                0,
                ORIGIN,
                "submit %s --kind camera --model counter --accelerator-slots 1 --memory-mib 64 --uplink-mbps 1 "
                                .formatted(id)
                        + "--latency-limit-ms 1000 --duration-s 3600 --parameters %s %s"
                                .formatted(consumer.getUrl(), options));
    }

    private void publishFaults(LinkFaults faults) {
        EmulationFiles.publishFaults(new ClusterDirectory(directory.resolve("city")).getEmulationDirectory(), faults);
    }

    private List<Result> listResults(String task) {
        return consumer.viewResults().stream()
                .filter(result -> result.task().equals(task))
                .toList();
    }

    private void waitForResults(String task, int furtherCount) throws Exception {
        int expectedCount = listResults(task).size() + furtherCount;
        waitUntil(
                task + " has " + expectedCount + " results",
                () -> listResults(task).size() >= expectedCount);
    }

    /** Asserts that one execution has delivered every frame. */
    private void assertUninterrupted(String task) {
        List<Result> results = listResults(task);
        assertThat(results)
                .extracting(Result::fencingToken)
                .containsOnly(results.getFirst().fencingToken());
        assertThat(results)
                .extracting(Result::count)
                .containsExactlyInAnyOrderElementsOf(
                        LongStream.rangeClosed(1, results.size()).boxed().toList());
    }
}
