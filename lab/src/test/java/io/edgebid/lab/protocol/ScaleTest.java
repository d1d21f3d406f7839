package io.edgebid.lab.protocol;

import static io.edgebid.lab.simulation.CityFixture.hasMessage;
import static io.edgebid.lab.simulation.CityFixture.isFrom;
import static io.edgebid.lab.simulation.CityFixture.isTo;
import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.entry;

import io.edgebid.core.negotiation.NegotiationPolicy;
import io.edgebid.core.peer.Prober;
import io.edgebid.core.proto.Answer;
import io.edgebid.core.proto.ClientReply;
import io.edgebid.core.proto.Outcome;
import io.edgebid.core.proto.SiteMessage;
import io.edgebid.lab.simulation.CityFixture;
import io.edgebid.lab.simulation.CityFixture.FrameCapture;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** Herding and message growth: how the textbook contract net fails in a large city. */
class ScaleTest extends AbstractProtocolTest {
    private static final List<String> MANAGERS = createIds("manager", 40);
    private static final int TASKS_PER_MANAGER = 3;

    @ParameterizedTest
    @EnumSource
    void siteOfferedFiveTimesItsCapacityFillsExactly(HandoverForm form) {
        startHerdingCity(form.createPolicy(2));
        FrameCapture offers = city.recordFrames(isTo(HOST));

        assertBurstFillsBothSites();

        assertThat(offers.listMessages().stream()
                        .filter(SiteMessage::hasAnnouncement)
                        .map(message -> message.getAnnouncement().getSpec().getId())
                        .distinct())
                .hasSizeGreaterThanOrEqualTo(5 * 21);
    }

    @Test
    void defaultPolicyFillsTheLastSlotUnderContention() {
        startHerdingCity(NegotiationPolicy.DEFAULT);

        assertBurstFillsBothSites();
    }

    @Test
    @Tag("slow")
    void messagesPerRequestDoNotGrowFrom30To120Sites() {
        double countAt30Sites = measureMessagesPerRequest(30, 6);
        checkPromises();
        double countForSameBurst = measureMessagesPerRequest(120, 6);
        checkPromises();
        double countForScaledBurst = measureMessagesPerRequest(120, 24);

        assertThat(countAt30Sites).isBetween(4.0, 4.5);
        assertThat(countForSameBurst).isBetween(4.0, 4.5);
        // An origin learns which 5 other sites are shedding sooner than which 23, so it gets fewer declines.
        assertThat(countForScaledBurst).isBetween(4.0, countAt30Sites + 0.6);
    }

    @Test
    void idleSiteSendsAtMostEightProbesASecond() {
        city = CityFixture.builder()
                .addSites(createIds("site", 60).toArray(String[]::new))
                .startCity();
        city.advanceMillis(2_000);
        FrameCapture probes = city.recordFrames(hasMessage(SiteMessage::hasProbe));

        city.advanceMillis(10_000);

        // Four to the neighbors, and four to all others.
        assertThat(probes.listMessages().stream().filter(SiteMessage::hasProbe).count())
                .isBetween(6L * 60 * 10, 8L * 60 * 10);
    }

    @ParameterizedTest
    @CsvSource({"2000, true", "1, false"})
    void burstRequestsLoadReportsUnlessItsAnnouncementsFetchThem(double durationMillis, boolean requested) {
        List<String> sites = createIds("site", 60);
        String origin = sites.getFirst();
        city = CityFixture.builder()
                .addSite(origin, 3, 16)
                .addSites(sites.stream().skip(1).toArray(String[]::new))
                .startCity();
        placeTasks(origin, origin, 40, origin);
        city.advanceMillis(3_000);
        FrameCapture probes = city.recordFrames(isFrom(origin));

        assertThat(offloadAllTasks(List.of(origin), 40, durationMillis))
                .allMatch(answer -> answer.getOutcome() == Outcome.OUTCOME_PLACED);
        city.advanceMillis(1_000);

        long requestCount = probes.listMessages().stream()
                .filter(message -> message.getProbe().getReportRequested())
                .count();
        // The neighbors are always asked.
        assertThat(requestCount > 2 * Prober.NEIGHBOR_COUNT)
                .as("%d requests", requestCount)
                .isEqualTo(requested);
    }

    /** The managers' 120 tasks can reach only a near site with 21 slots and a far one with 99. */
    private void startHerdingCity(NegotiationPolicy policy) {
        CityFixture.Builder builder =
                CityFixture.builder().setPolicy(policy).addSite(HOST, 3, 7).addSite(SPARE, 9, 11);
        for (String manager : MANAGERS) {
            builder.addSite(manager, 3, 1).addLink(manager, SPARE, 60);
            MANAGERS.subList(0, MANAGERS.indexOf(manager)).forEach(other -> builder.addLink(manager, other, 110));
        }
        city = builder.startCity();
        MANAGERS.forEach(manager -> placeTasks(manager, manager, TASKS_PER_MANAGER, manager));
    }

    private void assertBurstFillsBothSites() {
        List<Answer> answers = offloadAllTasks(MANAGERS, TASKS_PER_MANAGER, 200);

        assertThat(answers).allMatch(Answer::getStarted);
        assertThat(answers.stream().collect(groupingBy(Answer::getSite, counting())))
                .containsOnly(entry(HOST, 21L), entry(SPARE, 99L));
        assertCommittedTaskCount(HOST, 21);
        assertCommittedTaskCount(SPARE, 99);
        MANAGERS.forEach(manager -> assertCommittedTaskCount(manager, 0));
    }

    /** Each origin offloads 12 tasks. Messages are counted singly, so that batching hides no growth. */
    private double measureMessagesPerRequest(int siteCount, int originCount) {
        List<String> sites = createIds("site", siteCount);
        List<String> origins = sites.subList(0, originCount);
        city = CityFixture.builder().addSites(sites.toArray(String[]::new)).startCity();

        origins.forEach(origin -> placeTasks(origin, origin, 12, origin));
        FrameCapture traffic = city.recordFrames(hasMessage(ScaleTest::isCausedByRequest));

        List<Answer> answers = offloadAllTasks(origins, 12, 1000);

        assertThat(answers).allMatch(Answer::getStarted);
        return (double) traffic.listMessages().stream()
                        .filter(ScaleTest::isCausedByRequest)
                        .count()
                / answers.size();
    }

    private List<Answer> offloadAllTasks(List<String> origins, int tasksPerOrigin, double durationMillis) {
        List<CompletableFuture<ClientReply>> replies = new ArrayList<>();
        for (String origin : origins) {
            for (String taskId : createIds(origin, tasksPerOrigin)) {
                replies.add(city.startOffload(origin, taskId));
                city.advanceMillis(durationMillis / tasksPerOrigin / origins.size());
            }
        }
        return awaitAnswers(replies);
    }

    private static boolean isCausedByRequest(SiteMessage message) {
        return switch (message.getBodyCase()) {
            case PROBE, PROBE_REPLY, LEASE_REQUEST, LEASE_GRANT, WITNESS_REQUEST, WITNESS_REPLY -> false;
            default -> true;
        };
    }
}
