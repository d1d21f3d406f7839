package io.edgebid.node.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.edgebid.api.RecoveryLoss;
import io.edgebid.core.model.GroupEpochs;
import io.edgebid.lab.disk.MemoryDisk;
import io.edgebid.node.proto.LogSource;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Which empty and copied disks a site of three voters and three standbys recovers from by itself. */
class UntrustedDiskTest {
    private SimulatedSite site;

    @BeforeEach
    void startSite() {
        site = new SimulatedSite(1, 6, 64);
        site.commitEntries(10, 0);
        site.runFor(1000);
    }

    @Test
    void twoEmptyVotersWaitForAnOperator() {
        site.nodes.forEach(SimulatedNode::crash);
        site.restartNode(0, new MemoryDisk());
        site.restartNode(1, new MemoryDisk());
        List.of(2, 3, 4, 5).forEach(site::restartNode);

        assertNoLeader();

        site.nodes.get(0).log.forceRecovery(RecoveryLoss.NONE, _ -> {});
        assertRecovered(1);
    }

    @Test
    void emptyFirstVotersWaitForTheNodesThatMayHaveTheLog() {
        for (int node = 0; node < 3; node++) {
            site.nodes.get(node).crash();
            site.runFor(8000);
        }
        site.nodes.forEach(SimulatedNode::crash);
        List.of(0, 1, 2).forEach(node -> site.restartNode(node, new MemoryDisk()));

        assertNoLeader();

        List.of(3, 4, 5).forEach(site::restartNode);
        assertRecovered(0);
    }

    /** Its first three nodes see the same as those of the previous test, which must wait. */
    @Test
    @ExpectedToFail(
            value = "Known issue: a missing standby of a new site may have the log of an earlier start",
            withExceptions = AssertionError.class)
    void newSiteStartsWithoutOneStandby() {
        site.nodes.forEach(SimulatedNode::crash);
        long leadershipCount = site.leadershipCount;

        List.of(0, 1, 2, 3, 4).forEach(node -> site.restartNode(node, new MemoryDisk()));
        site.runFor(20_000);

        assertThat(site.leadershipCount).isGreaterThan(leadershipCount);
    }

    @Test
    void oneCopiedDiskIsNoRestore() throws IOException {
        site.nodes.forEach(SimulatedNode::crash);
        restartWithCopy(0);
        List.of(1, 2).forEach(site::restartNode);

        assertRecovered(0);
    }

    @Test
    void copiedDiskIsTrustedOnceItsNodeHasRejoined() throws IOException {
        for (int node = 0; node < 3; node++) {
            site.runUntil(2000, restartWithCopy(node).log::isVoter);
            site.runFor(1000);
        }
        List.of(0, 1, 2).forEach(site::restartNode);

        assertRecovered(0);
    }

    @Test
    void copiedDiskBesideTwoEmptyOnesIsARestoreThroughARestart() throws IOException {
        site.nodes.forEach(SimulatedNode::crash);
        restartWithCopy(0);
        site.runFor(1000);
        site.restartNode(0);
        List.of(1, 2).forEach(node -> site.restartNode(node, new MemoryDisk()));

        assertRecovered(1);
    }

    private SimulatedNode restartWithCopy(int node) throws IOException {
        site.nodes.get(node).crash();
        MemoryDisk copy = site.nodes.get(node).disk.copyFiles();
        LogSources.markLog(copy, LogSource.LOG_SOURCE_COPIED);
        return site.restartNode(node, copy);
    }

    private void assertNoLeader() {
        long leadershipCount = site.leadershipCount;
        site.runFor(20_000);
        assertThat(site.leadershipCount).isEqualTo(leadershipCount);
    }

    private void assertRecovered(long expectedHistoryId) {
        CheckedReplica replica = site.awaitLeader().replica;
        assertThat(replica.entryCount).isEqualTo(10);
        assertThat(GroupEpochs.getHistoryId(replica.groupEpoch)).isEqualTo(expectedHistoryId);
    }
}
