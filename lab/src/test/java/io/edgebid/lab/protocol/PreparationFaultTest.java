package io.edgebid.lab.protocol;

import static io.edgebid.core.proto.Outcome.OUTCOME_PLACED;
import static io.edgebid.core.proto.PlacementPhase.PLACEMENT_PHASE_SUSPENDED;
import static io.edgebid.core.proto.RefusalReason.REFUSAL_REASON_TASK_ENDED;
import static io.edgebid.core.proto.TaskState.TASK_STATE_CANCELLED;
import static io.edgebid.core.proto.TaskState.TASK_STATE_COMPLETED;
import static io.edgebid.lab.simulation.CityFixture.createTask;
import static io.edgebid.lab.simulation.CityFixture.hasMessage;
import static org.assertj.core.api.Assertions.assertThat;

import io.edgebid.core.proto.Answer;
import io.edgebid.core.proto.ClientRequest;
import io.edgebid.core.proto.SiteMessage;
import io.edgebid.core.proto.TaskView;
import io.edgebid.lab.simulation.CityFixture;
import io.edgebid.lab.simulation.CityFixture.FrameCapture;
import io.edgebid.lab.simulation.Transmission;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** No fault during a slow stop loses the move, or leaks the capacity that its winner has committed. */
class PreparationFaultTest extends AbstractLongStopTest {
    private static final double STOP_MILLIS = 8000;

    /** The frame whose transmission triggers the failure. */
    enum Step {
        SUSPEND,
        PREPARE,
        PREPARED,
        LEASE_REQUEST,
        LEASE_GRANT,
        CONFIRM;

        Predicate<Transmission> createCondition() {
            return switch (this) {
                case SUSPEND -> sent -> sent.frame().getWorkerCommand().getStopsCount() > 0;
                case PREPARE -> hasMessage(SiteMessage::hasPrepare);
                case PREPARED -> hasMessage(message -> message.getStatus().getPhase() == PLACEMENT_PHASE_SUSPENDED);
                case LEASE_REQUEST -> hasMessage(SiteMessage::hasLeaseRequest);
                case LEASE_GRANT -> hasMessage(SiteMessage::hasLeaseGrant);
                case CONFIRM -> hasMessage(SiteMessage::hasConfirm);
            };
        }
    }

    static Stream<Arguments> listFailovers() {
        return Stream.of(Step.values())
                .flatMap(step -> Stream.of(Arguments.of(step, ORIGIN), Arguments.of(step, HOST)));
    }

    @ParameterizedTest
    @MethodSource("listFailovers")
    void taskMovesDespiteAFailover(Step step, String failingSite) {
        // An origin that fails before its decision leaves a hold behind.
        startCity(
                CityFixture.builder()
                        .addSite(createSiteWithOneWorker(ORIGIN, 1))
                        .addSite(createSiteWithOneWorker(HOST, 2)),
                STOP_MILLIS);
        city.submitTask(ORIGIN, createTask(TASK));
        FrameCapture trigger = city.recordFrames(step.createCondition());
        var offload = city.startOffload(ORIGIN, TASK);
        trigger.awaitFrame();

        city.getLeader(failingSite).cutPower();

        Answer answer = city.awaitAnswer(offload);
        assertThat(answer)
                .as("%s", answer)
                .extracting(Answer::getOutcome, Answer::getSite, Answer::getStarted)
                .containsExactly(OUTCOME_PLACED, HOST, false);
        city.advanceMillis(STOP_MILLIS + 1000);
        assertExecutionSites(TASK, ORIGIN, HOST);
        assertCommittedTaskCount(ORIGIN, 0);
        assertCommittedTaskCount(HOST, 1);
    }

    @ParameterizedTest
    @ValueSource(strings = {ORIGIN, HOST})
    void taskMovesDespiteARestartOfAWholeSite(String site) {
        startTaskAtOrigin(STOP_MILLIS);
        assertPreparing(city.offloadTask(ORIGIN, TASK), HOST);

        restartSite(site);
        city.advanceMillis(2 * STOP_MILLIS);

        assertRunningAt(TASK, HOST);
        assertCommittedTaskCount(ORIGIN, 0);
        assertCommittedTaskCount(HOST, 1);
    }

