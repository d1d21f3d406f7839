package io.edgebid.lab.protocol;

import static io.edgebid.core.proto.DeclineReason.DECLINE_REASON_MODEL;
import static io.edgebid.core.proto.DeclineReason.DECLINE_REASON_SHEDDING;
import static io.edgebid.core.proto.RefusalReason.REFUSAL_REASON_NO_CAPACITY;
import static io.edgebid.core.proto.RefusalReason.REFUSAL_REASON_NO_SITE_WITHIN_LIMIT;
import static io.edgebid.core.proto.RefusalReason.REFUSAL_REASON_UNKNOWN_MODEL;
import static io.edgebid.lab.simulation.CityFixture.createTask;
import static org.assertj.core.api.Assertions.assertThat;

import io.edgebid.core.model.SitePolicy;
import io.edgebid.core.proto.Answer;
import io.edgebid.core.proto.CandidateView;
import io.edgebid.core.proto.ClientRequest;
import io.edgebid.core.proto.RefusalReason;
import io.edgebid.core.proto.SubmitTask;
import io.edgebid.core.proto.TaskSpec;
import io.edgebid.lab.simulation.CityFixture;
import io.edgebid.lab.simulation.SimulatedNode;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A dry run and a submission give the same reason, and it names what the client would have to change. */
class RefusalReasonTest extends AbstractProtocolTest {
    @Test
    void fullSiteOfTheOnlyAllowedDistrictHasNoCapacity() {
        city = CityFixture.builder()
                .addSite(createSiteWithPolicy(ORIGIN, 1, SitePolicy.NONE))
                .addSite(createSiteWithPolicy(HOST, 1, SitePolicy.NONE))
                .startCity();
        city.submitTask(ORIGIN, createTask("occupant"));

        assertPredictedRefusal(createTask(TASK).addAllowedDistricts(ORIGIN), REFUSAL_REASON_NO_CAPACITY);
        assertPredictedRefusal(
                createTask(TASK).addAllowedDistricts(HOST).setLatencyLimitMs(5), REFUSAL_REASON_NO_SITE_WITHIN_LIMIT);
    }

    @Test
    void fullOriginIsASiteWithinTheLimitOfATaskThatRunsElsewhere() {
        city = CityFixture.builder().addSite(ORIGIN, 3, 0).addSites(HOST).startCity();
        city.submitTask(ORIGIN, createTask(TASK));

        assertRefused(city.offloadTask(ORIGIN, TASK), REFUSAL_REASON_NO_CAPACITY);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 20})
    void modelThatNoSiteRunsIsNamed(int otherSiteCount) {
        city = CityFixture.builder()
                .addSites(ORIGIN)
                .addSites(createIds("site", otherSiteCount).toArray(String[]::new))
                .startCity();

        // No machine of a simulated city has a command for any model.
        Answer answer = assertPredictedRefusal(
                createTask(TASK).setModel("detectr").setProcessRequired(true), REFUSAL_REASON_UNKNOWN_MODEL);

        assertThat(answer.getModel()).isEqualTo("detectr");
        assertThat(answer.getCandidatesList()).map(CandidateView::getReason).containsOnly(DECLINE_REASON_MODEL);
    }

    @Test
    void siteThatShedsByItsWatermarkDeclinesOffloads() {
        city = CityFixture.builder()
                .addSite(createSiteWithPolicy(ORIGIN, 1, SitePolicy.NONE))
                .addSite(createSiteWithPolicy(HOST, 10, new SitePolicy(0.5, null, null, null, null, null, null)))
                .startCity();
        city.submitTask(ORIGIN, createTask(TASK));
        placeTasks(HOST, "occupant", 7, HOST);
        city.advanceMillis(5000);
        assertThat(city.getSite(HOST).getShedding()).isTrue();

        Answer answer = city.offloadTask(ORIGIN, TASK);

        assertRefused(answer, REFUSAL_REASON_NO_CAPACITY);
        assertThat(answer.getCandidatesList()).map(CandidateView::getReason).containsExactly(DECLINE_REASON_SHEDDING);
    }

    @Test
    void removedSiteIsNotTheReason() {
        city = CityFixture.builder().addSites(ORIGIN, HOST).addSite(SPARE, 3, 0).startCity();
        city.submitTask(ORIGIN, createTask(TASK));
        city.listNodes(HOST).forEach(SimulatedNode::kill);
        city.advanceMillis(10_000);
        assertRefused(city.offloadTask(ORIGIN, TASK), RefusalReason.REFUSAL_REASON_SITE_UNREACHABLE);

        city.callSite(ORIGIN, ClientRequest.newBuilder().setRemoveSiteId(HOST));

        assertRefused(city.offloadTask(ORIGIN, TASK), REFUSAL_REASON_NO_CAPACITY);
    }

    @Test
    void roomThatIsNewerThanEveryLoadReportIsFound() {
        List<String> sites = createIds("site", 12);
        CityFixture.Builder builder = CityFixture.builder().addSite(ORIGIN, 3, 0);
        sites.forEach(site -> builder.addSite(createSiteWithOneWorker(site, 1)));
        city = builder.startCity();
        sites.forEach(site -> city.submitTask(site, createTask(site)));
        city.advanceMillis(10_000);
        assertRefused(city.submitTask(ORIGIN, createTask("early")), REFUSAL_REASON_NO_CAPACITY);

        city.cancelTask(sites.getLast(), sites.getLast());

        assertPlaced(city.submitTask(ORIGIN, createTask(TASK)), sites.getLast());
    }

    private Answer assertPredictedRefusal(TaskSpec.Builder task, RefusalReason expectedReason) {
        Answer prediction = sendRequest(
                        ORIGIN,
                        ClientRequest.newBuilder()
                                .setDryRun(SubmitTask.newBuilder().setSpec(task)))
                .getAnswer();
        Answer answer = city.submitTask(ORIGIN, task);
        assertRefused(prediction, expectedReason);
        assertRefused(answer, expectedReason);
        assertThat(prediction.getModel()).isEqualTo(answer.getModel());
        return answer;
    }
}
