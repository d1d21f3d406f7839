package io.edgebid.node.replication;

import static io.edgebid.node.replication.MessageMutator.parseMessage;
import static io.edgebid.node.replication.SimulatedSite.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.edgebid.lab.disk.MemoryDisk;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Mutates the messages of a site under load and faults. The seeds are selected as for {@link SiteLogFaultTest}. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class MessageFuzzTest {
    private static final String SEEDS = "io.edgebid.node.replication.SiteLogFaultTest#generateSeeds";

    private SimulatedSite site;
    private SplittableRandom random;
    private MessageMutator mutator;

    @ParameterizedTest
    @MethodSource(SEEDS)
    void ignoresUnknownFields(long seed) {
        createSite(seed);
        runWithMutation(
                1, bytes -> mutator.addUnknownFields(parseMessage(bytes)).toByteString());

        assertRecovery();
    }

    @ParameterizedTest
    @MethodSource(SEEDS)
    void keepsCommittedEntriesDespiteInvalidMessages(long seed) {
        createSite(seed);
        runWithMutation(
                0.2, bytes -> mutator.invalidateField(parseMessage(bytes)).toByteString());

        site.messageMutator = UnaryOperator.identity();
        assertRecovery();
    }

    @ParameterizedTest
    @MethodSource(SEEDS)
    void neverHaltsOnArbitraryMessages(long seed) {
        createSite(seed);
        site.historyForged = true;
        runWithMutation(Math.pow(0.5, random.nextInt(1, 8)), mutator::corruptMessage);

        // What a node has stored must not halt its next process either.
        List.copyOf(site.nodes).forEach(node -> site.restartNode(node.index));
        site.runFor(2000);
        assertThat(site.nodes).allMatch(node -> node.alive);
    }

    private void createSite(long seed) {
        random = new SplittableRandom(seed);
        mutator = new MessageMutator(random.split());
        site = new SimulatedSite(random.nextLong(), random.nextInt(3, 5), new SnapshotInterval(16, 2000));
    }

    private void runWithMutation(double rate, UnaryOperator<ByteString> mutation) {
        site.messageMutator = bytes -> random.nextDouble() < rate ? mutation.apply(bytes) : bytes;
        site.generateLoad(100 * MILLISECOND);
        for (int step = 0; step < 12; step++) {
            site.runFor(random.nextInt(1000));
            assertThat(site.nodes).allMatch(node -> node.alive);
            SimulatedNode node = site.nodes.get(random.nextInt(site.nodes.size()));
            switch (random.nextInt(6)) {
                case 0 -> site.restartNode(node.index, node.index == 0 ? new MemoryDisk() : node.disk);
                case 1 -> List.copyOf(site.nodes).forEach(target -> site.restartNode(target.index));
                case 2 -> site.isolateNode(node.index);
                case 3 -> node.log.transferLeadership(() -> {});
                default -> site.blockedLinks.clear();
            }
        }
        site.blockedLinks.clear();
    }

    private void assertRecovery() {
        site.runUntil(15_000, site::hasAllVoters);
        int committedCount = site.committedHashes.size();
        site.runUntil(5000, () -> site.committedHashes.size() > committedCount);
        assertThat(site.nodes).allMatch(node -> node.alive && node.replica.rejectionCount == 0);
    }
}
