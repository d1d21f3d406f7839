package io.edgebid.lab.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import io.edgebid.lab.simulation.CityFixture;
import org.junit.jupiter.api.Test;

class NoisyLinkReadinessTest extends AbstractRepairTest {
    @Test
    void siteBecomesReadyAlthoughAnEstimateNeverConverges() {
        city = CityFixture.builder().addSites(ORIGIN, HOST).startCity();
        city.setRoundTrip(ORIGIN, HOST, 200);
        restartSite(ORIGIN);

        // Each sample is the lowest of a wide window.
        for (int rttMillis = 200; rttMillis > 50; rttMillis--) {
            city.setRoundTrip(ORIGIN, HOST, rttMillis);
            city.advanceMillis(60);
        }

        assertThat(city.getLeader(ORIGIN).getStatus().ready()).isTrue();
    }
}
