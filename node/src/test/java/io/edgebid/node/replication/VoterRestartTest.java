package io.edgebid.node.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import com.google.protobuf.ByteString;
import io.edgebid.api.RecoveryLoss;
import io.edgebid.lab.disk.MemoryDisk;
import io.edgebid.node.proto.PeerStatus;
import io.edgebid.node.proto.ReplicationMessage;
import io.edgebid.node.replication.ReplicatedLog.RecoveryResult;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Restarts, replacement and recovery at a site of three voters and three standbys, on virtual time. */
class VoterRestartTest {
    private SimulatedSite site;

    @BeforeEach
    void startSite() {
        site = new SimulatedSite(1, 6, 64);
        site.commitEntries(10, 0);
        site.runFor(1000);
    }

    private void assertEntryCount(int expectedCount) {
        site.commitEntries(1, 0);
        assertThat(site.awaitLeader().replica.entryCount).isEqualTo(expectedCount + 1);
    }

    private void assertNoLeaderIsElected() {
        long leadershipCount = site.leadershipCount;
        site.runFor(20_000);
        assertThat(site.leadershipCount).isEqualTo(leadershipCount);
    }

    private RecoveryResult forceRecovery(int node) {
        List<RecoveryResult> results = new ArrayList<>();
        site.nodes.get(node).log.forceRecovery(RecoveryLoss.NONE, results::add);
        site.runUntil(6000, () -> !results.isEmpty());
        return results.getFirst();
    }

    @Test
    void rejoinsWithEmptyDiskInTheSameGroup() {
        for (int node = 0; node < 3; node++) {
            site.runUntil(2000, site.restartNode(node, new MemoryDisk()).log::isVoter);
        }
        assertEntryCount(10);
        assertThat(site.awaitLeader().replica.groupEpoch).isZero();
    }

    @Test
    void keepsCommittingWhenRejoiningNodeCrashesAtAnyStep() {
        for (int crashPoint = 1; crashPoint < 100; crashPoint++) {
            startSite();
            SimulatedNode restarted = site.restartNode(2);
            restarted.crashCountdown = crashPoint;
            site.runUntil(10_000, () -> !restarted.alive);
            site.runFor(1000);
            assertEntryCount(10);
            assertThat(site.leadershipCount).isOne();
            site.runUntil(10_000, site::hasAllVoters);
        }
    }

    @Test
    void recoversEntryHeldOnlyByRejoiningNode() {
        for (int crashPoint = 1; crashPoint < 100; crashPoint++) {
            startSite();
            SimulatedNode restarted = site.restartNode(2);
            restarted.crashCountdown = crashPoint;
            site.runUntil(10_000, () -> !restarted.alive);
            site.restartNode(0, new MemoryDisk());
            site.restartNode(1, new MemoryDisk());
            site.restartNode(2);
            site.nodes.get(2).log.forceRecovery(RecoveryLoss.ROLLBACK, _ -> {});
            assertEntryCount(10);
        }
    }

    @Test
    void replacesSilentVoterAndReusesItAsStandby() {
        site.isolateNode(1);
        site.runFor(7000);
        assertThat(site.nodes.get(5).log.getVoters())
                .containsExactly(0, 2, site.listFollowers().getLast().index);
        site.blockedLinks.clear();
        site.runUntil(1000, () -> !site.nodes.get(1).log.isVoter());
        site.nodes.subList(3, 6).forEach(SimulatedNode::crash);
        site.runUntil(7000, site.nodes.get(1).log::isVoter);
        assertEntryCount(10);
    }

    @Test
    void keepsSilentVoterWithoutStandby() {
        site.nodes.subList(2, 6).forEach(SimulatedNode::crash);
        site.runFor(20_000);
        assertThat(site.awaitLeader().log.getVoters()).containsExactly(0, 1, 2);
    }

