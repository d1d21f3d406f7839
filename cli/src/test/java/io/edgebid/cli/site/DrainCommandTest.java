package io.edgebid.cli.site;

import static org.assertj.core.api.Assertions.assertThat;

import io.edgebid.api.DrainStatus;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DrainCommandTest {
    @ParameterizedTest
    @CsvSource({"3, 0, 0, true", "3, 1, 2, true", "3, 0, 3, false", "3, 1, 3, false"})
    void defaultTimeoutRunsOnlyWhileEveryRemainingTaskIsBlocked(
            int remainingCount, int loadingCount, int blockedCount, boolean expected) {
        DrainStatus status = new DrainStatus(true, remainingCount, loadingCount, blockedCount, List.of());

        assertThat(DrainCommand.isProgressing(status)).isEqualTo(expected);
    }
}
