package io.edgebid.core.model;

/** The durations that the promises depend on, in nanoseconds. */
public final class Timing {
    /** Age of a request at which negotiation ends. The rest of the 2 s leaves room for one failover. */
    public static final long DECISION_DEADLINE = fromMillis(1200);
    /** Age of a request at which the origin stops waiting for the source to suspend the task. */
    public static final long SUSPENSION_DEADLINE = fromMillis(1300);
    /** Age of a request at which a placed task that a fault keeps from starting is answered as not started. */
    public static final long FAULTY_START_DEADLINE = fromMillis(1400);
    /** The same, with no evidence of a fault. */
    public static final long START_DEADLINE = fromMillis(1800);
    /** Age of a request at which the node that received it stops waiting for the leader. */
    public static final long ANSWER_DEADLINE = fromMillis(1870);
    /** The same if no leader has been heard for this long. The rest of the 2 s absorbs garbage collection pauses. */
    public static final long LEADERLESS_ANSWER_DEADLINE = fromMillis(1600);

    public static final long HOLD_TIMEOUT = fromMillis(2200);
    public static final long WORKER_LEASE = fromMillis(3000);
    public static final long WORKER_HEARTBEAT_INTERVAL = fromMillis(500);
    public static final long SITE_LEASE = fromMillis(4000);
    /** Without news of a task for this long, its origin no longer says that it is ready. Twice the interval of renewals. */
    public static final long READINESS_TIMEOUT = fromMillis(2000);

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
