package io.edgebid.node.replication;

import static io.edgebid.node.replication.SimulatedSite.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.edgebid.lab.disk.MemoryDisk;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** One group of three nodes, on virtual time. */
class SiteLogTest {
    private final SimulatedSite site = new SimulatedSite(1, 3, 64);

    private SimulatedNode awaitIdleLeader() {
        site.commitEntries(3, 0);
        site.runFor(1000);
        return site.awaitLeader();
    }

    @Test
    void commitsWithFourMessagesAndThreeSyncs() {
        awaitIdleLeader();
        site.messageCount = 0;
        site.syncCount = 0;
        site.commitEntries(50, 100);
        assertThat(site.messageCount).isLessThanOrEqualTo(4 * 52);
        assertThat(site.syncCount).isBetween(100L, 150L);
    }

    @Test
    void sharesSyncsAmongConcurrentAppends() {
        SimulatedNode leader = awaitIdleLeader();
        site.syncCount = 0;
        for (int index = 0; index < ReplicatedLog.MAX_IN_FLIGHT_COUNT; index++) {
            leader.replica.appendEntry(0, () -> {});
        }
        site.runUntil(10, () -> leader.replica.inFlightCount == 0);
        assertThat(site.syncCount).isLessThanOrEqualTo(5);
    }

    @Test
    void sendsAnAppendThatFollowsALeadershipCheckWithoutWaitingForAHeartbeat() {
        SimulatedNode leader = awaitIdleLeader();
        for (int round = 0; round < 10; round++) {
            leader.replica.confirmLeadership(() -> {});
            leader.replica.appendEntry(0, () -> {});
            site.runUntil(10, () -> leader.replica.inFlightCount == 0);
            site.runFor(30);
        }
        assertThat(leader.replica.entryCount).isEqualTo(13);
    }

    @Test
    void restartsTermWithoutTimeout() {
        SimulatedNode leader = awaitIdleLeader();
        leader.log.restartTerm();
        site.runUntil(5, () -> site.findLeader().isEmpty());
        site.runUntil(20, () -> site.findLeader().isPresent());
        site.commitEntries(1, 0);
        assertThat(site.awaitLeader()).isSameAs(leader);
    }

    @Test
    void countsOnlyResponsiveVotersInFailureTolerance() {
        SimulatedNode leader = awaitIdleLeader();
        assertThat(leader.log.getFailureTolerance()).isEqualTo(1);
        site.listFollowers().getFirst().crash();
        site.runFor(400);
        assertThat(leader.log.getFailureTolerance()).isZero();
    }

    @Test
    void failsOverAfterLeaderCrash() {
        awaitIdleLeader().crash();
        site.runUntil(450, () -> site.findLeader().isPresent());
        site.commitEntries(1, 0);
        assertThat(site.awaitLeader().replica.entryCount).isEqualTo(4);
    }

    @Test
    void keepsLeaderWhileFollowersOrAllNodesPause() {
        awaitIdleLeader();
        site.listFollowers().getFirst().pause(2000 * MILLISECOND);
        site.runFor(3000);
        site.nodes.forEach(node -> node.pause(2000 * MILLISECOND));
        site.runFor(3000);
        site.commitEntries(1, 0);
        assertThat(site.leadershipCount).isOne();
    }

    @Test
    void reportsAppendTimeOfEntryDeliveredLate() {
        awaitIdleLeader();
        SimulatedNode follower = site.listFollowers().getFirst();
        site.isolateNode(follower.index);
        site.commitEntries(1, 0);
        site.runFor(2000);
        site.blockedLinks.clear();
        site.runUntil(1000, () -> follower.replica.entryCount == 4);
        assertThat(follower.replica.lastAgeErrorNanos).isLessThan(MILLISECOND);
    }

    @Test
    void transfersLeadershipOnStop() {
        SimulatedNode leader = awaitIdleLeader();
        AtomicBoolean stopped = new AtomicBoolean();
        leader.log.stop(() -> stopped.set(true));
        site.runUntil(20, () -> stopped.get() && site.findLeader().isPresent());
        assertThat(site.awaitLeader()).isNotSameAs(leader);
    }

    @ParameterizedTest
    @ValueSource(ints = {220, 60_000})
    void replacesLeaderWithSlowDisk(int syncMillis) {
        SimulatedNode leader = awaitIdleLeader();
        leader.syncNanos = syncMillis * MILLISECOND;
        for (int index = 0; index < 3; index++) {
            leader.replica.appendEntry(0, () -> {});
            site.runFor(500);
        }
        assertThat(site.awaitLeader()).isNotSameAs(leader);
    }

