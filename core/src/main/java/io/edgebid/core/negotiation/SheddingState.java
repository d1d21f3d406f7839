package io.edgebid.core.negotiation;

import io.edgebid.core.leader.LeaderContext;
import io.edgebid.core.model.Timing;

/** Whether this site is moving its own load away. One move counts only briefly; a burst counts until well after it. */
public final class SheddingState {
    private static final long DURATION_PER_MOVE = Timing.fromMillis(400);
    private static final long MAX_DURATION = Timing.fromMillis(3000);

    private final LeaderContext context;
    private long endNanos = Timing.NEVER;

    public SheddingState(LeaderContext context) {
        this.context = context;
    }

    public boolean isShedding() {
        return context.getNowNanos() < endNanos;
    }

    public void recordMove() {
        long nowNanos = context.getNowNanos();
        endNanos = Math.min(Math.max(endNanos, nowNanos) + DURATION_PER_MOVE, nowNanos + MAX_DURATION);
    }
}
