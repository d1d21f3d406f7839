package io.edgebid.node.replication;

import static io.edgebid.node.replication.SimulatedSite.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Overlapping commits, on virtual time. Messages take up to 1 ms, and overtake each other. */
class AppendPipelineTest {
    private static final int SYNC_MILLIS = 40;

    private final SimulatedSite site = new SimulatedSite(1, 3, 64);
    private final List<Long> waitsMillis = new ArrayList<>();
    private SimulatedNode leader;

    @BeforeEach
    void startSite() {
        site.commitEntries(3, 0);
        site.runFor(1000);
        leader = site.awaitLeader();
        site.nodes.forEach(node -> node.syncNanos = SYNC_MILLIS * MILLISECOND);
    }

    private Runnable startTimer() {
        long startNanos = site.nowNanos;
        return () -> waitsMillis.add((site.nowNanos - startNanos) / MILLISECOND);
    }

    private void appendEntries(int entryCount, int gapMillis) {
        for (int index = 0; index < entryCount; index++) {
            leader.replica.appendEntry(100, startTimer());
            site.runFor(gapMillis);
        }
    }

    @Test
    void eachCommitWaitsForOneSyncUnderLoad() {
        appendEntries(50, 3);
        site.runFor(100);

        assertThat(waitsMillis).hasSize(50).allMatch(wait -> wait >= SYNC_MILLIS && wait <= SYNC_MILLIS + 2);
    }

    @Test
    void lostRequestIsSentAgainWhenTheNextOneArrives() {
        appendEntries(2, 5);
        site.isolateNode(leader.index);
        appendEntries(1, 5);
        site.blockedLinks.clear();
        appendEntries(5, 5);
        site.runFor(200);

        assertThat(waitsMillis).hasSize(8).allMatch(wait -> wait <= SYNC_MILLIS + 5 + 4);
    }

    @Test
    void leadershipCheckWaitsForNoSync() {
        leader.replica.appendEntry(0, () -> {});
        site.runFor(5);

        leader.replica.confirmLeadership(startTimer());
        site.runFor(100);

        assertThat(waitsMillis).singleElement().matches(wait -> wait <= 2);
    }

    @Test
    void deadFollowerIsSentABoundedNumberOfRequests() {
        site.nodes.forEach(node -> node.syncNanos = 0);
        site.listFollowers().getFirst().crash();
        site.messageCount = 0;

        appendEntries(500, 2);

        assertThat(waitsMillis).hasSize(500);
        assertThat(site.messageCount).isLessThan(2 * 500 + 100);
    }

    @Test
    void oneStallOfOverlappingSyncsIsNoSlowDisk() {
        site.nodes.forEach(node -> node.syncNanos = 0);
        leader.syncNanos = 300 * MILLISECOND;
        appendEntries(10, 3);
        leader.syncNanos = 0;
        site.runFor(1000);

        assertThat(site.leadershipCount).isOne();
    }
}
