package io.edgebid.lab.usage;

import java.io.IOException;
import java.util.Map;
import java.util.function.LongSupplier;

/** Adds up the disk operations of all threads of a node. */
final class DiskCounters {
    private final LongSupplier nanoClock;
    private int openCount;
    private long busyStartNanos;
    private long busyNanos;
    private long syncNanos;
    private long syncCount;
    private long writtenBytes;

    interface Operation {
        void run() throws IOException;
    }

    DiskCounters(LongSupplier nanoClock) {
        this.nanoClock = nanoClock;
    }

    void measureWrite(int byteCount, Operation write) throws IOException {
        var _ = measureOperation(write);
        synchronized (this) {
            writtenBytes += byteCount;
        }
    }

    void measureSync(Operation sync) throws IOException {
        long durationNanos = measureOperation(sync);
        synchronized (this) {
            syncNanos += durationNanos;
            syncCount++;
        }
    }

    /** The busy time includes operations in progress, so that a stalled disk shows while it stalls. */
    synchronized void copyTo(Map<Counter, Long> sample) {
        sample.put(Counter.DISK_BUSY_NS, busyNanos + (openCount > 0 ? nanoClock.getAsLong() - busyStartNanos : 0));
        sample.put(Counter.SYNC_NS, syncNanos);
        sample.put(Counter.SYNC_COUNT, syncCount);
        sample.put(Counter.DISK_WRITTEN_BYTES, writtenBytes);
    }

    private long measureOperation(Operation operation) throws IOException {
        long startNanos = changeOpenCount(1);
        long endNanos;
        try {
            operation.run();
        } finally {
            endNanos = changeOpenCount(-1);
        }
        return endNanos - startNanos;
    }

    /** Returns the time of the change. */
    private synchronized long changeOpenCount(int change) {
        long nowNanos = nanoClock.getAsLong();
        if (openCount > 0) {
            busyNanos += nowNanos - busyStartNanos;
        }
        busyStartNanos = nowNanos;
        openCount += change;
        return nowNanos;
    }
}
