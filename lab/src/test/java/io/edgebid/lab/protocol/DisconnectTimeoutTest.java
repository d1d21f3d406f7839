package io.edgebid.lab.protocol;

import static io.edgebid.lab.simulation.CityFixture.createTask;
import static org.assertj.core.api.Assertions.assertThat;

import io.edgebid.core.model.Directory;
import io.edgebid.core.model.Formats;
import io.edgebid.core.model.Site;
import io.edgebid.core.model.SitePolicy;
import io.edgebid.core.proto.ClientRequest;
import io.edgebid.core.proto.SubmitTask;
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

/** An origin with a {@code disconnect_timeout_s} has a task at a host, and a third site is the witness. */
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
        startTask(createBuilder(null), /* returning= */ false);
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

    private static CityFixture.Builder createBuilder(@Nullable Double timeoutS) {
        return CityFixture.builder()
                .addSite(CitySite.of(ORIGIN, null, 1000, List.of(new MachineGroup(3, 4, 16_384)))
                        .withPolicy(SitePolicy.NONE.withDisconnectTimeout(timeoutS)))
                .addSites(HOST)
                .addSite(WITNESS, 3, 0);
    }

    private void startTask(CityFixture.Builder builder, boolean returning) {
        city = builder.startCity();
        SubmitTask.Builder submission = SubmitTask.newBuilder()
                .setSpec(createTask(TASK).setOriginLeaseRequired(returning))
                .setHost(HOST);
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
