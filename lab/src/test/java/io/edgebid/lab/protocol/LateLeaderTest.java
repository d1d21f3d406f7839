package io.edgebid.lab.protocol;

import static io.edgebid.core.proto.Outcome.OUTCOME_PLACED;
import static io.edgebid.lab.simulation.CityFixture.createTask;
import static io.edgebid.lab.simulation.CityFixture.hasMessage;
import static org.assertj.core.api.Assertions.assertThat;

import io.edgebid.core.proto.ClientReply;
import io.edgebid.core.proto.ClientRequest;
import io.edgebid.core.proto.SiteMessage;
import io.edgebid.core.proto.SubmitTask;
import io.edgebid.lab.simulation.CityFixture;
import io.edgebid.lab.simulation.SimulatedNode;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A leader whose timers run late has slack to commit its last answers. */
class LateLeaderTest extends AbstractProtocolTest {
    private static final double PAUSE_MILLIS = 15;
    private static final double STALL_MILLIS = 141;

    @ParameterizedTest
    @ValueSource(ints = {1380, 1460, 1540, 1580, 1620, 1700, 1780})
    void stallMakesNoAnswerUnknown(int stallAgeMillis) {
        city = CityFixture.builder()
                .addSite(createSiteWithOneWorker(ORIGIN, 0))
                .addSites(HOST)
                .startCity();
        SimulatedNode leader = city.getLeader(ORIGIN);
        city.interceptFrames(hasMessage(SiteMessage::hasConfirm));
        runLate(leader, 50);
        CompletableFuture<ClientReply> reply = new CompletableFuture<>();
        city.getNode(ORIGIN, 3)
                .sendRequest(
                        ClientRequest.newBuilder()
                                .setSubmit(SubmitTask.newBuilder().setSpec(createTask(TASK)))
                                .build(),
                        reply::complete);
        runLate(leader, stallAgeMillis / 20);

        pauseNode(leader, STALL_MILLIS);
        runLate(leader, 25);

        assertThat(city.awaitAnswer(reply).getOutcome()).isEqualTo(OUTCOME_PLACED);
    }

    /** Each cycle takes 20 ms. */
    private void runLate(SimulatedNode node, int cycleCount) {
        for (int index = 0; index < cycleCount; index++) {
            pauseNode(node, PAUSE_MILLIS);
            city.advanceMillis(20 - PAUSE_MILLIS);
        }
    }

    private void pauseNode(SimulatedNode node, double durationMillis) {
        node.pause();
        city.advanceMillis(durationMillis);
        node.resume();
    }
}
