package io.edgebid.node.replication;

import static io.edgebid.node.replication.SimulatedSite.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import io.edgebid.api.RecoveryLoss;
import io.edgebid.core.model.Formats;
import io.edgebid.core.model.GroupEpochs;
import io.edgebid.lab.disk.MemoryDisk;
import io.edgebid.node.proto.LogSource;
import io.edgebid.node.proto.ReplicationMessage;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Groups of five and six voters, racks and resizes, on virtual time. */
class SixVotersTest {
    private static final int ENTRY_COUNT = 10;

    private SimulatedSite site;

    private void startSite(int nodeCount, int rackCount, GroupSize maxSize) {
        site = new SimulatedSite(
                1, SimulatedSite.createSite(nodeCount, rackCount), new SnapshotInterval(64, 1 << 20), maxSize);
        site.commitEntries(ENTRY_COUNT, 0);
        site.runFor(1000);
    }

    private List<Integer> getVoters() {
        return site.awaitLeader().log.getVoters();
    }

    private void crashNodes(List<Integer> indexes) {
        indexes.forEach(index -> site.nodes.get(index).crash());
    }

    private List<Integer> listRack(int rack) {
        return site.site.listNodes().stream()
                .filter(node -> site.site.getFailureDomain(node).equals("rack r" + rack))
                .toList();
    }

    private void assertNothingLost(int expectedCount) {
        site.commitEntries(1, 0);
        assertThat(site.awaitLeader().replica.entryCount).isEqualTo(expectedCount + 1);
        assertThat(GroupEpochs.getHistoryId(site.awaitLeader().replica.groupEpoch))
                .isZero();
    }

    private void assertNoLeaderIsElected() {
        long leadershipCount = site.leadershipCount;
        site.runFor(20_000);
        assertThat(site.leadershipCount).isEqualTo(leadershipCount);
    }

    @ParameterizedTest
    @CsvSource({"4, 3, 1", "5, 5, 2", "6, 6, 2", "10, 6, 2"})
    void firstGroupHasTheSizeThatTheSiteAllows(int nodeCount, int expectedVoterCount, int expectedTolerance) {
        startSite(nodeCount, 0, GroupSize.SIX);

        assertThat(getVoters()).hasSize(expectedVoterCount);
        assertThat(site.awaitLeader().log.getFailureTolerance()).isEqualTo(expectedTolerance);
        assertThat(site.awaitLeader().replica.groupEpoch).isZero();
    }

    @ParameterizedTest
    @CsvSource({"5, 2", "6, 3"})
    void commitsOnlyWithItsQuorum(int nodeCount, int requiredFollowerCount) {
        startSite(nodeCount, 0, GroupSize.SIX);
        SimulatedNode leader = site.awaitLeader();
        List<SimulatedNode> followers = site.listFollowers();
        followers.subList(requiredFollowerCount, followers.size()).forEach(SimulatedNode::crash);
        followers.getFirst().syncNanos = 100 * MILLISECOND;

        leader.replica.appendEntry(0, () -> {});

        assertThat(site.runUntil(110, () -> leader.replica.inFlightCount == 0)).isGreaterThanOrEqualTo(100);
    }

