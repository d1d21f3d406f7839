package io.edgebid.lab.protocol;

import static io.edgebid.lab.simulation.CityFixture.hasMessage;
import static io.edgebid.lab.simulation.CityFixture.isFrom;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.edgebid.core.model.Models;
import io.edgebid.core.model.WarmCapacity;
import io.edgebid.core.negotiation.NegotiationPolicy;
import io.edgebid.core.proto.Answer;
import io.edgebid.core.proto.Bid;
import io.edgebid.core.proto.DrainRequest;
import io.edgebid.core.proto.SiteMessage;
import io.edgebid.lab.recorder.ExecutionLine;
import io.edgebid.lab.simulation.CityFixture;
import io.edgebid.lab.simulation.CityFixture.FrameCapture;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** How the time to load a model decides between sites. {@link #HOST} is cold, and {@link #SPARE} is warm. */
class WarmBiddingTest extends AbstractWarmTest {
    private static final int TASK_COUNT = 8;

    @Test
    void firstRoundAsksTheSiteThatReportsWarmRoom() {
        startCity(HandoverForm.RESERVE_PRICE.createPolicy(1));

        assertThat(submitChats())
                .extracting(Answer::getSite, Answer::getRoundCount)
                .containsOnly(tuple(SPARE, 1));
    }

    @Test
    void coldBidLosesToAWarmOneOfTheNextRound() {
        startCity(HandoverForm.RESERVE_PRICE.createPolicy(1));
        reportWarmRoom(HOST);

        assertThat(submitChats())
                .extracting(Answer::getSite, Answer::getRoundCount)
                .contains(tuple(SPARE, 2))
                .isSubsetOf(tuple(SPARE, 1), tuple(SPARE, 2));
        assertThat(city.listHolds(HOST)).isEmpty();
    }

    @Test
    void coldBidWinsIfTheWarmSiteIsSilent() {
        startCity(HandoverForm.RESERVE_PRICE.createPolicy(2));
        city.interceptFrames(hasMessage(SiteMessage::hasBid).and(isFrom(SPARE)));

        assertPlaced(city.submitTask(ORIGIN, createTaskOf(TASK, CHAT)), HOST);
    }

    @Test
    void coldBidWinsAtOnceIfNoSiteIsWarm() {
        city = CityFixture.builder()
                .addSite(ORIGIN, 3, 0)
                .addSite(createSite(HOST, 1, NO_CACHE))
                .addSite(createSite(SPARE, 1, NO_CACHE))
                .startCity();
        FrameCapture awards = city.recordFrames(hasMessage(SiteMessage::hasAward));

        assertThat(city.submitTask(ORIGIN, createTaskOf(TASK, CHAT)).getRoundCount())
                .isOne();
        assertThat(awards.listFrames()).isEmpty();
    }

    @Test
    void warmBidIsCheaperThanThatOfAnEmptierSite() {
        startCity(HandoverForm.THREE_TRIP.createPolicy(2));
        placeTasks(SPARE, "local", 8, SPARE);

        assertPlaced(city.submitTask(ORIGIN, createTaskOf(TASK, CHAT)), SPARE);
    }

    /** Otherwise the origin waits for the reply timeout of the warm site, which is 360 ms. */
    @ParameterizedTest
    @CsvSource({"true, 2, 100, 300", "false, 1, 360, 450"})
    void coldBidIsRevisedWhenItsLoadFinishes(
            boolean bidRevision, int expectedBidCount, double minWaitMs, double maxWaitMs) {
        city = CityFixture.builder()
                .setPolicy(HandoverForm.RESERVE_PRICE.createPolicy(2, bidRevision))
                .addSite(ORIGIN, 3, 0)
                .addSite(createSite(HOST, 1, createPolicy(CHAT)))
                .addSite(createSite(SPARE, 1, createPolicy(CHAT)))
                .addLink(ORIGIN, SPARE, 80)
                .startCity();
        city.sendDrainRequest(HOST, DrainRequest.newBuilder().setDraining(true));
        city.advanceMillis(5000);
        List<ExecutionLine> loads = recordLoads(HOST);
        city.sendDrainRequest(HOST, DrainRequest.newBuilder().setDraining(false));
        city.runUntil(() -> !loads.isEmpty(), 2000);
        city.advanceMillis(12_350);
        city.interceptFrames(hasMessage(SiteMessage::hasBid).and(isFrom(SPARE)));
        FrameCapture bids = city.recordFrames(hasMessage(SiteMessage::hasBid).and(isFrom(HOST)));
        double startMs = city.getTimeMillis();

        assertPlaced(city.submitTask(ORIGIN, createTaskOf(TASK, CHAT)), HOST);

        assertThat(city.getTimeMillis() - startMs).isBetween(minWaitMs, maxWaitMs);
        assertThat(bids.listMessages().stream().filter(SiteMessage::hasBid).map(SiteMessage::getBid))
                .hasSize(expectedBidCount)
                .allMatch(Bid::getAccepted)
                .allMatch(bid -> (bid.getReadyNanos() == 0) == (bid.getRevision() == 1));
    }

    private void startCity(NegotiationPolicy policy) {
        city = CityFixture.builder()
                .setPolicy(policy)
                .addSite(ORIGIN, 3, 0)
                .addSite(createSite(HOST, TASK_COUNT, NO_CACHE))
                .addSite(createSite(SPARE, TASK_COUNT, createPolicy(CHAT)))
                .startCity();
        city.advanceMillis(18_000);
    }

    private List<Answer> submitChats() {
        return createIds(TASK, TASK_COUNT).stream()
                .map(id -> city.submitTask(ORIGIN, createTaskOf(id, CHAT)))
                .toList();
    }

    private void reportWarmRoom(String site) {
        changeReports(
                site,
                report -> report.toBuilder()
                        .addWarmRoom(WarmCapacity.encode(Models.hashName(CHAT.model()), TASK_COUNT))
                        .build());
        city.advanceMillis(3000);
    }
}
