package io.edgebid.node.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.edgebid.api.RecoveryLoss;
import io.edgebid.lab.disk.MemoryDisk;
import io.edgebid.node.proto.LogSource;
import io.edgebid.node.replication.ReplicatedLog.RecoveryResult;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Which forced recoveries need the operator to name their loss. */
class RecoveryLossTest {
    private SimulatedSite site;

    private void startSite(int nodeCount) {
        site = new SimulatedSite(1, nodeCount, 64);
        site.commitEntries(10, 0);
        site.runFor(1000);
    }

    private RecoveryResult forceRecovery(int node, RecoveryLoss acceptedLoss) {
        List<RecoveryResult> results = new ArrayList<>();
        site.nodes.get(node).log.forceRecovery(acceptedLoss, results::add);
        site.runUntil(6000, () -> !results.isEmpty());
        return results.getFirst();
    }

    private void assertRefused(int node, RecoveryLoss acceptedLoss, String... expectedTexts) {
        RecoveryResult result = forceRecovery(node, acceptedLoss);
        assertThat(result.status()).as("%s", site.nodes).isEqualTo(RecoveryResult.Status.REFUSED);
        assertThat(result.detail()).contains(expectedTexts);
        site.runFor(10_000);
        assertThat(site.nodes).noneMatch(each -> each.alive && each.replica.leading);
    }

    private void assertRecovered(int node, RecoveryLoss acceptedLoss, int expectedEntryCount) {
        assertThat(forceRecovery(node, acceptedLoss).recovered()).isTrue();
        site.runFor(1000);
        assertThat(site.nodes)
                .filteredOn(each -> each.alive && each.replica.leading)
                .map(leader -> leader.replica.entryCount)
                .containsExactly(expectedEntryCount);
    }

    @Test
    void refusesWithoutAnyLog() {
        startSite(4);
        site.nodes.subList(0, 3).forEach(SimulatedNode::crash);

        assertRefused(3, RecoveryLoss.NONE, "All of its tasks", "machines [0, 1, 2]", "--accept-loss all_tasks");
        assertRefused(3, RecoveryLoss.ROLLBACK, "site restore");
        assertRecovered(3, RecoveryLoss.ALL_TASKS, 0);
    }

    @Test
    void refusesTheLogOfAFormerVoter() {
        startSite(4);
        site.nodes.get(1).crash();
        site.runFor(8000);
        site.restartNode(1);
        site.commitEntries(5, 0);
        List.of(0, 2, 3).forEach(node -> site.nodes.get(node).crash());

        assertRefused(1, RecoveryLoss.NONE, "log of machine 1", "run again", "[0, 2, 3]", "--accept-loss rollback");
        assertRecovered(1, RecoveryLoss.ROLLBACK, 10);
    }

    @Test
    void refusesALoneVoterThatMayHaveBeenDownForLong() {
        startSite(3);
        site.nodes.get(2).crash();
        site.commitEntries(5, 0);
        site.nodes.forEach(SimulatedNode::crash);
        site.restartNode(2);

        assertRefused(2, RecoveryLoss.NONE, "whose age no other machine can confirm");

        site.restartNode(1);
        assertRecovered(2, RecoveryLoss.NONE, 15);
    }

    @Test
    void acceptsARestartedVoterThatAStandbyStillLists() {
        startSite(4);
        site.nodes.forEach(SimulatedNode::crash);
        List.of(2, 3).forEach(site::restartNode);

        assertRecovered(3, RecoveryLoss.NONE, 10);
    }

    @Test
    void acceptsABackupThatWasRestoredOnAStandby() throws IOException {
        startSite(4);
        MemoryDisk backup = site.nodes.get(0).disk.copyFiles();
        site.commitEntries(5, 0);
        site.nodes.forEach(SimulatedNode::crash);
        LogSources.markLog(backup, LogSource.LOG_SOURCE_RESTORED);
        site.restartNode(3, backup);

        assertRecovered(3, RecoveryLoss.NONE, 10);
    }

    @Test
    void orderIsVoidOnceTheSurveyedLogHasFailed() {
        startSite(4);
        site.nodes.subList(0, 2).forEach(SimulatedNode::crash);
        List<RecoveryResult> results = new ArrayList<>();
        site.nodes.get(3).log.forceRecovery(RecoveryLoss.NONE, results::add);
        site.runFor(650);
        site.nodes.get(2).crash();
        site.runFor(20_000);

        assertThat(results).map(RecoveryResult::status).containsExactly(RecoveryResult.Status.UNKNOWN);
        assertThat(site.nodes.get(3).replica.leading).isFalse();
    }
}
