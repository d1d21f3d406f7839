package io.edgebid.lab.protocol;

import static io.edgebid.lab.simulation.CityFixture.createTask;

import io.edgebid.core.model.Timing;
import io.edgebid.lab.scenario.WorkloadEvent.DiskState;
import io.edgebid.lab.simulation.CityFixture;
import io.edgebid.lab.simulation.Conditions;
import io.edgebid.lab.simulation.SimulatedCity;
import io.edgebid.lab.simulation.SimulatedNode;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A site's nodes may be up to 150 ms apart, and a failover must then still fit in its guests' leases. */
class SlowSiteNetworkTest extends AbstractProtocolTest {
    /** That of the process executor. */
    private static final long KILL_MARGIN = Timing.fromMillis(400);

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5, 6})
    void shortPauseOfTheHostsLeaderStopsNoGuest(long seed) {
        startGuests(seed);
        // Round trips of 65 to 195 ms.
        city.getSimulation()
                .setConditions(Conditions.createReliable(Timing.fromMillis(65), Conditions.DEFAULT.syncNanos()));

        pauseLeaders();

        createIds(TASK, 3).forEach(taskId -> assertExecutionSites(taskId, HOST));
    }

    @Test
    void shortPauseStopsNoGuestIfEveryRoundTripIsJustUnderTheLimit() {
        startGuests(1);
        SimulatedCity simulation = city.getSimulation();
        city.interceptFrames(sent -> {
            if (sent.isLocal()) {
                simulation
                        .getEvents()
                        .schedule(
                                Timing.fromMillis(74),
                                () -> simulation.getNetwork().deliverFrame(sent));
            }
            return sent.isLocal();
        });

        pauseLeaders();

        createIds(TASK, 3).forEach(taskId -> assertExecutionSites(taskId, HOST));
    }

    private void startGuests(long seed) {
        city = CityFixture.builder().setSeed(seed).addSites(ORIGIN, HOST, SPARE).startCity();
        for (SimulatedNode node : city.listNodes(HOST)) {
            node.getProcessModel().setKillMarginNanos(KILL_MARGIN);
            node.restart(DiskState.INTACT);
            city.advanceMillis(6000);
        }
        createIds(TASK, 3)
                .forEach(taskId ->
                        assertPlaced(submitToHost(ORIGIN, createTask(taskId).setAcceleratorSlots(4), HOST), HOST));
    }

    private void pauseLeaders() {
        city.advanceMillis(6000);
        for (int index = 0; index < 40; index++) {
            SimulatedNode leader = city.getLeader(HOST);
            leader.pause();
            city.advanceMillis(800);
            leader.resume();
            city.advanceMillis(4200 + 37 * index);
        }
    }
}
