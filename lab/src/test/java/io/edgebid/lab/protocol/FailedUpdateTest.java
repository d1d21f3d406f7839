package io.edgebid.lab.protocol;

import static io.edgebid.lab.simulation.CityFixture.createTask;
import static io.edgebid.lab.simulation.CityFixture.hasMessage;
import static io.edgebid.lab.simulation.CityFixture.isTo;
import static org.assertj.core.api.Assertions.assertThat;

import io.edgebid.core.model.Timing;
import io.edgebid.core.proto.Answer;
import io.edgebid.core.proto.ClientRequest;
import io.edgebid.core.proto.DrainRequest;
import io.edgebid.core.proto.MoveCause;
import io.edgebid.core.proto.Outcome;
import io.edgebid.core.proto.RefusalReason;
import io.edgebid.core.proto.SiteMessage;
import io.edgebid.core.proto.SubmitTask;
import io.edgebid.lab.simulation.CityFixture;
import io.edgebid.lab.simulation.CityFixture.FrameCapture;
import io.edgebid.lab.simulation.SimulatedNode;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A version that has failed to prepare replaces a working one only once it is prepared. */
class FailedUpdateTest extends AbstractUpdateTest {
    private static final String NEW_MODEL = "new";

    private boolean broken = true;

    @BeforeEach
    void startTaskAtHost() {
        stateSize = 100;
        startReadyTaskAt(HOST, createTask(TASK));
    }

    @ParameterizedTest
    @ValueSource(ints = {100, 20_000})
    void lossOfTheHostRecoversTheWorkingVersion(int failureDelayMillis) {
        breakModel(NEW_MODEL, failureDelayMillis);
        stallPreparations(30_000);
        assertThat(putTask(createTask(TASK).setModel(NEW_MODEL)).getPreparing()).isTrue();
        city.advanceMillis(25_000);

        city.listNodes(HOST).forEach(SimulatedNode::kill);
        city.advanceMillis(15_000);
        assertReadyWithModel(createTask(TASK).getModel());

        broken = false;
        stallPreparations(0);
        restartSite(HOST);
        city.advanceMillis(60_000);
        assertReadyWithModel(NEW_MODEL);
    }

