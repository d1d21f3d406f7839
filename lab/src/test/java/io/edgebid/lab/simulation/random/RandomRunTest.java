package io.edgebid.lab.simulation.random;

import static io.edgebid.lab.record.RecordBuilder.END_MS;
import static io.edgebid.lab.record.RecordBuilder.HOST;
import static io.edgebid.lab.record.RecordBuilder.ORIGIN;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.edgebid.lab.check.Rule;
import io.edgebid.lab.check.Violation;
import io.edgebid.lab.record.RecordBuilder;
import io.edgebid.lab.recorder.ExecutionLine.Reason;
import io.edgebid.lab.recorder.LedgerLine.Cause;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class RandomRunTest {
    @Test
    @Tag("slow")
    void firstSeedsPassAndReachMostSituations() {
        List<String> failures = new ArrayList<>();

        Map<String, Long> runCounts = new SeedRange(1, 250)
                .simulateAll(
                        run -> run.failures().forEach(failure -> failures.add("seed " + run.seed() + ": " + failure)));

        assertThat(failures).isEmpty();
        assertThat(runCounts.values()).filteredOn(count -> count > 0).hasSizeGreaterThan(runCounts.size() * 3 / 4);
    }

    @Test
    @Tag("slow")
    void firstFailoverSeedsPass() {
        List<String> failures = new ArrayList<>();

        new SeedRange(FailoverRun.FIRST_SEED, FailoverRun.FIRST_SEED + 29)
                .simulateAll(
                        run -> run.failures().forEach(failure -> failures.add("seed " + run.seed() + ": " + failure)));

        assertThat(failures).isEmpty();
    }

    /** Two candidates deposed each other for ever in 1,553. A table and the host at its own site looped in 1,802. */
    @ParameterizedTest
    @ValueSource(longs = {1553, 1802})
    void failoverRunThatLoopedPasses(long index) {
        assertThat(RandomRun.simulateSeed(FailoverRun.FIRST_SEED + index, null).failures())
                .isEmpty();
    }

    /** Each of these runs failed a check although it kept the promises. */
    @ParameterizedTest
    @ValueSource(
            longs = {
                10_855, 58_505, 62_788, 80_316, 83_885, 85_891, 86_045, 94_262, 95_440, 134_675, 139_396, 152_039,
                163_172, 173_837, 187_891, 210_471, 236_634
            })
    void rareRunPasses(long seed) {
        assertThat(RandomRun.simulateSeed(seed, _ -> {}).failures()).isEmpty();
    }

    /** The origin dropped an acknowledged offload in 138,743, and measured a link too slowly after a pause in 235,672. */
    @ParameterizedTest
    @ValueSource(longs = {138_743, 235_672})
    void runThatBrokeAPromisePasses(long seed) {
        assertThat(RandomRun.simulateSeed(seed, _ -> {}).failures()).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({
        "RETURN, SUSPENDED, 10811, true",
        "RETURN, SUSPENDED, 13000, true",
        "RETURN, SUSPENDED, 13001, false",
        "RETURN, SUSPENDED, , false",
        "RETURN, LEASE_EXPIRED, 10811, false",
        "RECOVERY, SUSPENDED, 10811, false",
        "RECALL, SUSPENDED, 10811, false"
    })
    void onlyAnAutomaticHandoverWithinItsDeadlineExplainsAMissingTask(
            Cause cause, Reason stopReason, Long startMs, boolean expected) {
        RecordBuilder record = new RecordBuilder()
                .addRun("a", HOST, 0, 0, 10_000, stopReason)
                .setCause(cause)
                .addCommitment("a", ORIGIN, 0, 5000, END_MS);
        if (startMs != null) {
            record.addExecution("a", ORIGIN, 0, startMs, END_MS, null, 2);
        }
        Violation violation = new Violation("P3", Rule.TASK_LOST, 10_579_000, HOST, "a", "is not running");

        assertThat(RandomRun.isExplainedByHandover(violation, record.build())).isEqualTo(expected);
    }

    @ParameterizedTest
    @CsvSource({
        "TASK_LOST, RECALL, 13000, true",
        "MOVE_DROPPED, RECALL, 13000, true",
        "MOVE_DROPPED, RECALL, 13001, false",
        "TASK_LOST, RECOVERY, 10811, false"
    })
    void requestedHandoverWithinItsDeadlineExplainsAMissingTaskWithALargeState(
            Rule rule, Cause cause, long startMs, boolean expected) {
        RecordBuilder record = new RecordBuilder()
                .setLargeCheckpointTasks("a")
                .addRun("a", HOST, 0, 0, 10_000, Reason.SUSPENDED)
                .setCause(cause)
                .addCommitment("a", ORIGIN, 0, 5000, END_MS)
                .addExecution("a", ORIGIN, 0, startMs, END_MS, null, 2);
        Violation violation = new Violation("P3", rule, 10_579_000, HOST, "a", "is not running");

        assertThat(RandomRun.isExplainedByHandover(violation, record.build())).isEqualTo(expected);
    }

    @Test
    void sameSeedGivesSameTrace() {
        long previousHash = 0;
        for (long seed = 1; seed <= 4; seed++) {
            long hash = hashTrace(seed);

            assertThat(hashTrace(seed)).as("seed %d", seed).isEqualTo(hash).isNotEqualTo(previousHash);
            previousHash = hash;
        }
    }

    private static long hashTrace(long seed) {
        CRC32C hash = new CRC32C();
        RandomRun.simulateSeed(seed, line -> hash.update(line.getBytes(UTF_8)));
        return hash.getValue();
    }
}
