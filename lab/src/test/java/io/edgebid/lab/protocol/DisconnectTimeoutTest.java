package io.edgebid.lab.protocol;

import static io.edgebid.lab.simulation.CityFixture.createTask;
import static org.assertj.core.api.Assertions.assertThat;

import io.edgebid.core.model.Directory;
import io.edgebid.core.model.Formats;
import io.edgebid.core.model.Site;
import io.edgebid.core.model.SitePolicy;
import io.edgebid.core.proto.ClientRequest;
import io.edgebid.core.proto.SubmitTask;
import io.edgebid.core.proto.TaskSpec;
import io.edgebid.lab.recorder.ExecutionLine.Reason;
import io.edgebid.lab.scenario.City.CitySite;
import io.edgebid.lab.scenario.City.MachineGroup;
import io.edgebid.lab.simulation.CityFixture;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** An origin has a task at a host, and a third site is the witness. The origin or the task has a {@code disconnect_timeout_s}. */
class DisconnectTimeoutTest extends AbstractRepairTest {
    @ParameterizedTest
    @CsvSource({"5, origin, true", "5, host, true", "5, host, false", "30, origin, true", "30, host, false"})
    void cutsWithinTheTimeoutStopNothing(int timeoutS, String cutSite, boolean returning) {
        startTask(createBuilder((double) timeoutS), returning);

        // At each phase of the renewal interval.
        for (int round = 0; round < 10; round++) {
            city.partitionSites(cutSite);
            city.advanceMillis(timeoutS * 1000);
            city.healCuts();
            city.advanceMillis(3130);
        }

        assertExecutionsInTurn(HOST);
        assertThat(city.listRunningSites(TASK)).containsExactly(HOST);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void longerCutFailsOverWithinFourMoreSeconds(boolean returning) {
        startTask(createBuilder(10.0), returning);

        city.partitionSites(HOST);
        city.advanceMillis(14_000);

        assertExecutionsInTurn(HOST, ORIGIN);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void newLeaderWaitsForGrantsUnderATimeoutThatWasLowered(boolean returning) {
        startTask(createBuilder(20.0), returning);

        city.partitionSites(HOST);
        setTimeout(null, ORIGIN, WITNESS);
        city.advanceMillis(30_000);

        assertExecutionsInTurn(HOST, ORIGIN);
    }

    @Test
    void loweredTimeoutAppliesOnceTheEarlierGrantsAreOver() {
        startTask(createBuilder(20.0), /* returning= */ true);
        setTimeout(null, ORIGIN);
        city.advanceMillis(25_000);

        city.partitionSites(HOST);
        city.advanceMillis(6000);

        assertExecutionsInTurn(HOST, ORIGIN);
    }

    /** Neither the backup nor any directory has the timeout under which the host runs the task. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void restoredOriginWaitsForATimeoutThatItHasForgotten(boolean hostCutOff) throws IOException {
        startTask(createBuilder(SitePolicy.NONE), /* returning= */ false);
        backUpSite(ORIGIN);
        setTimeout(20.0, ORIGIN, HOST, WITNESS);
        city.advanceMillis(5000);
        if (hostCutOff) {
            city.partitionSites(HOST);
        }

        restoreSite(ORIGIN);
        setTimeout(null, ORIGIN, HOST, WITNESS);
        city.advanceMillis(15_000);
        assertThat(requestSiteView(ORIGIN).hasError()).isTrue();
        city.advanceMillis(15_000);

        assertExecutionsInTurn(HOST, ORIGIN);
    }

    @ParameterizedTest
    @ValueSource(strings = {ORIGIN, HOST})
    void siteOfTheEarlierReleaseKeepsTheUsualLease(String site) {
        startTask(createBuilder(20.0).limitLedgerFormat(site, Formats.RELEASE_0_5), /* returning= */ true);

        city.partitionSites(ORIGIN);
        city.advanceMillis(4100);

        assertThat(city.listRunningSites(TASK)).doesNotContain(HOST);
    }

