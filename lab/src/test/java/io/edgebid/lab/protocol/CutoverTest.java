package io.edgebid.lab.protocol;

import static io.edgebid.core.proto.MoveCause.MOVE_CAUSE_OFFLOAD;
import static io.edgebid.core.proto.RefusalReason.REFUSAL_REASON_TASK_BUSY;
import static io.edgebid.lab.simulation.CityFixture.createTask;
import static org.assertj.core.api.Assertions.assertThat;

import io.edgebid.core.model.Checkpoints;
import io.edgebid.core.model.Timing;
import io.edgebid.core.proto.Answer;
import io.edgebid.core.proto.ClientRequest;
import io.edgebid.core.proto.MoveView;
import io.edgebid.core.proto.Outcome;
import io.edgebid.core.proto.TaskSpec;
import io.edgebid.core.proto.TaskView;
import io.edgebid.lab.simulation.CityFixture;
import io.edgebid.lab.simulation.CityFixture.FrameCapture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A requested move keeps its task running until the winner is prepared, or until its cutover deadline. */
class CutoverTest extends AbstractCutoverTest {
    @Test
    void statusAndEventsShowEachStep() {
        startReadyTask(createCamera(), HOST);

        assertPreparing(city.offloadTask(ORIGIN, TASK), HOST);

        TaskView preparing = city.getTask(ORIGIN, TASK);
        assertThat(preparing)
                .extracting(TaskView::getSite, TaskView::getReady, TaskView::getPreparing)
                .containsExactly(ORIGIN, true, true);
        assertThat(preparing.getMove())
                .extracting(MoveView::getSite, MoveView::getCause, MoveView::getSourceRunning)
                .containsExactly(HOST, MOVE_CAUSE_OFFLOAD, true);
        assertThat(awaitGapMillis(1, CAMERA_LOAD_MILLIS + 200)).isLessThan(MAX_GAP_MILLIS);
        assertThat(city.getTask(ORIGIN, TASK))
                .extracting(TaskView::getSite, TaskView::hasMove, TaskView::hasDelayedMove)
                .containsExactly(HOST, false, false);
        assertThat(describeMoveEvents())
                .containsExactly(
                        "PLACED host preparing", "CUTOVER host", "HANDED_OVER host", "STARTED host", "READY host");
    }

    @Test
    void taskThatIsStillLoadingMovesAtOnce() {
        city = CityFixture.builder()
                .addSite(createColdSite(ORIGIN))
                .addSite(createColdSite(HOST))
                .startCity();
        city.submitTask(ORIGIN, createCamera());

        assertPlaced(city.offloadTask(ORIGIN, TASK), HOST);
    }

    /** With these ages a turn begins during the model's load, during the first round, or after the cutover. */
    @ParameterizedTest
    @ValueSource(ints = {70_000, 78_100, 78_400, 78_600, 79_000, 100_000})
    void chatCatchesUpWhereverItIsInItsTurn(int ageMillis) {
        startReadyTask(createChat(), HOST);
        city.advanceMillis(ageMillis);

        assertPreparing(city.awaitAnswer(startOffload(TASK, 30_000)), HOST);

        assertThat(awaitGapMillis(1, 20_000)).isLessThan(MAX_GAP_MILLIS);
    }

    @Test
    void offloadIsForcedAtTheDeadlineThatItSets() {
        startReadyTask(createChat(), HOST);
        double startMillis = city.getTimeMillis();

        city.awaitAnswer(startOffload(TASK, 9000));
        city.advanceMillis(9300);

        assertThat(getFirstStopMillis() - startMillis).isBetween(MIN_CUTOVER_MILLIS, 9200.0);
        assertCommittedTaskCount(ORIGIN, 0);
        assertThat(describeMoveEvents()).contains("CUTOVER host forced");
        // The load goes on, so the wait was not in vain.
        double readyMillis = getFirstStopMillis() + awaitGapMillis(1, 9000);
        assertThat(readyMillis - startMillis).isBetween(16_000.0, 17_000.0);
    }

    @ParameterizedTest
    @CsvSource({"0, true", "1000, false"})
    void shedPassesItsDeadlineToEachOffload(int maxPreparationMillis, boolean expectedStarted) {
        startReadyTask(createCamera(), HOST);
        double startMillis = city.getTimeMillis();

        Answer answer = sendRequest(
                        ORIGIN,
                        ClientRequest.newBuilder()
                                .setShedTaskCount(1)
                                .setMaxPreparationNanos(Timing.fromMillis(maxPreparationMillis)))
                .getShed()
                .getResults(0);
        city.advanceMillis(1200);

        assertThat(answer.getStarted()).isEqualTo(expectedStarted);
        assertThat(getFirstStopMillis() - startMillis - maxPreparationMillis).isBetween(0.0, 200.0);
    }

