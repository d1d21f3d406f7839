package io.edgebid.lab.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.edgebid.core.negotiation.NegotiationPolicy;
import io.edgebid.lab.check.Checker;
import io.edgebid.lab.check.Execution;
import io.edgebid.lab.check.RunIndex;
import io.edgebid.lab.record.HistoryLine;
import io.edgebid.lab.replay.ReplayTiming;
import io.edgebid.lab.scenario.City;
import io.edgebid.lab.scenario.Scenario;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Each test offloads a task from site a to site b, 10 ms away, and finds what a key of the scenario costs. */
class ScenarioHardwareTest {
    private static final String CITY = """
            {"sites": [
              {"id": "a", "uplink_mbps": 1000, SITE_KEYS "machines": [
                {"count": 1, "accelerator_slots": 4, "memory_mib": 9000, "rack": "left"},
                {"count": 2, "accelerator_slots": 4, "memory_mib": 9000, "rack": "right"}]},
              {"id": "b", "uplink_mbps": 1000, "machines": [
                {"count": 3, "accelerator_slots": 4, "memory_mib": 9000, "prefill_tokens_per_s": 1000}]}],
             "links": [{"from": "a", "to": "b", "rtt_ms": 10}]}
            """;
    private static final String WORKLOAD = """
            {"op": "submit", "task": "t", "site": "a", "model": "m", "accelerator_slots": 1, "memory_mib": 100, \
            "uplink_mbps": 1, "latency_limit_ms": 150, "duration_s": 600, TASK_KEYS}
            {"at_ms": 1010, "op": "offload", "task": "t", "site": "a"}
            """;
    private static final String CAMERA = "\"kind\": \"camera\"";

    @TempDir
    Path directory;

    private RunIndex run;

    @Test
    void carriesAStateThroughTheUplink() throws IOException {
        simulateOffload(
                "\"bandwidth_mbps\": 8,", CAMERA + ", \"state_bytes\": 500000, \"changed_bytes_per_s\": 9000", "");

        List<Execution> executions = run.getTask("t").executions();
        assertThat(executions.getLast().state().restoredVersion())
                .isGreaterThan(5_000)
                .isEqualTo(executions.getFirst().state().finalVersion());
        assertThat((executions.getLast().startUs() - getOffload().scheduledUs()) / 1e3)
                .isGreaterThan(500);
    }

    @Test
    void prefillsAContextAtTheRateOfItsNewMachine() throws IOException {
        simulateOffload("", "\"kind\": \"chat\", \"context_tokens\": 6000", "");

        assertThat((run.getTask("t").executions().getLast().readyUs()
                                - getOffload().scheduledUs())
                        / 1e3)
                .isBetween(5_900.0, 9_000.0);
    }

    @Test
    void waitsForTheSyncsOfADeclaredDisk() throws IOException {
        assertThat(simulateOffload("", CAMERA, "")).isLessThan(50);
        assertThat(simulateOffload("\"disk\": {\"sync_p50_ms\": 50},", CAMERA, ""))
                .isGreaterThan(50);
    }

    @Test
    void waitsForASlowDiskOnlyWhileItIsSlow() throws IOException {
        String fault = """
                {"at_ms": 0, "op": "slow_disk", "site": "b", "machine": "all", "sync_ms": 50, "duration_ms": %d}""";

        assertThat(simulateOffload("", CAMERA, fault.formatted(2000))).isGreaterThan(50);
        assertThat(simulateOffload("", CAMERA, fault.formatted(500))).isLessThan(50);
    }

    @Test
    void waitsForASlowProcessorOnlyWhileItIsSlow() throws IOException {
        String fault = """
                {"at_ms": 0, "op": "slow_processor", "site": "a", "machine": "all", "fraction": 0.4, "duration_ms": %d}""";

        assertThat(simulateOffload("", CAMERA, fault.formatted(2000))).isGreaterThan(50);
        assertThat(simulateOffload("", CAMERA, fault.formatted(500))).isLessThan(50);
    }

    @Test
    void excusesAnUnknownAnswerIfARackHadMostVoters() throws IOException {
        simulateOffload("", CAMERA, """
                {"at_ms": 0, "op": "kill", "site": "a", "rack": "right"}
                {"at_ms": 6000, "op": "restart", "site": "a", "rack": "right"}""");

        assertThat(getOffload().answer().isDefinite()).isFalse();
        assertThat(run.getFaults().listQuorumOutages("a")).isNotEmpty();
    }

    /** Returns the offload's wait in milliseconds, after checking every promise. */
    private double simulateOffload(String siteKeys, String taskKeys, String faults) throws IOException {
        Files.writeString(directory.resolve("city.json"), CITY.replace("SITE_KEYS", siteKeys));
        Files.writeString(directory.resolve("workload.jsonl"), WORKLOAD.replace("TASK_KEYS", taskKeys) + faults);
        run = new RunIndex(SimulatedReplay.simulateScenario(
                Scenario.read(directory),
                new ReplayTiming(10, 60),
                new SimulationSettings(1, City.PROCESS_PER_MACHINE, NegotiationPolicy.DEFAULT),
                null));
        assertThat(Checker.findViolations(run)).isEmpty();
        return (getOffload().answer().answeredUs() - getOffload().scheduledUs()) / 1e3;
    }

    private HistoryLine getOffload() {
        return run.getTask("t").requests().getLast();
    }
}
