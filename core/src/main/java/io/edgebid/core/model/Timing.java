package io.edgebid.core.model;

/** The durations that the promises depend on, in nanoseconds. */
public final class Timing {
    /** Every request is answered within this time. Each deadline below is an age of the request, derived from it. */
    private static final long REQUEST_TIMEOUT = fromMillis(2000);
    /** For the gateway's tick and a garbage collection. */
    private static final long GATEWAY_BUDGET = fromMillis(130);
    /** For a paced commit, and a stall of 200 ms at a leader whose timers already run late. */
    private static final long COMMIT_BUDGET = fromMillis(270);
    /** For an election and the new leader's first commit. */
    private static final long FAILOVER_BUDGET = fromMillis(470);
    /** For a round trip with a commit at each end, on a busy processor. */
    public static final long HANDOVER_BUDGET = fromMillis(400);

    /** The node that received the request stops waiting for the leader: 1.87 s. */
    public static final long ANSWER_DEADLINE = REQUEST_TIMEOUT - GATEWAY_BUDGET;
    /** A placed task is answered as not started: 1.6 s. */
    public static final long START_DEADLINE = ANSWER_DEADLINE - COMMIT_BUDGET;
    /** The same with evidence of a fault: 1.4 s. */
    public static final long FAULTY_START_DEADLINE = ANSWER_DEADLINE - FAILOVER_BUDGET;
    /** Negotiation ends: 1.2 s. */
    public static final long DECISION_DEADLINE = START_DEADLINE - HANDOVER_BUDGET;
    /** A move whose task has not been suspended is prepared or refused: 1.3 s. */
    public static final long SUSPENSION_DEADLINE = DECISION_DEADLINE + HANDOVER_BUDGET / 4;
    /** The winner of a task that is slow to stop is asked to commit the capacity: 1 s. */
    public static final long PREPARATION_DEADLINE = FAULTY_START_DEADLINE - HANDOVER_BUDGET;
    /** Replaces ANSWER_DEADLINE if no leader has been heard for this long. The rest of the 2 s absorbs garbage collection pauses. */
    public static final long LEADERLESS_ANSWER_DEADLINE = fromMillis(1600);

    public static final long HOLD_TIMEOUT = fromMillis(2200);
    public static final long WORKER_LEASE = fromMillis(3000);
    public static final long WORKER_HEARTBEAT_INTERVAL = fromMillis(500);
    public static final long SITE_LEASE = fromMillis(4000);
    /** Without news of a task for this long, its origin no longer says that it is ready. Twice the interval of renewals. */
    public static final long READINESS_TIMEOUT = fromMillis(2000);

    /** A node's periodic work runs at multiples of this on its clock, so that it all shares one wake-up. */
    public static final long TICK_INTERVAL = fromMillis(100);

    /** How long outcomes and ended tasks are kept: ten minutes on the fastest clock. */
    public static final long RETENTION = addDrift(fromMillis(600_000));

    /** A time before every clock reading, far enough from the limits of a long to subtract safely. */
    public static final long NEVER = -(1L << 61);

    /** Every clock is assumed to run within 1% of real time. */
    public static final double MIN_CLOCK_RATE = 0.99;

    /** The rates of two clocks may differ by 2%; 1/40 leaves slack. */
    private static final long DRIFT_DIVISOR = 40;

    private Timing() {}

    public static long fromMillis(double millis) {
        return (long) (millis * 1_000_000);
    }

    /** Returns the longest round trip on this clock that is within {@code latencyLimitMs} in real time. */
    public static long fromLatencyLimit(double latencyLimitMs) {
        return fromMillis(latencyLimitMs * MIN_CLOCK_RATE);
    }

    /** Returns the time until the next multiple of {@link #TICK_INTERVAL}, other than one that is about to pass. */
    public static long computeTickDelay(long nowNanos) {
        long marginNanos = TICK_INTERVAL / 100;
        return TICK_INTERVAL + marginNanos - Math.floorMod(nowNanos + marginNanos, TICK_INTERVAL);
    }

    public static long toMicros(long nanos) {
        return nanos / 1000;
    }

    public static double toMillis(long nanos) {
        return nanos / 1e6;
    }

    /** Returns a duration on this clock that is at least {@code nanos} on any other. */
    public static long addDrift(long nanos) {
        return nanos + nanos / DRIFT_DIVISOR;
    }

    /** Returns a duration on any other clock that is at most {@code nanos} on this one. */
    public static long subtractDrift(long nanos) {
        return nanos - nanos / DRIFT_DIVISOR;
    }
}
