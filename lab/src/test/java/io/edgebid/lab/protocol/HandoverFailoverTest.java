package io.edgebid.lab.protocol;

import static io.edgebid.core.proto.Outcome.OUTCOME_PLACED;
import static io.edgebid.lab.simulation.CityFixture.createTask;
import static io.edgebid.lab.simulation.CityFixture.hasMessage;
import static org.assertj.core.api.Assertions.assertThat;

import io.edgebid.core.proto.Answer;
import io.edgebid.core.proto.ExecutionPhase;
import io.edgebid.core.proto.Frame;
import io.edgebid.core.proto.SiteMessage;
import io.edgebid.lab.simulation.CityFixture;
import io.edgebid.lab.simulation.CityFixture.FrameCapture;
import io.edgebid.lab.simulation.Transmission;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** An offload is answered within 2 s when either leader loses power at any step of the handover. */
class HandoverFailoverTest extends AbstractProtocolTest {
    /** The frame whose transmission triggers the failure. */
    enum Step {
        ANNOUNCEMENT,
        BID,
        AWARD,
        ACCEPTANCE,
        SUSPENSION,
        CHECKPOINT,
        CONFIRM,
        START,
        STATUS;

        boolean matches(Transmission sent) {
            Frame frame = sent.frame();
            return switch (this) {
                case ANNOUNCEMENT -> hasMessage(SiteMessage::hasAnnouncement).test(sent);
                case BID -> hasMessage(SiteMessage::hasBid).test(sent);
                case AWARD -> hasMessage(SiteMessage::hasAward).test(sent);
                case ACCEPTANCE ->
                    hasMessage(message -> message.getBid().getAccepted()).test(sent);
                case SUSPENSION -> frame.getWorkerCommand().getStopsCount() > 0;
                case CHECKPOINT ->
                    frame.getWorkerReport().getExecutionsList().stream()
                            .anyMatch(status -> status.getPhase() == ExecutionPhase.EXECUTION_PHASE_STOPPED);
                case CONFIRM -> hasMessage(SiteMessage::hasConfirm).test(sent);
                case START -> frame.getWorkerCommand().getStartsCount() > 0;
                case STATUS -> hasMessage(SiteMessage::hasStatus).test(sent);
            };
        }

        boolean occursIn(HandoverForm form) {
            return form == HandoverForm.THREE_TRIP || (this != BID && this != AWARD);
        }
    }

    static Stream<Arguments> listAllFailures() {
        return listFailures(Step.values());
    }

    /** A leader sends no frame to the worker of its own node. */
    static Stream<Arguments> listFailuresAtSiteMessages() {
        return listFailures(Step.ANNOUNCEMENT, Step.BID, Step.AWARD, Step.ACCEPTANCE, Step.CONFIRM, Step.STATUS);
    }

    @ParameterizedTest
    @MethodSource("listAllFailures")
    void taskMovesDespiteFailover(HandoverForm form, Step step, String failingSite) {
        city = CityFixture.builder()
                .setPolicy(form.createPolicy(1))
                .addSite(createSiteWithOneWorker(ORIGIN, 4))
                .addSite(createSiteWithOneWorker(HOST, 4))
                .startCity();
        assertPlaced(city.submitTask(ORIGIN, createTask(TASK)), ORIGIN);

        Answer answer = offloadWithFailure(step, failingSite);

        assertPlaced(answer, HOST);
        city.advanceMillis(5000);
        assertRunningAt(TASK, HOST);
        assertThat(city.listExecutions(TASK).getLast().fencingToken()).isEqualTo(answer.getFencingToken());
        assertCommittedTaskCount(ORIGIN, 0);
        assertCommittedTaskCount(HOST, 1);
    }

    @ParameterizedTest
    @MethodSource("listFailuresAtSiteMessages")
    void answerHoldsWhenFailedLeaderIsAlsoTheWorker(HandoverForm form, Step step, String failingSite) {
        city = CityFixture.builder()
                .setPolicy(form.createPolicy(1))
                .addSites(ORIGIN, HOST)
                .startCity();
        city.submitPinnedTask(
                ORIGIN, createTask(TASK), city.getLeader(ORIGIN).getId().index());
        // The hold goes to the fullest machine.
        city.submitPinnedTask(
                HOST, createTask("local"), city.getLeader(HOST).getId().index());

        Answer answer = offloadWithFailure(step, failingSite);

        boolean sourceDiedBeforeSuspension = failingSite.equals(ORIGIN) && step.compareTo(Step.SUSPENSION) < 0;
        assertThat(answer).extracting(Answer::getOutcome, Answer::getSite).containsExactly(OUTCOME_PLACED, HOST);
        if (sourceDiedBeforeSuspension) {
            assertThat(answer.getStarted()).isFalse();
        }
        city.advanceMillis(5000);
        assertRunningAt(TASK, HOST);
        assertCommittedTaskCount(ORIGIN, 0);
        assertCommittedTaskCount(HOST, 2);
    }

    private Answer offloadWithFailure(Step step, String failingSite) {
        FrameCapture trigger = city.recordFrames(step::matches);
        double startMillis = city.getTimeMillis();
        var offload = city.startOffload(ORIGIN, TASK);
        trigger.awaitFrame();
        assertThat(offload).isNotDone();
        city.getLeader(failingSite).cutPower();
        Answer answer = city.awaitAnswer(offload);
        assertThat(city.getTimeMillis() - startMillis).isLessThan(2000);
        return answer;
    }

    private static Stream<Arguments> listFailures(Step... steps) {
        return Stream.of(HandoverForm.values())
                .flatMap(form -> Stream.of(steps)
                        .filter(step -> step.occursIn(form))
                        .flatMap(step -> Stream.of(Arguments.of(form, step, ORIGIN), Arguments.of(form, step, HOST))));
    }
}
