package io.edgebid.lab.protocol;

import static io.edgebid.lab.simulation.CityFixture.createTask;
import static org.assertj.core.api.Assertions.assertThat;

import io.edgebid.core.model.Timing;
import io.edgebid.core.proto.DrainRequest;
import io.edgebid.core.proto.MoveCause;
import io.edgebid.core.proto.TaskSpec;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A pending move whose preparations keep failing blocks no other move of its task. */
class FailingPreparationTest extends AbstractUpdateTest {
    private final TaskSpec.Builder brokenVersion = createTask(TASK).setModel("broken");

    FailingPreparationTest() {
        stateSize = 100;
    }

    @ParameterizedTest
    @ValueSource(strings = {ORIGIN, HOST})
    void drainMovesTheOldVersion(String site) {
        startFailingUpdate(site, 40_000);

        city.sendDrainRequest(site, DrainRequest.newBuilder().setDraining(true));
        city.advanceMillis(10_000);

        assertThat(city.listRunningSites(TASK)).hasSize(1).doesNotContain(site);
        assertThat(getTask().getDelayedMove()).isEqualTo(MoveCause.MOVE_CAUSE_UPDATE);
    }

    /** Each preparation outlasts the penalty of the previous one, so the update is always retried at once. */
    @Test
    void drainDoesNotWaitForAnUpdateThatFailsSlowly() {
        startReadyTaskAt(HOST, createTask(TASK));
        setFailingModel(brokenVersion.getModel(), 70_000);
        stallPreparations(80_000);
        assertThat(putTask(brokenVersion).getPreparing()).isTrue();
        city.advanceMillis(75_000);

        city.sendDrainRequest(HOST, DrainRequest.newBuilder().setDraining(true));
        city.advanceMillis(300_000);

        assertThat(city.listRunningSites(TASK)).hasSize(1).doesNotContain(HOST);
        assertThat(getTask().getDelayedMove()).isEqualTo(MoveCause.MOVE_CAUSE_UPDATE);
        // The update is retried for good, and the checker takes an open preparation for a leak.
        city.cancelTask(ORIGIN, TASK);
    }

    @ParameterizedTest
    @ValueSource(strings = {ORIGIN, HOST})
    void drainWaitsOnlyForThePreparationThatIsUnderWay(String site) {
        startReadyTaskAt(site, createTask(TASK));
        setFailingModel(brokenVersion.getModel(), 25_000);
        stallPreparations(30_000);
        assertThat(putTask(brokenVersion).getPreparing()).isTrue();
        city.advanceMillis(5000);

        city.sendDrainRequest(site, DrainRequest.newBuilder().setDraining(true));
        // The rest of the failing preparation, and the old version's own.
        city.advanceMillis(20_000 + 30_000 + 6000);

        assertThat(city.listRunningSites(TASK)).hasSize(1).doesNotContain(site);
        assertThat(getTask().getDelayedMove()).isEqualTo(MoveCause.MOVE_CAUSE_UPDATE);
        city.cancelTask(ORIGIN, TASK);
    }

    /** While no site is near enough, each refusal gives the update a turn. */
    @ParameterizedTest
    @ValueSource(ints = {0, 8000})
    void latencyMoveDoesNotWaitForTheUpdate(int noRoomMillis) {
        startFailingUpdate(HOST, 34_000);
        city.submitTask(ORIGIN, createTask("filler").setAcceleratorSlots(2));
        List.of(HOST, SPARE).forEach(site -> city.setRoundTrip(ORIGIN, site, 120));
        city.advanceMillis(noRoomMillis);

        city.cancelTask(ORIGIN, "filler");
        city.advanceMillis(10_000);

        assertRunningAt(TASK, ORIGIN);
    }

    @ParameterizedTest
    @CsvSource({
        "100, 0",
        "100, 1500",
        "1100, 0",
        "1100, 1000",
        "1900, 0",
        "1900, 1000",
        "1900, 2000",
        "1900, 3000",
        "5000, 0"
    })
    void drainMovesATaskWithAPendingRecall(int failureDelayMillis, int drainDelayMillis) {
        startReadyTaskAt(HOST, createChat());
        failPreparations(ORIGIN, failureDelayMillis);
        assertThat(city.recallTask(ORIGIN, TASK).getPreparing()).isTrue();
        city.advanceMillis(30_000 + drainDelayMillis);

        city.sendDrainRequest(HOST, DrainRequest.newBuilder().setDraining(true));
        city.advanceMillis(40_000);

        assertRunningAt(TASK, SPARE);
    }

    @Test
    void backoffEndsWithItsSubmission() {
        startFailingUpdate(HOST, 34_000);
        city.cancelTask(ORIGIN, TASK);
        city.advanceMillis(1000);
        assertThat(putTask(createTask(TASK)).getStarted()).isTrue();
        city.advanceMillis(2000);
        assertThat(putTask(brokenVersion).getPreparing()).isTrue();
        city.advanceMillis(150);

        setFailingModel("none");
        city.advanceMillis(5000);

        assertThat(getTask().getSpec().getModel()).isEqualTo(brokenVersion.getModel());
    }

    private void startFailingUpdate(String site, int durationMillis) {
        startReadyTaskAt(site, createTask(TASK));
        setFailingModel(brokenVersion.getModel());
        assertThat(putTask(brokenVersion).getPreparing()).isTrue();
        city.advanceMillis(durationMillis);
    }

    private void setFailingModel(String model) {
        setFailingModel(model, 100);
    }

    private void setFailingModel(String model, double failureDelayMillis) {
        List.of(ORIGIN, HOST, SPARE)
                .forEach(site -> city.getNode(site, WORKER)
                        .getProcessModel()
                        .setPreparationFailures(
                                assignment -> assignment.getSpec().getModel().equals(model)
                                        ? Timing.fromMillis(failureDelayMillis)
                                        : Long.MAX_VALUE));
    }
}
