package io.edgebid.lab.protocol;

import static io.edgebid.lab.simulation.CityFixture.createTask;
import static org.assertj.core.api.Assertions.assertThat;

import io.edgebid.core.ledger.ReservationTable;
import io.edgebid.core.model.Timing;
import io.edgebid.core.negotiation.NegotiationPolicy;
import io.edgebid.core.proto.Answer;
import io.edgebid.core.proto.ClientReply;
import io.edgebid.core.proto.ClientRequest;
import io.edgebid.core.proto.SiteMessage;
import io.edgebid.core.proto.SubmitTask;
import io.edgebid.core.proto.TaskSpec;
import io.edgebid.lab.emulation.Slowdown;
import io.edgebid.lab.simulation.CityFixture;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** An origin avoids the bidders that it can tell would be slow, or would decline. */
class BidderChoiceTest extends AbstractProtocolTest {
    private static final String THIRD_HOST = "third";

    private int taskCount;

    @Test
    void avoidsASiteWithSlowDisksUntilTheyRecover() {
        startCity(1000);
        setSyncTime(40, HOST);
        assertThat(countPlacements(submitTasks(600, 10), HOST)).isLessThan(30);

        setSyncTime(0, HOST);
        city.advanceMillis(3500);

        assertThat(countPlacements(submitTasks(300, 10), HOST)).isGreaterThan(50);
    }

    @Test
    void avoidsNoSiteIfAllAreSlow() {
        startCity(1000);
        setSyncTime(40, HOST, SPARE, THIRD_HOST);

        List<Answer> answers = submitTasks(600, 10);

        assertThat(List.of(HOST, SPARE, THIRD_HOST)).allMatch(site -> countPlacements(answers, site) > 100);
    }

    @Test
    void asksASecondSiteLongBeforeTheReplyTimeout() {
        startCity(1000);
        submitTasks(30, 10);
        CityFixture.FrameCapture bids =
                city.interceptFrames(CityFixture.hasMessage(SiteMessage::hasBid).and(CityFixture.isFrom(HOST)));

        List<CompletableFuture<ClientReply>> replies = startSubmissions(20, 2);
        city.advanceMillis(Timing.toMillis(Timing.REPLY_TIMEOUT) - 40);

        assertThat(bids.listFrames()).isNotEmpty();
        assertThat(replies).allMatch(CompletableFuture::isDone);
        assertThat(awaitAnswers(replies)).allMatch(Answer::getStarted);
        bids.stopCapture();
    }

    @Test
    void asksNoSecondSiteWhileBidsAreOnTime() {
        startCity(1000);
        submitTasks(1, 10);

        assertThat(submitTasks(300, 2)).allMatch(answer -> answer.getRoundCount() == 1);
    }

    @Test
    void limitsSecondAnnouncementsIfEveryBidIsLate() {
        startCity(1000);
        submitTasks(30, 10);
        setSyncTime(40, HOST, SPARE, THIRD_HOST);

        List<Answer> answers = submitTasks(600, 0);

        assertThat(answers).allMatch(Answer::getStarted);
        assertThat(answers).filteredOn(answer -> answer.getRoundCount() > 1).hasSizeBetween(1, 64);
    }

    @Test
    void announcesNoMoreAtOnceThanASiteWouldHold() {
        startCity(100);
        var declines = city.recordFrames(CityFixture.hasMessage(SiteMessage::hasDecline));

        List<Answer> answers = submitTasks(440, 0);

        assertThat(answers).allMatch(Answer::getStarted);
        assertThat(declines.listFrames()).isEmpty();
    }

    @Test
    void announcesNoMoreTasksThanASiteTakesFromOneOrigin() {
        startCity(5000);
        for (int index = 0; index < ReservationTable.MAX_COUNT_PER_FOREIGN_ORIGIN; index++) {
            var _ = startPinnedSubmission(HOST);
            city.advanceMillis(0.25);
        }
        city.advanceMillis(500);
        var declines = city.recordFrames(CityFixture.hasMessage(SiteMessage::hasDecline));

        List<Answer> answers = submitTasks(100, 2);

        assertThat(answers).allMatch(Answer::getStarted);
        assertThat(declines.listFrames()).isEmpty();
    }

    @Test
    void doesNotSendOtherTasksWhereAPinnedOneHasGone() {
        startCity(1000);
        List<CompletableFuture<ClientReply>> replies = new ArrayList<>();

        for (int index = 0; index < 150; index++) {
            var _ = startPinnedSubmission(HOST);
            city.advanceMillis(1);
            replies.addAll(startSubmissions(1, 1));
        }

        assertThat(countPlacements(awaitAnswers(replies), HOST)).isLessThan(75);
    }

    private CompletableFuture<ClientReply> startPinnedSubmission(String site) {
        TaskSpec.Builder task = createTask(TASK + taskCount++).setMemoryMib(1).setUplinkMbps(0);
        return city.startRequest(
                ORIGIN,
                ClientRequest.newBuilder()
                        .setSubmit(SubmitTask.newBuilder().setSpec(task).setHost(site)));
    }

    private void startCity(int slotsPerMachine) {
        // Without steering, equal sites get equal shares.
        NegotiationPolicy policy = new NegotiationPolicy(null, 1, 1, NegotiationPolicy.DEFAULT.reservePrice(), 0, true);
        CityFixture.Builder builder = CityFixture.builder().setPolicy(policy).addSite(ORIGIN, 3, 0);
        Stream.of(HOST, SPARE, THIRD_HOST).forEach(site -> builder.addSite(site, 3, slotsPerMachine));
        city = builder.startCity();
        // Each site has the model loaded, so that only its speed tells it from the others.
        for (String site : List.of(HOST, SPARE, THIRD_HOST)) {
            city.submitTask(site, createTask("resident-" + site));
        }
        city.advanceMillis(5000);
    }

    private void setSyncTime(double syncMillis, String... sites) {
        Stream.of(sites)
                .flatMap(site -> city.listNodes(site).stream())
                .forEach(node -> node.setSlowdown(new Slowdown(node.getId(), syncMillis, 1)));
    }

    private List<Answer> submitTasks(int count, double intervalMillis) {
        return awaitAnswers(startSubmissions(count, intervalMillis));
    }

    private List<CompletableFuture<ClientReply>> startSubmissions(int count, double intervalMillis) {
        List<CompletableFuture<ClientReply>> replies = new ArrayList<>();
        for (int index = 0; index < count; index++) {
            replies.add(city.startSubmit(
                    ORIGIN, createTask(TASK + taskCount++).setMemoryMib(1).setUplinkMbps(0)));
            city.advanceMillis(intervalMillis);
        }
        return replies;
    }

    private static long countPlacements(List<Answer> answers, String site) {
        return answers.stream().filter(answer -> answer.getSite().equals(site)).count();
    }
}
