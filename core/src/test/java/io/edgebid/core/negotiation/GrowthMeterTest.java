package io.edgebid.core.negotiation;

import static org.assertj.core.api.Assertions.assertThat;

import io.edgebid.core.model.Timing;
import org.junit.jupiter.api.Test;

class GrowthMeterTest {
    private final GrowthMeter meter = new GrowthMeter(50, 0);

    /** The level rises by 1 every 10 ms. */
    private double measureRise(int durationMillis) {
        double growth = 0;
        for (int millis = 10; millis <= durationMillis; millis += 10) {
            growth = meter.measureGrowth(50 + millis / 10.0, Timing.fromMillis(millis));
        }
        return growth;
    }

    @Test
    void measuresASteadyRate() {
        assertThat(measureRise(5000)).isBetween(95.0, 105.0);
    }

    @Test
    void measuresTheRateOfABurstThatHasJustBegun() {
        assertThat(measureRise(150)).isBetween(90.0, 115.0);
    }

    @Test
    void forgetsABurstThatHasEnded() {
        measureRise(1000);
        assertThat(meter.measureGrowth(150, Timing.fromMillis(6000))).isLessThan(1);
    }

    @Test
    void countsNeitherTheInitialLevelNorTurnover() {
        assertThat(meter.measureGrowth(50, Timing.fromMillis(10))).isZero();
        meter.measureGrowth(60, Timing.fromMillis(20));
        assertThat(meter.measureGrowth(50, Timing.fromMillis(30))).isZero();
    }
}