    @Test
    void needsFourAlsoWhileAReplacementLeavesFive() {
        startSite(7, 0, GroupSize.SIX);
        SimulatedNode leader = site.awaitLeader();
        site.nodes.get(5).crash();
        site.nodes.get(6).syncNanos = 20 * MILLISECOND;
        site.nodes.subList(1, 5).forEach(node -> node.syncNanos = 20 * MILLISECOND);
        site.runUntil(7000, () -> site.nodes.get(6).replica.entryCount == ENTRY_COUNT);
        site.nodes.get(6).crash();
        site.runFor(200);
        crashNodes(List.of(3, 4));

        leader.replica.appendEntry(0, () -> {});
        site.runFor(5000);

        assertThat(leader.replica.entryCount).isEqualTo(ENTRY_COUNT);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void survivesAnyRack(int rack) {
        startSite(10, 3, GroupSize.SIX);
        assertThat(site.awaitLeader().log.getRackTolerance()).isOne();

        crashNodes(listRack(rack));

        site.runUntil(600, () -> site.findLeader().isPresent());
        assertNothingLost(ENTRY_COUNT);
        site.runUntil(7000, site::hasAllVoters);
        assertThat(site.awaitLeader().log.getFailureTolerance()).isEqualTo(2);
        assertThat(site.awaitLeader().log.getRackTolerance()).isZero();
    }

    @Test
    void survivesOneRackAfterAnotherAndSpreadsItsVotersWhenTheyReturn() {
        startSite(20, 5, GroupSize.SIX);
        for (int rack = 0; rack < 3; rack++) {
            crashNodes(listRack(rack));
            site.runFor(10_000);
            assertNothingLost(ENTRY_COUNT + rack);
        }

        listRack(0).forEach(site::restartNode);
        site.runFor(10_000);

        List<Integer> voters = getVoters();
        assertThat(voters).hasSize(6).allMatch(voter -> site.site.countInDomain(voters, voter) == 2);
    }

    @Test
    void threeVotersMoveToThreeRacksOnceTheDirectoryNamesThem() {
        startSite(9, 0, GroupSize.THREE);

        site.replaceSite(SimulatedSite.createSite(9, 3));
        site.runFor(5000);

        assertThat(getVoters()).map(voter -> voter / 3).containsExactly(0, 1, 2);
        assertThat(site.leadershipCount).isOne();
    }

    /** The last entries are on only four voters, of which two stay down and one has lost them. */
    @Test
    void recoversFromAPowerCutWithAnyTwoVotersDownAndOneStaleDisk() {
        for (int first = 0; first < 6; first++) {
            startSite(10, 0, GroupSize.SIX);
            int offset = first;
            List<Integer> order = IntStream.range(0, 6)
                    .map(index -> (index + offset) % 6)
                    .boxed()
                    .toList();
            MemoryDisk staleDisk = site.nodes.get(order.get(2)).disk.copyFiles();
            crashNodes(order.subList(4, 6));
            site.runFor(1000);
            site.commitEntries(5, 0);
            site.nodes.forEach(SimulatedNode::crash);

            site.restartNode(order.get(2), staleDisk);
            order.subList(3, 6).forEach(site::restartNode);
            IntStream.range(6, 10).forEach(site::restartNode);

            site.runUntil(1500, () -> site.findLeader().isPresent());
            assertNothingLost(ENTRY_COUNT + 5);
            site.runUntil(7000, site::hasAllVoters);
        }
    }

    @ParameterizedTest
    @CsvSource({"5, 3", "6, 3"})
    void waitsForAFourthVoterAfterAPowerCut(int nodeCount, int bootedCount) {
        startSite(nodeCount, 0, GroupSize.SIX);
        site.nodes.forEach(SimulatedNode::crash);
        IntStream.range(0, bootedCount).forEach(site::restartNode);
        assertNoLeaderIsElected();

        site.restartNode(bootedCount);

        assertNothingLost(ENTRY_COUNT);
    }

    @Test
    void twoEmptyDisksAreNoPartOfOneRecoveryQuorum() {
        startSite(6, 0, GroupSize.SIX);
        site.nodes.forEach(SimulatedNode::crash);
        List.of(0, 1).forEach(node -> site.restartNode(node, new MemoryDisk()));
        List.of(2, 3).forEach(site::restartNode);
        assertNoLeaderIsElected();

        site.restartNode(4);

        assertNothingLost(ENTRY_COUNT);
    }

    @ParameterizedTest
    @ValueSource(ints = {5, 6})
    void restartedVoterRejoinsWhileAnotherIsDead(int nodeCount) {
        startSite(nodeCount, 0, GroupSize.SIX);
        site.nodes.get(4).crash();

        site.runUntil(2000, site.restartNode(3).log::isVoter);

        assertNothingLost(ENTRY_COUNT);
        assertThat(site.leadershipCount).isOne();
    }

    @Test
    void forcedRecoveryStartsWithThreeVotersAndGrowsAgain() {
        startSite(9, 0, GroupSize.SIX);
        crashNodes(List.of(0, 1, 2));
        List<ReplicatedLog.RecoveryResult> results = new ArrayList<>();

        site.nodes.get(8).log.forceRecovery(RecoveryLoss.NONE, results::add);
        site.runFor(5000);

        assertThat(results).singleElement().matches(ReplicatedLog.RecoveryResult::recovered);
        assertThat(getVoters()).containsExactly(3, 4, 5, 6, 7, 8);
        assertThat(site.awaitLeader().replica.entryCount).isEqualTo(ENTRY_COUNT);
    }

    @Test
    void continuesFromABackupOnAStandby() throws IOException {
        startSite(7, 0, GroupSize.SIX);
        MemoryDisk backup = site.nodes.get(0).disk.copyFiles();
        LogSources.markLog(backup, LogSource.LOG_SOURCE_RESTORED);

        site.restartNode(6, backup);
        IntStream.range(0, 6).forEach(node -> site.restartNode(node, new MemoryDisk()));
        site.runFor(5000);

        assertThat(getVoters()).hasSize(6);
        assertThat(site.awaitLeader().replica.entryCount).isEqualTo(ENTRY_COUNT);
        assertThat(GroupEpochs.isRestored(site.awaitLeader().replica.groupEpoch))
                .isTrue();
    }

    private void upgradeNodes(int nodeCount) {
        site.maxSize = GroupSize.SIX;
        for (int node = 0; node < nodeCount; node++) {
            site.formatVersions.put(node, Formats.RELEASE_0_6);
            site.restartNode(node);
            site.runFor(2000);
        }
    }

    @Test
    void growsOnlyOnceTheLedgerAndEveryStandbyHaveFormat6() {
        startSite(10, 0, GroupSize.THREE);
        upgradeNodes(10);
        assertThat(getVoters()).hasSize(3);

        site.formatVersions.put(9, Formats.RELEASE_0_5);
        site.restartNode(9);
        site.runFor(1000);
        site.minStateFormatVersion = Formats.RELEASE_0_6;
        site.runFor(5000);
        assertThat(getVoters()).hasSize(3);

        site.formatVersions.put(9, Formats.RELEASE_0_6);
        site.restartNode(9);
        site.runUntil(1000, site::hasAllVoters);
        assertNothingLost(ENTRY_COUNT);
    }

    @Test
    void siteOfSixWithADeadMachineGrowsToFiveAndLaterToSix() {
        startSite(6, 0, GroupSize.THREE);
        upgradeNodes(6);
        site.nodes.get(5).crash();

        site.minStateFormatVersion = Formats.RELEASE_0_6;
        site.runFor(4000);
        assertThat(getVoters()).hasSize(3);
        site.runFor(2000);
        assertThat(getVoters()).containsExactly(0, 1, 2, 3, 4);
        assertThat(site.awaitLeader().log.getFailureTolerance()).isEqualTo(2);

        site.restartNode(5);
        site.runUntil(1000, site::hasAllVoters);
        assertNothingLost(ENTRY_COUNT);
    }

    @Test
    void resizeUnderLoadPausesCommitsOnlyBriefly() {
        startSite(10, 3, GroupSize.THREE);
        upgradeNodes(10);
        site.nodes.get(9).crash();
        site.nodes.forEach(node -> node.syncNanos = 2 * MILLISECOND);
        site.generateLoad(2 * MILLISECOND);

        site.minStateFormatVersion = Formats.RELEASE_0_6;

        site.runUntil(1000, () -> site.findLeader().isEmpty());
        site.runUntil(50, site::hasAllVoters);
    }

    @Test
    void resizeSurvivesAPowerCutAndAStaleDiskAtAnyStep() {
        for (int run = 0; run < 240; run++) {
            startSite(4, 0, GroupSize.SIX);
            MemoryDisk staleDisk = site.nodes.get(run % 3).disk.copyFiles();
            site.commitEntries(1, 0);
            site.replaceSite(SimulatedSite.createSite(6, 0));
            site.nodes.forEach(node -> node.syncNanos = MILLISECOND);
            site.runUntil(1000, () -> site.findLeader().isEmpty());
            site.runFor(run / 3 % 20);

            site.nodes.forEach(SimulatedNode::crash);
            site.restartNode(run % 3, staleDisk);
            List.copyOf(site.nodes).stream().filter(node -> !node.alive).forEach(node -> site.restartNode(node.index));

            site.runUntil(10_000, site::hasAllVoters);
            assertNothingLost(ENTRY_COUNT + 1);
        }
    }

    /** The old voters' disks are from the moment of the plan, and so lack what the new group has committed. */
    @Test
    void recoveryAfterAPlannedResizeWaitsForAQuorumOfTheNewVoters() {
        startSite(4, 0, GroupSize.SIX);
        site.nodes.forEach(node -> node.syncNanos = 5 * MILLISECOND);
        site.replaceSite(SimulatedSite.createSite(6, 0));
        site.runUntil(1000, () -> site.findLeader().isEmpty());
        List<MemoryDisk> oldDisks =
                site.nodes.stream().limit(3).map(node -> node.disk.copyFiles()).toList();
        site.commitEntries(1, 0);
        site.nodes.forEach(SimulatedNode::crash);
        site.runFor(100);

        IntStream.range(0, 3).forEach(node -> site.restartNode(node, oldDisks.get(node)));
        assertThat(listFoundedGroups(() -> site.runFor(10_000))).isEmpty();
        IntStream.range(3, 6).forEach(site::restartNode);

        assertNothingLost(ENTRY_COUNT + 1);
    }

    /** Node 3 could come back without its fence, and commit in an older group. */
    @Test
    void founderDoesNotCountAnAcceptorThatHasFailedSince() {
        startSite(6, 0, GroupSize.SIX);
        site.nodes.forEach(SimulatedNode::crash);
        IntStream.range(0, 4).forEach(site::restartNode);
        site.runFor(300);
        site.nodes.get(2).syncNanos = 100 * MILLISECOND;
        long syncCount = site.syncCount;

        assertThat(listFoundedGroups(() -> {
                    site.runUntil(2000, () -> site.syncCount > syncCount);
                    site.runFor(20);
                    site.nodes.get(3).crash();
                    site.runFor(5000);
                }))
                .isEmpty();
    }

    /** Lists the epochs of the groups whose Raft packets are delivered during {@code action}. */
    private List<Long> listFoundedGroups(Runnable action) {
        List<Long> epochs = new ArrayList<>();
        site.messageMutator = bytes -> {
            ReplicationMessage message = assertDoesNotThrow(() -> ReplicationMessage.parseFrom(bytes));
            if (message.hasRaft()) {
                epochs.add(message.getRaft().getGroup().getEpoch());
            }
            return bytes;
        };
        action.run();
        site.messageMutator = UnaryOperator.identity();
        return epochs;
    }

    @Test
    void shrinksWithItsSite() {
        startSite(6, 0, GroupSize.SIX);
        for (int nodeCount = 5; nodeCount >= 3; nodeCount--) {
            site.replaceSite(SimulatedSite.createSite(nodeCount, 0));
            site.runFor(7000);
            assertThat(site.hasAllVoters()).as("%s", site.nodes).isTrue();
        }

        List.of(0, 1, 2).forEach(site::restartNode);

        assertNothingLost(ENTRY_COUNT);
    }

    @Test
    void followersThatNoticeAFailureTogetherSeldomSplitTheVote() {
        List<Long> durationsMillis = new ArrayList<>();
        for (int seed = 0; seed < 150; seed++) {
            site = new SimulatedSite(seed, SimulatedSite.createSite(6, 0), SnapshotInterval.DEFAULT, GroupSize.SIX);
            site.commitEntries(1, 0);
            site.runFor(1000 + seed);
            SimulatedNode leader = site.awaitLeader();
            leader.crash();
            site.nodes.forEach(node -> node.log.handleDisconnection(leader.index));
            durationsMillis.add(site.runUntil(5000, () -> site.findLeader().isPresent()));
        }
        assertThat(durationsMillis).filteredOn(millis -> millis > 50).hasSizeLessThan(10);
    }
}
