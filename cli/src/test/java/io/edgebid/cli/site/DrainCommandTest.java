package io.edgebid.cli.site;

import static org.assertj.core.api.Assertions.assertThat;

import io.edgebid.api.DrainStatus;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DrainCommandTest {
    @ParameterizedTest
    @CsvSource({"2, 2, true, 0", "3, 0, true, 10", "3, 2, true, 10", "3, 3, true, 15", "2, 0, false, 15"})
    void defaultTimeoutRunsOnlyWhileEveryTaskIsBlockedAndRestartsWhenOneLeaves(
            int remainingCount, int blockedCount, boolean stallsOnly, long expectedNanos) {
        DrainCommand.WaitTimer timer = new DrainCommand.WaitTimer(3, stallsOnly);
        timer.recordPoll(new DrainStatus(true, 3, 0, 3, List.of()), 10);

        timer.recordPoll(new DrainStatus(true, remainingCount, 0, blockedCount, List.of()), 5);

        assertThat(timer.waitedNanos).isEqualTo(expectedNanos);
    }
}
