package io.edgebid.lab.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.edgebid.core.negotiation.NegotiationPolicy;
import io.edgebid.lab.check.Checker;
import io.edgebid.lab.check.RunIndex;
import io.edgebid.lab.replay.ReplayTiming;
import io.edgebid.lab.report.Report;
import io.edgebid.lab.report.Reporter;
import io.edgebid.lab.scenario.City;
import io.edgebid.lab.scenario.Scenario;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Forty states of 1 MiB leave a site through 20 Mbit/s, which takes 17 s. */
class SlowTransferTest {
    private static final int TASK_COUNT = 40;

    @TempDir
    Path directory;

    @ParameterizedTest
    @ValueSource(ints = {20, 1000})
    void offloadsWorkUntilTheirStateHasArrivedWhateverTheDeclaredUplink(int uplinkMbps) throws IOException {
        Report report = simulateCity(uplinkMbps, formatLines(TASK_COUNT, """
                {"at_ms": 0, "op": "offload", "task": "task-%d", "site": "a"}
                """));

        assertThat(report.placedCount()).isEqualTo(TASK_COUNT);
        assertThat(report.forcedCutoverCount()).isZero();
        assertThat(report.serviceGapMs().total().max()).isLessThan(200);
        assertThat(report.sourceReleaseMs().total().max()).isBetween(16_000.0, 25_000.0);
    }

    @ParameterizedTest
    @ValueSource(ints = {20, 40, 1000})
    void shedTakesOnlyTheStatesThatTheUplinkCarriesInTime(int uplinkMbps) throws IOException {
        Report report = simulateCity(uplinkMbps, """
                {"at_ms": 0, "op": "shed", "site": "a", "task_count": %d}
                """.formatted(TASK_COUNT));

        // The link carries 18 in the 7.8 s that a shed allows for, less what measures it.
        assertThat(report.refusalsByReason()).isEqualTo(Map.of("preparation_too_slow", 23L));
        assertThat(report.serviceGapMs().total().max()).isLessThan(200);
        assertThat(report.forcedCutoverCount()).isZero();
        assertThat(report.sourceReleaseMs().total().max()).isLessThan(10_000);
    }

    /** Its declared uplink predicts 8 ms, and it takes 17 s. */
    @Test
    @ExpectedToFail("its deadline allows for 1/64 of the declared uplink")
    void offloadWorksOnWhileItsStateTakesFarLongerThanAnyEstimate() throws IOException {
        Report report = simulateCity(1000, 0.5, 1, 900, """
                {"at_ms": 0, "op": "offload", "task": "task-0", "site": "a"}
                """);

        assertThat(report.forcedCutoverCount()).isZero();
        assertThat(report.serviceGapMs().total().max()).isLessThan(500);
        assertThat(report.sourceReleaseMs().total().max()).isBetween(16_000.0, 25_000.0);
    }

    private Report simulateCity(int uplinkMbps, String requests) throws IOException {
        return simulateCity(uplinkMbps, 20, TASK_COUNT, 150, requests);
    }

    private Report simulateCity(
            int uplinkMbps, double bandwidthMbps, int taskCount, int latencyLimitMs, String requests)
            throws IOException {
        String city = """
                {"sites": [
                  {"id": "a", "uplink_mbps": %d, "bandwidth_mbps": %s,
                   "machines": [{"count": 3, "accelerator_slots": 16, "memory_mib": 9000}]},
                  {"id": "b", "uplink_mbps": 1000, "machines": [{"count": 3, "accelerator_slots": 64, "memory_mib": 9000}]}],
                 "links": [{"from": "a", "to": "b", "rtt_ms": 10}]}
                """.formatted(uplinkMbps, bandwidthMbps);
        return simulateScenario(directory, city, formatLines(taskCount, """
                {"op": "submit", "task": "task-%%d", "site": "a", "kind": "camera", "model": "m", "accelerator_slots": 1, \
                "memory_mib": 100, "uplink_mbps": 0, "latency_limit_ms": %d, "duration_s": 900, "state_bytes": 1048576, \
                "changed_bytes_per_s": 2000}
                """.formatted(latencyLimitMs)) + requests);
    }

    /** Also checks every promise. */
    static Report simulateScenario(Path directory, String city, String workload) throws IOException {
        Files.writeString(directory.resolve("city.json"), city);
        Files.writeString(directory.resolve("workload.jsonl"), workload);
        RunIndex run = new RunIndex(SimulatedReplay.simulateScenario(
                Scenario.read(directory),
                new ReplayTiming(10, 60),
                new SimulationSettings(1, City.PROCESS_PER_MACHINE, NegotiationPolicy.DEFAULT),
                null));
        assertThat(Checker.findViolations(run)).isEmpty();
        return Reporter.createReport(run.getRecord());
    }

    static String formatLines(int count, String template) {
        return IntStream.range(0, count).mapToObj(template::formatted).collect(Collectors.joining());
    }
}
