package io.edgebid.lab.protocol;

import static io.edgebid.lab.simulation.CityFixture.createTask;
import static org.assertj.core.api.Assertions.assertThat;

import io.edgebid.core.model.Timing;
import io.edgebid.core.proto.ClientReply;
import io.edgebid.lab.emulation.Slowdown;
import io.edgebid.lab.simulation.CityFixture;
import io.edgebid.lab.simulation.SimulatedNode;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A leader that is short of processor time hands over to a voter that is not. */
class SlowLeaderTest extends AbstractProtocolTest {
    private SimulatedNode leader;

    @BeforeEach
    void startCity() {
        city = CityFixture.builder().addSite(ORIGIN, 3, 0).addSite(HOST, 3, 200).startCity();
        leader = city.getLeader(ORIGIN);
    }

    @ParameterizedTest
    @ValueSource(doubles = {0.1, 0.3, 0.5})
    void handsOverOnceAndForGood(double fraction) {
        slowDown(fraction, List.of(leader));

        assertThat(listLeaders(3000)).hasSize(2);
        assertThat(listLeaders(70_000)).hasSize(1).doesNotContain(leader);
    }

    @Test
    void handsOverDuringABurstWhichIsPlacedWhole() {
        slowDown(0.1, List.of(leader));
        List<CompletableFuture<ClientReply>> replies = new ArrayList<>();
        for (String id : createIds(TASK, 300)) {
            replies.add(city.startSubmit(ORIGIN, createTask(id).setMemoryMib(1).setUplinkMbps(0)));
            city.advanceMillis(5);
        }

        assertThat(city.getLeader(ORIGIN)).isNotEqualTo(leader);
        awaitAnswers(replies).forEach(answer -> assertPlaced(answer, HOST));
    }

    @Test
    void handsOverAlthoughItIsBusy() {
        leader.setStepNanos(Timing.fromMillis(2));
        submitSteadily(1000);
        assertThat(city.getLeader(ORIGIN)).isEqualTo(leader);

        slowDown(0.3, List.of(leader));
        submitSteadily(4000);

        assertThat(city.getLeader(ORIGIN)).isNotEqualTo(leader);
    }

    @Test
    void handsOverAgainIfItsSuccessorBecomesSlow() {
        slowDown(0.1, List.of(leader));
        SimulatedNode successor = listLeaders(3000).getLast();
        slowDown(0.1, List.of(successor));

        assertThat(listLeaders(3000)).hasSize(2).startsWith(successor).doesNotContain(leader);
    }

    @Test
    void skipsAFollowerThatIsSlowToo() {
        List<SimulatedNode> others =
                city.listNodes(ORIGIN).stream().filter(node -> node != leader).toList();
        slowDown(0.1, List.of(others.getFirst()));
        city.advanceMillis(2000);
        slowDown(0.1, List.of(others.getFirst(), leader));

        assertThat(listLeaders(10_000)).containsExactly(leader, others.getLast());
    }

    @ParameterizedTest
    @ValueSource(doubles = {0.1, 0.3, 0.5, 0.7})
    void staysIfEveryVoterIsSlow(double fraction) {
        slowDown(fraction, city.listNodes(ORIGIN));

        assertThat(listLeaders(70_000)).containsExactly(leader);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 130, 260, 390})
    void staysIfEveryVoterBecomesSlowBetweenTwoHeartbeats(int delayMillis) {
        city.advanceMillis(delayMillis);
        slowDown(0.1, city.listNodes(ORIGIN));

        assertThat(listLeaders(2000)).containsExactly(leader);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 130, 260, 390})
    void handsOverWithoutWaitingForAHeartbeat(int delayMillis) {
        city.advanceMillis(delayMillis);
        slowDown(0.1, List.of(leader));

        assertThat(listLeaders(650)).hasSize(2);
    }

    @Test
    void staysThroughOccasionalPauses() {
        for (int pauseCount = 0; pauseCount < 100; pauseCount++) {
            leader.pause();
            city.advanceMillis(40);
            leader.resume();

            assertThat(listLeaders(450)).containsExactly(leader);
        }
    }

    @Test
    void staysIfItsOwnWorkDelaysItsTimers() {
        for (int stepCount = 0; stepCount < 100; stepCount++) {
            leader.pauseForWork(Timing.fromMillis(90));
            city.advanceMillis(90);
            leader.resume();

            assertThat(listLeaders(10)).containsExactly(leader);
        }
    }

    private void submitSteadily(int durationMillis) {
        for (String id : createIds(TASK + durationMillis, durationMillis / 20)) {
            var _ = city.startSubmit(ORIGIN, createTask(id).setMemoryMib(1).setUplinkMbps(0));
            city.advanceMillis(20);
        }
    }

    private void slowDown(double fraction, List<SimulatedNode> nodes) {
        nodes.forEach(node -> node.setSlowdown(new Slowdown(node.getId(), 0, fraction)));
    }

    /** Lists the origin's leaders during the next {@code durationMillis}, in order. */
    private List<SimulatedNode> listLeaders(int durationMillis) {
        List<SimulatedNode> leaders = new ArrayList<>();
        for (int elapsedMillis = 0; elapsedMillis < durationMillis; elapsedMillis += 10) {
            city.getSimulation()
                    .findLeader(ORIGIN)
                    .filter(current -> leaders.isEmpty() || leaders.getLast() != current)
                    .ifPresent(leaders::add);
            city.advanceMillis(10);
        }
        return leaders;
    }
}
