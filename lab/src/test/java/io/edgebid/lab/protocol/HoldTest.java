package io.edgebid.lab.protocol;

import static io.edgebid.core.proto.PlacementPhase.PLACEMENT_PHASE_GONE;
import static io.edgebid.core.proto.RefusalReason.REFUSAL_REASON_DEADLINE_EXCEEDED;
import static io.edgebid.lab.simulation.CityFixture.createTask;
import static io.edgebid.lab.simulation.CityFixture.hasMessage;
import static io.edgebid.lab.simulation.CityFixture.isFrom;
import static io.edgebid.lab.simulation.CityFixture.isTo;
import static org.assertj.core.api.Assertions.assertThat;

import io.edgebid.core.ledger.CapacityChange;
import io.edgebid.core.proto.HoldView;
import io.edgebid.core.proto.SiteMessage;
import io.edgebid.lab.recorder.LedgerLine;
import io.edgebid.lab.scenario.City.CitySite;
import io.edgebid.lab.scenario.City.MachineGroup;
import io.edgebid.lab.simulation.CityFixture;
import io.edgebid.lab.simulation.CityFixture.FrameCapture;
import io.edgebid.lab.simulation.SimulatedNode;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Holds expire, are capped per manager, and are not revived by late messages. */
class HoldTest extends AbstractProtocolTest {
    private static final String OTHER_ORIGIN = "other-origin";

    @ParameterizedTest
    @EnumSource
    void allCapacityIsAvailable3SecondsAfterManagerPauses(HandoverForm form) {
        startCity(form, 3);
        FrameCapture bids = holdHostCapacity(12, 12);

        city.listNodes(ORIGIN).forEach(SimulatedNode::pause);
        bids.deliverFrames();
        city.advanceMillis(2000);
        assertThat(city.listHolds(HOST)).hasSize(12);
        city.advanceMillis(900);

        assertCommittedTaskCount(HOST, 0);
        placeTasks(OTHER_ORIGIN, "later", 12, HOST);
        city.listNodes(ORIGIN).forEach(SimulatedNode::resume);
        city.advanceMillis(2000);
        assertCommittedTaskCount(HOST, 12);
        createIds("held", 12).forEach(taskId -> assertExecutionSites(taskId));
    }

    @ParameterizedTest
    @EnumSource
    void allCapacityIsAvailable3SecondsAfterBidderIsKilled(HandoverForm form) {
        startCity(form, createSiteWithOneWorker(HOST, 12));
        holdHostCapacity(12, 12);
        // No release can arrive, so only the next leader's timers can free the holds.
        city.cutLink(ORIGIN, HOST);

        city.getLeader(HOST).kill();
        city.advanceMillis(2000);
        assertThat(city.listHolds(HOST)).hasSize(12);
        city.advanceMillis(900);

        assertCommittedTaskCount(HOST, 0);
        placeTasks(OTHER_ORIGIN, "later", 12, HOST);
    }

    @ParameterizedTest
    @EnumSource
    void oneManagerHoldsAtMostHalfOfTheFreeCapacity(HandoverForm form) {
        startCity(form, 16);

        holdHostCapacity(64, 32);
        city.listNodes(ORIGIN).forEach(SimulatedNode::pause);

        placeTasks(OTHER_ORIGIN, "later", 32, HOST);
        assertThat(city.listHolds(HOST))
                .hasSize(32)
                .extracting(HoldView::getOrigin)
                .containsOnly(ORIGIN);
    }

    @ParameterizedTest
    @EnumSource
    void announcementAfterItsCancellationHoldsNothing(HandoverForm form) {
        startCity(form, 1);
        FrameCapture announcements = city.interceptFrames(hasMessage(SiteMessage::hasAnnouncement));
        assertRefused(city.submitTask(ORIGIN, createTask(TASK)), REFUSAL_REASON_DEADLINE_EXCEEDED);
        city.advanceMillis(50);

        announcements.deliverFrames();
        city.advanceMillis(50);

        assertThat(announcements.listFrames()).isNotEmpty();
        assertThat(city.listLedgerLines(HOST)).isEmpty();
    }

    @Test
    void awardRedeliveredAfterItsRefusalIsRefusedAgain() {
        startCity(HandoverForm.THREE_TRIP, 1);
        FrameCapture awards = city.interceptFrames(hasMessage(SiteMessage::hasAward));
        assertRefused(city.submitTask(ORIGIN, createTask(TASK)), REFUSAL_REASON_DEADLINE_EXCEEDED);
        city.advanceMillis(50);

        for (int delivery = 0; delivery < 2; delivery++) {
            FrameCapture replies = city.recordFrames(isFrom(HOST));
            awards.deliverFrames();
            city.advanceMillis(50);
            assertThat(replies.listMessages())
                    .noneMatch(SiteMessage::hasBid)
                    .filteredOn(SiteMessage::hasStatus)
                    .extracting(message -> message.getStatus().getPhase())
                    .containsOnly(PLACEMENT_PHASE_GONE);
        }

        assertThat(city.listLedgerLines(HOST))
                .extracting(LedgerLine::event)
                .containsExactly(CapacityChange.Kind.HOLD, CapacityChange.Kind.RELEASE);
        assertExecutionSites(TASK);
    }

    private void startCity(HandoverForm form, int slotsPerMachine) {
        startCity(form, CitySite.of(HOST, null, 1000, List.of(new MachineGroup(4, slotsPerMachine, 16_384))));
    }

    private void startCity(HandoverForm form, CitySite host) {
        city = CityFixture.builder()
                .setPolicy(form.createPolicy(1))
                .addSite(ORIGIN, 3, 0)
                .addSite(OTHER_ORIGIN, 3, 0)
                .addSite(host)
                .startCity();
    }

    /** Stops a round halfway, by withholding the bids. */
    private FrameCapture holdHostCapacity(int taskCount, int expectedHoldCount) {
        FrameCapture bids = city.interceptFrames(hasMessage(SiteMessage::hasBid).and(isTo(ORIGIN)));
        startSubmissions(ORIGIN, "held", taskCount);
        // The last batch is announced 25 ms after the first.
        city.advanceMillis(25 + 20);
        assertThat(city.listHolds(HOST)).hasSize(expectedHoldCount);
        return bids;
    }
}
