package io.edgebid.cli;

import static io.edgebid.cli.CommandProcesses.waitUntil;
import static io.edgebid.lab.scenario.MachineSelector.Role.ALL;
import static io.edgebid.lab.scenario.MachineSelector.Role.LEADER;
import static org.assertj.core.api.Assertions.assertThat;

import io.edgebid.api.Outcome;
import io.edgebid.api.PlacementAnswer;
import io.edgebid.api.TaskKind;
import io.edgebid.api.TaskState;
import io.edgebid.api.TaskStatus;
import io.edgebid.client.ClientTransport;
import io.edgebid.client.SiteClient;
import io.edgebid.lab.cluster.ClusterManifest;
import io.edgebid.lab.record.HistoryLine;
import io.edgebid.lab.record.RunDirectory;
import io.edgebid.lab.record.RunRecord;
import io.edgebid.lab.recorder.ExecutionLine;
import io.edgebid.lab.scenario.City;
import io.edgebid.lab.scenario.MachineSelector;
import io.edgebid.lab.scenario.Scenario;
import io.edgebid.lab.scenario.WorkloadEvent;
import io.edgebid.lab.usage.Counter;
import io.edgebid.lab.usage.RunUsage;
import io.edgebid.lab.usage.Usage;
import io.edgebid.testing.Prerequisites;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Runs the commands on small cities of real processes. */
class RealCityTest {
    private static final int TASKS_PER_SITE = 12;

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path directory;

    private CommandProcesses commands;

    @BeforeEach
    void createCommands() {
        commands = new CommandProcesses(directory);
    }

    @AfterEach
    void checkThatNoNodeRemains() throws IOException {
        List<ProcessHandle> remaining = commands.listNodeProcesses();
        remaining.forEach(ProcessHandle::destroyForcibly);
        assertThat(remaining).isEmpty();
    }

    @Test
    @Tag("slow")
    void demoPlacesABurstWithNoViolation() throws Exception {
        assertThat(commands.runCommand(0, "demo --exit --output run"))
                .containsPattern("Service gap +p50")
                .containsPattern("Time to ready +p50");

        commands.runCommand(0, "check run");
        assertThat(listOffloadAnswers())
                .allMatch(HistoryLine.Answer::isDefinite)
                .anyMatch(HistoryLine.Answer::isPlaced);
    }

    @Test
    @Tag("slow")
    void chatDemoStreamsAWholeReplyThroughAShed() throws Exception {
        Prerequisites.requireUserNamespaces();

        assertThat(commands.runCommand(0, "demo --chat 127.0.0.1:0 --exit --output run"))
                .containsPattern("\\d \\[moved to market] \\d")
                .contains("No token was lost or repeated.");
    }

    @Test
    void chatDemoRejectsAPortInUseBeforeItStartsNodes() throws Exception {
        try (ServerSocket listener = new ServerSocket(0, 1, InetAddress.ofLiteral("127.0.0.1"))) {
            String address = "127.0.0.1:" + listener.getLocalPort();
            assertThat(commands.runCommand(1, "demo --chat " + address + " --exit --output run"))
                    .contains("cannot listen at " + address);
        }

        assertThat(directory.resolve("run")).doesNotExist();
    }

    @Test
    void survivesALeaderKilledMidBurstAndRestartsADeadMachinesTasks() throws Exception {
        List<WorkloadEvent> events = createBurst();
        events.add(new WorkloadEvent.Kill(500.0, "a", LEADER));
        events.add(new WorkloadEvent.Restart(3_500.0, "a", LEADER, WorkloadEvent.DiskState.INTACT));
        events.add(new WorkloadEvent.Kill(3_500.0, "b", new MachineSelector.Index(0)));
        writeScenario(List.of("a", "b", "c"), events);

        commands.runCommand(0, "bench scenario --output run");

        assertThat(listOffloadAnswers()).hasSize(TASKS_PER_SITE).allMatch(HistoryLine.Answer::isDefinite);
        assertThat(listOffloadAnswers().getLast().isPlaced()).isTrue();
        assertThat(readRecord().executionLogs()).as("process lifetimes").hasSize(9 + 1);
        assertThat(readRecord().executionLogs().stream().flatMap(List::stream))
                .as("a restart of the first task of the killed machine")
                .anyMatch(line ->
                        line.event() == ExecutionLine.Event.START && line.task().equals("b0") && line.machine() != 0);
    }

