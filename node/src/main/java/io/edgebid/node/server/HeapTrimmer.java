package io.edgebid.node.server;

import io.edgebid.core.model.Timing;
import io.edgebid.node.platform.EventLoop;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;

/**
 * Keeps the heap in proportion to the live data. The serial collector grows its old generation up to the heap limit
 * before it collects it, so a leader would otherwise gain about 1 MiB a minute under load (journal/node-memory.md).
 */
final class HeapTrimmer {
    static final long CHECK_INTERVAL = Timing.fromMillis(10_000);

    private static final double MAX_GROWTH_FACTOR = 1.1;
    private static final long BURST_ALLOWANCE_BYTES = 32L << 20;

    /** With a fraction of a core, a full collection takes long enough for leases to lapse. */
    private static final long BUSY_ALLOWANCE_BYTES = 128L << 20;

    private final EventLoop loop;
    private final LongSupplier heapBytes;
    private final Runnable fullCollection;
    private final BooleanSupplier isProcessorBusy;
    private long trimmedBytes;
    private long previousBytes;

    HeapTrimmer(EventLoop loop, LongSupplier heapBytes, Runnable fullCollection, BooleanSupplier isProcessorBusy) {
        this.loop = loop;
        this.heapBytes = heapBytes;
        this.fullCollection = fullCollection;
        this.isProcessorBusy = isProcessorBusy;
    }

    /** Starts with a collection, which frees what the warm-up left in the old generation. */
    void start() {
        trimHeap();
        loop.schedule(CHECK_INTERVAL, this::checkGrowth);
    }

    private void checkGrowth() {
        long currentBytes = heapBytes.getAsLong();
        // A heap that is still growing shows a burst, which should not wait for a full collection. Under
        // steady load it never stops growing, so that exception ends one interval after the allowance is used up.
        long burstBytes = currentBytes == previousBytes ? 0 : BURST_ALLOWANCE_BYTES;
        long allowanceBytes = isProcessorBusy.getAsBoolean() ? BUSY_ALLOWANCE_BYTES : burstBytes;
        if (previousBytes > trimmedBytes * MAX_GROWTH_FACTOR + allowanceBytes) {
            trimHeap();
        }
        previousBytes = heapBytes.getAsLong();
        loop.schedule(CHECK_INTERVAL, this::checkGrowth);
    }

    private void trimHeap() {
        fullCollection.run();
        trimmedBytes = heapBytes.getAsLong();
    }
}
