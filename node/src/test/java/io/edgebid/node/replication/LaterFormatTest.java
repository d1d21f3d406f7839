package io.edgebid.node.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.edgebid.api.RecoveryLoss;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Node 0 reads only ledger format 5, and the others also format 6. */
class LaterFormatTest {
    private SimulatedSite site;

    private void startSite(int nodeCount) {
        site = new SimulatedSite(1, nodeCount, 16);
        for (int index = 1; index < nodeCount; index++) {
            site.formatVersions.put(index, 6);
            site.restartNode(index);
        }
        site.runUntil(5000, site::hasAllVoters);
        site.nodes.getFirst().log.transferLeadership(() -> {});
        site.runFor(1000);
        assertThat(site.nodes.getFirst().log.isVoter()).isTrue();
    }

    /** As a leader would that ignores the formats that its members advertise. */
    private void commitLaterFormat(int entryCount) {
        site.awaitLeader().replica.writtenFormatVersion = 6;
        site.commitEntries(entryCount, 0);
        site.runFor(500);
    }

    @Test
    void advertisesItsFormatInEveryMessage() {
        startSite(3);
        Map<Long, Integer> formatsByIncarnation = new HashMap<>();
        site.messageMutator = bytes -> {
            var message = MessageMutator.parseMessage(bytes);
            formatsByIncarnation.merge(message.getSenderIncarnation(), message.getMaxLedgerFormat(), Math::min);
            return bytes;
        };

        site.runFor(500);

        assertThat(formatsByIncarnation.values()).containsExactlyInAnyOrder(5, 6, 6);
    }

    @Test
    void hasACommonFormatOnlyOnceEveryMemberAdvertisesIt() {
        startSite(3);
        assertThat(site.awaitLeader().log.getCommonFormatVersion()).isEqualTo(5);

        site.formatVersions.put(0, 6);
        site.restartNode(0);
        site.runUntil(5000, site::hasAllVoters);

        assertThat(site.awaitLeader().log.getCommonFormatVersion()).isEqualTo(6);
    }

    /** A later format would exclude every standby from the new group. */
    @Test
    void forcedRecoveryByTheOnlyUpgradedNodeKeepsTheFormatOfTheStandbys() {
        site = new SimulatedSite(1, 5, 16);
        site.formatVersions.put(0, 6);
        site.restartNode(0);
        site.runUntil(5000, site::hasAllVoters);
        site.commitEntries(1, 0);
        SimulatedNode survivor = site.nodes.getFirst();
        assertThat(survivor.log.isVoter()).isTrue();
        survivor.log.getVoters().stream()
                .filter(index -> index != 0)
                .forEach(index -> site.nodes.get(index).crash());
        site.runFor(2000);

        survivor.log.forceRecovery(RecoveryLoss.NONE, _ -> {});

        AtomicInteger maxVersion = new AtomicInteger();
        site.runUntil(10_000, () -> {
            maxVersion.accumulateAndGet(survivor.log.getCommonFormatVersion(), Math::max);
            return survivor.log.getFailureTolerance() == 1;
        });
        assertThat(maxVersion).hasValue(5);
    }

    /** The leader does not add it again, with or without a snapshot after the entry. */
    @ParameterizedTest
    @ValueSource(ints = {1, 40})
    void withdrawsWithoutLeadingUntilItIsUpgraded(int entryCount) {
        startSite(3);
        SimulatedNode outdated = site.nodes.getFirst();

        commitLaterFormat(entryCount);
        assertThat(site.nodes).filteredOn(node -> node.log.isWithdrawn()).containsExactly(outdated);
        for (int step = 0; step < 7; step++) {
            site.awaitLeader().log.transferLeadership(() -> {});
            site.runFor(10_000);
            assertThat(site.awaitLeader()).isNotSameAs(outdated);
        }

        assertThat(outdated.alive).isTrue();
        assertThat(outdated.log.isVoter()).isFalse();
        assertThat(outdated.replica.entryCount).isLessThanOrEqualTo(entryCount);
        assertThat(outdated.replica.rejectionCount).isOne();
        assertThat(site.awaitLeader().log.getFailureTolerance()).isZero();

        site.formatVersions.put(0, 6);
        site.restartNode(0);
        site.runUntil(5000, site::hasAllVoters);
        site.commitEntries(1, 0);
    }

    @Test
    void isReplacedByAStandby() {
        startSite(4);

        commitLaterFormat(1);

        site.runUntil(6000, site::hasAllVoters);
        assertThat(site.awaitLeader().log.getVoters()).containsExactly(1, 2, 3);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 40})
    void letsTheOthersRecoverFromALogThatItCannotApply(int entryCount) {
        startSite(3);
        site.formatVersions.put(0, 6);
        site.restartNode(0);
        site.runUntil(5000, site::hasAllVoters);
        commitLaterFormat(entryCount);

        // All logs are equal, so the downgraded node is the founder at first.
        site.formatVersions.put(0, 5);
        List.copyOf(site.nodes).forEach(node -> site.restartNode(node.index));
        site.commitEntries(1, 0);

        assertThat(site.awaitLeader().replica.entryCount).isEqualTo(entryCount + 1);
        assertThat(site.nodes.getFirst().alive).isTrue();
        assertThat(site.nodes.getFirst().replica.rejectionCount).isOne();
    }
}
