package io.edgebid.lab.protocol;

import io.edgebid.core.model.Formats;
import io.edgebid.lab.scenario.WorkloadEvent.DiskState;
import io.edgebid.lab.simulation.CityFixture;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A host returns to release 0.4.0 with empty disks, takes a guest, and is upgraded again. */
class SecondUpgradeTest extends AbstractCheckpointTest {
    @Test
    @ExpectedToFail(
            value =
                    "Known issue: the old format does not record which group of voters an origin has confirmed a guest to",
            withExceptions = AssertionError.class)
    void guestKeepsItsState() {
        stateSize = 100;
        startCity(CityFixture.builder().addSites(ORIGIN, HOST));
        submitTaskToHost();
        city.cancelTask(ORIGIN, TASK);
        city.advanceMillis(3000);
        city.downgradeSite(HOST, Formats.RELEASE_0_4);
        city.listNodes(HOST).forEach(node -> node.restart(DiskState.EMPTY));
        city.advanceMillis(15_000);
        assertPlaced(submitToHost(ORIGIN, CityFixture.createTask("guest"), HOST), HOST);
        city.advanceMillis(6000);

        city.upgradeSite(HOST);
        city.advanceMillis(15_000);

        assertNoStateLost("guest");
    }
}
