package io.edgebid.core.peer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.edgebid.core.model.Machine;
import io.edgebid.core.model.Resources;
import io.edgebid.core.model.Site;
import io.edgebid.core.model.Timing;
import io.edgebid.core.proto.LoadReport;
import java.util.List;
import org.junit.jupiter.api.Test;

class LoadEstimateTest {
    private static final Resources TASK = new Resources(2, 0, 0);

    private static final Site SITE = new Site("a", "", 100, List.of(new Machine(0, 200, 1000)));

    private final LoadEstimate load = new LoadEstimate(SITE, false);

    @Test
    void assumesAQuarterIsFreeUntilItHasAReportAndOnceThatIsOld() {
        assertThat(load.estimateRoom(TASK, 0)).isEqualTo(25);
        setReport(120, 0);
        assertThat(load.estimateRoom(TASK, 0)).isEqualTo(60);
        assertThat(load.estimateRoom(TASK, Timing.fromMillis(60_000))).isEqualTo(25);
    }

    @Test
    void assumesLessIsFreeInItsOwnDistrict() {
        assertThat(new LoadEstimate(SITE, true).estimateRoom(TASK, 0)).isEqualTo(5);
    }

    @Test
    void debitsUnansweredAnnouncements() {
        setReport(120, 0);
        load.addAnnounced(new Resources(30, 0, 0));
        assertThat(load.estimateRoom(TASK, 0)).isEqualTo(45);
        assertThat(load.getUnannouncedShare()).isEqualTo(0.75);
    }

    @Test
    void growsUncertainWithAgeAndFasterAtASiteThatIsFilling() {
        setReport(120, 0);
        assertThat(estimateUncertainty(0)).isZero();
        assertThat(estimateUncertainty(1000)).isStrictlyBetween(0.0, 1.0);
        setReport(120, 0.1f);
        assertThat(estimateUncertainty(1000)).isGreaterThan(4);
    }

    @Test
    void extrapolatesGrowthForAtMostThreeSeconds() {
        setReport(120, 0.1f);
        assertThat(load.estimateGrowth(TASK, Timing.fromMillis(3000))).isCloseTo(10, within(1e-6));
        assertThat(load.estimateGrowth(TASK, Timing.fromMillis(3001))).isZero();
        assertThat(estimateUncertainty(6000)).isLessThan(estimateUncertainty(3000) + 1);
    }

    private void setReport(int freeSlots, float growth) {
        load.setReport(
                LoadReport.newBuilder()
                        .addFreeSlots(freeSlots)
                        .addFreeMemoryMib(1000)
                        .setGrowth(growth)
                        .build(),
                0);
    }

    private double estimateUncertainty(int timeMillis) {
        return load.estimateUncertainty(TASK, Timing.fromMillis(timeMillis));
    }
}