    @Test
    void winnerThatIsCutOffIsReplacedWhileTheTaskStops() {
        startCity(CityFixture.builder().addSites(ORIGIN, HOST, SPARE), STOP_MILLIS);
        city.submitTask(ORIGIN, createTask(TASK));
        String winner = city.offloadTask(ORIGIN, TASK).getSite();

        city.partitionSites(winner);
        city.advanceMillis(4000);
        assertThat(city.getTask(ORIGIN, TASK))
                .extracting(TaskView::hasDelayedMove, TaskView::getPreparing)
                .containsExactly(true, false);
        city.advanceMillis(STOP_MILLIS);
        assertExecutionSites(TASK, ORIGIN, winner.equals(HOST) ? SPARE : HOST);
        city.healCuts();
        city.advanceMillis(1000);

        assertCommittedTaskCount(winner, 0);
    }

    @Test
    void taskStartsAtThePreparedWinnerIfItsSourceDies() {
        startTaskAtOrigin(STOP_MILLIS);
        assertPreparing(city.offloadTask(ORIGIN, TASK), HOST);
        FrameCapture announcements = city.recordFrames(hasMessage(SiteMessage::hasAnnouncement));

        city.getNode(ORIGIN, WORKER).cutPower();
        city.advanceMillis(4000);

        assertRunningAt(TASK, HOST);
        assertThat(announcements.listFrames()).isEmpty();
    }

    @Test
    void lostPreparesLeaveTheMovePending() {
        startTaskAtOrigin(STOP_MILLIS);
        FrameCapture prepares = city.interceptFrames(hasMessage(SiteMessage::hasPrepare));

        assertThat(city.offloadTask(ORIGIN, TASK))
                .extracting(Answer::getOutcome, Answer::getStarted, Answer::getPreparing)
                .containsExactly(OUTCOME_PLACED, false, false);
        city.advanceMillis(2000);
        prepares.deliverFrames();
        city.advanceMillis(STOP_MILLIS);

        assertExecutionSites(TASK, ORIGIN, HOST);
    }

    @Test
    void cancelFreesTheWinnerAlsoIfItsReleaseIsLost() {
        startTaskAtOrigin(STOP_MILLIS);
        assertPreparing(city.offloadTask(ORIGIN, TASK), HOST);
        FrameCapture releases = city.interceptFrames(hasMessage(SiteMessage::hasRelease));

        city.cancelTask(ORIGIN, TASK);
        city.getLeader(ORIGIN).cutPower();
        assertCommittedTaskCount(HOST, 1);
        releases.stopCapture();
        city.advanceMillis(2000);

        assertCommittedTaskCount(HOST, 0);
        city.advanceMillis(STOP_MILLIS);
        assertThat(city.getTask(ORIGIN, TASK).getState()).isEqualTo(TASK_STATE_CANCELLED);
        assertExecutionSites(TASK, ORIGIN);
    }

    @Test
    void prepareThatArrivesAfterACancelCommitsNothingForLong() {
        startTaskAtOrigin(STOP_MILLIS);
        FrameCapture toWinner = city.interceptFrames(hasMessage(SiteMessage::hasPrepare));
        FrameCapture releases = city.interceptFrames(hasMessage(SiteMessage::hasRelease));
        var offload = city.startOffload(ORIGIN, TASK);
        toWinner.awaitFrame();

        var _ = city.startRequest(ORIGIN, ClientRequest.newBuilder().setCancelTaskId(TASK));
        assertRefused(city.awaitAnswer(offload), REFUSAL_REASON_TASK_ENDED);
        toWinner.deliverFrames();
        city.advanceMillis(50);
        assertCommittedTaskCount(HOST, 1);
        releases.stopCapture();
        city.advanceMillis(STOP_MILLIS);

        assertCommittedTaskCount(HOST, 0);
    }

    @Test
    void completionDuringTheStopFreesTheWinner() {
        startCity(CityFixture.builder().addSites(ORIGIN, HOST), STOP_MILLIS);
        city.submitTask(ORIGIN, createTask(TASK).setDurationMs(100));
        city.advanceMillis(5000);

        assertPreparing(city.offloadTask(ORIGIN, TASK), HOST);
        city.advanceMillis(STOP_MILLIS);

        assertThat(city.getTask(ORIGIN, TASK).getState()).isEqualTo(TASK_STATE_COMPLETED);
        assertCommittedTaskCount(HOST, 0);
    }
}
