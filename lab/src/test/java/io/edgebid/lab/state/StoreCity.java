package io.edgebid.lab.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.edgebid.core.model.NodeId;
import io.edgebid.core.model.Timing;
import io.edgebid.core.proto.StateKey;
import io.edgebid.core.proto.StateTransfer;
import io.edgebid.node.platform.EventQueue;
import io.edgebid.node.state.ChunkFormat;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.BiPredicate;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/** State stores on virtual time, with memory disks and one FIFO uplink for each site. States are scaled down by 256. */
final class StoreCity {
    static final int CHUNK_BYTES = 16;
    static final ChunkFormat FORMAT = new ChunkFormat(CHUNK_BYTES);
    /** Stands for 1 MiB. */
    static final int MIB = 256 * CHUNK_BYTES;

    /** A narrower link is a congested one. */
    static final int MIN_DECLARED_MBPS = 1000;

    final EventQueue events = new EventQueue();
    final SplittableRandom random;
    final Map<NodeId, StoreNode> nodes = new LinkedHashMap<>();
    double linkMbps = 1000;
    double rttMillis = 12;
    /** Of each of loss, duplication and reordering. */
    double faultProbability;

    BiPredicate<NodeId, NodeId> isCut = (_, _) -> false;
    /** Runs before each frame that a node sends or receives, and before and after each disk operation. */
    Consumer<StoreNode> stepListener = _ -> {};

    long crossSiteBytes;
    long chunkBytesSent;
    double maxQueueMillis;

    private final Map<String, Long> freeNanosBySite = new HashMap<>();

    StoreCity(long seed) {
        random = new SplittableRandom(seed);
        events.advanceTime(Timing.fromSeconds(100));
    }

    static StateKey createKey(String taskId) {
        return StateKey.newBuilder().setOrigin("a").setTaskId(taskId).build();
    }

    StoreNode addNode(String site, int index) {
        return addNode(site, index, 1L << 34);
    }

    StoreNode addNode(String site, int index, long limitBytes) {
        StoreNode node = new StoreNode(this, new NodeId(site, index), limitBytes);
        nodes.put(node.id, node);
        node.startProcess();
        return node;
    }

    byte[] createContent(int sizeBytes) {
        byte[] content = new byte[sizeBytes];
        random.nextBytes(content);
        return content;
    }

    double getMillis() {
        return Timing.toMillis(events.getNowNanos());
    }

    void advanceMillis(double millis) {
        events.advanceTime(Timing.fromMillis(millis));
    }

    void runUntil(BooleanSupplier condition, double timeoutMillis) {
        assertThat(events.runUntil(condition, Timing.fromMillis(timeoutMillis)))
                .as("the condition within %s ms", timeoutMillis)
                .isTrue();
    }

    void sendFrame(NodeId sender, NodeId receiver, StateTransfer transfer) {
        long nominalDataBytes =
                FORMAT.toNominalBytes(transfer.getChunks().getData().size());
        chunkBytesSent += nominalDataBytes;
        long arrivalNanos = events.getNowNanos() + 100_000;
        if (!sender.site().equals(receiver.site())) {
            long bytes = transfer.getSerializedSize()
                    - transfer.getChunks().getData().size()
                    + nominalDataBytes;
            long startNanos = Math.max(events.getNowNanos(), freeNanosBySite.getOrDefault(sender.site(), 0L));
            long endNanos = startNanos + (long) (bytes * 8000 / linkMbps);
            freeNanosBySite.put(sender.site(), endNanos);
            maxQueueMillis = Math.max(maxQueueMillis, Timing.toMillis(startNanos - events.getNowNanos()));
            crossSiteBytes += bytes;
            arrivalNanos = endNanos + Timing.fromMillis(rttMillis / 2);
        }
        if (isCut.test(sender, receiver) || random.nextDouble() < faultProbability) {
            return;
        }
        int copyCount = random.nextDouble() < faultProbability ? 2 : 1;
        for (int copy = 0; copy < copyCount; copy++) {
            long delayNanos = random.nextDouble() < faultProbability ? random.nextLong(Timing.fromMillis(300)) : 0;
            events.scheduleAt(
                    arrivalNanos + delayNanos, () -> nodes.get(receiver).receiveFrame(sender, transfer));
        }
    }
}
