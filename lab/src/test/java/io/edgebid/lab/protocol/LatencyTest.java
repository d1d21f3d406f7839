package io.edgebid.lab.protocol;

import static io.edgebid.core.proto.DeclineReason.DECLINE_REASON_LATENCY;
import static io.edgebid.core.proto.Outcome.OUTCOME_REFUSED;
import static io.edgebid.lab.simulation.CityFixture.createTask;
import static io.edgebid.lab.simulation.CityFixture.isFrom;
import static org.assertj.core.api.Assertions.assertThat;

import io.edgebid.core.proto.Answer;
import io.edgebid.core.proto.CandidateView;
import io.edgebid.core.proto.PeerSummary;
import io.edgebid.lab.emulation.Slowdown;
import io.edgebid.lab.simulation.CityFixture;
import io.edgebid.lab.simulation.Transmission;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The latency limit holds when links change, and in a city too large to watch every link. */
class LatencyTest extends AbstractProtocolTest {
    @ParameterizedTest
    @EnumSource
    void noTaskIsPlacedOverLinkThatHasJustSlowed(HandoverForm form) {
        city = CityFixture.builder()
                .setPolicy(form.createPolicy(1))
                .addSites(ORIGIN, HOST)
                .startCity();
        city.submitTask(ORIGIN, createTask(TASK).setLatencyLimitMs(20));

        city.setRoundTrip(ORIGIN, HOST, 21);
        Answer answer = city.offloadTask(ORIGIN, TASK);

        assertThat(answer.getOutcome()).isEqualTo(OUTCOME_REFUSED);
        assertThat(answer.getCandidatesList()).map(CandidateView::getReason).containsExactly(DECLINE_REASON_LATENCY);
        assertExecutionSites(TASK, ORIGIN);
        city.advanceMillis(20);
        assertCommittedTaskCount(HOST, 0);
    }

    @Test
    void taskMovesOnlyIfItsLinkStaysOverItsLimit() {
        city = CityFixture.builder()
                .addSite(ORIGIN, 3, 0)
                .addSites(HOST)
                .addSite(createSiteWithOneWorker(SPARE, 2))
                .startCity();
        city.submitTask(SPARE, createTask("local").setAcceleratorSlots(2).setDurationMs(500));
        assertPlaced(city.submitTask(ORIGIN, createTask("tight").setLatencyLimitMs(20)), HOST);
        assertPlaced(city.submitTask(ORIGIN, createTask("loose")), HOST);
        city.setRoundTrip(ORIGIN, HOST, 50);
        city.advanceMillis(2500);
        city.setRoundTrip(ORIGIN, HOST, 10);
        city.advanceMillis(10_000);
        assertExecutionSites("tight", HOST);

        city.setRoundTrip(ORIGIN, HOST, 50);
        city.advanceMillis(7000);

        assertRunningAt("tight", SPARE);
        assertExecutionSites("loose", HOST);
    }

    @ParameterizedTest
    @ValueSource(strings = {ORIGIN, HOST})
    void taskStaysWhileWaitsForProcessorsExplainItsRoundTrip(String starvedSite) {
        city = CityFixture.builder()
                .addSite(ORIGIN, 3, 0)
                .addSites(HOST)
                .addSite(createSiteWithOneWorker(SPARE, 2))
                .startCity();
        assertPlaced(submitToHost(ORIGIN, createTask(TASK).setLatencyLimitMs(20), HOST), HOST);

        city.listNodes(starvedSite).forEach(node -> node.setSlowdown(new Slowdown(node.getId(), 0, 0.03)));
        // The simulator's frames wait for no processor once they are sent.
        city.setRoundTrip(ORIGIN, HOST, 30);
        city.advanceMillis(15_000);
        assertExecutionSites(TASK, HOST);

        city.listNodes(starvedSite).forEach(node -> node.setSlowdown(new Slowdown(node.getId(), 0, 1)));
        // Most samples of the window must be from afterwards, and a steady link is probed every 2 s.
        city.advanceMillis(35_000);
        assertRunningAt(TASK, SPARE);
    }

    @Test
    void cityOf150SitesKeeps128CandidatesThatIncludeEveryNearSite() {
        List<String> nearSites = createIds("near", 30);
        CityFixture.Builder builder = CityFixture.builder().addSite(ORIGIN, 3, 0);
        createIds("far", 119).forEach(site -> builder.addSite(site, 1, 1).addLink(ORIGIN, site, 120));
        nearSites.forEach(site -> builder.addSite(site, 1, 1));
        city = builder.startCity();

        Transmission summary = city.recordFrames(isFrom(ORIGIN)
                        .and(sent -> sent.frame().getLeaderNotice().getPeersCount() > 0))
                .awaitFrame();

        assertThat(summary.frame().getLeaderNotice().getPeersList())
                .filteredOn(PeerSummary::getCandidate)
                .map(PeerSummary::getSite)
                .hasSize(128)
                .containsAll(nearSites);
        assertThat(awaitAnswers(startSubmissions(ORIGIN, TASK, 30)))
                .map(Answer::getSite)
                .containsExactlyInAnyOrderElementsOf(nearSites);
    }

    @Test
    void sitesBeyondTheCandidatesAreUsedOnceTheCandidatesAreFull() {
        CityFixture.Builder builder = CityFixture.builder().addSite(ORIGIN, 3, 0);
        // The survey takes 64 candidates from each of the two bands.
        createIds("full", 70).forEach(site -> builder.addSite(site, 1, 0));
        createIds("free", 70).forEach(site -> builder.addSite(site, 1, 1).addLink(ORIGIN, site, 25));
        city = builder.startCity();
        assertThat(awaitAnswers(startSubmissions(ORIGIN, "first", 64))).allMatch(Answer::getStarted);

        int placedCount = 0;
        for (String taskId : createIds("later", 16)) {
            city.advanceMillis(500);
            placedCount += city.submitTask(ORIGIN, createTask(taskId)).getStarted() ? 1 : 0;
        }

        assertThat(placedCount).isEqualTo(6);
    }
}
