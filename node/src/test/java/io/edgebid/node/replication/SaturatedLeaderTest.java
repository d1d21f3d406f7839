package io.edgebid.node.replication;

import static io.edgebid.node.replication.SimulatedSite.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Only the leader of six voters is short of processor time, as in a burst. On virtual time. */
class SaturatedLeaderTest {
    private final SimulatedSite site =
            new SimulatedSite(1, SimulatedSite.createSite(10, 0), SnapshotInterval.DEFAULT, GroupSize.SIX);
    private SimulatedNode leader;

    @BeforeEach
    void saturateLeader() {
        site.commitEntries(3, 0);
        site.runFor(1000);
        leader = site.awaitLeader();
        for (int round = 0; round < 30; round++) {
            leader.log.recordLoad();
            stallNode(leader, 70);
        }
    }

    private void stallNode(SimulatedNode node, int durationMillis) {
        node.pause(durationMillis * MILLISECOND);
        site.runFor(durationMillis + 3);
    }

    @Test
    void keepsItsLeadershipThroughALongStall() {
        stallNode(leader, 800);
        site.runFor(1000);

        assertThat(site.leadershipCount).isOne();
    }

    @Test
    void successorKeepsItsLeadershipThroughItsFirstStalls() {
        leader.log.transferLeadership(() -> {});
        site.runUntil(500, () -> site.leadershipCount == 2);
        SimulatedNode successor = site.awaitLeader();

        stallNode(successor, 800);
        stallNode(successor, 800);
        site.runFor(1000);

        assertThat(site.leadershipCount).isEqualTo(2);
    }

    @Test
    void isReplacedInTimeIfItFails() {
        leader.crash();

        site.runUntil(1500, () -> site.leadershipCount == 2);
    }

    @Test
    void isReplacedAsQuicklyAsUsualOnceItHasRecovered() {
        site.runFor(5000);
        leader.crash();

        site.runUntil(500, () -> site.leadershipCount == 2);
    }
}
