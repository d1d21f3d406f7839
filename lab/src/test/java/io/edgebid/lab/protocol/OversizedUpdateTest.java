package io.edgebid.lab.protocol;

import static io.edgebid.lab.simulation.CityFixture.createTask;

import io.edgebid.core.model.Checkpoints;
import io.edgebid.core.proto.RefusalReason;
import io.edgebid.core.proto.SubmitTask;
import io.edgebid.lab.simulation.CityFixture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A PUT of a task whose state is over the limit. */
class OversizedUpdateTest extends AbstractUpdateTest {
    @ParameterizedTest
    @CsvSource({"5, 1", "6, 0", "6,"})
    void putThatNamesItsOwnSiteDoesNotStopIt(int priority, Integer machine) {
        startCity(CityFixture.builder().addSite(ORIGIN, 3, 2));
        city.submitPinnedTask(ORIGIN, createTask(TASK), 0);
        stateSize = Checkpoints.MAX_STATE_BYTES + 1;
        city.advanceMillis(3000);
        SubmitTask.Builder update = SubmitTask.newBuilder()
                .setSpec(createTask(TASK).setPriority(priority))
                .setHost(ORIGIN);

        assertRefused(
                putTask(machine == null ? update : update.setMachine(machine)),
                RefusalReason.REFUSAL_REASON_CHECKPOINT_TOO_LARGE);

        city.advanceMillis(10_000);
        assertExecutionSites(TASK, ORIGIN);
    }
}
