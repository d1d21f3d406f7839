package io.edgebid.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.edgebid.lab.check.Execution;
import io.edgebid.lab.check.RunIndex;
import io.edgebid.lab.check.TaskTimeline;
import io.edgebid.lab.record.HistoryLine;
import io.edgebid.lab.record.RunDirectory;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Real processes get a scenario's states and hardware. Each bound is one that no faster host can beat. */
class EmulatedHardwareTest {
    private static final String CITY = """
            {"sites": [
              {"id": "a", "uplink_mbps": 1000, "bandwidth_mbps": 16, "machines": [
                {"count": 3, "accelerator_slots": 4, "memory_mib": 9000}]},
              {"id": "b", "uplink_mbps": 1000, "disk": {"sync_p50_ms": 25}, "machines": [
                {"count": 2, "accelerator_slots": 4, "memory_mib": 9000, "prefill_tokens_per_s": 1000},
                {"count": 1, "accelerator_slots": 0, "memory_mib": 0, "rack": "spare"}]}],
             "links": [{"from": "a", "to": "b", "rtt_ms": 2}]}
            """;
    private static final String SUBMIT = """
            {"op": "submit", "task": "%s", "site": "a", "model": "%1$s", "accelerator_slots": 1, "memory_mib": 100, \
            "uplink_mbps": 1, "latency_limit_ms": 1000, "duration_s": 600, %s}
            """;
    private static final String TIMED_EVENTS = """
            {"at_ms": 0, "op": "offload", "task": "chat", "site": "a"}
            {"at_ms": 1000, "op": "offload", "task": "gallery", "site": "a"}
            {"at_ms": 4000, "op": "slow_disk", "site": "a", "machine": "all", "sync_ms": 120, "duration_ms": 2500}
            {"at_ms": 5000, "op": "cancel", "task": "local", "site": "a"}
            {"at_ms": 7000, "op": "slow_processor", "site": "b", "machine": 2, "fraction": 0.5, "duration_ms": 500}
            {"at_ms": 7200, "op": "pause", "site": "b", "rack": "spare"}
            {"at_ms": 7700, "op": "resume", "site": "b", "rack": "spare"}
            """;

    @Test
    void benchEnforcesStateBandwidthDisksAndPrefill(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory)
            throws Exception {
        Path scenario = Files.createDirectory(directory.resolve("scenario"));
        Files.writeString(scenario.resolve("city.json"), CITY);
        Files.writeString(
                scenario.resolve("workload.jsonl"),
                SUBMIT.formatted("chat", "\"kind\": \"chat\", \"context_tokens\": 5000")
                        + SUBMIT.formatted(
                                "gallery",
                                "\"kind\": \"camera\", \"state_bytes\": 600000, \"changed_bytes_per_s\": 9000")
                        + SUBMIT.formatted("local", "\"kind\": \"camera\"")
                        + TIMED_EVENTS);

        new CommandProcesses(directory).runCommand(0, "bench scenario --output run --idle-s 5");

        RunIndex run = new RunIndex(new RunDirectory(directory.resolve("run")).readRecord());
        TaskTimeline gallery = run.getTask("gallery");
        Execution target = gallery.executions().getLast();
        assertThat(target.site()).isEqualTo("b");
        assertThat(target.state().restoredVersion())
                .isPositive()
                .isEqualTo(gallery.executions().getFirst().state().finalVersion());
        assertThat(target.startUs() - gallery.requests().getLast().scheduledUs())
                .as("600,000 bytes at 16 Mbit/s")
                .isGreaterThan(300_000);
        TaskTimeline chat = run.getTask("chat");
        assertThat(chat.executions().getLast().readyUs()
                        - chat.requests().getLast().scheduledUs())
                .as("5,000 tokens at 1,000 a second")
                .isBetween(5_000_000L, run.getEndUs());
        assertThat(getLastWaitUs(chat)).as("a sync at b").isGreaterThan(25_000);
        assertThat(getLastWaitUs(run.getTask("local"))).as("a slow sync at a").isGreaterThan(120_000);
        assertThat(run.getFaults().listMachineOutages("b", 2)).hasSize(1);
    }

    private static long getLastWaitUs(TaskTimeline task) {
        HistoryLine request = task.requests().getLast();
        return request.answer().answeredUs() - request.scheduledUs();
    }
}
