package io.edgebid.core.model;

/** Limits the rate of work whose cost is a duration. Work may start whenever no cost is outstanding, whatever its own. */
public final class TokenBucket {
    private final long burstNanos;
    private long nextNanos = Timing.NEVER;

    /** Idle time counts against later costs, up to {@code burstNanos}. */
    public TokenBucket(long burstNanos) {
        this.burstNanos = burstNanos;
    }

    /** Returns the earliest time for more work. */
    public long getNextNanos() {
        return nextNanos;
    }

    public void recordCost(long costNanos, long nowNanos) {
        nextNanos = Math.max(nextNanos, nowNanos - burstNanos) + costNanos;
    }
}
