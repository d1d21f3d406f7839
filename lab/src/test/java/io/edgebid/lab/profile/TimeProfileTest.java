package io.edgebid.lab.profile;

import static io.edgebid.lab.record.RecordBuilder.END_MS;
import static io.edgebid.lab.record.RecordBuilder.HOST;
import static io.edgebid.lab.record.RecordBuilder.ORIGIN;
import static io.edgebid.lab.record.RecordBuilder.createPlaced;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.edgebid.api.json.JsonFiles;
import io.edgebid.lab.check.RunIndex;
import io.edgebid.lab.record.RecordBuilder;
import io.edgebid.lab.recorder.ExecutionLine.Reason;
import io.edgebid.lab.scenario.WorkloadEvent.Offload;
import io.edgebid.lab.usage.RunSetup;
import io.edgebid.lab.usage.RunUsage;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TimeProfileTest {
    private static final long MILLIS = 1_000_000;

    private final RecordBuilder record = new RecordBuilder();

    @TempDir
    Path directory;

    @Test
    void timesEachPhaseSinceItsRequestAndSinceTheFirst() {
        addOffload("a", 0, 1000, 1100);
        addOffload("b", 1, 1500, 1900);

        TimeProfile profile = measureProfile();

        PhaseTimes answered = profile.getPhase(Phase.ANSWERED);
        assertThat(List.of(answered.requestMs().p50(), answered.requestMs().p99(), answered.halfMs()))
                .containsExactly(100.0, 400.0, 900.0);
        PhaseTimes ready = profile.getPhase(Phase.READY);
        assertThat(List.of(ready.halfMs(), ready.lastMs())).containsExactly(90.0, 890.0);
        assertThat(ready.lastParticipant()).isEqualTo(HOST + "/1");
        assertThat(profile.getPhase(Phase.STOPPED).requestMs().p50()).isEqualTo(60);
        assertThat(profile.getPhase(Phase.COMMITTED).requestMs().p50()).isEqualTo(70);
        assertThat(profile.usageTables()).isEmpty();
    }

    @Test
    void countsTheLimitFromTheRadiusTheNetworkAndTheMedianSync() {
        addOffload("a", 0, 1000, 1100);
        RunUsage.writeSetup(directory, new RunSetup(Map.of(), 3, List.of()));
        writeSamples(ORIGIN + ".0", Map.of("sync_count", 10L, "sync_ns", 10 * MILLIS, "voter_us", 1_000_000L));

        Limits limits = measureProfile().limits();

        assertThat(limits.radiusMs()).isEqualTo(10);
        assertThat(limits.computeWaitMs()).isCloseTo(2 * 10 + 3 + 3 * 1, within(1e-6));
    }

    @Test
    void needsNoRadiusForASubmissionThatFitsAtItsOrigin() {
        record.addSubmit(1000, "a", createPlaced(1100, HOST, true));

        assertThat(measureProfile().limits().radiusMs()).isZero();
    }

    @Test
    void reroutesEarlierSlotsToFitLaterOnes() {
        SlotFlow flow = new SlotFlow();
        var flexible = flow.addDemand(5);
        var bound = flow.addDemand(4);
        var near = flow.addSite(5);
        flow.allowPlacement(flexible, near);
        assertThat(flow.computeFlow()).isEqualTo(5);
        flow.allowPlacement(bound, near);
        assertThat(flow.computeFlow()).isEqualTo(5);
        flow.allowPlacement(flexible, flow.addSite(100));
        assertThat(flow.computeFlow()).isEqualTo(9);
    }

    @Test
    void splitsTheTimeOfEachRole() {
        addOffload("a", 0, 1000, 1100);
        RunUsage.writeSetup(directory, RunSetup.NONE);
        writeSamples(ORIGIN + ".0", Map.of("voter_us", 1_000_000L, "loop_running_ns", 900 * MILLIS));
        writeLeaderSamples(
                ORIGIN, Map.of("loop_running_ns", 500 * MILLIS, "send_ns", 100 * MILLIS, "gc_pause_ns", 200 * MILLIS));

        List<TimeShares> groups = measureProfile().usageTables().getFirst().groups();

        assertThat(groups)
                .extracting(TimeShares::group)
                .containsExactly("Top origin's leader", "Origins' leaders", "Followers");
        TimeShares leader = groups.getFirst();
        assertThat(new double[] {leader.computing(), leader.sending(), leader.gcPause(), leader.idle()})
                .containsExactly(new double[] {0.4, 0.1, 0.2, 0.3}, within(1e-6));
    }

    @Test
    void namesTheSitesThatSeveralNodesLed() {
        addOffload("a", 0, 1000, 1100);
        RunUsage.writeSetup(directory, RunSetup.NONE);
        writeSamples(ORIGIN + ".0", Map.of("leader_us", 100_000L));
        writeLeaderSamples(ORIGIN, Map.of());
        writeLeaderSamples(HOST, Map.of());

        assertThat(measureProfile().usageTables().getFirst().leaderCountBySite())
                .isEqualTo(Map.of(ORIGIN, 2L));
    }

    @ParameterizedTest
    @CsvSource({
        "origin, loop_running_ns, origin busy computing",
        "origin, gc_pause_ns, origin in GC",
        "host, loop_runnable_ns, winner waiting for a core",
        "host, disk_busy_ns, winner on a slow disk",
        "host, api_running_ns, waiting for others",
        "distant, gc_pause_ns, waiting for others"
    })
    void namesTheCauseOfTheSlowestAnswer(String site, String counter, String expectedCause) {
        addOffload("a", 0, 1000, 1100);
        RunUsage.writeSetup(directory, RunSetup.NONE);
        writeLeaderSamples(site, Map.of(counter, 800 * MILLIS, "sync_count", 10L, "sync_ns", 800 * MILLIS));
        writeSamples(ORIGIN + ".0", Map.of("sync_count", 10L, "sync_ns", 10 * MILLIS, "voter_us", 1_000_000L));

        assertThat(measureProfile().tail().slowestByCause()).isEqualTo(Map.of(expectedCause, 1L));
    }

    @Test
    void blamesAFault() {
        addOffload("a", 0, 1000, 1100);
        record.addSitePause(HOST, 900, 1050);

        assertThat(measureProfile().tail().slowestByCause()).isEqualTo(Map.of("fault", 1L));
    }

    @Test
    void writesTheTablesOfARunWithoutRequests() throws IOException {
        ReportFiles files = ReportFiles.write(record.build(), directory, _ -> true);

        assertThat(files.profileFile()).content().contains("| Wait p99 | 0 | 0 |  |");
        assertThat(files.profile().formatCompact()).startsWith("0 requests");
    }

    private void addOffload(String task, int machine, long atMs, long answeredMs) {
        record.addPreload(task, machine, answeredMs - 40, Reason.SUSPENDED)
                .addRequest(new Offload((double) atMs, task, ORIGIN), createPlaced(answeredMs, HOST, true))
                .addRun(task, HOST, machine, answeredMs - 30, END_MS, null)
                .addReady(answeredMs - 10);
    }

    private void writeLeaderSamples(String site, Map<String, Long> growth) {
        Map<String, Long> withRoles = new HashMap<>(growth);
        withRoles.putAll(Map.of("leader_us", 1_000_000L, "voter_us", 1_000_000L));
        writeSamples(site + ".1", withRoles);
    }

    /** The samples are at 1 s and 2 s. */
    private void writeSamples(String node, Map<String, Long> growth) {
        Map<String, Long> last = new HashMap<>(growth);
        last.put("time_us", 2_000_000L);
        JsonFiles.writeLines(
                directory.resolve("usage", node + ".0.jsonl"), List.of(Map.of("time_us", 1_000_000L), last));
    }

    private TimeProfile measureProfile() {
        return TimeProfile.measure(new RunIndex(record.build()), RunUsage.read(directory));
    }
}
