package io.edgebid.node.replication;

import com.google.protobuf.ByteString;
import io.edgebid.core.model.Formats;
import io.edgebid.core.model.Machine;
import io.edgebid.core.model.Site;
import io.edgebid.core.proto.Frame;
import io.edgebid.lab.disk.MemoryDisk;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/** One site on virtual time, with an unreliable network, and the history that its replicas must agree on. */
final class SimulatedSite {
    static final long MILLISECOND = 1_000_000;

    final SplittableRandom random;
    Site site;
    final List<SimulatedNode> nodes = new ArrayList<>();
    /** The state hash after each committed entry, by entry count. */
    final Map<Integer, Long> committedHashes = new HashMap<>();
    /** Pairs of sender and recipient. */
    final Set<List<Integer>> blockedLinks = new HashSet<>();

    final SnapshotInterval snapshotInterval;
    /** Of each node's next process. */
    GroupSize maxSize;
    /** Changes each message in transit. */
    UnaryOperator<ByteString> messageMutator = UnaryOperator.identity();
    /** The ledger format of each node's next process, if it is not 5. */
    final Map<Integer, Integer> formatVersions = new HashMap<>();
    /** Stands for a committed record that has raised the ledger's format. */
    int minStateFormatVersion;
    /** Peers state what is false, so the replicas do not check their history. */
    boolean historyForged;

    int snapshotPaddingBytes;
    double lossRate;
    double duplicationRate;
    double longDelayRate;
    long highestTerm;
    /** When the latest successful confirmation of a leader began. */
    long latestConfirmationNanos = Long.MIN_VALUE;

    final NavigableMap<Long, Long> previousLeaderEndNanosByTerm = new TreeMap<>();
    long leadershipCount;
    long messageCount;
    long syncCount;
    long traceHash;
    long nowNanos;
    Throwable failure;

    private final PriorityQueue<Event> events =
            new PriorityQueue<>(Comparator.comparingLong(Event::dueNanos).thenComparingLong(Event::sequence));
    private long eventCount;

    private record Event(long dueNanos, long sequence, Runnable action) {}

    SimulatedSite(long seed, int nodeCount, int snapshotEntryCount) {
        this(seed, nodeCount, new SnapshotInterval(snapshotEntryCount, SnapshotInterval.DEFAULT.minBytes()));
    }

    SimulatedSite(long seed, int nodeCount, SnapshotInterval snapshotInterval) {
        this(seed, createSite(nodeCount, 0), snapshotInterval, GroupSize.THREE);
    }

    SimulatedSite(long seed, Site site, SnapshotInterval snapshotInterval, GroupSize maxSize) {
        this.random = new SplittableRandom(seed);
        this.snapshotInterval = snapshotInterval;
        this.site = site;
        this.maxSize = maxSize;
        this.minStateFormatVersion = maxSize == GroupSize.THREE ? 0 : Formats.RELEASE_0_6;
        for (int index = 0; index < site.machines().size(); index++) {
            nodes.add(new SimulatedNode(this, index, new MemoryDisk()));
        }
    }

    /** Consecutive nodes share a rack. With a {@code rackCount} of 0 there are none. */
    static Site createSite(int nodeCount, int rackCount) {
        return new Site(
                "site",
                "",
                1000,
                IntStream.range(0, nodeCount)
                        .mapToObj(index -> new Machine(index, 1, 1)
                                .withRack(rackCount == 0 ? null : "r" + index * rackCount / nodeCount))
                        .toList());
    }

    /** Gives every node a new directory, and starts or stops the nodes that it adds or lacks. */
    void replaceSite(Site newSite) {
        site = newSite;
        while (nodes.size() > newSite.machines().size()) {
            nodes.removeLast().crash();
        }
        nodes.stream().filter(node -> node.alive).forEach(node -> node.log.replaceSite(newSite));
        while (nodes.size() < newSite.machines().size()) {
            nodes.add(new SimulatedNode(this, nodes.size(), new MemoryDisk()));
        }
    }

    void schedule(long delayNanos, Runnable action) {
        events.add(new Event(nowNanos + delayNanos, eventCount++, action));
    }

