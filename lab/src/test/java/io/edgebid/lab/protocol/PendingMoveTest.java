package io.edgebid.lab.protocol;

import static io.edgebid.core.proto.EventKind.EVENT_KIND_REFUSED;
import static io.edgebid.core.proto.MoveCause.MOVE_CAUSE_OFFLOAD;
import static io.edgebid.core.proto.Outcome.OUTCOME_PLACED;
import static io.edgebid.core.proto.TaskState.TASK_STATE_PENDING;
import static io.edgebid.lab.simulation.CityFixture.createTask;
import static io.edgebid.lab.simulation.CityFixture.hasMessage;
import static org.assertj.core.api.Assertions.assertThat;

import io.edgebid.core.proto.Answer;
import io.edgebid.core.proto.ClientReply;
import io.edgebid.core.proto.SiteMessage;
import io.edgebid.core.proto.TaskView;
import io.edgebid.lab.scenario.WorkloadEvent.DiskState;
import io.edgebid.lab.simulation.CityFixture;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** A move that was answered {@code placed} is completed, however long a fault delays it. */
class PendingMoveTest extends AbstractProtocolTest {
    @Test
    void offloadIsCompletedAfterTheOriginWasCutOff() {
        city = CityFixture.builder().addSites(ORIGIN, HOST, SPARE).startCity();
        Answer answer = offloadAndCutOffOrigin();

        assertThat(answer)
                .extracting(Answer::getOutcome, Answer::getStarted, Answer::getFencingToken, Answer::getEndpoint)
                .containsExactly(OUTCOME_PLACED, false, 0L, "");
        city.advanceMillis(30_000);
        assertThat(city.getTask(ORIGIN, TASK))
                .extracting(TaskView::getState, TaskView::getDelayedMove)
                .containsExactly(TASK_STATE_PENDING, MOVE_CAUSE_OFFLOAD);
        assertThat(city.getSite(ORIGIN).getDelayedMoveCount()).isEqualTo(1);
        city.healCuts();
        city.advanceMillis(8000);

        assertThat(city.listRunningSites(TASK)).singleElement().isIn(HOST, SPARE);
        assertThat(city.getTask(ORIGIN, TASK).hasDelayedMove()).isFalse();
        assertThat(city.getSite(ORIGIN).getDelayedMoveCount()).isZero();
        assertCommittedTaskCount(ORIGIN, 0);
    }

    @Test
    void taskRunsAtItsSourceUntilASiteHasRoomAlsoAcrossARestart() {
        resumeAtOriginBesideFullHost();
        restartSite(ORIGIN);
        city.advanceMillis(10_000);
        assertRunningAt(TASK, ORIGIN);
        assertThat(city.getTask(ORIGIN, TASK).getDelayedMove()).isEqualTo(MOVE_CAUSE_OFFLOAD);
        assertThat(listEventKinds(TASK))
                .filteredOn(EVENT_KIND_REFUSED::equals)
                .as("one refusal for each leader")
                .hasSizeBetween(1, 3);

        city.cancelTask(HOST, "occupant");
        city.advanceMillis(3000);

        assertRunningAt(TASK, HOST);
    }

    @Test
    void recallReplacesAPendingOffload() {
        resumeAtOriginBesideFullHost();

        assertPlaced(city.recallTask(ORIGIN, TASK), ORIGIN);
        city.cancelTask(HOST, "occupant");
        city.advanceMillis(3000);

        assertRunningAt(TASK, ORIGIN);
        assertThat(city.getTask(ORIGIN, TASK).hasDelayedMove()).isFalse();
    }

    @Test
    void offloadIsCompletedElsewhereIfTheWinnerDiesAfterTheConfirm() {
        city = CityFixture.builder()
                .addSite(createSiteWithOneWorker(ORIGIN, 1))
                .addSite(createSiteWithOneWorker(HOST, 1))
                .addSite(createSiteWithOneWorker(SPARE, 1))
                .startCity();
        city.submitTask(SPARE, createTask("occupant"));
        city.submitTask(ORIGIN, createTask(TASK));
        city.getNode(HOST, 3).cutPower();

        assertThat(city.offloadTask(ORIGIN, TASK))
                .extracting(Answer::getSite, Answer::getStarted)
                .containsExactly(HOST, false);
        city.advanceMillis(6000);
        assertRunningAt(TASK, ORIGIN);
        city.cancelTask(SPARE, "occupant");
        city.advanceMillis(3000);

        assertRunningAt(TASK, SPARE);
    }

    @Test
    void recallIsCompletedOnceTheOriginsMachineIsBack() {
        city = CityFixture.builder()
                .addSite(createSiteWithOneWorker(ORIGIN, 1))
                .addSites(HOST)
                .startCity();
        city.submitTask(ORIGIN, createTask(TASK));
        assertPlaced(city.offloadTask(ORIGIN, TASK), HOST);
        city.getNode(ORIGIN, 3).cutPower();

        assertThat(city.recallTask(ORIGIN, TASK))
                .extracting(Answer::getSite, Answer::getStarted)
                .containsExactly(ORIGIN, false);
        city.advanceMillis(6000);
        assertRunningAt(TASK, HOST);
        city.getNode(ORIGIN, 3).restart(DiskState.INTACT);
        city.advanceMillis(3000);

        assertRunningAt(TASK, ORIGIN);
    }

    @Test
    void moveBacksOffWhileConfirmsAreLost() {
        city = CityFixture.builder().addSites(ORIGIN, HOST, SPARE).startCity();
        city.submitTask(ORIGIN, createTask(TASK));
        CityFixture.FrameCapture confirms = city.interceptFrames(hasMessage(SiteMessage::hasConfirm));

        assertThat(city.offloadTask(ORIGIN, TASK).getStarted()).isFalse();
        city.advanceMillis(120_000);

        assertThat(city.listExecutions(TASK)).hasSizeLessThanOrEqualTo(6);
        confirms.stopCapture();
        city.advanceMillis(75_000);
        assertThat(city.listRunningSites(TASK)).singleElement().isIn(HOST, SPARE);
    }

    private Answer offloadAndCutOffOrigin() {
        city.submitTask(ORIGIN, createTask(TASK));
        CityFixture.FrameCapture confirms = city.interceptFrames(hasMessage(SiteMessage::hasConfirm));
        CompletableFuture<ClientReply> reply = city.startOffload(ORIGIN, TASK);
        confirms.awaitFrame();
        city.partitionSites(ORIGIN);
        confirms.stopCapture();
        return city.awaitAnswer(reply);
    }

    private void resumeAtOriginBesideFullHost() {
        city = CityFixture.builder()
                .addSites(ORIGIN)
                .addSite(createSiteWithOneWorker(HOST, 1))
                .startCity();
        assertThat(offloadAndCutOffOrigin().getStarted()).isFalse();
        city.advanceMillis(2000);
        assertPlaced(city.submitTask(HOST, createTask("occupant")), HOST);
        city.healCuts();
        city.advanceMillis(8000);
        assertRunningAt(TASK, ORIGIN);
    }
}
