package io.edgebid.lab.protocol;

import static io.edgebid.lab.simulation.CityFixture.createTask;
import static org.assertj.core.api.Assertions.assertThat;

import io.edgebid.core.proto.ClientRequest;
import io.edgebid.lab.scenario.WorkloadEvent.DiskState;
import io.edgebid.lab.simulation.SimulatedNode;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What changes during a preparation of many seconds: the origin's nodes and the winner's link. */
class LongPreparationTest extends AbstractUpdateTest {
    private static final double DEADLINE_MILLIS = 30_000;

    @BeforeEach
    void startTaskAtHost() {
        stateSize = 100;
        startReadyTaskAt(HOST, createTask(TASK));
        stallPreparations(120_000);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void restartOfTheOriginKeepsTheCutoverDeadline(boolean rolling) {
        double startMillis = city.getTimeMillis();
        assertThat(city.awaitAnswer(startOffload(TASK, DEADLINE_MILLIS)).getPreparing())
                .isTrue();
        city.advanceMillis(10_000);

        if (rolling) {
            // Each stores an answer, so that the log takes a snapshot.
            IntStream.range(0, 2100)
                    .forEach(_ -> sendRequest(ORIGIN, ClientRequest.newBuilder().setCancelTaskId("absent")));
            for (SimulatedNode node : city.listNodes(ORIGIN).subList(0, 3)) {
                node.kill();
                node.restart(DiskState.INTACT);
                city.runUntil(() -> node.getStatus().ready(), 10_000);
                city.advanceMillis(500);
            }
        } else {
            city.listNodes(ORIGIN).subList(0, 3).forEach(SimulatedNode::kill);
            city.listNodes(ORIGIN).subList(0, 3).forEach(node -> node.restart(DiskState.INTACT));
        }
        assertThat(city.getTimeMillis() - startMillis).isLessThan(DEADLINE_MILLIS - 1000);
        city.advanceMillis(DEADLINE_MILLIS);

        assertThat(getFirstStopMillis() - startMillis).isBetween(0.99 * DEADLINE_MILLIS, DEADLINE_MILLIS + 4000);
    }

    @ParameterizedTest
    @ValueSource(ints = {80, 200})
    void winnerIsDroppedOnceItsLinkExceedsTheLatencyLimit(int rttMillis) {
        assertPlaced(city.submitTask(ORIGIN, createTask("filler").setAcceleratorSlots(2)), ORIGIN);
        assertThat(city.awaitAnswer(startOffload(TASK, DEADLINE_MILLIS)).getSite())
                .isEqualTo(SPARE);

        city.setRoundTrip(ORIGIN, SPARE, rttMillis);
        city.advanceMillis(DEADLINE_MILLIS + 2000);

        boolean withinLimit = rttMillis < createTask(TASK).getLatencyLimitMs();
        assertThat(getTask().getSite()).isEqualTo(withinLimit ? SPARE : HOST);
        assertThat(city.listExecutions(TASK)).hasSize(withinLimit ? 2 : 1);
        assertCommittedTaskCount(SPARE, withinLimit ? 1 : 0);
        city.cancelTask(ORIGIN, TASK);
    }
}