    void sendFrame(int sender, int recipient, Frame frame, long departureDelayNanos) {
        if (frame.getSerializedSize() > 1024 * 1024 || sender == recipient) {
            throw new AssertionError(
                    "frame of " + frame.getSerializedSize() + " bytes from " + sender + " to " + recipient);
        }
        messageCount++;
        traceHash = traceHash * 31 + frame.getReplication().hashCode() + nowNanos;
        if (blockedLinks.contains(List.of(sender, recipient)) || random.nextDouble() < lossRate) {
            return;
        }
        do {
            long delayNanos = random.nextLong(random.nextDouble() < longDelayRate ? 3000 * MILLISECOND : MILLISECOND);
            schedule(departureDelayNanos + delayNanos, () -> {
                if (recipient < nodes.size()) {
                    nodes.get(recipient).log.receive(sender, messageMutator.apply(frame.getReplication()));
                }
            });
        } while (random.nextDouble() < duplicationRate);
    }

    void runFor(long durationMillis) {
        long endNanos = nowNanos + durationMillis * MILLISECOND;
        while (!events.isEmpty() && events.peek().dueNanos() <= endNanos) {
            Event event = events.poll();
            nowNanos = event.dueNanos();
            event.action().run();
            if (failure != null) {
                throw new AssertionError("node failed at " + nowNanos / MILLISECOND + " ms", failure);
            }
        }
        nowNanos = endNanos;
    }

    /** Returns the elapsed milliseconds. */
    long runUntil(long timeoutMillis, BooleanSupplier condition) {
        for (long elapsedMillis = 0; elapsedMillis <= timeoutMillis; elapsedMillis++) {
            if (condition.getAsBoolean()) {
                return elapsedMillis;
            }
            runFor(1);
        }
        throw new AssertionError("condition is false after " + timeoutMillis + " ms: " + nodes);
    }

    Optional<SimulatedNode> findLeader() {
        return nodes.stream()
                .filter(node -> node.alive && node.replica.leading && node.replica.term == highestTerm)
                .findFirst();
    }

    SimulatedNode awaitLeader() {
        runUntil(10_000, () -> findLeader().isPresent());
        return findLeader().orElseThrow();
    }

    List<SimulatedNode> listFollowers() {
        return nodes.stream()
                .filter(node -> node.alive && node.log.isVoter() && !node.replica.leading)
                .toList();
    }

    boolean hasAllVoters() {
        return findLeader()
                .filter(leader -> leader.log.getVoters().stream()
                                .filter(voter -> voter < nodes.size())
                                .map(nodes::get)
                                .filter(node -> node.alive && node.log.isVoter())
                                .count()
                        == Math.min(
                                site.listNodes().size(),
                                maxSize.limitToSite(site).getVoterCount()))
                .filter(leader -> leader.log.getVoters().stream().allMatch(voter -> voter < nodes.size()))
                .isPresent();
    }

    /** Commits entries one at a time. Each replica checks that they extend the committed history. */
    void commitEntries(int entryCount, int paddingBytes) {
        for (int index = 0; index < entryCount; index++) {
            SimulatedNode leader = awaitLeader();
            AtomicBoolean committed = new AtomicBoolean();
            leader.replica.appendEntry(paddingBytes, () -> committed.set(true));
            runUntil(1000, committed::get);
        }
    }

    void generateLoad(long maxGapNanos) {
        for (SimulatedNode node : nodes) {
            // One request stays free for commitEntries.
            while (node.alive
                    && node.replica.leading
                    && node.replica.inFlightCount < ReplicatedLog.MAX_IN_FLIGHT_COUNT - 1
                    && random.nextInt(3) > 0) {
                if (random.nextInt(4) == 0) {
                    node.replica.confirmLeadership(() -> {});
                } else {
                    node.replica.appendEntry(random.nextInt(600), () -> {});
                }
            }
        }
        schedule(random.nextLong(maxGapNanos), () -> generateLoad(maxGapNanos));
    }

    SimulatedNode restartNode(int index) {
        return restartNode(index, nodes.get(index).disk);
    }

    SimulatedNode restartNode(int index, MemoryDisk disk) {
        nodes.get(index).crash();
        nodes.set(index, new SimulatedNode(this, index, disk));
        return nodes.get(index);
    }

    void isolateNode(int index) {
        for (int other = 0; other < nodes.size(); other++) {
            blockedLinks.add(List.of(index, other));
            blockedLinks.add(List.of(other, index));
        }
    }
}
