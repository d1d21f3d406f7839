package io.edgebid.lab.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import io.edgebid.core.model.Timing;
import io.edgebid.core.proto.DrainRequest;
import io.edgebid.lab.simulation.CityFixture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A task changes machines within its site while another site prepares it. */
class ConcurrentRelocationTest extends AbstractRelocationTest {
    @ParameterizedTest
    @ValueSource(ints = {0, 3000})
    void relocationDoesNotCutOverToAnUnpreparedWinner(int stopMillis) {
        stateSize = 100;
        startCity(CityFixture.builder()
                .addSite(createSiteWithWorkers(ORIGIN, 1))
                .addSite(createSiteWithWorkers(HOST, 2)));
        city.listNodes(HOST).forEach(node -> node.getProcessModel().setStopNanos(Timing.fromMillis(stopMillis)));
        int machine = submitToHost(ORIGIN, createSlowChat(), HOST).getMachine();
        awaitReady(TASK);
        city.getNode(ORIGIN, WORKER).getProcessModel().setPreparationStalls(() -> Timing.fromMillis(10_000));
        city.sendDrainRequest(
                HOST, DrainRequest.newBuilder().setMachine(machine).setDraining(true));
        city.advanceMillis(6000);

        assertThat(city.recallTask(ORIGIN, TASK).getPreparing()).isTrue();
        city.advanceMillis(30_000);

        assertExecutionSites(TASK, HOST, HOST, ORIGIN);
        assertNoOutage(TASK);
    }
}