    @Test
    void recallWaitsForItsModel() {
        startReadyTask(createChat(), HOST);
        city.awaitAnswer(startOffload(TASK, 0));
        awaitReady(TASK);

        assertPreparing(city.recallTask(ORIGIN, TASK), ORIGIN);

        assertThat(awaitGapMillis(2, 18_000)).isLessThan(2 * MAX_GAP_MILLIS);
    }

    @Test
    void recallEndsThePreparationOfAnOffloadButASecondOffloadDoesNot() {
        startReadyTask(createCamera(), HOST);
        city.offloadTask(ORIGIN, TASK);

        assertRefused(city.offloadTask(ORIGIN, TASK), REFUSAL_REASON_TASK_BUSY);
        assertThat(city.getTask(ORIGIN, TASK).hasMove()).isTrue();
        assertPlaced(city.recallTask(ORIGIN, TASK), ORIGIN);
        city.advanceMillis(2 * CAMERA_LOAD_MILLIS);

        assertExecutionSites(TASK, ORIGIN);
        assertCommittedTaskCount(HOST, 0);
    }

    @Test
    void forwardingUplinkIsCommittedDuringThePreparation() {
        startReadyTask(createCamera().setForwardingMbps(600), HOST);

        assertPreparing(city.offloadTask(ORIGIN, TASK), HOST);

        // The task lends its own 10 Mbit/s at the cutover, so the others have 400.
        TaskSpec.Builder other = createTask("other").setAcceleratorSlots(0);
        assertThat(city.submitPinnedTask(ORIGIN, other.setUplinkMbps(401), 3).getOutcome())
                .isEqualTo(Outcome.OUTCOME_REFUSED);
        assertPlaced(city.submitPinnedTask(ORIGIN, other.setUplinkMbps(400), 3), ORIGIN);
        assertThat(awaitGapMillis(1, 2 * CAMERA_LOAD_MILLIS)).isLessThan(MAX_GAP_MILLIS);
        assertExecutionSites(TASK, ORIGIN, HOST);
        assertThat(city.getSite(ORIGIN).getCommitted().getUplinkMbps()).isEqualTo(1000);
    }

    @Test
    void abortedPreparationFreesItsForwardingUplink() {
        startReadyTask(createCamera().setForwardingMbps(600), HOST);
        city.offloadTask(ORIGIN, TASK);

        assertPlaced(city.recallTask(ORIGIN, TASK), ORIGIN);

        assertThat(city.getSite(ORIGIN).getCommitted().getUplinkMbps()).isEqualTo(10);
    }

    @Test
    void largeStateReachesTheWinnerBeforeTheSourceStops() {
        startCity(CityFixture.builder().addSite(createColdSite(ORIGIN)).addSite(createColdSite(HOST)));
        city.submitTask(ORIGIN, createChat());
        awaitReady(TASK);
        city.advanceMillis(5000);
        FrameCapture chunks = city.recordFrames(sent -> isChunk(sent) && !sent.isLocal());

        city.awaitAnswer(startOffload(TASK, 30_000));

        assertThat(awaitGapMillis(1, 20_000)).isLessThan(2 * MAX_GAP_MILLIS);
        assertThat(chunks.listFrames().stream()
                        .mapToInt(sent -> sent.frame()
                                .getStateTransfer()
                                .getChunks()
                                .getData()
                                .size())
                        .sum())
                .isBetween(stateSize, stateSize + 5 * 4096);
        assertNoStateLost(TASK);
    }

    @Test
    @BlobRoute
    void blobReachesTheWinnerBeforeTheSourceStops() {
        startCity(CityFixture.builder().addSite(createColdSite(ORIGIN)).addSite(createColdSite(HOST)));
        city.submitTask(ORIGIN, createChat());
        awaitReady(TASK);
        city.advanceMillis(5000);
        FrameCapture chunks = city.recordFrames(sent -> isChunk(sent) && !sent.isLocal());

        city.awaitAnswer(startOffload(TASK, 30_000));

        assertThat(awaitGapMillis(1, 20_000)).isLessThan(2 * MAX_GAP_MILLIS);
        assertThat(chunks.listFrames()).hasSize(16);
        assertNoStateLost(TASK);
    }

    @Test
    void taskWhoseStateOutgrowsTheLimitDuringThePreparationIsNotStopped() {
        startCity(CityFixture.builder().addSite(createColdSite(ORIGIN)).addSite(createColdSite(HOST)));
        city.submitTask(ORIGIN, createCamera());
        awaitReady(TASK);
        city.offloadTask(ORIGIN, TASK);

        stateSize = Checkpoints.MAX_STATE_BYTES + 1;
        city.advanceMillis(2 * CAMERA_LOAD_MILLIS);
        assertExecutionSites(TASK, ORIGIN);
        assertCommittedTaskCount(HOST, 0);
        stateSize = Checkpoints.MAX_STATE_BYTES;

        awaitGapMillis(1, 10_000);
        assertNoStateLost(TASK);
    }
}
