package io.edgebid.lab.protocol;

import static io.edgebid.lab.simulation.CityFixture.createTask;
import static io.edgebid.lab.simulation.CityFixture.hasMessage;
import static io.edgebid.lab.simulation.CityFixture.isFrom;
import static org.assertj.core.api.Assertions.assertThat;

import io.edgebid.core.proto.SiteMessage;
import io.edgebid.lab.simulation.CityFixture;
import io.edgebid.lab.simulation.CityFixture.FrameCapture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A leader that cannot reach its voters may have been replaced, so it grants and denies nothing. */
class LeadershipTest extends AbstractProtocolTest {
    @BeforeEach
    void startCity() {
        city = CityFixture.builder()
                .addSite(ORIGIN, 3, 0)
                .addSite(createSiteWithOneWorker(HOST, 1))
                .startCity();
    }

    @Test
    void leaderWithoutQuorumRenewsNoWorkerLease() {
        city.recordFrames(isFrom(HOST).and(sent -> sent.frame().hasWorkerReport()))
                .awaitFrame();

        FrameCapture output = cutLeaderFromVoters(HOST);
        city.advanceMillis(1000);

        assertThat(output.listFrames()).noneMatch(sent -> sent.frame().hasWorkerCommand());
    }

    @Test
    void leaderWithoutQuorumRenewsNoSiteLease() {
        assertPlaced(city.submitTask(ORIGIN, createTask(TASK)), HOST);
        // A worker's renewal in the same output would wait for the quorum in any case.
        FrameCapture heartbeats =
                city.interceptFrames(isFrom(ORIGIN).and(sent -> sent.frame().hasWorkerReport()));
        city.recordFrames(hasMessage(SiteMessage::hasLeaseRequest)).awaitFrame();

        FrameCapture output = cutLeaderFromVoters(ORIGIN);
        city.advanceMillis(1000);
        heartbeats.stopCapture();

        assertThat(output.listMessages()).noneMatch(SiteMessage::hasLeaseGrant);
    }

    @Test
    void leaderWithoutQuorumReportsNoAttemptAsGone() {
        FrameCapture confirms = city.recordFrames(hasMessage(SiteMessage::hasConfirm));
        assertPlaced(city.submitTask(ORIGIN, createTask(TASK)), HOST);
        city.cancelTask(ORIGIN, TASK);

        FrameCapture output = cutLeaderFromVoters(HOST);
        confirms.deliverFrames();
        city.advanceMillis(1000);

        assertThat(output.listMessages()).noneMatch(SiteMessage::hasStatus);
    }

    /** Drops only the leader's replication frames, and returns what it sends from now on. */
    private FrameCapture cutLeaderFromVoters(String site) {
        var leader = city.getLeader(site).getId();
        city.interceptFrames(sent -> sent.frame().hasReplication()
                && (sent.sender().equals(leader) || sent.receiver().equals(leader)));
        return city.recordFrames(sent -> sent.sender().equals(leader));
    }
}
