package io.edgebid.lab.protocol;

import static io.edgebid.lab.simulation.CityFixture.createTask;

import io.edgebid.core.model.Timing;
import io.edgebid.lab.scenario.WorkloadEvent.DiskState;
import io.edgebid.lab.simulation.CityFixture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A cut of 2 s stops no process, whatever the round trip and the phase of the lease renewals. */
class LongLinkCutTest extends AbstractProtocolTest {
    /** That of the process executor. */
    private static final long KILL_MARGIN = Timing.fromMillis(400);

    @ParameterizedTest
    @ValueSource(ints = {10, 140, 300, 450})
    void cutOfTwoSecondsStopsNoTask(int rttMillis) {
        city = CityFixture.builder()
                .addSite(ORIGIN, 3, 0)
                .addSite(createSiteWithOneWorker(HOST, 1))
                .addLink(ORIGIN, HOST, rttMillis)
                .startCity();
        city.getNode(HOST, 3).getProcessModel().setKillMarginNanos(KILL_MARGIN);
        city.getNode(HOST, 3).restart(DiskState.INTACT);
        city.advanceMillis(5000);
        submitToHost(ORIGIN, createTask(TASK).setLatencyLimitMs(500), HOST);
        city.advanceMillis(3000);

        for (int index = 0; index < 40; index++) {
            city.cutLink(ORIGIN, HOST);
            city.advanceMillis(2000);
            city.healCuts();
            city.advanceMillis(3000 + 37 * index);
        }

        assertExecutionSites(TASK, HOST);
    }
}
