package io.edgebid.lab.simulation;

import static io.edgebid.lab.simulation.CityFixture.createTask;
import static org.assertj.core.api.Assertions.assertThat;

import io.edgebid.core.model.NodeId;
import io.edgebid.core.proto.Outcome;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ReconnectionTest {
    /** A certificate rotation closes the connection of a healthy node, whose next heartbeat may be 500 ms away. */
    @ParameterizedTest
    @CsvSource({"false, OUTCOME_PLACED", "true, OUTCOME_REFUSED"})
    void refusesADisconnectedMachineOnlyIfTheRedialFails(boolean redialFails, Outcome expectedOutcome) {
        CityFixture city = CityFixture.builder().addSites("a").startCity();
        SimulatedNode leader = city.getLeader("a");
        NodeId follower = new NodeId("a", (leader.getId().index() + 1) % 3);
        city.recordFrames(transmission -> transmission.sender().equals(follower)
                        && transmission.frame().getWorkerReport().getHeartbeat())
                .awaitFrame();
        city.advanceMillis(10);

        leader.handleDisconnection(follower, redialFails);

        assertThat(city.submitPinnedTask("a", createTask("task"), follower.index())
                        .getOutcome())
                .isEqualTo(expectedOutcome);
    }
}
