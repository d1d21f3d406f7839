package io.edgebid.node.replication;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.edgebid.lab.disk.MemoryDisk;
import io.edgebid.node.proto.RaftPacket;
import io.edgebid.node.proto.ReplicationMessage;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class SnapshotPositionTest {
    /** MicroRaft keeps a tenth as many entries before a snapshot. */
    private static final int PERIODIC_INDEX = 64;

    private static final int MIN_SNAPSHOT_BYTES = 50_000;

    private final SimulatedSite site =
            new SimulatedSite(1, 3, new SnapshotInterval(PERIODIC_INDEX, MIN_SNAPSHOT_BYTES));

    static IntStream listIndexes() {
        return IntStream.range(3, PERIODIC_INDEX);
    }

    @ParameterizedTest
    @MethodSource("listIndexes")
    void catchesUpAFollowerAfterAnEarlyAndAPeriodicSnapshot(int earlyIndex) {
        // The first snapshot and the first term have the indexes 1 and 2.
        site.commitEntries(earlyIndex - 3, 0);
        site.commitEntries(1, MIN_SNAPSHOT_BYTES);
        site.runFor(1000);
        SimulatedNode leader = site.awaitLeader();
        assertThat(leader.replica.snapshotCount).isOne();
        List<SimulatedNode> followers = site.listFollowers();

        site.isolateNode(followers.getFirst().index);
        leader.log.restartTerm();
        site.runFor(50);
        site.commitEntries(PERIODIC_INDEX - earlyIndex + 2, 0);
        assertThat(leader.replica.snapshotCount).isEqualTo(2);
        followers.getLast().crash();
        site.blockedLinks.clear();

        site.runFor(2000);
        site.commitEntries(1, 0);
    }

    @ParameterizedTest
    @CsvSource({"60, 0", "110, 1"})
    void snapshotWaitsForTheEndOfABurstUntilTheLogIsTwiceAsLong(int entryCount, int expectedSnapshotCount) {
        SimulatedSite busySite = new SimulatedSite(1, 3, new SnapshotInterval(1000, MIN_SNAPSHOT_BYTES));
        SimulatedNode leader = busySite.awaitLeader();

        for (int index = 0; index < entryCount; index++) {
            busySite.commitEntries(1, MIN_SNAPSHOT_BYTES / 45);
            busySite.runFor(15);
        }
        assertThat(leader.replica.snapshotCount).isEqualTo(expectedSnapshotCount);
        busySite.runFor(500);

        assertThat(leader.replica.snapshotCount).isOne();
    }

    /** The log keeps 1,638 entries before a snapshot, but only 16 of these. */
    @ParameterizedTest
    @ValueSource(ints = {10, 16, 17, 18, 30})
    void catchesUpAFollowerThatLacksLargeEntries(int entryCount) {
        SimulatedSite largeSite = new SimulatedSite(1, 3, SnapshotInterval.DEFAULT);
        largeSite.commitEntries(20, SiteLog.MAX_ENTRY_BYTES - 16);
        largeSite.runFor(1000);
        SimulatedNode follower = largeSite.listFollowers().getFirst();
        largeSite.isolateNode(follower.index);
        largeSite.commitEntries(entryCount, SiteLog.MAX_ENTRY_BYTES - 16);
        largeSite.runFor(1000);

        largeSite.blockedLinks.clear();

        largeSite.runUntil(2000, () -> follower.replica.entryCount == 20 + entryCount);
    }

    @Test
    void takesEarlySnapshotsAtConsecutiveIndexes() {
        site.runUntil(1000, site::hasAllVoters);
        SimulatedNode follower = site.listFollowers().getFirst();
        for (int index = 0; index < 10; index++) {
            if (index == 7) {
                site.isolateNode(follower.index);
                site.awaitLeader().log.restartTerm();
                site.runFor(50);
            }
            site.commitEntries(1, MIN_SNAPSHOT_BYTES);
            site.runFor(500);
        }
        assertThat(site.awaitLeader().replica.snapshotCount).isEqualTo(10);

        site.blockedLinks.clear();
        site.runUntil(2000, () -> follower.replica.entryCount == 10);
    }

    @Test
    @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void installsASnapshotInTimeIndependentOfItsIndex() {
        site.commitEntries(PERIODIC_INDEX, 0);
        site.messageMutator = SnapshotPositionTest::raiseSnapshotIndex;

        SimulatedNode restarted = site.restartNode(site.listFollowers().getFirst().index, new MemoryDisk());

        site.runUntil(2000, () -> restarted.replica.snapshotInstalled);
    }

    private static ByteString raiseSnapshotIndex(ByteString bytes) {
        ReplicationMessage.Builder message = MessageMutator.parseMessage(bytes).toBuilder();
        if (message.getRaft().getType() == RaftPacket.Type.SNAPSHOT_REQUEST
                && message.getRaft().hasChunk()) {
            message.getRaftBuilder().setLogIndex(1L << 50);
        }
        return message.build().toByteString();
    }
}
