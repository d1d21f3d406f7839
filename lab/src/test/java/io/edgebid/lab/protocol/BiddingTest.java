package io.edgebid.lab.protocol;

import static io.edgebid.core.proto.DeclineReason.DECLINE_REASON_HELD;
import static io.edgebid.core.proto.RefusalReason.REFUSAL_REASON_DEADLINE_EXCEEDED;
import static io.edgebid.lab.simulation.CityFixture.createTask;
import static io.edgebid.lab.simulation.CityFixture.hasMessage;
import static io.edgebid.lab.simulation.CityFixture.isFrom;
import static io.edgebid.lab.simulation.CityFixture.isTo;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.edgebid.core.proto.Answer;
import io.edgebid.core.proto.Bid;
import io.edgebid.core.proto.Decline;
import io.edgebid.core.proto.LoadReport;
import io.edgebid.core.proto.SiteMessage;
import io.edgebid.lab.simulation.CityFixture;
import io.edgebid.lab.simulation.CityFixture.FrameCapture;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Rounds, revised bids and prices. */
class BiddingTest extends AbstractProtocolTest {
    @ParameterizedTest
    @EnumSource
    void revisedBidWinsInLaterRound(HandoverForm form) {
        city = CityFixture.builder()
                .setPolicy(form.createPolicy(1))
                .addSite(ORIGIN, 3, 0)
                .addSite("competitor", 3, 0)
                .addSite(createSiteWithOneWorker(HOST, 1))
                .startCity();
        // The competitor never sees its bid, so it holds the only slot until its deadline.
        city.interceptFrames(hasMessage(SiteMessage::hasBid).and(isTo("competitor")));
        var competing = city.startSubmit("competitor", createTask("competing"));
        city.advanceMillis(600);
        FrameCapture replies = city.recordFrames(isFrom(HOST).and(isTo(ORIGIN)));

        Answer answer = city.submitTask(ORIGIN, createTask(TASK));

        assertRefused(city.awaitAnswer(competing), REFUSAL_REASON_DEADLINE_EXCEEDED);
        assertPlaced(answer, HOST);
        assertThat(answer.getRoundCount()).isEqualTo(2);
        Bid winningBid = listBids(replies).getFirst();
        assertThat(winningBid.getRevision()).isEqualTo(1);
        assertThat(replies.listMessages())
                .map(SiteMessage::getDecline)
                .filteredOn(decline ->
                        decline.getAttempt().getId() == winningBid.getAttempt().getId())
                .extracting(Decline::getReason, Decline::getRevisable)
                .containsOnly(tuple(DECLINE_REASON_HELD, true));
    }

    @ParameterizedTest
    @EnumSource
    void neighborThatAdvertisesMostCapacityAndDeclinesEverythingBlocksNoTask(HandoverForm form) {
        city = CityFixture.builder()
                .setPolicy(form.createPolicy(1))
                .addSite(ORIGIN, 3, 0)
                .addSite("full", 6, 16)
                .addSites(HOST)
                .startCity();
        LoadReport emptyReport = city.recordFrames(
                        isFrom("full").and(sent -> sent.frame().getEnvelope().hasReport()))
                .awaitFrame()
                .frame()
                .getEnvelope()
                .getReport();
        changeReports("full", _ -> emptyReport);
        placeTasks("full", "local", 96, "full");
        FrameCapture declines =
                city.recordFrames(hasMessage(SiteMessage::hasDecline).and(isFrom("full")));

        for (String taskId : createIds(TASK, 12)) {
            Answer answer = city.submitTask(ORIGIN, createTask(taskId));
            assertPlaced(answer, HOST);
            assertThat(answer.getRoundCount()).isBetween(1, 2);
        }

        assertThat(emptyReport.getFreeSlotsList()).hasSize(6).containsOnly(16);
        assertThat(declines.listFrames()).isNotEmpty();
        assertCommittedTaskCount(HOST, 12);
    }

    private static List<Bid> listBids(FrameCapture capture) {
        return capture.listMessages().stream()
                .filter(SiteMessage::hasBid)
                .map(SiteMessage::getBid)
                .toList();
    }
}
