package io.edgebid.lab.protocol;

import static io.edgebid.lab.simulation.CityFixture.hasMessage;
import static io.edgebid.lab.simulation.CityFixture.isFrom;
import static org.assertj.core.api.Assertions.assertThat;

import io.edgebid.core.proto.ClientRequest;
import io.edgebid.core.proto.PlacementPhase;
import io.edgebid.core.proto.SiteMessage;
import io.edgebid.lab.simulation.CityFixture.FrameCapture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The waits that keep a task at a host from running twice, each of which matters only in a rare order of faults. */
class LeaseSafetyTest extends AbstractRepairTest {
    @BeforeEach
    void startTask() {
        startCity(WITNESS);
        submitToHost();
    }

    @Test
    void originGrantsOnlyAfterAQuorumHasConfirmedItsLeadership() {
        city.recordFrames(isFrom(HOST).and(hasMessage(SiteMessage::hasLeaseRequest)))
                .awaitFrame();

        assertSentOnlyWithAQuorum(
                ORIGIN, city.recordFrames(isFrom(ORIGIN).and(hasMessage(SiteMessage::hasLeaseGrant))));
    }

    @Test
    void hostReportsATaskAsGoneOnlyAfterItsCommit() {
        FrameCapture reports = city.recordFrames(isFrom(HOST)
                .and(hasMessage(message -> message.getStatus().getPhase() == PlacementPhase.PLACEMENT_PHASE_GONE)));
        city.listNodes(HOST).forEach(node -> city.delaySyncs(node, 20));
        var _ = city.startRequest(ORIGIN, ClientRequest.newBuilder().setCancelTaskId(TASK));
        city.runUntil(() -> city.listRunningSites(TASK).isEmpty(), 1000);

        assertSentOnlyWithAQuorum(HOST, reports);
    }

    /** The host is cut off before it can hear of the revocation, with a lease that a witness has just renewed. */
    @Test
    void originWaitsForTheLastGrantOfAWitness() {
        FrameCapture revocations = city.recordFrames(
                hasMessage(message -> message.getWitnessRequest().getRevoke()));
        city.cutLink(ORIGIN, HOST);
        city.runUntil(() -> !revocations.listFrames().isEmpty(), 15_000);

        city.partitionSites(HOST);
        city.advanceMillis(8000);

        assertExecutionsInTurn(HOST, ORIGIN);
    }

    private void assertSentOnlyWithAQuorum(String site, FrameCapture messages) {
        FrameCapture replication =
                city.interceptFrames(isFrom(site).and(sent -> sent.frame().hasReplication()));
        city.advanceMillis(180);
        assertThat(messages.listFrames()).isEmpty();

        replication.stopCapture();
        city.advanceMillis(1500);

        assertThat(messages.listFrames()).isNotEmpty();
    }
}
