package io.edgebid.lab.protocol;

import static io.edgebid.lab.simulation.CityFixture.createTask;
import static org.assertj.core.api.Assertions.assertThat;

import io.edgebid.core.model.Timing;
import io.edgebid.core.proto.Answer;
import io.edgebid.core.proto.RefusalReason;
import io.edgebid.core.proto.SiteMessage;
import io.edgebid.lab.simulation.CityFixture;
import io.edgebid.lab.simulation.SimulatedNode;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A slow bid predicts a slow handover only if the origin is short of processor time. */
class SaturatedOriginTest extends AbstractProtocolTest {
    @BeforeEach
    void startCity() {
        city = CityFixture.builder().addSite(ORIGIN, 3, 0).addSite(HOST, 3, 4).startCity();
    }

    @Test
    void refusesAndReleasesTheHoldIfTheTaskWouldNotStartInTime() {
        Answer answer = submitWithDelayedBid(600, /* saturated= */ true);
        city.advanceMillis(100);

        assertThat(answer.getReason()).isEqualTo(RefusalReason.REFUSAL_REASON_OVERLOADED);
        assertThat(city.listHolds(HOST)).isEmpty();
        assertThat(city.listExecutions(TASK)).isEmpty();
    }

    @Test
    void refusesAndReleasesTheHoldIfTheBidMissesTheDecisionDeadline() {
        Answer answer = submitWithDelayedBid(1400, /* saturated= */ true);
        city.advanceMillis(100);

        assertThat(answer.getReason()).isEqualTo(RefusalReason.REFUSAL_REASON_DEADLINE_EXCEEDED);
        assertThat(city.listHolds(HOST)).isEmpty();
        assertThat(city.listExecutions(TASK)).isEmpty();
    }

    @Test
    void refusesALateBidThatRevisesAPromptDecline() {
        startCityWithHeldHosts(1);
        runLeader(400, /* saturated= */ true);

        var reply = city.startSubmit(ORIGIN, createTask(TASK));
        runLeader(1200, /* saturated= */ true);

        assertThat(city.awaitAnswer(reply).getReason()).isEqualTo(RefusalReason.REFUSAL_REASON_OVERLOADED);
    }

    @Test
    void asksOneSiteARoundOnceHoldsHaveDelayedTheNegotiation() {
        assertThat(countSecondRoundSites(280, /* saturated= */ true)).isOne();
    }

    @Test
    void widensRoundsIfDeclinesArePromptOrTheOriginHasProcessorTime() {
        assertThat(countSecondRoundSites(120, /* saturated= */ true)).isGreaterThan(1);
        assertThat(countSecondRoundSites(200, /* saturated= */ false)).isGreaterThan(1);
    }

    @Test
    void placesTheTaskIfTheHandoverStillFits() {
        assertPlaced(submitWithDelayedBid(400, /* saturated= */ true), HOST);
    }

    @Test
    void placesTheTaskIfTheOriginHasProcessorTime() {
        assertPlaced(submitWithDelayedBid(600, /* saturated= */ false), HOST);
    }

    private Answer submitWithDelayedBid(int delayMillis, boolean saturated) {
        runLeader(1000, saturated);
        var bids = city.interceptFrames(CityFixture.hasMessage(SiteMessage::hasBid));
        var reply = city.startSubmit(ORIGIN, createTask(TASK));
        runLeader(delayMillis, saturated);
        bids.stopCapture();
        bids.deliverFrames();
        return city.awaitAnswer(reply);
    }

    /** Another origin holds each host's only slot for the next 1.2 s, since it receives no bid. */
    private void startCityWithHeldHosts(int hostCount) {
        CityFixture.Builder builder =
                CityFixture.builder().addSite(ORIGIN, 3, 0).addSite("competitor", 3, 0);
        for (int index = 0; index < hostCount; index++) {
            builder.addSite(createSiteWithOneWorker(HOST + index, 1));
        }
        city = builder.startCity();
        city.advanceMillis(1000);
        city.interceptFrames(CityFixture.hasMessage(SiteMessage::hasBid).and(CityFixture.isTo("competitor")));
        for (int index = 0; index < 2 * hostCount; index++) {
            var _ = city.startSubmit("competitor", createTask("competing-" + index));
        }
    }

    private long countSecondRoundSites(int declineDelayMillis, boolean saturated) {
        startCityWithHeldHosts(8);
        runLeader(400, saturated);
        var isDecline = CityFixture.hasMessage(SiteMessage::hasDecline).and(CityFixture.isTo(ORIGIN));
        var declines = city.interceptFrames(isDecline);
        var _ = city.startSubmit(ORIGIN, createTask(TASK));
        runLeader(declineDelayMillis, saturated);
        city.advanceMillis(5);
        var sent = city.recordFrames(CityFixture.isFrom(ORIGIN));
        declines.deliverFrames();
        city.interceptFrames(isDecline);
        runLeader(80, saturated);
        return sent.listMessages().stream()
                .filter(SiteMessage::hasAnnouncement)
                .map(message -> message.getAnnouncement().getAttemptId())
                .distinct()
                .count();
    }

    /** A saturated leader takes inputs for 1 ms in every 40. */
    private void runLeader(int durationMillis, boolean saturated) {
        SimulatedNode leader = city.getLeader(ORIGIN);
        for (int elapsedMillis = 0; elapsedMillis < durationMillis; elapsedMillis += 40) {
            if (saturated) {
                leader.pauseForWork(Timing.fromMillis(39));
            }
            city.advanceMillis(39);
            if (saturated) {
                leader.resume();
            }
            city.advanceMillis(1);
        }
    }
}
