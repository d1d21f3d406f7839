package io.edgebid.node.runtime;

import io.edgebid.core.model.Timing;
import io.edgebid.core.model.TokenBucket;

/**
 * A token bucket on commits, whose cost hardly depends on their size. Slow commits show that processors or the disk are
 * short, so they are spaced apart and decisions accumulate. Fast ones never wait (journal/leader-cpu.md).
 */
final class CommitPacer {
    private static final int LATENCIES_PER_INTERVAL = 2;

    /** A shorter interval would save little, and would delay a leader that has processor time to spare. */
    private static final long MIN_INTERVAL = Timing.fromMillis(12);

    /** Also the credit that a quiet leader has. */
    private static final long MAX_INTERVAL = Timing.fromMillis(36);

    private final TokenBucket bucket = new TokenBucket(MAX_INTERVAL);
    private long latencyNanos;

    /** Returns the earliest time for the next commit. */
    long getNextNanos() {
        return bucket.getNextNanos();
    }

    long getLatencyNanos() {
        return latencyNanos;
    }

    void recordLatency(long sampleNanos) {
        latencyNanos += (sampleNanos - latencyNanos) / 2;
    }

    void recordCommit(long nowNanos) {
        if (isPacing()) {
            bucket.recordCost(Math.min(LATENCIES_PER_INTERVAL * latencyNanos, MAX_INTERVAL), nowNanos);
        }
    }

    private boolean isPacing() {
        return LATENCIES_PER_INTERVAL * latencyNanos >= MIN_INTERVAL;
    }
}