    @Test
    @Tag("slow")
    void restartsAWholeSiteWithItsDataAndStopsNodesThatTheUserRestarted() throws Exception {
        writeScenario(List.of("a"), List.of());
        String startCommand = "cluster up --city scenario/city.json --dir city";
        try (ClientTransport transport = new ClientTransport(1)) {
            commands.runCommand(0, startCommand);
            assertThat(commands.runCommand(2, startCommand)).contains("in use by 3 running nodes");
            PlacementAnswer placement = createClient(transport)
                    .submitTask(createPreload("a", 0).toSubmission())
                    .join();
            assertThat(placement.outcome()).isEqualTo(Outcome.PLACED);

            ClusterManifest.Node node =
                    ClusterManifest.read(directory.resolve("city")).nodes().getLast();
            ProcessHandle.of(node.pid()).orElseThrow().destroyForcibly();
            waitUntil("the node exits", () -> commands.listNodeProcesses().size() == 2);
            new ProcessBuilder(node.command()).start();
            assertThat(commands.runCommand(0, "cluster down --dir city")).contains("Stopped 3 nodes");
            assertThat(commands.listNodeProcesses()).isEmpty();

            commands.runCommand(0, startCommand);
            SiteClient client = createClient(transport);
            waitUntil("the task runs under a new fencing token", () -> {
                TaskStatus status = client.getTask("a0").join();
                return status.state() == TaskState.RUNNING && status.fencingToken() > placement.fencingToken();
            });
            commands.runCommand(0, "cluster down --dir city");
        }
    }

    /** Sends SIGTERM, which runs the same shutdown hook as Ctrl-C: a background build inherits an ignored SIGINT. */
    @Test
    @EnabledOnOs(OS.LINUX)
    @Tag("slow")
    void stopsPausedNodesWhenInterrupted() throws Exception {
        writeScenario(List.of("a"), List.of(new WorkloadEvent.Pause(0.0, "a", ALL), new WorkloadEvent.Heal(600_000.0)));
        Process bench = commands.startCommand("bench scenario --output run");
        try {
            waitUntil("the nodes start", () -> commands.listNodeProcesses().size() == 3);
            Path statusFile =
                    Path.of("/proc/" + commands.listNodeProcesses().getFirst().pid() + "/status");
            waitUntil("a node is paused", () -> Files.readString(statusFile).contains("(stopped)"));
        } finally {
            bench.destroy();
        }

        assertThat(bench.waitFor()).isNotZero();
        assertThat(commands.listNodeProcesses()).isEmpty();
    }

    @Test
    void reportsTheErrorOfANodeThatCannotStart() throws Exception {
        writeScenario(List.of("a"), List.of());

        assertThat(commands.runCommand(1, "cluster up --city scenario/city.json --dir city --jvm-option=-XX:+Missing"))
                .contains("exited with code 1", "Unrecognized VM option 'Missing'");
    }

    /** Returns the first of {@code portCount} consecutive ports that no other service of this machine uses. */
    private static int findFreePorts(int minPort, int portCount, String host) {
        int firstPort = minPort;
        for (int port = minPort; port < firstPort + portCount; port++) {
            try {
                new ServerSocket(port, 1, InetAddress.ofLiteral(host)).close();
            } catch (IOException _) {
                firstPort = port + 1;
            }
        }
        return firstPort;
    }

    @Test
    @EnabledOnOs(OS.LINUX)
    @Tag("slow")
    void checksARunOnSeveralHostsWithADeclaredFault() throws Exception {
        List<WorkloadEvent> events = createBurst();
        events.add(new WorkloadEvent.SetLink(0.0, "a", "b", 12, null));
        writeScenario(List.of("a", "b"), events);
        List<String> hosts = List.of("127.0.0.2", "127.0.0.3", "127.0.0.4");
        // Below the launcher's range, and different for builds that run at the same time.
        int firstPort = findFreePorts(2_000 + (int) (ProcessHandle.current().pid() % 1_000) * 4, 4, hosts.getFirst());
        commands.runCommand(
                0,
                "cluster init --city scenario/city.json --dir city --first-port " + firstPort + " --hosts "
                        + String.join(",", hosts));
        for (String host : hosts) {
            commands.runCommand(0, "cluster start --dir city/hosts/" + host);
        }

        Process bench = commands.startCommand("bench scenario --output run --cluster city");
        Path failingHost = directory.resolve("city/hosts/127.0.0.2");
        waitUntil(
                "the link changes",
                () -> !bench.isAlive()
                        || Files.readString(failingHost.resolve("emulation/faults.json"))
                                .contains("12"));
        Thread.sleep(500);
        long scheduledUs = System.currentTimeMillis() * 1_000;
        ClusterManifest.read(failingHost)
                .nodes()
                .forEach(node -> ProcessHandle.of(node.pid()).orElseThrow().destroyForcibly());
        Files.writeString(directory.resolve("faults.jsonl"), """
                {"op": "kill", "hosts": ["127.0.0.2"], "scheduled_us": %d, "applied_us": %d}
                """.formatted(
                        scheduledUs, System.currentTimeMillis() * 1_000 + 1_000));
        assertThat(bench.waitFor()).isZero();
        for (String host : hosts) {
            commands.runCommand(0, "cluster down --dir city/hosts/" + host);
        }
        String records =
                hosts.stream().map(host -> " city/hosts/" + host + "/record").collect(Collectors.joining());
        commands.runCommand(0, "assemble run --faults faults.jsonl" + records);

        assertThat(readRecord().metadata().clockErrorUs()).isPositive();
        Usage usage = RunUsage.read(directory.resolve("run")).measureUsage(0, Long.MAX_VALUE);
        assertThat(List.of(
                        Counter.LEADER_US,
                        Counter.LOOP_RUNNING_NS,
                        Counter.SEND_NS,
                        Counter.WAN_SENT_BYTES,
                        Counter.LAN_SENT_BYTES,
                        Counter.SYNC_NS,
                        Counter.DISK_WRITTEN_BYTES,
                        Counter.HOST_BUSY_TICKS))
                .allMatch(counter -> usage.get(counter) > 0);
        assertThat(directory.resolve("run/profile.md")).content().contains("Hosts: 3,", "| Top origin's leader | 1 |");
        assertThat(readRecord().history())
                .filteredOn(line -> line.event() instanceof WorkloadEvent.Kill)
                .hasSize(2);
        assertThat(listOffloadAnswers().getLast().isPlaced()).isTrue();
    }

