package io.edgebid.node.runtime;

import io.edgebid.core.model.Timing;

/**
 * A token bucket on commits. A commit costs three syncs and four messages however little it holds, so a busy leader
 * lets decisions accumulate for a few milliseconds. A quiet one commits at once (journal/burst-cpu.md).
 */
final class CommitPacer {
    private static final long INTERVAL = Timing.fromMillis(12);
    private static final int BURST_COUNT = 3;

    private long nextNanos = Timing.NEVER;

    /** Returns the earliest time for the next commit. */
    long getNextNanos() {
        return nextNanos;
    }

    void recordCommit(long nowNanos) {
        nextNanos = Math.max(nextNanos, nowNanos - BURST_COUNT * INTERVAL) + INTERVAL;
    }
}
