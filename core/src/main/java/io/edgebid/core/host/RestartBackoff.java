package io.edgebid.core.host;

import io.edgebid.core.leader.LeaderContext;
import io.edgebid.core.model.Timing;
import io.edgebid.core.proto.Reservation;
import io.edgebid.core.proto.ReservationOrBuilder;
import java.util.HashMap;
import java.util.Map;

/** Delays the restart of a task whose execution failed. The count moves with the task, but a new leader restarts at once. */
public final class RestartBackoff {
    /** Short, since most failures do not repeat. */
    private static final long FIRST_DELAY = Timing.fromMillis(250);
    /** A task restarts within 32 s of a repair. */
    private static final int MAX_DOUBLING_COUNT = 7;

    /** Up to a quarter is added to a delay, so that tasks that failed together do not restart together. */
    private static final int JITTER_DIVISOR = 4;

    private final LeaderContext context;
    private final Map<Long, Long> endNanosByHoldId = new HashMap<>();

    RestartBackoff(LeaderContext context) {
        this.context = context;
    }

    /** Returns the delay after {@code failureCount} failures in a row. */
    public static long computeDelay(int failureCount) {
        return FIRST_DELAY << Math.clamp(failureCount - 1L, 0, MAX_DOUBLING_COUNT);
    }

    /** Adds up to a quarter at random, so that tasks that failed together do not restart together. */
    void startBackoff(ReservationOrBuilder failed) {
        long delayNanos = computeDelay(failed.getFailures().getFailureCount());
        delayRestart(failed, delayNanos + context.getRandom().nextLong(delayNanos / JITTER_DIVISOR));
    }

    void delayRestart(ReservationOrBuilder reservation, long delayNanos) {
        long holdId = reservation.getHoldId();
        long endNanos = context.getNowNanos() + delayNanos;
        endNanosByHoldId.put(holdId, endNanos);
        context.scheduleAt(endNanos, () -> endNanosByHoldId.remove(holdId, endNanos));
    }

    void endDelay(Reservation reservation) {
        endNanosByHoldId.remove(reservation.getHoldId());
    }

    boolean isWaiting(ReservationOrBuilder reservation) {
        return endNanosByHoldId.containsKey(reservation.getHoldId());
    }
}
