package io.edgebid.lab.protocol;

import static io.edgebid.lab.simulation.CityFixture.LOAD_MILLIS;
import static io.edgebid.lab.simulation.CityFixture.createTask;
import static org.assertj.core.api.Assertions.assertThat;

import io.edgebid.lab.simulation.CityFixture;
import io.edgebid.lab.simulation.SimulatedNode;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A task without a periodic state keeps its running time through the crash of the leader that knew it. */
class RunningTimeTest extends AbstractCheckpointTest {
    private static final int RUNNING_MILLIS = 34_000;

    @BeforeEach
    void startSites() {
        stateSize = 0;
        startCity(CityFixture.builder().addSites(ORIGIN, HOST, SPARE));
    }

    @Test
    void crashOfTheLeadersMachineRepeatsAtMostTenSeconds() {
        SimulatedNode leader = city.getLeader(ORIGIN);
        city.submitPinnedTask(ORIGIN, createTask(TASK), leader.getId().index());
        city.advanceMillis(LOAD_MILLIS + RUNNING_MILLIS);

        assertRunningTimeSurvives(leader::cutPower);
    }

    @Test
    void lossOfTheHostAndOfTheOriginsLeaderRepeatsAtMostTenSeconds() {
        assertPlaced(submitTaskToHost(), HOST);
        city.advanceMillis(LOAD_MILLIS + RUNNING_MILLIS);

        assertRunningTimeSurvives(() -> {
            city.listNodes(HOST).forEach(SimulatedNode::cutPower);
            city.getLeader(ORIGIN).cutPower();
        });
    }

    private void assertRunningTimeSurvives(Runnable fault) {
        long elapsedMs = awaitNextExecution(fault, 20_000)
                .getAssignment()
                .getCheckpoint()
                .getElapsedMs();
        assertThat(elapsedMs).isBetween(RUNNING_MILLIS - 10_000L, RUNNING_MILLIS + 500L);
    }
}