    @Test
    @EnabledOnOs(OS.LINUX)
    @Tag("slow")
    void appliesFaultsAndChecksARunWithOneCommandPerHost() throws Exception {
        List<WorkloadEvent> events = createBurst();
        events.add(new WorkloadEvent.Kill(500.0, "b", new MachineSelector.Index(2)));
        events.add(new WorkloadEvent.SetLink(600.0, "a", "b", 12, null));
        events.add(new WorkloadEvent.Restart(1000.0, "b", new MachineSelector.Index(2), WorkloadEvent.DiskState.STALE));
        writeScenario(List.of("a", "b"), events);
        List<String> hosts = List.of("127.0.0.5", "127.0.0.6", "127.0.0.7");
        int firstPort = findFreePorts(2_000 + (int) (ProcessHandle.current().pid() % 1_000) * 5, 5, hosts.getFirst());
        commands.runCommand(
                0,
                "cluster init --city scenario/city.json --dir city --first-port " + firstPort + " --hosts "
                        + String.join(",", hosts));
        List<Process> supervisors = new ArrayList<>();
        try {
            for (String host : hosts) {
                supervisors.add(
                        commands.createBuilder("cluster supervise --dir city/hosts/" + host + " --work-dir " + host)
                                .redirectOutput(directory.resolve(host + ".log").toFile())
                                .start());
            }

            assertThat(commands.runCommand(0, "bench scenario --output run --cluster city --supervised"))
                    .contains("Hosts: 3,");

            for (Process supervisor : supervisors) {
                assertThat(supervisor.waitFor()).isZero();
            }
        } finally {
            supervisors.forEach(Process::destroy);
        }
        assertThat(commands.listNodeProcesses()).isEmpty();
        assertThat(readRecord().executionLogs()).as("process lifetimes").hasSize(6 + 1);
        assertThat(listOffloadAnswers().getLast().isPlaced()).isTrue();
        assertThat(directory.resolve("run/hosts/127.0.0.5/nodes/a.0/node.log")).isNotEmptyFile();
        assertThat(commands.runCommand(2, "cluster supervise --dir 127.0.0.5 --work-dir again"))
                .contains("have run");
        assertThat(commands.runCommand(2, "cluster supervise --dir city/hosts/127.0.0.5 --work-dir 127.0.0.5"))
                .contains("must be a new or empty directory");
    }

    private static List<WorkloadEvent> createBurst() {
        return IntStream.range(0, TASKS_PER_SITE)
                .mapToObj(index -> new WorkloadEvent.Offload(245.0 * index, "a" + index, "a"))
                .collect(Collectors.toCollection(ArrayList::new));
    }

    private static WorkloadEvent.Submit createPreload(String site, int index) {
        return new WorkloadEvent.Submit(
                null,
                site + index,
                site,
                TaskKind.CAMERA,
                "model",
                1,
                512,
                2,
                1_000,
                3_600,
                null,
                null,
                null,
                null,
                null);
    }

    private void writeScenario(List<String> siteIds, List<WorkloadEvent> timedEvents) {
        List<City.CitySite> sites = siteIds.stream()
                .map(id -> City.CitySite.of(id, id, 1_000, List.of(new City.MachineGroup(6, 8, 65_536))))
                .toList();
        List<City.CityLink> links = siteIds.stream()
                .skip(1)
                .map(id -> new City.CityLink("a", id, 10, 1.0))
                .toList();
        List<WorkloadEvent> events = new ArrayList<>();
        siteIds.forEach(
                site -> IntStream.range(0, TASKS_PER_SITE).forEach(index -> events.add(createPreload(site, index))));
        events.addAll(timedEvents);
        Scenario.of(new City(null, sites, links), events).write(directory.resolve("scenario"), false);
    }

    private SiteClient createClient(ClientTransport transport) {
        ClusterManifest manifest = ClusterManifest.read(directory.resolve("city"));
        return new SiteClient(transport, manifest.getSiteAccess("a"));
    }

    private RunRecord readRecord() {
        return new RunDirectory(directory.resolve("run")).readRecord();
    }

    private List<HistoryLine.Answer> listOffloadAnswers() {
        return readRecord().history().stream()
                .filter(line -> line.event() instanceof WorkloadEvent.Offload)
                .map(HistoryLine::answer)
                .toList();
    }
}
