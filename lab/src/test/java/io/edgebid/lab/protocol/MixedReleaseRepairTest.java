package io.edgebid.lab.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import io.edgebid.core.model.Formats;
import io.edgebid.lab.scenario.WorkloadEvent.DiskState;
import io.edgebid.lab.simulation.CityFixture;
import java.io.IOException;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A site is repaired during its upgrade, by a node that is ahead of the others. */
class MixedReleaseRepairTest extends AbstractRepairTest {
    @BeforeEach
    void startMixedCity() {
        city = CityFixture.builder()
                .addSites(ORIGIN, HOST, WITNESS)
                .limitLedgerFormat(ORIGIN, Formats.RELEASE_0_5)
                .startCity();
    }

    @Test
    void olderNodesVoteAfterARestore() throws IOException {
        backUpSite(ORIGIN);
        stopSite(ORIGIN);
        restoreSite(ORIGIN);

        assertThatAllNodesVote();
    }

    @Test
    void olderNodesThatReturnLongAfterAForcedRecoveryVote() {
        stopSite(ORIGIN);
        city.getNode(ORIGIN, 0).restart(DiskState.INTACT);
        city.advanceMillis(2000);
        city.getNode(ORIGIN, 0).forceRecovery(_ -> {});
        city.advanceMillis(15_000);
        assertThat(city.getNode(ORIGIN, 0).getStatus().voter()).isTrue();

        city.listNodes(ORIGIN).stream().skip(1).forEach(node -> node.restart(DiskState.INTACT));

        assertThatAllNodesVote();
    }

    private void assertThatAllNodesVote() {
        city.advanceMillis(15_000);
        assertThat(city.listNodes(ORIGIN)).map(node -> node.getStatus().voter()).containsExactly(true, true, true);
        submitToHost();
    }
}
