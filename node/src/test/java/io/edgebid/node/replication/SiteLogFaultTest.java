package io.edgebid.node.replication;

import static io.edgebid.node.replication.SimulatedSite.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.edgebid.core.model.Site;
import io.edgebid.lab.disk.MemoryDisk;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Random faults under load. The properties {@code firstSeed} and {@code seedCount} select the runs. */
class SiteLogFaultTest {
    private static final int[] NODE_COUNTS = {1, 2, 3, 3, 3, 4, 5, 5, 7};

    private SimulatedSite site;
    private SplittableRandom random;
    private MemoryDisk[] backups;

    static LongStream generateSeeds() {
        long firstSeed = Long.getLong("firstSeed", 0);
        return LongStream.range(firstSeed, firstSeed + Long.getLong("seedCount", 100));
    }

    @ParameterizedTest
    @MethodSource("generateSeeds")
    void keepsCommittedEntriesAndRecoversAfterHealing(long seed) {
        createSite(seed);
        runFaultRounds();
    }

    static LongStream generateEveryFourthSeed() {
        return generateSeeds().filter(seed -> seed % 4 == 0);
    }

    @ParameterizedTest
    @MethodSource("generateEveryFourthSeed")
    void keepsCommittedEntriesWhenSnapshotsAreInstalledInTheBackground(long seed) {
        createSite(seed);
        site.snapshotPaddingBytes = (int) site.snapshotInterval.minBytes();
        runFaultRounds();
    }

    @ParameterizedTest
    @MethodSource("generateEveryFourthSeed")
    void keepsCommittedEntriesWithFiveOrSixVoters(long seed) {
        createLargeSite(seed);
        runFaultRounds();
    }

    /** A directory adds or removes one node at a time, and the faults begin as the leader resizes its group. */
    @ParameterizedTest
    @MethodSource("generateEveryFourthSeed")
    void keepsCommittedEntriesThroughResizes(long seed) {
        random = new SplittableRandom(seed);
        site = new SimulatedSite(
                random.nextLong(), SimulatedSite.createSite(4, 0), drawSnapshotInterval(), GroupSize.SIX);
        backups = Stream.generate(MemoryDisk::new).limit(7).toArray(MemoryDisk[]::new);
        site.generateLoad((20L << random.nextInt(6)) * MILLISECOND);
        site.commitEntries(1, 0);
        for (int round = 0; round < 6; round++) {
            int nodeCount = site.nodes.size();
            boolean shrinking = nodeCount == 7 || (nodeCount > 4 && random.nextBoolean());
            site.replaceSite(SimulatedSite.createSite(
                    shrinking ? nodeCount - 1 : random.nextInt(nodeCount + 1, 8), random.nextInt(4)));
            site.nodes.forEach(node -> node.crashCountdown = random.nextInt(4) == 0 ? random.nextInt(1, 150) : 0);
            site.runFor(random.nextInt(300));
            injectFaults();
            healFaults();
            site.commitEntries(1, 0);
        }
    }

    private void createLargeSite(long seed) {
        random = new SplittableRandom(seed);
        site = new SimulatedSite(
                random.nextLong(),
                SimulatedSite.createSite(random.nextInt(5, 9), random.nextInt(4)),
                drawSnapshotInterval(),
                GroupSize.SIX);
    }

    private void createSite(long seed) {
        random = new SplittableRandom(seed);
        site = new SimulatedSite(
                random.nextLong(), NODE_COUNTS[random.nextInt(NODE_COUNTS.length)], drawSnapshotInterval());
    }

    private void runFaultRounds() {
        backups = site.nodes.stream().map(_ -> new MemoryDisk()).toArray(MemoryDisk[]::new);
        site.generateLoad((20L << random.nextInt(6)) * MILLISECOND);
        for (int round = 0; round < 3; round++) {
            injectFaults();
            healFaults();
            int committedCount = site.committedHashes.size();
            site.commitEntries(1, 0);
            assertThat(site.committedHashes).hasSizeGreaterThan(committedCount);
        }
    }

    @Test
    void repeatsTheSameTraceForTheSameSeed() {
        for (long seed = 0; seed < 5; seed++) {
            keepsCommittedEntriesAndRecoversAfterHealing(seed);
            long expectedHash = site.traceHash;
            keepsCommittedEntriesAndRecoversAfterHealing(seed);
            assertThat(site.traceHash).isEqualTo(expectedHash);
        }
    }

