package io.edgebid.cli.site;

import static org.assertj.core.api.Assertions.assertThat;

import io.edgebid.api.DrainStatus;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DrainCommandTest {
    @ParameterizedTest
    @CsvSource({"2, 0, true", "3, 1, true", "3, 0, false"})
    void defaultTimeoutRestartsWhileTasksLeaveOrLoad(int remainingCount, int loadingCount, boolean expected) {
        DrainStatus status = new DrainStatus(true, remainingCount, loadingCount, 0, List.of());

        assertThat(DrainCommand.isProgressing(status, 3)).isEqualTo(expected);
    }
}