    @Test
    void waitsForAllVotersSoThatStaleDiskHidesNothing() {
        MemoryDisk backup = site.nodes.get(0).disk.copyFiles();
        site.nodes.get(1).crash();
        site.commitEntries(5, 0);
        site.nodes.forEach(SimulatedNode::crash);
        site.restartNode(0, backup);
        site.restartNode(1);
        assertNoLeaderIsElected();
        site.restartNode(2);
        assertEntryCount(15);
        assertThat(site.awaitLeader().replica.groupEpoch).isPositive();
    }

    @Test
    void recoversAfterCrashAtAnyStepOfRecovery() {
        for (int run = 0; run < 300; run++) {
            startSite();
            site.restartNode(0, new MemoryDisk());
            site.restartNode(1);
            site.restartNode(2);
            SimulatedNode victim = site.nodes.get(run % 3);
            victim.crashCountdown = run / 3 + 1;
            site.runUntil(10_000, () -> !victim.alive);
            site.restartNode(victim.index);
            assertEntryCount(10);
        }
    }

    @Test
    void founderAppliesNoEntryThatOnlyItsDiskHolds() {
        int founder = site.awaitLeader().index;
        site.isolateNode(founder);
        site.nodes.get(founder).replica.appendEntry(0, () -> {});
        site.runFor(10);
        IntStream.range(0, 3).forEach(site::restartNode);
        site.blockedLinks.clear();
        site.nodes.get(founder).syncNanos = 50 * SimulatedSite.MILLISECOND;
        site.runUntil(3000, () -> site.nodes.get(founder).replica.snapshotInstalled);

        site.restartNode(founder, new MemoryDisk());

        assertEntryCount(10);
    }

    /** Stops when node 3, the replacement for the isolated node 2, is saving the log that it received as a learner. */
    private void startReplacement() {
        site.nodes.subList(4, 6).forEach(SimulatedNode::crash);
        site.isolateNode(2);
        site.nodes.get(3).syncNanos = 50 * SimulatedSite.MILLISECOND;
        site.runUntil(7000, () -> site.nodes.get(3).replica.entryCount == 10);
    }

    /** Restarts nodes 0 to 3, and checks that they wait for the only one with the last committed entry. */
    private void assertRecoveryWaitsFor(int requiredNode, int emptyDiskNode) {
        assertEntryCount(10);
        site.nodes.forEach(SimulatedNode::crash);
        site.runFor(1000);
        site.blockedLinks.clear();
        IntStream.range(0, 4).filter(node -> node != requiredNode).forEach(site::restartNode);
        site.restartNode(emptyDiskNode, new MemoryDisk());
        assertNoLeaderIsElected();
        site.restartNode(requiredNode);
        assertEntryCount(11);
    }

    @Test
    void waitsForLearnerWhosePromotionMayHaveCommitted() {
        startReplacement();
        site.nodes.get(1).syncNanos = 100 * SimulatedSite.MILLISECOND;
        site.runUntil(1000, () -> !site.nodes.get(1).log.getVoters().contains(2));
        site.isolateNode(1);
        assertRecoveryWaitsFor(3, 0);
    }

    @Test
    void waitsForVoterWhoseRemovalMayNotHaveCommitted() {
        startReplacement();
        site.isolateNode(3);
        site.blockedLinks.add(List.of(0, 1));
        site.runFor(100);
        site.blockedLinks.clear();
        site.isolateNode(0);
        site.isolateNode(3);
        site.runFor(1000);
        assertRecoveryWaitsFor(2, 1);
    }

    @Test
    void waitsForFounderOfGroupThatMayHaveCommitted() {
        startReplacement();
        site.isolateNode(1);
        site.runFor(200);
        site.blockedLinks.clear();
        IntStream.range(1, 4).forEach(site::restartNode);
        site.restartNode(0, new MemoryDisk());
        site.nodes.get(3).syncNanos = 50 * SimulatedSite.MILLISECOND;
        site.runUntil(3000, () -> site.nodes.get(3).replica.snapshotInstalled);
        site.nodes.subList(1, 3).forEach(SimulatedNode::crash);
        assertRecoveryWaitsFor(3, 0);
    }

