package io.edgebid.core.negotiation;

import static org.assertj.core.api.Assertions.assertThat;

import io.edgebid.core.model.Timing;
import org.junit.jupiter.api.Test;

class SteeringTest {
    @Test
    void prefersFarSitesOnlyWhenRoomIsScarce() {
        assertThat(computeFarToNearRatio(8, 0)).isEqualTo(1);
        assertThat(computeFarToNearRatio(8, 0.1)).isBetween(1.0, 1.2);
        assertThat(computeFarToNearRatio(8, 0.5)).isGreaterThan(1_000);
        assertThat(computeFarToNearRatio(8, 0.99)).isGreaterThan(1_000);
        assertThat(computeFarToNearRatio(0, 0.5)).isEqualTo(1);
    }

    @Test
    void prefersNearerSiteToOneThatIsFilling() {
        Steering steering = new Steering(8);
        long limitNanos = Timing.fromMillis(100);
        assertThat(steering.getWeight(limitNanos, Timing.fromMillis(35), 0.4, 0))
                .isGreaterThan(100 * steering.getWeight(limitNanos, Timing.fromMillis(40), 0.4, 1));
    }

    private static double computeFarToNearRatio(double strength, double scarcity) {
        Steering steering = new Steering(strength);
        long limitNanos = Timing.fromMillis(100);
        return steering.getWeight(limitNanos, Timing.fromMillis(40), scarcity, 0)
                / steering.getWeight(limitNanos, Timing.fromMillis(10), scarcity, 0);
    }
}
