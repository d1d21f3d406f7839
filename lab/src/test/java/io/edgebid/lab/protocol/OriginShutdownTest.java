package io.edgebid.lab.protocol;

import static io.edgebid.lab.simulation.CityFixture.createTask;
import static org.assertj.core.api.Assertions.assertThat;

import io.edgebid.lab.scenario.WorkloadEvent.DiskState;
import io.edgebid.lab.simulation.CityFixture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** An origin whose shutdown ends its quorum moves its task to another site only if a witness can renew its lease there. */
class OriginShutdownTest extends AbstractCheckpointTest {
    @ParameterizedTest
    @CsvSource({"1, false, false", "1, true, true", "2, false, false", "2, true, true"})
    void taskThatWouldLoseItsLeaseElsewhereWaitsForItsOrigin(
            int nodeCount, boolean hasWitness, boolean originLeaseRequired) {
        restartMachineWithTask(nodeCount, hasWitness, originLeaseRequired);

        assertExecutionSites(TASK, ORIGIN, ORIGIN);
        assertNoStateLost(TASK);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void taskWithAWitnessMovesToAnotherSite(int nodeCount) {
        restartMachineWithTask(nodeCount, /* hasWitness= */ true, /* originLeaseRequired= */ false);

        assertThat(city.listExecutions(TASK).get(1).site()).isEqualTo(HOST);
        assertNoStateLost(TASK);
    }

    private void restartMachineWithTask(int nodeCount, boolean hasWitness, boolean originLeaseRequired) {
        stateSize = 100;
        CityFixture.Builder builder =
                CityFixture.builder().addSite(ORIGIN, nodeCount, 4).addSite(HOST, 3, 4);
        startCity(hasWitness ? builder.addSite("witness", 3, 0) : builder);
        assertPlaced(
                city.submitPinnedTask(ORIGIN, createTask(TASK).setOriginLeaseRequired(originLeaseRequired), 0), ORIGIN);
        city.advanceMillis(6000);

        shutDown(city.getNode(ORIGIN, 0));
        city.advanceMillis(8000);
        city.getNode(ORIGIN, 0).restart(DiskState.INTACT);
        city.advanceMillis(15_000);
    }
}
