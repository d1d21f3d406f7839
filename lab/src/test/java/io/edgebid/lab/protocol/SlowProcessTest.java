package io.edgebid.lab.protocol;

import static io.edgebid.lab.simulation.CityFixture.createTask;
import static org.assertj.core.api.Assertions.assertThat;

import io.edgebid.core.model.Timing;
import io.edgebid.core.proto.ClientRequest;
import io.edgebid.core.proto.DrainRequest;
import io.edgebid.lab.check.Execution;
import io.edgebid.lab.scenario.City.CitySite;
import io.edgebid.lab.scenario.City.MachineGroup;
import io.edgebid.lab.simulation.CityFixture;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Moves between the machines of a site, when executions take time to stop and need a command for their model. */
class SlowProcessTest extends AbstractProtocolTest {
    private static final int SOURCE = 3;
    private static final int TARGET = 4;

    @BeforeEach
    void startTask() {
        city = CityFixture.builder()
                .addSite(CitySite.of(ORIGIN, null, 1000, surroundWithVoters(new MachineGroup(2, 1, 16_384))))
                .addSites(HOST)
                .startCity();
        city.getNode(ORIGIN, SOURCE).getProcessModel().setMaxStopNanos(Timing.fromMillis(500));
        assertPlaced(city.submitPinnedTask(ORIGIN, createTask(TASK), SOURCE), ORIGIN);
    }

    @Test
    void shutdownRestartsTheTaskWithoutWaitingForTheLease() {
        city.getNode(ORIGIN, SOURCE).shutDown();
        city.advanceMillis(600);

        assertThat(city.listExecutions(TASK)).extracting(Execution::machine).containsExactly(SOURCE, TARGET);
        assertThat(city.getNode(ORIGIN, SOURCE).isAlive()).isFalse();
    }

    @Test
    void taskLeavesTheSiteWhenNoOtherMachineHasItsModel() {
        city.getNode(ORIGIN, TARGET).getProcessModel().setModels(List.of("another"));
        city.advanceMillis(600);
        assertPlaced(city.submitTask(ORIGIN, createTask("later")), HOST);

        city.getNode(ORIGIN, SOURCE).shutDown();
        city.advanceMillis(1200);

        assertExecutionSites(TASK, ORIGIN, HOST);
        assertPlaced(city.submitTask(ORIGIN, createTask("other").setModel("another")), ORIGIN);
    }

    @Test
    void drainHoldsTheTargetWhileTheTaskStops() {
        startDrain();
        assertPlaced(city.submitTask(ORIGIN, createTask("competitor")), HOST);
        city.advanceMillis(600);

        assertThat(city.listExecutions(TASK)).extracting(Execution::machine).containsExactly(SOURCE, TARGET);
        assertCommittedTaskCount(ORIGIN, 1);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 20, 200, 500})
    void drainCompletesAfterAFailover(int delayMs) {
        startDrain();
        city.advanceMillis(delayMs);
        city.getLeader(ORIGIN).kill();
        city.advanceMillis(5000);

        assertThat(city.listRunningSites(TASK)).hasSize(1);
        assertThat(city.listExecutions(TASK).getLast().machine()).isNotEqualTo(SOURCE);
        assertThat(city.listHolds(ORIGIN)).isEmpty();
    }

    private void startDrain() {
        sendRequest(
                ORIGIN,
                ClientRequest.newBuilder()
                        .setDrain(DrainRequest.newBuilder().setMachine(SOURCE).setDraining(true)));
        city.runUntil(() -> !city.listHolds(ORIGIN).isEmpty(), 200);
    }
}
