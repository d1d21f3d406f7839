package io.edgebid.core.negotiation;

import io.edgebid.core.leader.LeaderContext;
import io.edgebid.core.model.Resources;
import io.edgebid.core.model.Timing;

/**
 * Whether this site is moving its own load away for lack of room: by its watermarks, or on request. One requested move
 * counts only briefly; a burst counts until well after it, however much it has freed.
 */
public final class SheddingState {
    /** One offload closes a site only briefly, and a few a second keep it closed. */
    private static final long DURATION_PER_MOVE = Timing.fromMillis(400);
    /** A site that uses at most this fraction of every resource has some other reason for a move. */
    private static final double AMPLE_ROOM_UTILIZATION = 0.5;

    private final LeaderContext context;
    private final CapacityPolicy capacity;
    private long endNanos = Timing.NEVER;

    public SheddingState(LeaderContext context, CapacityPolicy capacity) {
        this.context = context;
        this.capacity = capacity;
    }

    public boolean isShedding() {
        return capacity.isOverloaded() || isOffloading();
    }

    public boolean isOffloading() {
        return context.getNowNanos() < endNanos;
    }

    public void recordMove() {
        Resources excess = Resources.ZERO.getExcessOver(capacity.getRoomUnder(AMPLE_ROOM_UTILIZATION));
        if (excess.isZero() && !isOffloading()) {
            return;
        }
        long nowNanos = context.getNowNanos();
        endNanos = Math.min(Math.max(endNanos, nowNanos) + DURATION_PER_MOVE, nowNanos + Timing.MAX_BURST_DURATION);
    }
}