    @Test
    void updateThatWasPendingPastItsDeadlineIsStillPrepared() {
        stallPreparations(5000);
        city.submitTask(ORIGIN, createTask("filler").setAcceleratorSlots(2));
        assertThat(putTask(createTask(TASK).setModel(NEW_MODEL).setAcceleratorSlots(2))
                        .getSite())
                .isEqualTo(SPARE);
        city.partitionSites(SPARE);
        city.advanceMillis(620_000);

        city.cancelTask(ORIGIN, "filler");

        assertThat(awaitGapMillis(1, 20_000)).isLessThan(100);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void updateTakesOverAMoveThatNoSiteCanPrepare(boolean recall) {
        breakModel(createTask(TASK).getModel(), 100);
        assertThat((recall ? city.recallTask(ORIGIN, TASK) : city.offloadTask(ORIGIN, TASK)).getPreparing())
                .isTrue();
        city.advanceMillis(15_000);
        assertRunningAt(TASK, HOST);

        assertThat(putTask(createTask(TASK).setModel(NEW_MODEL)).getOutcome()).isEqualTo(Outcome.OUTCOME_PLACED);
        city.advanceMillis(5000);

        assertReadyWithModel(NEW_MODEL);
        assertThat(getTask().getSite()).isIn(recall ? List.of(ORIGIN) : List.of(ORIGIN, SPARE));
        assertThat(getTask().hasDelayedMove()).isFalse();
    }

    @ParameterizedTest
    @ValueSource(strings = {NEW_MODEL, "later", "detector"})
    void recallThatAnUpdateTookOverOutlastsALaterPut(String laterModel) {
        failMoveAndUpdate(() -> city.recallTask(ORIGIN, TASK));

        Answer answer = putTask(createTask(TASK).setModel(laterModel));
        if (laterModel.equals(NEW_MODEL)) {
            // It repeats the pending update, which has no winner until its next retry.
            assertRefused(answer, RefusalReason.REFUSAL_REASON_TASK_BUSY);
        } else {
            assertThat(answer.getOutcome()).isEqualTo(Outcome.OUTCOME_PLACED);
        }
        failPreparations(ORIGIN, Double.POSITIVE_INFINITY);
        city.advanceMillis(70_000);

        assertReadyWithModel(laterModel);
        assertRunningAt(TASK, ORIGIN);
    }

    @Test
    void offloadThatAnUpdateTookOverOutlastsAPutOfTheRunningVersion() {
        failMoveAndUpdate(() -> city.offloadTask(ORIGIN, TASK));

        assertThat(putTask(createTask(TASK)).getOutcome()).isEqualTo(Outcome.OUTCOME_PLACED);
        failPreparations(SPARE, Double.POSITIVE_INFINITY);
        city.advanceMillis(70_000);

        assertRunningAt(TASK, SPARE);
    }

    /** Leaves the task at its host, with a pending update that has taken {@code move} over. Only that host can prepare. */
    private void failMoveAndUpdate(Runnable move) {
        failPreparations(ORIGIN, 100);
        failPreparations(SPARE, 100);
        move.run();
        city.advanceMillis(15_000);
        assertThat(putTask(createTask(TASK).setModel(NEW_MODEL)).getOutcome()).isEqualTo(Outcome.OUTCOME_PLACED);
        city.advanceMillis(1000);
        assertRunningAt(TASK, HOST);
    }

    @Test
    void updateThatTakesOverAnOffloadMustLeaveItsSource() {
        city.submitTask(ORIGIN, createTask("filler").setAcceleratorSlots(2));
        breakModel(createTask(TASK).getModel(), 100);
        city.offloadTask(ORIGIN, TASK);
        city.advanceMillis(15_000);
        city.partitionSites(SPARE);
        city.advanceMillis(3000);

        assertRefused(putTask(createTask(TASK).setModel(NEW_MODEL)), RefusalReason.REFUSAL_REASON_SITE_UNREACHABLE);

        assertThat(getTask().getDelayedMove()).isEqualTo(MoveCause.MOVE_CAUSE_OFFLOAD);
        city.cancelTask(ORIGIN, TASK);
    }

    @Test
    void acknowledgedRecallEndsSoonAfterItsPreparationsStopFailing() {
        breakModel(createTask(TASK).getModel(), 100);
        city.recallTask(ORIGIN, TASK);
        city.advanceMillis(40_000);

        broken = false;
        city.advanceMillis(5000);

        assertRunningAt(TASK, ORIGIN);
    }

    @Test
    void updateThatWinsDuringTheStartOfAnotherMoveLeaksNoSource() {
        city = CityFixture.builder()
                .addSite(createSiteWithPolicy(ORIGIN, 1, NO_CACHE))
                .addSite(createSiteWithPolicy(HOST, 2, NO_CACHE))
                .addSite(createSiteWithPolicy(SPARE, 4, NO_CACHE))
                .startCity();
        putTask(createTask(TASK));
        awaitReady(TASK);
        putTask(createTask(TASK).setAcceleratorSlots(4));
        city.partitionSites(SPARE);
        city.advanceMillis(5000);
        FrameCapture prepares = city.recordFrames(isTo(HOST).and(hasMessage(SiteMessage::hasPrepare)));
        city.sendDrainRequest(ORIGIN, DrainRequest.newBuilder().setDraining(true));
        prepares.awaitFrame();
        city.advanceMillis(CityFixture.LOAD_MILLIS - 200);
        FrameCapture bids = city.interceptFrames(hasMessage(SiteMessage::hasBid));
        FrameCapture confirms = city.interceptFrames(hasMessage(SiteMessage::hasConfirm));

        var _ = city.startRequest(
                ORIGIN,
                ClientRequest.newBuilder()
                        .setPutTask(
                                SubmitTask.newBuilder().setSpec(createTask(TASK).setModel(NEW_MODEL))));
        confirms.awaitFrame();
        bids.deliverFrames();
        city.advanceMillis(200);
        confirms.stopCapture();
        city.advanceMillis(5000);

        assertCommittedTaskCount(ORIGIN, 0);
        city.cancelTask(ORIGIN, TASK);
    }

    private void breakModel(String model, double delayMillis) {
        List.of(ORIGIN, HOST, SPARE)
                .forEach(site -> city.listNodes(site)
                        .forEach(node -> node.getProcessModel()
                                .setPreparationFailures(assignment -> broken
                                                && assignment
                                                        .getSpec()
                                                        .getModel()
                                                        .equals(model)
                                        ? Timing.fromMillis(delayMillis)
                                        : Long.MAX_VALUE)));
    }

    private void assertReadyWithModel(String expectedModel) {
        assertThat(getTask().getReady()).isTrue();
        assertThat(getTask().getSpec().getModel()).isEqualTo(expectedModel);
    }
}
