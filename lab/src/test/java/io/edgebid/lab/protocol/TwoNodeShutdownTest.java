package io.edgebid.lab.protocol;

import static io.edgebid.lab.simulation.CityFixture.createTask;
import static org.assertj.core.api.Assertions.assertThat;

import io.edgebid.lab.check.Execution;
import io.edgebid.lab.recorder.ExecutionLine.Reason;
import io.edgebid.lab.scenario.WorkloadEvent.DiskState;
import io.edgebid.lab.simulation.CityFixture;
import io.edgebid.lab.simulation.SimulatedNode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A site of two nodes loses its quorum when either exits. */
class TwoNodeShutdownTest extends AbstractCheckpointTest {
    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void taskOfTheStoppedNodeKeepsItsFinalState(int node) {
        startTaskOnMachine(node);

        restartNode(node);

        assertNoLeaseExpiry();
        assertNoStateLost(TASK);
        assertExecutionSites(TASK, ORIGIN, ORIGIN);
        assertThat(city.listRunningSites(TASK)).containsExactly(ORIGIN);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void taskOfTheOtherNodeKeepsItsFinalState(int node) {
        startTaskOnMachine(node);

        restartNode(1 - node);

        assertNoLeaseExpiry();
        assertNoStateLost(TASK);
        assertExecutionSites(TASK, ORIGIN, ORIGIN);
        assertThat(city.listRunningSites(TASK)).containsExactly(ORIGIN);
    }

    /** A process is killed at the end of its lease, and so reports no final state. */
    private void assertNoLeaseExpiry() {
        assertThat(city.listExecutions(TASK)).extracting(Execution::stopReason).doesNotContain(Reason.LEASE_EXPIRED);
    }

    private void startTaskOnMachine(int machine) {
        stateSize = 100;
        startCity(CityFixture.builder().addSite(ORIGIN, 2, 4));
        assertPlaced(city.submitPinnedTask(ORIGIN, createTask(TASK), machine), ORIGIN);
        city.advanceMillis(6000);
    }

    private void restartNode(int index) {
        SimulatedNode node = city.getNode(ORIGIN, index);
        shutDown(node);
        city.advanceMillis(8000);
        node.restart(DiskState.INTACT);
        city.advanceMillis(8000);
    }
}
