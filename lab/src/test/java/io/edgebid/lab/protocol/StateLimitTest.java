package io.edgebid.lab.protocol;

import static io.edgebid.lab.simulation.CityFixture.createTask;
import static org.assertj.core.api.Assertions.assertThat;

import io.edgebid.core.model.Checkpoints;
import io.edgebid.lab.simulation.CityFixture;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A node gets SIGTERM while its task has a state that its site cannot store. */
class StateLimitTest extends AbstractCheckpointTest {
    @Test
    void stateOverTheLimitIsShownAsLost() {
        stopNodeOfTask(Checkpoints.MAX_STATE_BYTES + 1);

        assertThat(hasReportedLoss(TASK)).isTrue();
    }

    @Test
    @ExpectedToFail(value = "Known issue: a state has at most 1 MiB", withExceptions = AssertionError.class)
    void stateOverTheLimitSurvives() {
        stopNodeOfTask(Checkpoints.MAX_STATE_BYTES + 1);

        assertNoStateLost(TASK);
    }

    private void stopNodeOfTask(int size) {
        stateSize = size;
        startCity(CityFixture.builder().addSite(ORIGIN, 4, 1));
        city.submitPinnedTask(ORIGIN, createTask(TASK), WORKER);
        city.advanceMillis(6000);
        awaitNextExecution(() -> city.getNode(ORIGIN, WORKER).shutDown(0), 10_000);
    }
}
