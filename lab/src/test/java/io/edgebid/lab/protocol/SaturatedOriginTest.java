package io.edgebid.lab.protocol;

import static io.edgebid.lab.simulation.CityFixture.createTask;
import static org.assertj.core.api.Assertions.assertThat;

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
    void stopsAskingOnceHalfOfTheTimeForADecisionHasPassed() {
        assertThat(submitWithDelayedBid(1400, /* saturated= */ true).getReason())
                .isEqualTo(RefusalReason.REFUSAL_REASON_OVERLOADED);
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

    /** A saturated leader runs for 1 ms in every 40. */
    private void runLeader(int durationMillis, boolean saturated) {
        SimulatedNode leader = city.getLeader(ORIGIN);
        for (int elapsedMillis = 0; elapsedMillis < durationMillis; elapsedMillis += 40) {
            if (saturated) {
                leader.pause();
            }
            city.advanceMillis(39);
            if (saturated) {
                leader.resume();
            }
            city.advanceMillis(1);
        }
    }
}
