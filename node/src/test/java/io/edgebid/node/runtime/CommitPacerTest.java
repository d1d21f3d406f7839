package io.edgebid.node.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import io.edgebid.core.model.Timing;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CommitPacerTest {
    @ParameterizedTest
    @CsvSource({"1, 1000", "5, 1000", "10, 50", "100, 28"})
    void spacesOnlySlowCommits(int latencyMs, int expectedCommitsPerSecond) {
        CommitPacer pacer = new CommitPacer();
        int commitCount = 0;
        for (int nowMs = -1000; nowMs < 1000; nowMs++) {
            pacer.recordLatency(Timing.fromMillis(latencyMs));
            if (pacer.getNextNanos() <= Timing.fromMillis(nowMs)) {
                pacer.recordCommit(Timing.fromMillis(nowMs));
                commitCount += nowMs >= 0 ? 1 : 0;
            }
        }

        assertThat(commitCount).isBetween(expectedCommitsPerSecond - 1, expectedCommitsPerSecond + 1);
    }
}
