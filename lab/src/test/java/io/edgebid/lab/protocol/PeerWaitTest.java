package io.edgebid.lab.protocol;

import static io.edgebid.lab.simulation.CityFixture.createTask;
import static org.assertj.core.api.Assertions.assertThat;

import io.edgebid.core.proto.Answer;
import io.edgebid.lab.check.Execution;
import io.edgebid.lab.scenario.WorkloadEvent.DiskState;
import io.edgebid.lab.simulation.CityFixture;
import java.util.List;
import org.junit.jupiter.api.Test;

/** An origin that has restarted as a whole starts no task until every other site has replied, or for 3 s. */
class PeerWaitTest extends AbstractRepairTest {
    private static final String SPARE = "spare";
    private static final String SILENT = "silent";

    @Test
    void newLeaderDoesNotRepeatTheWait() {
        startCityWithASilentSite();
        restartOrigin();
        city.advanceMillis(3300);
        city.getLeader(ORIGIN).restart(DiskState.INTACT);
        city.advanceMillis(500);

        Answer answer = city.submitTask(ORIGIN, createTask(TASK));

        assertThat(answer.getStarted()).as("%s", answer).isTrue();
    }

    @Test
    void moveStopsNoTaskDuringTheWait() {
        startCityWithASilentSite();
        submitToHost();
        restartOrigin();
        city.advanceMillis(500);

        city.offloadTask(ORIGIN, TASK);
        city.advanceMillis(8000);

        assertExecutionsInTurn(HOST, SPARE);
        List<Execution> executions = city.listExecutions(TASK);
        assertThat(executions.getLast().startUs() - executions.getFirst().endUs())
                .isLessThan(200_000);
    }

    private void startCityWithASilentSite() {
        city = CityFixture.builder()
                .addSites(ORIGIN, HOST, SPARE)
                .addSite(WITNESS, 3, 0)
                .addSite(SILENT, 3, 0)
                .startCity();
        city.cutLink(ORIGIN, SILENT);
        // The origin measures this site for longer than it waits for the silent one.
        city.setRoundTrip(ORIGIN, WITNESS, 300);
        city.advanceMillis(5000);
    }

    private void restartOrigin() {
        restartSite(ORIGIN);
        city.runUntil(() -> city.getSimulation().findLeader(ORIGIN).isPresent(), 3000);
    }
}
