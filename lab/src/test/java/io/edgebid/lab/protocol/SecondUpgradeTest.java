package io.edgebid.lab.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import io.edgebid.core.model.Formats;
import io.edgebid.lab.scenario.WorkloadEvent.DiskState;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A host returns to release 0.4.0 with empty disks, takes a guest, and is upgraded again. */
class SecondUpgradeTest extends AbstractRepairTest {
    /** The upgrade comes at each phase of the heartbeats of the guest's worker. */
    @ParameterizedTest
    @ValueSource(ints = {6000, 6100, 6200, 6300, 6400})
    void guestKeepsRunning(int upgradeDelayMillis) {
        startCity();
        submitToHost("earlier");
        city.cancelTask(ORIGIN, "earlier");
        city.advanceMillis(3000);
        city.downgradeSite(HOST, Formats.RELEASE_0_4);
        restartSite(HOST, DiskState.EMPTY);
        city.advanceMillis(15_000);
        submitToHost();
        city.advanceMillis(upgradeDelayMillis);

        city.upgradeSite(HOST);
        city.advanceMillis(1000);
        assertThat(requestSiteView(HOST).getError().getDetail()).contains("rolled back");
        city.advanceMillis(15_000);

        assertExecutionsInTurn(HOST);
        assertThat(city.listRunningSites(TASK)).containsExactly(HOST);
    }
}
