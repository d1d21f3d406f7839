package io.edgebid.lab.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.edgebid.api.json.InvalidInputException;
import io.edgebid.core.model.Machine;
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
            "allowed_districts": ["airport"]                    | allowed_districts must name districts of the city
            """)
    void rejectsImpossibleConstraint(String keys, String expectedMessage) {
        assertThatThrownBy(() -> readScenario(
                        CITY.replace("\"id\": \"b\"", "\"id\": \"b\", \"district\": \"harbor\""),
                        SUBMIT.formatted("x", 2).replace("}", ", " + keys + "}")))
                .hasMessageContaining("line 1: " + expectedMessage);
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
            "rtt_ms": 4 | "rtt_ms": -4 | links[0]: rtt_ms
            4}]         | 4}, {"from": "b", "to": "a", "rtt_ms": 1}] | links[1]: duplicate link
            """)
    void rejectsInvalidCity(String original, String replacement, String expectedMessage) {
        assertThatThrownBy(() -> readScenario(CITY.replace(original, replacement), ""))
                .hasMessageContainingAll("city.json", expectedMessage);
    }
}
