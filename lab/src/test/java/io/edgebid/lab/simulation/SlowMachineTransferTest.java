package io.edgebid.lab.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.edgebid.lab.report.Report;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** States of 8 MiB move over an idle link, between machines that are stopped for most of each 100 ms. */
class SlowMachineTransferTest {
    private static final int TASK_COUNT = 6;

    @TempDir
    Path directory;

    @ParameterizedTest
    @CsvSource({"a, 0.1", "a, 0.4", "b, 0.1"})
    void waitForAProcessorIsNotTakenForAFullUplink(String site, double fraction) throws IOException {
        Report report = SlowTransferTest.simulateScenario(
                directory,
                """
                {"sites": [
                  {"id": "a", "uplink_mbps": 10000, "bandwidth_mbps": 10000,
                   "machines": [{"count": 3, "accelerator_slots": 2, "memory_mib": 9000}]},
                  {"id": "b", "uplink_mbps": 10000, "machines": [{"count": 3, "accelerator_slots": 8, "memory_mib": 9000}]}],
                 "links": [{"from": "a", "to": "b", "rtt_ms": 30}]}
                """,
                SlowTransferTest.formatLines(TASK_COUNT, """
                {"op": "submit", "task": "task-%d", "site": "a", "kind": "camera", "model": "m", "accelerator_slots": 1, \
                "memory_mib": 100, "uplink_mbps": 0, "latency_limit_ms": 900, "duration_s": 900, "state_bytes": 8388608, \
                "changed_bytes_per_s": 160000}
                """)
                        + """
                {"at_ms": 0, "op": "slow_processor", "site": "%s", "machine": "all", "fraction": %s, "duration_ms": 60000}
                """.formatted(site, fraction)
                        + SlowTransferTest.formatLines(TASK_COUNT, """
                {"at_ms": 500, "op": "offload", "task": "task-%d", "site": "a"}
                """));

        assertThat(report.placedCount()).isEqualTo(TASK_COUNT);
        assertThat(report.forcedCutoverCount()).isZero();
        assertThat(report.serviceGapMs().total().max()).isLessThan(1000);
        assertThat(report.sourceReleaseMs().total().max()).isLessThan(5000);
    }
}
