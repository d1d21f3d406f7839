package io.edgebid.lab.protocol;

import static io.edgebid.lab.simulation.CityFixture.createTask;
import static org.assertj.core.api.Assertions.assertThat;

import io.edgebid.core.proto.TaskView;
import io.edgebid.lab.simulation.CityFixture;
import io.edgebid.lab.simulation.SimulatedNode;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The readiness that a site reports once all of its nodes resume from a pause. */
class PausedSiteTest extends AbstractProtocolTest {
    private long firstToken;

    /** The worker runs on for {@code workerDelayMillis}, and its reports wait at the paused leader. */
    @ParameterizedTest
    @CsvSource({"host, 0", "host, 600", "origin, 0", "origin, 600"})
    void executionThatDiedInThePauseIsNotReady(String site, int workerDelayMillis) {
        startReadyTask(site);
        List<SimulatedNode> voters = city.listNodes(site).subList(0, 3);
        voters.forEach(SimulatedNode::pause);
        city.advanceMillis(workerDelayMillis);
        city.getNode(site, 3).kill();
        city.advanceMillis(8000);

        voters.forEach(SimulatedNode::resume);

        for (double endMillis = city.getTimeMillis() + 3000; city.getTimeMillis() < endMillis; city.advanceMillis(5)) {
            assertThat(city.getTask(ORIGIN, TASK))
                    .matches(task -> !task.getReady() || task.getFencingToken() > firstToken);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {HOST, ORIGIN})
    void executionThatSurvivedThePauseIsReadyAgain(String site) {
        startReadyTask(site);
        city.listNodes(site).forEach(SimulatedNode::pause);
        city.advanceMillis(2050);

        city.listNodes(site).forEach(SimulatedNode::resume);
        city.advanceMillis(1500);

        assertThat(city.getTask(ORIGIN, TASK))
                .extracting(TaskView::getReady, TaskView::getFencingToken)
                .containsExactly(true, firstToken);
    }

    /** The witness is down, so the origin cannot revoke the host's lease. */
    private void startReadyTask(String site) {
        city = CityFixture.builder()
                .addSite(createSiteWithOneWorker(ORIGIN, 1))
                .addSite(createSiteWithOneWorker(HOST, 1))
                .addSite(SPARE, 3, 0)
                .startCity();
        firstToken = submitToHost(ORIGIN, createTask(TASK), site).getFencingToken();
        awaitReady(TASK);
        city.listNodes(SPARE).forEach(SimulatedNode::kill);
    }
}
