package io.edgebid.node.replication;

import static io.edgebid.node.replication.SimulatedSite.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Six voters on virtual time, of which a commit needs four. Messages take up to 1 ms. */
class FollowerSelectorTest {
    private final SimulatedSite site =
            new SimulatedSite(1, SimulatedSite.createSite(6, 3), SnapshotInterval.DEFAULT, GroupSize.SIX);
    private final List<Long> waitsMillis = new ArrayList<>();
    private SimulatedNode leader;

    @BeforeEach
    void startSite() {
        site.commitEntries(3, 0);
        site.runFor(1000);
        leader = site.awaitLeader();
        site.commitEntries(3, 0);
    }

    private Runnable startTimer() {
        long startNanos = site.nowNanos;
        return () -> waitsMillis.add((site.nowNanos - startNanos) / MILLISECOND);
    }

    private void appendEntries(int entryCount) {
        for (int index = 0; index < entryCount; index++) {
            leader.replica.appendEntry(100, startTimer());
            site.runFor(10);
        }
    }

    @Test
    void deferredFollowersShareAMessageAndASyncAmongTheirEntries() {
        site.messageCount = 0;
        site.syncCount = 0;

        appendEntries(300);

        assertThat(waitsMillis).hasSize(300).allMatch(wait -> wait <= 2);
        assertThat(site.syncCount).isLessThan(300 * 9 / 2);
        assertThat(site.messageCount).isLessThan(300 * 7);
    }

    @Test
    void everyVoterStoresAnEntryWithinAHeartbeatPeriod() {
        for (int round = 0; round < 20; round++) {
            appendEntries(round);
            site.runFor(100);

            assertThat(leader.log.getVoters())
                    .allMatch(voter -> leader.log.getStoredIndex(voter) == leader.log.getLastIndex());
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 3, 4})
    void failedFollowerDelaysOneCommitBriefly(int followerIndex) {
        appendEntries(5);
        site.listFollowers().get(followerIndex).crash();

        appendEntries(200);

        assertThat(waitsMillis).hasSize(205).allMatch(wait -> wait <= 12);
        assertThat(waitsMillis).filteredOn(wait -> wait > 2).hasSizeLessThanOrEqualTo(1);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 3, 4})
    void failedFollowerDelaysALeadershipCheckBriefly(int followerIndex) {
        site.listFollowers().get(followerIndex).crash();

        leader.replica.confirmLeadership(startTimer());
        site.runFor(20);

        assertThat(waitsMillis).singleElement().matches(wait -> wait <= 12);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 3, 4, 5})
    void commitsDoNotWaitForAVoterWithASlowDisk(int node) {
        site.nodes.get(node).syncNanos = 50 * MILLISECOND;

        appendEntries(200);

        assertThat(waitsMillis).hasSize(200).allMatch(wait -> wait <= 12);
        assertThat(waitsMillis).filteredOn(wait -> wait > 2).hasSizeLessThanOrEqualTo(1);
    }

    @Test
    void successorHasTheEntriesThatDeferredFollowersLack() {
        appendEntries(5);
        int entryCount = leader.replica.entryCount;
        List<SimulatedNode> current = site.listFollowers().stream()
                .filter(node -> leader.log.getStoredIndex(node.index) == leader.log.getLastIndex())
                .toList();
        assertThat(current).hasSize(3);

        leader.crash();
        current.getFirst().crash();
        site.commitEntries(1, 0);

        assertThat(site.awaitLeader().replica.entryCount).isEqualTo(entryCount + 1);
    }
}
