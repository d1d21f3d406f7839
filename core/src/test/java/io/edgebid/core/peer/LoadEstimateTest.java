package io.edgebid.core.peer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.edgebid.core.model.Machine;
import io.edgebid.core.model.Site;
import io.edgebid.core.model.Timing;
import io.edgebid.core.proto.LoadReport;
import java.util.List;
import org.junit.jupiter.api.Test;

class LoadEstimateTest {
    private final LoadEstimate load = new LoadEstimate(new Site("a", "", 100, List.of(new Machine(0, 100, 1000))));

    @Test
    void extrapolatesFillingForAtMostThreeSeconds() {
        reportFreeSlots(60, 0);
        reportFreeSlots(40, 1_000);
        assertThat(estimateDepletion(1_000)).isZero();
        assertThat(estimateDepletion(2_000)).isCloseTo(0.5, within(1e-9));
        assertThat(estimateDepletion(20_000)).isCloseTo(1.5, within(1e-9));
    }

    @Test
    void expectsNoDepletionAfterFirstReportOrRelease() {
        reportFreeSlots(40, 0);
        assertThat(estimateDepletion(1_000)).isZero();
        reportFreeSlots(60, 1_000);
        assertThat(estimateDepletion(2_000)).isZero();
    }

    @Test
    void forgetsFillingOnceReportsAreSteady() {
        reportFreeSlots(60, 0);
        reportFreeSlots(40, 1_000);
        reportFreeSlots(40, 1_010);
        assertThat(estimateDepletion(2_010)).isGreaterThan(0.45);
        reportFreeSlots(40, 6_000);
        assertThat(estimateDepletion(7_000)).isLessThan(0.01);
    }

    private void reportFreeSlots(int slotCount, int timeMillis) {
        load.setReport(
                LoadReport.newBuilder()
                        .addFreeSlots(slotCount)
                        .addFreeMemoryMib(1000)
                        .setFreeUplinkMbps(100)
                        .build(),
                Timing.fromMillis(timeMillis));
    }

    private double estimateDepletion(int timeMillis) {
        return load.estimateDepletion(Timing.fromMillis(timeMillis));
    }
}
