package io.edgebid.lab.protocol;

import static io.edgebid.core.proto.Outcome.OUTCOME_PLACED;
import static io.edgebid.lab.simulation.CityFixture.createTask;
import static org.assertj.core.api.Assertions.assertThat;

import io.edgebid.core.model.Timing;
import io.edgebid.core.proto.Answer;
import io.edgebid.core.proto.ClientRequest;
import io.edgebid.core.proto.SubmitTask;
import io.edgebid.lab.simulation.CityFixture;

/** A city whose tasks take seconds to stop. */
abstract class AbstractLongStopTest extends AbstractProtocolTest {
    /** The machine that has the slots of a {@linkplain #createSiteWithOneWorker site with one worker}. */
    static final int WORKER = 3;

    /** Starts an origin and a host with one slot each, and the task at the origin. */
    void startTaskAtOrigin(double stopMillis) {
        startCity(
                CityFixture.builder()
                        .addSite(createSiteWithOneWorker(ORIGIN, 1))
                        .addSite(createSiteWithOneWorker(HOST, 1)),
                stopMillis);
        assertPlaced(city.submitTask(ORIGIN, createTask(TASK)), ORIGIN);
    }

    void startCity(CityFixture.Builder builder, double stopMillis) {
        city = builder.startCity();
        city.getSimulation()
                .listNodes()
                .forEach(node -> node.getProcessModel().setStopNanos(Timing.fromMillis(stopMillis)));
    }

    Answer submitTaskToHost() {
        return city.awaitAnswer(city.startRequest(
                ORIGIN,
                ClientRequest.newBuilder()
                        .setSubmit(SubmitTask.newBuilder()
                                .setSpec(createTask(TASK))
                                .setHost(HOST))));
    }

    static void assertPreparing(Answer answer, String expectedSite) {
        assertThat(answer)
                .as("%s", answer)
                .extracting(
                        Answer::getOutcome,
                        Answer::getSite,
                        Answer::getStarted,
                        Answer::getPreparing,
                        Answer::getFencingToken,
                        Answer::getEndpoint)
                .containsExactly(OUTCOME_PLACED, expectedSite, false, true, 0L, "");
    }
}
