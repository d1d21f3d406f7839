package io.edgebid.node.server;

import io.edgebid.core.model.Timing;
import io.edgebid.node.platform.EventLoop;
import io.edgebid.node.runtime.PausableNode;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;

/**
 * Keeps the heap in proportion to the live data. The serial collector grows its old generation up to the heap limit
 * before it collects it, so a leader would otherwise gain about 1 MiB a minute under load (journal/node-memory.md).
 *
 * <p>A collection that requests could wait for is postponed, and a leader then passes on its leadership first
 * (journal/stalls.md).
 *
 * <p>It is off unless {@code edgebid.trimHeap} is set, since G1 needs no full collection and an installed node keeps its
 * heap for the next burst. Set that with the serial collector, where many nodes share a host's memory.
 */
final class HeapTrimmer {
    static final long CHECK_INTERVAL = Timing.fromMillis(10_000);

    /** Voters grow alike, and two that pause together stop the site's commits. */
    private static final long CHECK_JITTER = CHECK_INTERVAL / 2;

    /**
     * Collecting this usually takes up to about 150 ms, which an idle leader's followers tolerate. Where tasks print
     * checkpoints of 1 MiB it recurs, and took 80 to 285 ms for 45 to 130 MB (docs/replication.md#limits).
     */
    private static final long MAX_SMALL_HEAP_BYTES = 256L << 20;

    /** Clients and other sites use a former leader until they have heard of its successor. */
    private static final long SUCCESSION_DELAY = Timing.fromMillis(1000);

    private static final double MAX_GROWTH_FACTOR = 1.1;
    private static final long BURST_ALLOWANCE_BYTES = 32L << 20;
    private static final double POSTPONED_GROWTH_FACTOR = 3;
    private static final long POSTPONED_ALLOWANCE_BYTES = 128L << 20;

    /** Growth between two checks that shows thousands of requests a second, the worst time for a change of leader. */
    private static final long OVERLOAD_GROWTH_BYTES = 128L << 20;

    /** A row is in the heap as objects, in log entries, and in the last snapshot. */
    private static final int HEAP_BYTES_PER_ROW_BYTE = 3;

    private final EventLoop loop;
    private final RandomGenerator random;
    private final LongSupplier heapBytes;
    private final long maxHeapBytes;
    private final Runnable fullCollection;
    private final PausableNode node;
    private long trimmedBytes;
    private long previousBytes;

    HeapTrimmer(
            EventLoop loop,
            RandomGenerator random,
            LongSupplier heapBytes,
            long maxHeapBytes,
            Runnable fullCollection,
            PausableNode node) {
        this.loop = loop;
        this.random = random;
        this.heapBytes = heapBytes;
        this.maxHeapBytes = maxHeapBytes;
        this.fullCollection = fullCollection;
        this.node = node;
    }

    /** Starts with a collection, which frees what the warm-up left in the old generation. */
    void start() {
        trimHeap();
        scheduleCheck();
    }

    private void checkGrowth() {
        long currentBytes = heapBytes.getAsLong();
        if (node.isBusy() || currentBytes > MAX_SMALL_HEAP_BYTES) {
            long liveBytes = Math.max(trimmedBytes, node.getLiveRowBytes() * HEAP_BYTES_PER_ROW_BYTE);
            // At the limit the JVM collects by itself, whatever the node's role.
            double limitBytes = (trimmedBytes + maxHeapBytes) / 2.0;
            if (currentBytes - previousBytes < OVERLOAD_GROWTH_BYTES) {
                limitBytes = Math.min(limitBytes, liveBytes * POSTPONED_GROWTH_FACTOR + POSTPONED_ALLOWANCE_BYTES);
            }
            if (currentBytes > limitBytes) {
                node.transferLeadership(() -> loop.schedule(SUCCESSION_DELAY, this::trimHeap));
            }
        } else {
            // A heap that is still growing shows a burst. Under steady load it never stops growing, so that
            // exception ends one interval after the allowance is used up.
            long allowanceBytes = currentBytes == previousBytes ? 0 : BURST_ALLOWANCE_BYTES;
            if (previousBytes > trimmedBytes * MAX_GROWTH_FACTOR + allowanceBytes) {
                trimHeap();
            }
        }
        previousBytes = heapBytes.getAsLong();
        scheduleCheck();
    }

    private void scheduleCheck() {
        loop.schedule(CHECK_INTERVAL + random.nextLong(-CHECK_JITTER, CHECK_JITTER), this::checkGrowth);
    }

    private void trimHeap() {
        fullCollection.run();
        trimmedBytes = heapBytes.getAsLong();
        previousBytes = trimmedBytes;
    }
}