    @Test
    void electsLeaderAmongAnyTwoVotersAfterNetworkFaults() {
        generateSeeds().forEach(seed -> {
            site = new SimulatedSite(seed, 3, new SnapshotInterval(16 << (seed % 4), 2000));
            random = site.random;
            site.runUntil(1000, site::hasAllVoters);
            site.generateLoad(200 * MILLISECOND);
            site.lossRate = 0.4;
            for (int step = 0; step < 20; step++) {
                site.blockedLinks.clear();
                site.isolateNode(random.nextInt(3));
                site.runFor(random.nextInt(1000));
            }
            site.blockedLinks.clear();
            site.lossRate = 0;
            site.nodes.get(random.nextInt(3)).crash();
            site.runFor(2000);
            assertThat(site.findLeader()).as("leader with seed %d", seed).isPresent();
            site.commitEntries(1, 0);
        });
    }

    /** Entries average 300 bytes, so early snapshots range from far more frequent than periodic ones to absent. */
    private SnapshotInterval drawSnapshotInterval() {
        int entryCount = 4 << random.nextInt(8);
        return new SnapshotInterval(entryCount, (long) entryCount << random.nextInt(4, 11));
    }

    private void injectFaults() {
        site.lossRate = drawRate(0.3);
        site.duplicationRate = drawRate(0.2);
        site.longDelayRate = drawRate(0.1);
        int unreliableDiskIndex = random.nextInt(site.nodes.size());
        int maxGapMillis = 100 << random.nextInt(7);
        for (int step = 0; step < 25; step++) {
            SimulatedNode node = site.nodes.get(random.nextInt(site.nodes.size()));
            node.maxBackgroundDelayNanos = MILLISECOND << random.nextInt(12);
            injectFault(random.nextInt(4) == 0 ? site.findLeader().orElse(node) : node, unreliableDiskIndex);
            site.runFor(random.nextInt(maxGapMillis));
        }
    }

    private double drawRate(double maxRate) {
        return random.nextBoolean() ? 0 : random.nextDouble(maxRate);
    }

    private void injectFault(SimulatedNode node, int unreliableDiskIndex) {
        Consumer<SimulatedNode> restart = target -> restartNode(target, target.index == unreliableDiskIndex);
        switch (random.nextInt(16)) {
            case 0 -> node.crash();
            case 1 -> node.crashCountdown = random.nextInt(1, 100);
            case 2, 3 -> restart.accept(node);
            case 4 ->
                List.copyOf(site.nodes).stream()
                        .filter(_ -> random.nextInt(4) > 0)
                        .forEach(restart);
            case 5 -> node.pause(random.nextLong(random.nextBoolean() ? 600 : 8000) * MILLISECOND);
            case 6 -> site.isolateNode(node.index);
            case 7 -> site.blockedLinks.add(List.of(node.index, random.nextInt(site.nodes.size())));
            case 8 ->
                backups[unreliableDiskIndex] =
                        site.nodes.get(unreliableDiskIndex).disk.copyFiles();
            case 9 -> node.syncNanos = random.nextLong(300 * MILLISECOND);
            case 10, 11, 12 -> site.blockedLinks.clear();
            default ->
                List.copyOf(site.nodes).stream().filter(target -> !target.alive).forEach(restart);
        }
    }

    private void restartNode(SimulatedNode node, boolean diskUnreliable) {
        assertThat(node.diskError).isNull();
        MemoryDisk disk = node.disk;
        if (diskUnreliable && site.nodes.size() >= Site.MIN_VOTER_COUNT) {
            disk = random.nextBoolean() ? new MemoryDisk() : backups[node.index].copyFiles();
        }
        SimulatedNode restarted = site.restartNode(node.index, disk);
        restarted.crashCountdown = random.nextInt(4) == 0 ? random.nextInt(1, 150) : 0;
        restarted.syncNanos = random.nextLong(random.nextInt(4) == 0 ? 30 * MILLISECOND : MILLISECOND);
    }

    private void healFaults() {
        site.blockedLinks.clear();
        site.lossRate = 0;
        site.longDelayRate = 0;
        for (SimulatedNode node : List.copyOf(site.nodes)) {
            assertThat(node.diskError).isNull();
            node.crashCountdown = 0;
            node.syncNanos = 0;
            if (!node.alive) {
                site.restartNode(node.index);
            }
        }
        site.runUntil(60_000, () -> site.nodes.stream().allMatch(node -> node.getBusyNanos() == 0));
        site.runFor(10_000);
        assertThat(site.nodes).allMatch(node -> node.alive && node.replica.rejectionCount == 0);
        assertThat(site.hasAllVoters())
                .as("all voters restored: %s", site.nodes)
                .isTrue();
    }
}