    @Test
    void commitsOnBothFollowersWhileTheLeadersDiskStalls() {
        SimulatedNode leader = awaitIdleLeader();
        leader.syncNanos = 5000 * MILLISECOND;

        leader.replica.appendEntry(0, () -> {});

        site.runUntil(10, () -> leader.replica.inFlightCount == 0);
        site.runFor(1000);
        assertThat(site.awaitLeader()).isNotSameAs(leader);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void commitsOnlyAfterTheSlowerOfTwoSyncs(boolean leaderSlower) {
        SimulatedNode leader = awaitIdleLeader();
        SimulatedNode follower = site.listFollowers().getFirst();
        site.listFollowers().getLast().crash();
        leader.syncNanos = (leaderSlower ? 150 : 100) * MILLISECOND;
        follower.syncNanos = (leaderSlower ? 100 : 150) * MILLISECOND;
        // The follower now knows that its disk is slow.
        leader.replica.appendEntry(0, () -> {});
        site.runFor(500);

        leader.replica.appendEntry(0, () -> {});
        site.runFor(145);

        assertThat(leader.replica.inFlightCount).isEqualTo(1);
        assertThat(site.nodes).allMatch(node -> node.getBusyNanos() == 0);
        site.runUntil(10, () -> leader.replica.inFlightCount == 0);
    }

    @Test
    void keepsLeadershipWhileFollowersSyncForLongerThanTheLeaderTimeout() {
        SimulatedNode leader = awaitIdleLeader();
        site.listFollowers().forEach(follower -> follower.syncNanos = 150 * MILLISECOND);
        leader.replica.appendEntry(0, () -> {});
        site.runFor(500);
        site.listFollowers().forEach(follower -> follower.syncNanos = 500 * MILLISECOND);

        leader.replica.appendEntry(0, () -> {});
        site.runFor(490);

        assertThat(leader.replica.leading).isTrue();
        site.runUntil(20, () -> leader.replica.inFlightCount == 0);
    }

    @ParameterizedTest
    @CsvSource({"1, 1200", "1, 3000", "3, 600"})
    void recoversFromARestartOnSlowDisks(int slowCount, int syncMillis) {
        awaitIdleLeader();
        site.commitEntries(3, 0);
        site.nodes.forEach(SimulatedNode::crash);

        for (int index = 0; index < 3; index++) {
            site.restartNode(index).syncNanos = index >= 3 - slowCount ? syncMillis * MILLISECOND : 0;
        }

        site.runUntil(20_000, () -> site.findLeader().isPresent());
    }

    @Test
    void endsLeadershipWhenAppendIsRejected() {
        SimulatedNode leader = awaitIdleLeader();
        for (int index = 0; index < 2000; index++) {
            leader.replica.appendEntry(0, () -> {});
        }
        site.runFor(1);
        assertThat(leader.replica.leading).isFalse();
        site.commitEntries(1, 0);
    }

    @ParameterizedTest
    @EnumSource(names = {"WRITE", "SYNC"})
    void stopsWithoutAcknowledgingAfterDiskError(MemoryDisk.Operation failingOperation) {
        SimulatedNode leader = awaitIdleLeader();
        List<SimulatedNode> followers = site.listFollowers();
        followers.forEach(follower -> follower.disk.setFaultHook((operation, _) -> {
            if (operation == failingOperation) {
                throw new IOException("No space left on device");
            }
        }));
        leader.replica.appendEntry(0, () -> {});
        site.runFor(2000);
        assertThat(leader.replica.entryCount).isEqualTo(3);
        assertThat(followers)
                .allSatisfy(follower -> assertThat(follower.diskError)
                        .hasMessage("cannot write the replicated log in memory: No space left on device"));
    }

    @Test
    void stopsOnCorruptLog() throws IOException {
        SimulatedNode leader = awaitIdleLeader();
        leader.disk.openFile("log").write(20, new byte[] {1, 2, 3});
        SimulatedNode restarted = site.restartNode(leader.index, leader.disk.copyFiles());
        site.runFor(1000);
        assertThat(restarted.diskError)
                .hasMessage("cannot read the replicated log in memory: file 'log' is corrupt at offset 16");
    }

    @Test
    void boundsLogFileAndTransfersLargeSnapshot() throws IOException {
        site.snapshotPaddingBytes = 5 << 20;
        SimulatedNode leader = awaitIdleLeader();
        for (int index = 0; index < 5; index++) {
            site.commitEntries(11, SiteLog.MAX_ENTRY_BYTES - 16);
            site.runFor(500);
            assertThat(leader.disk.openFile("log").readAll().length).isLessThan(12 << 20);
        }
        SimulatedNode restarted = site.restartNode(site.listFollowers().getFirst().index, new MemoryDisk());
        site.runUntil(2000, restarted.log::isVoter);
        assertThat(restarted.replica.entryCount).isEqualTo(58);
    }

    @Test
    void commitsWhileALargeSnapshotIsWrittenAndRecoversFromIt() throws IOException {
        site.snapshotPaddingBytes = 40 << 20;
        SimulatedNode leader = awaitIdleLeader();
        long expectedTerm = leader.replica.term;
        // The snapshot needs ten syncs, and so twice the leader timeout.
        leader.syncNanos = 60 * SimulatedSite.MILLISECOND;

        site.commitEntries(30, SiteLog.MAX_ENTRY_BYTES - 16);
        site.runFor(2000);

        assertThat(site.awaitLeader().replica.term).isEqualTo(expectedTerm);
        assertThat(leader.disk.listFiles()).containsExactly("group", "log");
        assertThat(leader.disk.openFile("log").readAll().length).isBetween(40 << 20, 45 << 20);
        int expectedCount = leader.replica.entryCount;
        List.copyOf(site.nodes).forEach(node -> site.restartNode(node.index));
        assertThat(site.awaitLeader().replica.entryCount).isEqualTo(expectedCount);
    }

    @Test
    void keepsTheEntriesThatAreAppendedWhileASnapshotIsWritten() {
        SimulatedNode leader = awaitIdleLeader();
        site.nodes.forEach(node -> node.maxBackgroundDelayNanos = 200 * SimulatedSite.MILLISECOND);

        for (int index = 0; index < 60; index++) {
            site.commitEntries(1, SiteLog.MAX_ENTRY_BYTES - 16);
            site.runFor(50);
        }
        site.runFor(2000);

        LogStore.StoredLog stored = new LogStore(leader.disk.copyFiles(), leader).loadLog();
        assertThat(stored.snapshotIndex()).isPositive();
        assertThat(stored.entries()).isNotEmpty();
        assertThat(stored.entries().getLast().getIndex())
                .isEqualTo(stored.snapshotIndex() + stored.entries().size());
        int expectedCount = leader.replica.entryCount;
        List.copyOf(site.nodes).forEach(node -> site.restartNode(node.index));
        assertThat(site.awaitLeader().replica.entryCount).isEqualTo(expectedCount);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void installsLargeSnapshotWithoutBlockingTheEventLoop(boolean diskKept) throws IOException {
        SimulatedNode leader = commitLargeSnapshot();
        SimulatedNode follower = site.listFollowers().getFirst();
        SimulatedNode restarted =
                site.restartNode(follower.index, diskKept ? follower.disk.copyFiles() : new MemoryDisk());
        // The snapshot needs ten syncs.
        restarted.syncNanos = 20 * SimulatedSite.MILLISECOND;
        restarted.replica.decodingNanos = 4000 * SimulatedSite.MILLISECOND;

        site.runUntil(10_000, () -> {
            assertThat(restarted.getBusyNanos()).isLessThanOrEqualTo(5 * restarted.syncNanos);
            return restarted.log.isVoter();
        });

        int expectedCount = leader.replica.entryCount;
        assertThat(restarted.replica.entryCount).isEqualTo(expectedCount);
        assertThat(restarted.disk.listFiles()).containsExactly("group", "log");
        assertThat(new LogStore(restarted.disk.copyFiles(), restarted)
                        .loadLog()
                        .snapshot()
                        .size())
                .isGreaterThan(site.snapshotPaddingBytes);
        List.copyOf(site.nodes).forEach(node -> site.restartNode(node.index));
        assertThat(site.awaitLeader().replica.entryCount).isEqualTo(expectedCount);
    }

    @Test
    void discardsReceivedSnapshotThatIsSupersededWhileItIsDecoded() throws IOException {
        SimulatedNode leader = commitLargeSnapshot();
        int expectedCount = leader.replica.entryCount;
        SimulatedNode restarted = site.restartNode(site.listFollowers().getFirst().index, new MemoryDisk());
        restarted.replica.decodingNanos = 4000 * SimulatedSite.MILLISECOND;
        site.runFor(2000);
        assertThat(restarted.disk.listFiles()).contains(SnapshotFile.FILE_NAME);

        site.restartNode(leader.index);
        site.runUntil(20_000, restarted.log::isVoter);
        // The commit index follows with the next heartbeat.
        site.runFor(200);

        assertThat(restarted.replica.entryCount).isEqualTo(expectedCount);
        assertThat(restarted.disk.listFiles()).containsExactly("group", "log");
    }

    private SimulatedNode commitLargeSnapshot() {
        site.snapshotPaddingBytes = 40 << 20;
        SimulatedNode leader = awaitIdleLeader();
        site.commitEntries(30, SiteLog.MAX_ENTRY_BYTES - 16);
        site.runFor(2000);
        site.commitEntries(1, 0);
        return leader;
    }

    @Test
    void rejectsOversizedEntryAndIgnoresMalformedMessage() {
        SimulatedNode leader = awaitIdleLeader();
        assertThatThrownBy(
                        () -> leader.log.append(ByteString.copyFrom(new byte[SiteLog.MAX_ENTRY_BYTES + 1]), () -> {}))
                .hasMessage("entry must be at most 262144 bytes, got 262145");
        leader.log.receive((leader.index + 1) % 3, ByteString.copyFromUtf8("not protobuf"));
        site.commitEntries(1, 0);
        assertThat(leader.replica.leading).isTrue();
    }
}
