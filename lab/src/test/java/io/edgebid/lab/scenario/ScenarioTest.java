package io.edgebid.lab.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.edgebid.api.json.InvalidInputException;
import io.edgebid.core.model.Machine;
import io.edgebid.lab.emulation.DiskSpec;
import io.edgebid.lab.scenario.WorkloadEvent.DiskState;
import io.edgebid.lab.scenario.WorkloadEvent.Kill;
import io.edgebid.lab.scenario.WorkloadEvent.Restart;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ScenarioTest {
    private static final String CITY = """
            {"sites": [
              {"id": "a", "uplink_mbps": 100, "machines": [
                {"count": 1, "accelerator_slots": 1, "memory_mib": 10},
                {"count": 4, "accelerator_slots": 2, "memory_mib": 10}]},
              {"id": "b", "uplink_mbps": 9, "machines": [{"count": 3, "accelerator_slots": 2, "memory_mib": 10}]}],
             "links": [{"from": "a", "to": "b", "rtt_ms": 4}]}
            """;
    private static final String SUBMIT = """
            {"op": "submit", "task": "%s", "site": "a", "kind": "chat", "model": "m", "accelerator_slots": %d, \
            "memory_mib": 1, "uplink_mbps": 1, "latency_limit_ms": 20, "duration_s": 60}
            """;

    @TempDir
    Path directory;

    private Scenario readScenario(String city, String workload) throws IOException {
        Files.writeString(directory.resolve("city.json"), city);
        Files.writeString(directory.resolve("workload.jsonl"), workload);
        return Scenario.read(directory);
    }

    @Test
    void pinsPreloadToFirstMachineThatFits() throws IOException {
        Scenario scenario =
                readScenario(CITY, SUBMIT.formatted("x", 2) + SUBMIT.formatted("y", 1) + SUBMIT.formatted("z", 1));
        assertThat(scenario.preload())
                .extracting(task -> task.toPinnedEvent().toSubmission().machine())
                .containsExactly(1, 0, 2);
    }

    @Test
    void sortsEventsAndIgnoresLetterCase() throws IOException {
        Scenario scenario = readScenario(CITY, """
                {"at_ms": 9, "op": "Restart", "site": "a", "machine": "LEADER", "disk": "Stale"}
                {"at_ms": 5, "op": "kill", "site": "a", "machine": 4.0}
                """);
        assertThat(scenario.timedEvents())
                .containsExactly(
                        new Kill(5.0, "a", new MachineSelector.Index(4)),
                        new Restart(9.0, "a", MachineSelector.Role.LEADER, DiskState.STALE));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            "location": {"site": "a", "machine": 0}             | preload task x does not fit at site a
            "location": {"site": "b", "machine": 3}             | machine of site b must be from 0 to 2
            "location": {"site": "b", "machine": 0}, "at_ms": 1 | location is for the preload only
            "allowed_districts": ["harbor"]                     | allowed_districts of preload task x exclude site a
            "state_bytes": -1                                   | state_bytes must be from 0 to 1073741824
            "changed_bytes_per_s": 5                            | changed_bytes_per_s needs state_bytes
            "context_tokens": 20000000                          | context_tokens must be from 0 to 10000000
            "allowed_districts": ["airport"]                    | allowed_districts must name districts of the city
            """)
    void rejectsImpossibleConstraint(String keys, String expectedMessage) {
        assertThatThrownBy(() -> readScenario(
                        CITY.replace("\"id\": \"b\"", "\"id\": \"b\", \"district\": \"harbor\""),
                        SUBMIT.formatted("x", 2).replace("}", ", " + keys + "}")))
                .hasMessageContaining("line 1: " + expectedMessage);
    }

    @Test
    void keepsStateAndHardwareWhenWrittenCompressed() throws IOException {
        Scenario scenario = readScenario(
                CITY.replace("\"count\": 4", "\"count\": 4, \"rack\": \"r\", \"prefill_tokens_per_s\": 900")
                        .replace("\"id\": \"a\"", """
                                "id": "a", "bandwidth_mbps": 40,
                                "disk": {"sync_p50_ms": 3.5, "sync_p99_ms": 10, "write_mib_s": 400}"""),
                SUBMIT.formatted("x", 1)
                                .replace(
                                        "}",
                                        ", \"state_bytes\": 900, \"changed_bytes_per_s\": 8, \"context_tokens\": 7}")
                        + """
                        {"at_ms": 5, "op": "kill", "site": "a", "rack": "r"}
                        {"at_ms": 6, "op": "slow_disk", "site": "a", "machine": "leader", "sync_ms": 9, "duration_ms": 70}
                        """);
        scenario.withCacheFraction(0.5).write(directory.resolve("copy"), /* compressed= */ true);
        Scenario copy = Scenario.read(directory.resolve("copy"));

        City.CitySite site = copy.city().getSite("a");
        assertThat(site.disk()).isEqualTo(new DiskSpec(3.5, 10.0, 400.0));
        assertThat(site.bandwidthMbps()).isEqualTo(40);
        assertThat(site.listRackMachines("R")).containsExactly(1, 2, 3, 4);
        assertThat(site.toSite(5).machines()).extracting(Machine::rack).containsExactly(null, "r", "r", "r", "r");
        assertThat(site.machines().getLast().prefillTokensPerS()).isEqualTo(900);
        assertThat(copy.preload().getFirst().toPinnedEvent().toSubmission().parameters())
                .isEqualTo("state_bytes=900 changed_bytes_per_s=8 context_tokens=7");
        assertThat(copy.timedEvents())
                .containsExactly(
                        new Kill(5.0, "a", null, "r"),
                        new WorkloadEvent.SlowDisk(6.0, "a", MachineSelector.Role.LEADER, 9, 70));
    }

    @Test
    void rejectsContextOfCamera() {
        String line = SUBMIT.formatted("x", 1).replace("\"chat\"", "\"camera\", \"context_tokens\": 5");

        assertThatThrownBy(() -> readScenario(CITY, line)).hasMessageContaining("context_tokens is for kind chat only");
    }

    @Test
    void rejectsEmptyWorkload() {
        assertThatThrownBy(() -> readScenario(CITY, "\n")).hasMessageEndingWith("workload.jsonl: has no events");
    }

    @Test
    void assignsMachinesToProcesses() throws IOException {
        City city = readScenario(CITY, SUBMIT.formatted("x", 1)).city();
        assertThat(city.toDirectory(3).getSite("a").machines())
                .extracting(Machine::node)
                .containsExactly(0, 1, 2, 0, 1);
        assertThat(city.toDirectory(City.PROCESS_PER_MACHINE).getSite("a").listNodes())
                .hasSize(5);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            {"at_ms": 1, "op": "offload", "task": "x", "site": "c"}     | unknown site "c"
            {"at_ms": 1, "op": "offload", "task": "x", "site": "b"}     | site must be a, the origin of task x
            {"at_ms": 1, "op": "cancel", "task": "y", "site": "a"}      | no earlier line submits task y
            {"op": "offload", "task": "x", "site": "a"}                 | at_ms: required key is missing
            {"at_ms": -1, "op": "heal"}                                 | at_ms must be from 0
            {"at_ms": 1, "op": "heal", "site": "a"}                     | site: unknown key
            {"at_ms": 1, "op": "reboot"}                                | op: must be one of [submit, offload,
            {"at_ms": 1}                                                | op: must be one of [submit, offload,
            {"at_ms": 1, "op": "shed", "site": "a", "task_count": 0}    | task_count must be from 1
            {"at_ms": 1, "op": "recall", "task": "y", "site": "a"}      | no earlier line submits task y
            {"at_ms": 1, "op": "drain", "site": "a", "machine": 5}      | machine of site a must be from 0 to 4
            {"at_ms": 1, "op": "undrain", "site": "c"}                  | unknown site "c"
            {"at_ms": 1, "op": "kill", "site": "a", "machine": 5}       | machine of site a must be from 0 to 4
            {"at_ms": 1, "op": "kill", "site": "a", "machine": "any"}   | machine: must be an index
            {"at_ms": 1, "op": "kill", "site": "a"}                     | exactly one of machine and rack is required
            {"at_ms": 1, "op": "pause", "site": "a", "machine": 1, "rack": "r"} | exactly one of machine and rack
            {"at_ms": 1, "op": "restart", "site": "a", "rack": "r"}     | site a has no rack "r"
            {"at_ms": 1, "op": "isolate", "site": "a", "rack": "r"}     | machine: required key is missing
            {"at_ms": 1, "op": "slow_disk", "site": "a", "machine": 1, "sync_ms": -1, "duration_ms": 9} | sync_ms must be
            {"at_ms": 1, "op": "slow_disk", "site": "a", "machine": 1, "sync_ms": 1, "duration_ms": 0} | duration_ms must
            {"at_ms": 1, "op": "slow_processor", "site": "a", "machine": 1, "fraction": 2, "duration_ms": 9} | fraction must
            {"at_ms": 1, "op": "partition", "sites": ["a"], "others": ["a"]} | sites must not be empty or overlap
            {"at_ms": 1, "op": "set_link", "from": "a", "to": "a", "rtt_ms": 1} | from and to must be different
            """)
    void namesLineOfInvalidEvent(String line, String expectedMessage) {
        assertThatThrownBy(() -> readScenario(CITY, SUBMIT.formatted("x", 1) + line))
                .isInstanceOf(InvalidInputException.class)
                .hasMessageContaining("workload.jsonl, line 2: " + expectedMessage);
    }

    @Test
    void rejectsTwoSpellingsOfOneDistrict() {
        String city = CITY.replace("\"id\": \"a\"", "\"id\": \"a\", \"district\": \"docks\"")
                .replace("\"id\": \"b\"", "\"id\": \"b\", \"district\": \"docks \"");

        assertThatThrownBy(() -> readScenario(city, "")).hasMessageContaining("line 5: sites[1].district");
    }

    @ParameterizedTest
    @CsvSource({
        "x, 1, duplicate task id x",
        "a/b, 1, task must not contain",
        "y, 3, preload task y does not fit",
        "y, -1, accelerator_slots must be"
    })
    void namesLineOfInvalidTask(String task, int slots, String expectedMessage) {
        assertThatThrownBy(() -> readScenario(CITY, SUBMIT.formatted("x", 1) + SUBMIT.formatted(task, slots)))
                .hasMessageContaining("line 2: " + expectedMessage);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            "id": "b"   | "id": "a"    | line 5: sites[1]: duplicate site id a
            "id": "b"   | "id": "../b" | line 5: sites[1]: id must have
            "to": "b"   | "to": "c"    | links[0]: unknown site "c"
            "count": 4  | "count": 0   | line 4: sites[0].machines[1]: count must be from 1
            "count": 4  | "count": 4, "rack": "" | sites[0].machines[1]: rack must have 1 to
            "count": 4  | "count": 4, "prefill_tokens_per_s": 0 | prefill_tokens_per_s must be from 1
            "id": "b"   | "id": "b", "bandwidth_mbps": 0 | sites[1]: bandwidth_mbps must be from 0.01
            "id": "b"   | "id": "b", "disk": {"sync_p50_ms": 5, "sync_p99_ms": 4} | sites[1].disk: sync_p99_ms must be from 5
            "id": "b"   | "id": "b", "disk": {"sync_p99_ms": 4} | sync_p99_ms needs sync_p50_ms
            "rtt_ms": 4 | "rtt_ms": -4 | links[0]: rtt_ms
            4}]         | 4}, {"from": "b", "to": "a", "rtt_ms": 1}] | links[1]: duplicate link
            """)
    void rejectsInvalidCity(String original, String replacement, String expectedMessage) {
        assertThatThrownBy(() -> readScenario(CITY.replace(original, replacement), ""))
                .hasMessageContainingAll("city.json", expectedMessage);
    }
}
