package io.edgebid.lab.protocol;

import static io.edgebid.lab.simulation.CityFixture.createTask;
import static org.assertj.core.api.Assertions.assertThat;

import io.edgebid.core.proto.Answer;
import io.edgebid.core.proto.Outcome;
import io.edgebid.lab.simulation.CityFixture;
import io.edgebid.lab.simulation.SimulatedNode;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** What requests notice of a killed process. The times are virtual. */
class TakeoverTest {
    private final CityFixture city = CityFixture.builder().addSites("a", "b").startCity();

    @AfterEach
    void assertSafety() {
        city.assertSafety();
    }

    @Test
    void successorPlacesATaskWithoutWaitingForTheKilledLeadersWorker() {
        city.getLeader("a").kill();
        city.runUntil(() -> city.getSimulation().findLeader("a").isPresent(), 10);
        double startMillis = city.getTimeMillis();

        assertThat(city.submitTask("a", createTask("task")).getStarted()).isTrue();

        assertThat(city.getTimeMillis() - startMillis).isLessThan(19);
    }

    @Test
    void machineOfAKilledFollowerTakesNoTask() {
        SimulatedNode follower = city.getNode("b", (city.getLeader("b").getId().index() + 1) % 3);
        // A hold goes to the fullest machine.
        city.submitPinnedTask("b", createTask("local"), follower.getId().index());
        city.submitTask("a", createTask("task"));

        follower.kill();

        assertThat(city.offloadTask("a", "task").getStarted()).isTrue();
    }

    @Test
    void offloadFromAKilledMachineIsPreparedAndCompletesAfterItsLease() {
        SimulatedNode leader = city.getLeader("a");
        city.submitPinnedTask("a", createTask("task"), leader.getId().index());
        leader.kill();
        city.advanceMillis(200);
        double startMillis = city.getTimeMillis();

        Answer answer = city.offloadTask("a", "task");

        assertThat(answer)
                .extracting(Answer::getOutcome, Answer::getStarted)
                .containsExactly(Outcome.OUTCOME_PLACED, false);
        assertThat(city.getTimeMillis() - startMillis).isLessThan(100);
        city.advanceMillis(4000);
        assertThat(city.listRunningSites("task")).containsExactly("b");
        assertThat(city.listExecutions("task")).hasSize(2);
    }
}
