package io.edgebid.node.replication;

import static io.edgebid.node.replication.SimulatedSite.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.function.LongSupplier;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class FastFailoverTest {
    private SimulatedSite site;
    private SimulatedNode leader;

    static LongStream generateSeeds() {
        return LongStream.range(0, Long.getLong("seedCount", 20));
    }

    @ParameterizedTest
    @MethodSource("generateSeeds")
    void replacesALeaderWhoseConnectionsCloseWithoutASplitVote(long seed) {
        startSite(seed);
        List<SimulatedNode> followers = site.listFollowers();

        leader.crash();
        // A connection delivers its frames before it closes.
        site.runFor(1);
        followers.forEach(follower -> follower.log.handleDisconnection(leader.index));

        site.runUntil(15, () -> site.findLeader().isPresent());
    }

    @ParameterizedTest
    @MethodSource("generateSeeds")
    void keepsALeaderWhoseConnectionToOneFollowerCloses(long seed) {
        startSite(seed);

        site.listFollowers().getFirst().log.handleDisconnection(leader.index);
        applyLoad(1000);

        assertLeaderUnchanged();
    }

    @ParameterizedTest
    @MethodSource("generateSeeds")
    void replacesALeaderThatPausesUnderLoad(long seed) {
        startSite(seed);
        applyLoad(600 + site.random.nextInt(100));

        leader.pause(5000 * MILLISECOND);

        site.runUntil(80, () -> site.leadershipCount == 1);
    }

    @ParameterizedTest
    @MethodSource("generateSeeds")
    void returnsToTheIdleRateAndTimeoutAfterLoad(long seed) {
        startSite(seed);
        applyLoad(1000);
        site.runFor(1100);

        site.messageCount = 0;
        site.runFor(2000);
        assertThat(site.messageCount).isLessThanOrEqualTo(2 * 48);
        leader.pause(150 * MILLISECOND);
        site.runFor(1000);

        assertLeaderUnchanged();
    }

    @ParameterizedTest
    @MethodSource("generateSeeds")
    void keepsALeaderWhoseSyncsAreSlow(long seed) {
        startSite(seed);
        repeatAction(
                () -> 10, () -> site.nodes.forEach(node -> node.syncNanos = site.random.nextLong(80 * MILLISECOND)));

        applyLoad(20_000);

        assertLeaderUnchanged();
    }

    /** Only the leader waits for a processor, and only from the start of its load. */
    @ParameterizedTest
    @MethodSource("generateSeeds")
    void keepsALeaderThatIsOftenDescheduled(long seed) {
        startSite(seed);
        repeatAction(
                () -> site.random.nextLong(200, 300), () -> leader.pause(site.random.nextLong(40, 150) * MILLISECOND));

        applyLoad(20_000);

        assertLeaderUnchanged();
    }

    private void startSite(long seed) {
        site = new SimulatedSite(seed, 3, 2048);
        site.runUntil(1000, site::hasAllVoters);
        site.runFor(1000 + site.random.nextInt(100));
        leader = site.awaitLeader();
        site.leadershipCount = 0;
    }

    private void repeatAction(LongSupplier delayMillis, Runnable action) {
        action.run();
        site.schedule(delayMillis.getAsLong() * MILLISECOND, () -> repeatAction(delayMillis, action));
    }

    private void applyLoad(long durationMillis) {
        for (long elapsedMillis = 0; elapsedMillis < durationMillis; elapsedMillis += 25) {
            leader.execute(() -> {
                leader.log.recordLoad();
                if (leader.replica.leading && leader.replica.inFlightCount < 2) {
                    leader.replica.appendEntry(0, () -> {});
                }
            });
            site.runFor(25);
        }
    }

    private void assertLeaderUnchanged() {
        assertThat(site.leadershipCount).isZero();
        assertThat(leader.replica.leading).isTrue();
    }
}