    @ParameterizedTest
    @CsvSource({
        "3, host, true",
        "3, host, false",
        "5, origin, true",
        "5, host, true",
        "5, host, false",
        "30, origin, true",
        "30, host, true",
        "30, host, false"
    })
    void cutsWithinItsOwnTimeoutDoNotStopATask(int timeoutS, String cutSite, boolean returning) {
        startTaskWithTimeout(timeoutS, returning);

        for (int round = 0; round < 10; round++) {
            city.partitionSites(cutSite);
            city.advanceMillis(timeoutS * 1000);
            city.healCuts();
            city.advanceMillis(3130);
        }

        assertExecutionsInTurn(HOST);
        assertThat(city.getTask(ORIGIN, TASK).getReady()).isTrue();
        assertThat(city.listRunningSites(TASK)).containsExactly(HOST);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void eachTaskOfAHostFailsOverAfterItsOwnTimeout(boolean returning) {
        startTaskWithTimeout(10, returning);
        submitTask(createTask("default").setOriginLeaseRequired(returning));
        submitTask(createTask("longer").setOriginLeaseRequired(returning).setDisconnectTimeoutS(20));

        city.partitionSites(HOST);
        city.advanceMillis(6000);
        assertThat(city.listRunningSites("default")).containsExactly(ORIGIN);
        city.advanceMillis(4000);
        assertThat(city.listRunningSites(TASK)).containsExactly(HOST);
        city.advanceMillis(4000);
        assertThat(city.listRunningSites(TASK)).containsExactly(ORIGIN);
        city.healCuts();
        city.advanceMillis(20_000);

        assertExecutionsInTurn(HOST, ORIGIN);
        assertThat(city.listExecutions("default")).hasSize(2);
        assertThat(city.listExecutions("longer")).hasSize(1);
        assertThat(city.listRunningSites("longer")).containsExactly(HOST);
        assertThat(city.getSite(HOST).getCommitted().getAcceleratorSlots()).isOne();
    }

    /** The first cut ends the generation under which the task started. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void witnessRenewsALeaseOfItsOwnOnlyForATaskThatContinues(boolean returning) {
        startTaskWithTimeout(10, returning);
        city.partitionSites(HOST);
        city.advanceMillis(8000);
        city.healCuts();
        city.advanceMillis(3000);

        city.partitionSites(ORIGIN);
        city.advanceMillis(30_000);

        assertThat(city.listRunningSites(TASK)).containsExactly(returning ? ORIGIN : HOST);
        assertThat(city.listExecutions(TASK)).hasSize(returning ? 2 : 1);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void newLeaderKeepsATaskThroughACutWithinItsTimeout(boolean returning) {
        startTaskWithTimeout(20, returning);

        city.partitionSites(HOST);
        city.advanceMillis(6000);
        city.getLeader(ORIGIN).kill();
        city.advanceMillis(10_000);
        city.healCuts();
        city.advanceMillis(20_000);

        assertExecutionsInTurn(HOST);
        assertThat(city.listRunningSites(TASK)).containsExactly(HOST);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void restoredOriginWaitsForTheTimeoutOfATaskThatItHasForgotten(boolean returning) throws IOException {
        city = createBuilder(SitePolicy.NONE.withDisconnectTimeouts(null, 20.0)).startCity();
        backUpSite(ORIGIN);
        submitTask(createTask(TASK).setOriginLeaseRequired(returning).setDisconnectTimeoutS(20));
        city.partitionSites(HOST);

        restoreSite(ORIGIN);
        city.runUntil(() -> !requestSiteView(ORIGIN).hasError(), 30_000);

        assertThat(city.listRunningSites(TASK)).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void restoredOriginStopsATaskWithATimeoutInOrder(boolean hostCutOff) throws IOException {
        startTaskWithTimeout(20, /* returning= */ false);
        city.partitionSites(HOST);
        city.advanceMillis(6000);
        backUpSite(ORIGIN);
        if (!hostCutOff) {
            city.healCuts();
        }

        restoreSite(ORIGIN);
        city.advanceMillis(40_000);

        assertExecutionsInTurn(HOST, ORIGIN);
        assertThat(city.listExecutions(TASK).getFirst().stopReason())
                .isEqualTo(hostCutOff ? Reason.LEASE_EXPIRED : Reason.SUSPENDED);
    }

    @ParameterizedTest
    @ValueSource(doubles = {4, 10.5})
    void timeoutOutsideTheSitesRangeIsInvalid(double timeoutS) {
        city = createBuilder(SitePolicy.NONE.withDisconnectTimeouts(5.0, 10.0)).startCity();

        SubmitTask.Builder submission =
                SubmitTask.newBuilder().setSpec(createTask(TASK).setDisconnectTimeoutS(timeoutS));

        assertThat(city.awaitReply(city.startRequest(
                                ORIGIN, ClientRequest.newBuilder().setSubmit(submission)))
                        .getError()
                        .getDetail())
                .contains("disconnect_timeout_s must be from 5.0 to 10.0", "max_disconnect_timeout_s");
    }

    private static CityFixture.Builder createBuilder(@Nullable Double timeoutS) {
        return createBuilder(SitePolicy.NONE.withDisconnectTimeout(timeoutS));
    }

    private static CityFixture.Builder createBuilder(SitePolicy policy) {
        return CityFixture.builder()
                .addSite(CitySite.of(ORIGIN, null, 1000, List.of(new MachineGroup(3, 4, 16_384)))
                        .withPolicy(policy))
                .addSites(HOST)
                .addSite(WITNESS, 3, 0);
    }

    private void startTask(CityFixture.Builder builder, boolean returning) {
        city = builder.startCity();
        submitTask(createTask(TASK).setOriginLeaseRequired(returning));
    }

    private void startTaskWithTimeout(double timeoutS, boolean returning) {
        city = createBuilder(SitePolicy.NONE.withDisconnectTimeouts(null, 30.0)).startCity();
        submitTask(createTask(TASK).setOriginLeaseRequired(returning).setDisconnectTimeoutS(timeoutS));
    }

    private void submitTask(TaskSpec.Builder spec) {
        SubmitTask.Builder submission = SubmitTask.newBuilder().setSpec(spec).setHost(HOST);
        city.awaitAnswer(city.startRequest(ORIGIN, ClientRequest.newBuilder().setSubmit(submission)));
        city.advanceMillis(2000);
    }

    private void setTimeout(@Nullable Double timeoutS, String... informedSites) {
        Directory directory = new Directory(city.getSimulation().getDirectory().getSites().stream()
                .map(site -> site.id().equals(ORIGIN)
                        ? new Site(
                                ORIGIN,
                                site.district(),
                                site.uplinkMbps(),
                                site.machines(),
                                site.policy().withDisconnectTimeout(timeoutS))
                        : site)
                .toList());
        for (String site : informedSites) {
            city.listNodes(site).forEach(node -> node.replaceDirectory(directory));
        }
    }
}
