package io.edgebid.dashboard.monitor;

import static org.assertj.core.api.Assertions.assertThat;

import io.edgebid.api.ApiException;
import io.edgebid.api.MachineListing.Machine;
import io.edgebid.api.ProblemType;
import io.edgebid.api.SiteStatus.Amounts;
import java.util.List;
import org.junit.jupiter.api.Test;

class SiteMonitorTest {
    @Test
    void advisesTheOperatorAboutASiteWithoutALeader() {
        var problem = ProblemType.UNAVAILABLE.createProblem("no leader answered; retry with the same idempotency key");

        assertThat(SiteMonitor.describeFailure(new ApiException(problem)))
                .startsWith("no leader answered. Check that a majority");
    }

    @Test
    void countsNoQuarantinedCapacityAsFree() {
        List<Machine> machines = List.of(
                new Machine(0, 0, true, false, 8, 100, 8, 100, false, null, null, null, null),
                new Machine(1, 1, false, false, 8, 100, 1, 10, false, null, null, null, null),
                new Machine(2, 2, true, false, 8, 100, 4, 20, true, null, "exit 1", null, null),
                new Machine(3, 3, true, false, 8, 100, 8, 100, false, List.of(0, 5), "exit 1", null, null));

        assertThat(SiteMonitor.sumOfflineAmounts(machines)).isEqualTo(new Amounts(1 + 4 + 2, 10 + 20, 0));
    }
}