    @Test
    void doesNotBootstrapAgainWhileStandbyKnowsOfCommit() {
        for (int node = 0; node < 3; node++) {
            site.restartNode(node, new MemoryDisk());
            site.restartNode(node + 3);
        }
        assertNoLeaderIsElected();
    }

    @Test
    void refusesForcedRecoveryWithQuorum() {
        site.awaitLeader().crash();
        assertThat(forceRecovery(4))
                .isEqualTo(new RecoveryResult(
                        RecoveryResult.Status.REFUSED, "The site has a quorum and needs no recovery."));
        assertThat(site.awaitLeader().replica.groupEpoch).isZero();
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 5})
    void forcesRecoveryAndPreventsRevivalOfOldGroup(int operatorNode) {
        site.nodes.subList(0, 2).forEach(SimulatedNode::crash);
        assertThat(forceRecovery(operatorNode).recovered()).isTrue();
        assertEntryCount(10);
        site.runUntil(2000, site::hasAllVoters);
        IntStream.range(2, 6).forEach(site::isolateNode);
        site.restartNode(0);
        site.restartNode(1);
        assertNoLeaderIsElected();
        site.blockedLinks.clear();
        assertEntryCount(11);
    }

    @Test
    void dissolvesPartitionedOldGroupAfterForcedRecovery() {
        site.isolateNode(0);
        site.isolateNode(1);
        site.blockedLinks.removeAll(List.of(List.of(0, 1), List.of(1, 0)));
        assertThat(forceRecovery(2).recovered()).isTrue();
        site.blockedLinks.clear();
        site.runFor(1000);
        assertThat(site.nodes.subList(0, 2)).noneMatch(node -> node.replica.leading);
        assertEntryCount(10);
    }

    @Test
    void forcedRecoveryThatTakesEffectAfterItsTimeoutIsNotReportedAsRefused() {
        site.nodes.stream().filter(node -> node.index != 2).forEach(SimulatedNode::crash);
        site.nodes.get(2).syncNanos = 1500 * SimulatedSite.MILLISECOND;
        List<RecoveryResult> results = new ArrayList<>();
        site.nodes.get(2).log.forceRecovery(RecoveryLoss.NONE, results::add);
        site.runUntil(20_000, () -> !results.isEmpty());
        site.nodes.get(2).syncNanos = 0;

        assertThat(site.awaitLeader().replica.groupEpoch).isPositive();
        assertThat(results).extracting(RecoveryResult::status).containsExactly(RecoveryResult.Status.UNKNOWN);
    }

    @Test
    void delayedOrderForcesNoRecovery() {
        site.nodes.subList(0, 2).forEach(SimulatedNode::crash);
        List<ByteString> orders = new ArrayList<>();
        site.messageMutator = message -> {
            if (parseMessage(message).getStatus().getRequest() != PeerStatus.Request.FORCE_RECOVERY) {
                return message;
            }
            orders.add(message);
            return ByteString.EMPTY;
        };
        site.nodes.get(5).log.forceRecovery(RecoveryLoss.NONE, _ -> {});
        site.runUntil(2000, () -> orders.size() >= 3);
        site.nodes.get(5).crash();
        site.runFor(10_000);
        long leadershipCount = site.leadershipCount;

        orders.forEach(order -> site.nodes.subList(2, 5).forEach(node -> node.log.receive(5, order)));
        site.runFor(10_000);

        assertThat(site.leadershipCount).isEqualTo(leadershipCount);
    }

    @Test
    void nodeThatIsPausedInARecoveryGivesUp() {
        site.nodes.subList(0, 2).forEach(SimulatedNode::crash);
        List<RecoveryResult> results = new ArrayList<>();
        site.nodes.get(2).log.forceRecovery(RecoveryLoss.NONE, results::add);
        site.runFor(300);

        site.nodes.get(2).pause(10_000 * SimulatedSite.MILLISECOND);

        assertNoLeaderIsElected();
        assertThat(results).extracting(RecoveryResult::recovered).containsExactly(false);
    }

    private static ReplicationMessage parseMessage(ByteString bytes) {
        return assertDoesNotThrow(() -> ReplicationMessage.parseFrom(bytes));
    }
}
