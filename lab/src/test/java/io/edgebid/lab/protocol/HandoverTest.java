package io.edgebid.lab.protocol;

import static io.edgebid.core.proto.Outcome.OUTCOME_PLACED;
import static io.edgebid.core.proto.PlacementPhase.PLACEMENT_PHASE_SUSPENDED;
import static io.edgebid.core.proto.TaskState.TASK_STATE_COMPLETED;
import static io.edgebid.lab.simulation.CityFixture.LOAD_MILLIS;
import static io.edgebid.lab.simulation.CityFixture.createTask;
import static io.edgebid.lab.simulation.CityFixture.hasMessage;
import static org.assertj.core.api.Assertions.assertThat;

import io.edgebid.core.proto.Answer;
import io.edgebid.core.proto.SiteMessage;
import io.edgebid.lab.check.Execution;
import io.edgebid.lab.simulation.CityFixture;
import io.edgebid.lab.simulation.CityFixture.FrameCapture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** What a move preserves, and where it may lead. */
class HandoverTest extends AbstractProtocolTest {
    @ParameterizedTest
    @CsvSource({"THREE_TRIP, 1", "RESERVE_PRICE, 0"})
    void movedTaskContinuesFromItsCheckpoint(HandoverForm form, int expectedAwardCount) {
        city = buildCity(form).startCity();
        FrameCapture awards = city.recordFrames(hasMessage(SiteMessage::hasAward));
        city.submitTask(ORIGIN, createTask(TASK).setDurationMs(10_000));
        city.advanceMillis(4000);

        awaitMove(city.offloadTask(ORIGIN, TASK), HOST);
        city.advanceMillis(6200 + 2 * LOAD_MILLIS);

        assertThat(awards.listFrames()).hasSize(expectedAwardCount);
        assertExecutionSites(TASK, ORIGIN, HOST);
        assertCompletedAfterRunningFor(10_000);
    }

    @ParameterizedTest
    @EnumSource
    void taskMovesBetweenHostsAndBackToItsOrigin(HandoverForm form) {
        city = buildCity(form).addSites(SPARE).startCity();
        city.submitTask(ORIGIN, createTask(TASK).setDurationMs(5000));
        String firstHost = city.offloadTask(ORIGIN, TASK).getSite();
        String secondHost = firstHost.equals(HOST) ? SPARE : HOST;
        placeTasks(ORIGIN, "local", 12, ORIGIN);
        city.advanceMillis(1300);

        assertPlaced(city.awaitAnswer(startOffload(TASK, /* maxPreparationMillis= */ 0)), secondHost);
        city.advanceMillis(1300);
        assertCommittedTaskCount(firstHost, 0);
        city.cancelTask(ORIGIN, "local-0");
        assertPlaced(city.offloadTask(ORIGIN, TASK), ORIGIN);
        city.advanceMillis(50);
        assertCommittedTaskCount(secondHost, 0);

        city.advanceMillis(2500 + 3 * LOAD_MILLIS);
        assertExecutionSites(TASK, ORIGIN, firstHost, secondHost, ORIGIN);
        assertCompletedAfterRunningFor(5000);
    }

    @ParameterizedTest
    @EnumSource
    void moveIsNegotiatedAgainIfHoldExpiresBeforeConfirm(HandoverForm form) {
        city = buildCity(form).startCity();
        city.submitTask(ORIGIN, createTask(TASK));
        FrameCapture confirms = city.interceptFrames(hasMessage(SiteMessage::hasConfirm));

        assertThat(city.offloadTask(ORIGIN, TASK))
                .extracting(Answer::getOutcome, Answer::getSite, Answer::getStarted)
                .containsExactly(OUTCOME_PLACED, HOST, false);
        city.advanceMillis(1100);
        assertThat(city.listHolds(HOST)).isEmpty();
        confirms.deliverFrames();
        city.advanceMillis(500);

        assertRunningAt(TASK, HOST);
        assertExecutionSites(TASK, ORIGIN, ORIGIN, HOST);
        assertCommittedTaskCount(HOST, 1);
        assertCommittedTaskCount(ORIGIN, 0);
    }

    @ParameterizedTest
    @EnumSource
    void redeliveredConfirmDoesNotResumeSuspendedTask(HandoverForm form) {
        city = buildCity(form).startCity();
        city.submitTask(ORIGIN, createTask(TASK));
        FrameCapture confirms = city.recordFrames(hasMessage(SiteMessage::hasConfirm));
        assertPlaced(city.offloadTask(ORIGIN, TASK), HOST);
        var secondOffload = city.startOffload(ORIGIN, TASK);
        city.recordFrames(hasMessage(message -> message.getStatus().getPhase() == PLACEMENT_PHASE_SUSPENDED))
                .awaitFrame();

        confirms.deliverFrames();

        assertPlaced(city.awaitAnswer(secondOffload), ORIGIN);
        assertExecutionSites(TASK, ORIGIN, HOST, ORIGIN);
    }

    private static CityFixture.Builder buildCity(HandoverForm form) {
        return CityFixture.builder().setPolicy(form.createPolicy(1)).addSites(ORIGIN, HOST);
    }

    /** A worker notices completion at its next step, up to 100 ms late. */
    private void assertCompletedAfterRunningFor(long durationMillis) {
        assertThat(city.getTask(ORIGIN, TASK).getState()).isEqualTo(TASK_STATE_COMPLETED);
        long runningUs = city.listExecutions(TASK).stream()
                .filter(Execution::wasReady)
                .mapToLong(execution -> execution.endUs() - execution.readyUs())
                .sum();
        // Clock rates differ from the simulator's by up to 1%.
        assertThat(runningUs / 1000.0).isBetween(0.99 * durationMillis, 1.01 * durationMillis + 100);
    }
}
