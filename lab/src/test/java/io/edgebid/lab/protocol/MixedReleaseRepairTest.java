package io.edgebid.lab.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import io.edgebid.core.model.Formats;
import io.edgebid.lab.scenario.WorkloadEvent.DiskState;
import io.edgebid.lab.simulation.CityFixture;
import java.io.IOException;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A leader of release 0.4.0 would not continue a reconciliation, so such a node must not vote during one. */
class MixedReleaseRepairTest extends AbstractRepairTest {
    @BeforeEach
    void startMixedCity() {
        city = CityFixture.builder()
                .addSites(ORIGIN, HOST, WITNESS)
                .limitLedgerFormat(ORIGIN, Formats.RELEASE_0_4)
                .startCity();
        backUpSite(ORIGIN);
        // The reconciliation cannot end while two sites are unreachable.
        city.partitionSites(ORIGIN);
    }

    @Test
    void olderNodesVoteOnlyOnceARestoredSiteHasReconciled() throws IOException {
        stopSite(ORIGIN);
        restoreSite(ORIGIN);
        assertThatOlderNodesVoteOnlyAfterTheCut();
    }

    @Test
    void restartDuringTheReconciliationAdmitsNoOlderNode() throws IOException {
        stopSite(ORIGIN);
        restoreSite(ORIGIN);
        city.advanceMillis(5000);
        restartSite(ORIGIN);
        assertThatOlderNodesVoteOnlyAfterTheCut();
    }

    @Test
    void olderNodesVoteOnlyOnceAForcedRecoveryHasReconciled() {
        stopSite(ORIGIN);
        city.getNode(ORIGIN, 0).restart(DiskState.INTACT);
        city.listNodes(ORIGIN).stream().skip(1).forEach(node -> node.restart(DiskState.EMPTY));
        city.advanceMillis(2000);
        city.getNode(ORIGIN, 0).forceRecovery(_ -> {});
        assertThatOlderNodesVoteOnlyAfterTheCut();
    }

    @Test
    void olderNodesThatReturnDuringTheReconciliationVoteAfterIt() throws IOException {
        restartSoleVoterAlone();
        city.listNodes(ORIGIN).stream().skip(1).forEach(node -> node.restart(DiskState.INTACT));
        assertThatOlderNodesVoteOnlyAfterTheCut();
    }

    @Test
    @ExpectedToFail(
            value = "Known issue: a sole voter raises the format if it has heard no older node since its start",
            withExceptions = AssertionError.class)
    void olderNodesThatReturnAfterTheReconciliationVote() throws IOException {
        restartSoleVoterAlone();
        city.healCuts();
        city.advanceMillis(15_000);

        city.listNodes(ORIGIN).stream().skip(1).forEach(node -> node.restart(DiskState.INTACT));
        city.advanceMillis(15_000);

        assertThat(city.listNodes(ORIGIN)).map(node -> node.getStatus().voter()).containsExactly(true, true, true);
    }

    private void restartSoleVoterAlone() throws IOException {
        stopSite(ORIGIN);
        restoreSite(ORIGIN);
        city.advanceMillis(5000);
        stopSite(ORIGIN);
        city.getNode(ORIGIN, 0).restart(DiskState.INTACT);
        city.advanceMillis(5000);
    }

    private void assertThatOlderNodesVoteOnlyAfterTheCut() {
        city.advanceMillis(10_000);
        assertThat(city.listNodes(ORIGIN)).map(node -> node.getStatus().voter()).containsExactly(true, false, false);

        city.healCuts();
        city.advanceMillis(15_000);
        assertThat(city.listNodes(ORIGIN)).map(node -> node.getStatus().voter()).containsExactly(true, true, true);
        submitToHost();
    }
}
