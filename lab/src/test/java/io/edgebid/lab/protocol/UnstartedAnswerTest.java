package io.edgebid.lab.protocol;

import static io.edgebid.lab.simulation.CityFixture.createTask;
import static io.edgebid.lab.simulation.CityFixture.hasMessage;
import static org.assertj.core.api.Assertions.assertThat;

import io.edgebid.core.proto.Answer;
import io.edgebid.core.proto.HoldView;
import io.edgebid.core.proto.Outcome;
import io.edgebid.core.proto.RefusalReason;
import io.edgebid.core.proto.SiteMessage;
import io.edgebid.lab.simulation.CityFixture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** What an answer with {@code started: false} says about the site that it names. See journal/bug-answer-names-a-lost-winner.md. */
class UnstartedAnswerTest extends AbstractCutoverTest {
    private static final String CAUSE = "The origin cannot tell a winner that will come back from one that will not";

    private static final class OtherSiteException extends RuntimeException {}

    @ParameterizedTest
    @EnumSource
    void winnerThatGetsNoConfirmHasTheAwardOnDisk(HandoverForm form) {
        startFullOrigin(form);
        CityFixture.FrameCapture confirms = city.interceptFrames(hasMessage(SiteMessage::hasConfirm));
        var reply = city.startSubmit(ORIGIN, createTask(TASK));
        confirms.awaitFrame();

        city.getLeader(HOST).cutPower();
        Answer answer = city.awaitAnswer(reply);

        assertThat(answer.getOutcome()).isEqualTo(Outcome.OUTCOME_PLACED);
        assertThat(answer.getSite()).isEqualTo(HOST);
        assertThat(answer.getStarted()).isFalse();
        assertThat(city.listHolds(HOST)).extracting(HoldView::getAwarded).containsExactly(true);
        confirms.stopCapture();
    }

    @ParameterizedTest
    @EnumSource
    void awardThatItsWinnerHasNotAcknowledgedPlacesNothing(HandoverForm form) {
        startFullOrigin(form);
        var _ = city.interceptFrames(hasMessage(message -> message.getBid().getAccepted()));

        assertRefused(city.submitTask(ORIGIN, createTask(TASK)), RefusalReason.REFUSAL_REASON_DEADLINE_EXCEEDED);
    }

    @Test
    @ExpectedToFail(value = CAUSE, withExceptions = OtherSiteException.class)
    void preparedMoveEndsAtTheAnsweredSiteAfterALongCut() {
        cutOffAnsweredSite(/* prepared= */ true);
    }

    @Test
    @ExpectedToFail(value = CAUSE, withExceptions = OtherSiteException.class)
    void unconfirmedMoveEndsAtTheAnsweredSiteAfterALongCut() {
        cutOffAnsweredSite(/* prepared= */ false);
    }

    private void cutOffAnsweredSite(boolean prepared) {
        startReadyTask(prepared ? createCamera() : createTask(TASK).setMemoryMib(1), HOST, SPARE);
        CityFixture.FrameCapture instructions = city.interceptFrames(
                hasMessage(message -> !prepared && (message.hasPrepare() || message.hasConfirm())));
        Answer answer = city.offloadTask(ORIGIN, TASK);
        assertThat(answer.getStarted()).isFalse();
        assertThat(answer.getPreparing()).isEqualTo(prepared);

        city.partitionSites(answer.getSite());
        instructions.stopCapture();
        city.advanceMillis(15_000);
        city.healCuts();
        city.advanceMillis(15_000);

        assertThat(city.listRunningSites(TASK)).hasSize(1).doesNotContain(ORIGIN);
        if (!city.listRunningSites(TASK).contains(answer.getSite())) {
            throw new OtherSiteException();
        }
    }

    private void startFullOrigin(HandoverForm form) {
        city = CityFixture.builder()
                .setPolicy(form.createPolicy(1))
                .addSite(ORIGIN, 3, 0)
                .addSites(HOST)
                .startCity();
    }
}
