package io.edgebid.gateway.http;

import java.util.concurrent.atomic.AtomicLong;

/** Bounds the heap that all open requests and their replies take. Thread-safe. */
public final class MemoryBudget {
    /** Most tokens then need no access to the shared counter. */
    private static final int STEP_BYTES = 4096;

    private final AtomicLong freeBytes;

    public MemoryBudget(long capacityBytes) {
        this.freeBytes = new AtomicLong(capacityBytes);
    }

    long getFreeBytes() {
        return freeBytes.get();
    }

    /** The share of one request. Not thread-safe. */
    final class Reservation {
        private long reservedBytes;

        /** Returns false, and changes nothing, if the budget lacks the difference. */
        boolean growTo(long sizeBytes) {
            if (sizeBytes <= reservedBytes) {
                return true;
            }
            long addedBytes = sizeBytes - reservedBytes + STEP_BYTES;
            if (freeBytes.getAndUpdate(free -> free < addedBytes ? free : free - addedBytes) < addedBytes) {
                return false;
            }
            reservedBytes += addedBytes;
            return true;
        }

        void releaseMemory() {
            freeBytes.addAndGet(reservedBytes);
            reservedBytes = 0;
        }
    }
}
