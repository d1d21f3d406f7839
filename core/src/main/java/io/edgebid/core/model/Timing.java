package io.edgebid.core.model;

/** The durations that the promises depend on, or that several packages share, in nanoseconds. */
public final class Timing {
    /** Every request is answered within this time. Each deadline below is an age of the request, derived from it. */
    public static final long REQUEST_TIMEOUT = fromMillis(2000);
    /** For the forwarder's tick and a garbage collection. */
    private static final long FORWARDER_BUDGET = fromMillis(130);
    /** For a commit, and a stall of 200 ms at a leader whose timers already run late. */
    private static final long COMMIT_BUDGET = fromMillis(270);
    /** For an election and the new leader's first commit. */
    private static final long FAILOVER_BUDGET = fromMillis(470);
    /** For a round trip with a commit at each end, on a busy processor. */
    public static final long HANDOVER_BUDGET = fromMillis(400);

    /** The node that received the request stops waiting for the leader: 1.87 s. */
    public static final long ANSWER_DEADLINE = REQUEST_TIMEOUT - FORWARDER_BUDGET;
    /** A placed task is answered as not started, and a forwarder that has heard no leader gives up: 1.6 s. */
    public static final long START_DEADLINE = ANSWER_DEADLINE - COMMIT_BUDGET;
    /** The same with evidence of a fault: 1.4 s. */
    public static final long FAULTY_START_DEADLINE = ANSWER_DEADLINE - FAILOVER_BUDGET;
    /** Negotiation ends: 1.2 s. */
    public static final long DECISION_DEADLINE = START_DEADLINE - HANDOVER_BUDGET;
    /** A move whose task has not been suspended is prepared or refused: 1.3 s. */
    public static final long SUSPENSION_DEADLINE = DECISION_DEADLINE + HANDOVER_BUDGET / 4;
    /** The winner of a task that is slow to stop is asked to commit the capacity: 1 s. */
    public static final long PREPARATION_DEADLINE = FAULTY_START_DEADLINE - HANDOVER_BUDGET;

    /** Outlasts a request, and leaves time for a failover within the 3 s after which a hold must be gone. */
    public static final long HOLD_TIMEOUT = fromMillis(2200);
    /** Outlasts several elections in a row. The tasks of a failed machine restart only after it. */
    public static final long WORKER_LEASE = fromMillis(3000);
    /** Each heartbeat renews the worker lease, which thus survives several lost ones. */
    public static final long WORKER_HEARTBEAT_INTERVAL = fromMillis(500);
    /** Survives an outage of 2 s that begins when a renewal is due. */
    public static final long SITE_LEASE = fromMillis(4000);

    /** A renewal may list every task, so it is rare. Sites that share a lease hear each other this often. */
    public static final long SITE_LEASE_RENEWAL_INTERVAL = fromMillis(1000);

    /**
     * Two missed renewals. A site that is silent for this long is suspected, and its tasks no longer count as ready.
     */
    public static final long READINESS_TIMEOUT = fromMillis(2000);

    /** Longer than any failover or request. After this much silence, nothing waits for a site any more. */
    public static final long OUTAGE_TIMEOUT = fromMillis(3000);

    /** A host or witness whose link is down for this long is replaced, even if other sites reach it. */
    public static final long LINK_TIMEOUT = fromMillis(10_000);

    /** A leader that is silent for this long has been replaced, so another try reaches its successor. */
    public static final long LEADER_CHANGE_TIMEOUT = fromMillis(400);

    /** Two commits and a busy process at the receiver. An unanswered message is then sent again. */
    public static final long REPLY_TIMEOUT = fromMillis(200);

    /** A node's periodic work runs at multiples of this on its clock, so that it all shares one wake-up. */
    public static final long TICK_INTERVAL = fromMillis(100);

    /** After a refusal of a move or an eviction that no client waits for. Several tries fit in the life of a claim. */
    public static final long MOVE_RETRY_INTERVAL = fromMillis(500);

    /** For work that is not urgent. Scanning the largest table this often takes a small part of a leader's time. */
    public static final long PLANNING_INTERVAL = fromMillis(1000);

    /** How long a burst or an overload is expected to continue after its latest request. */
    public static final long BURST_DURATION = fromMillis(1000);

    /** A burst is not assumed to last longer than this after the latest evidence of it. */
    public static final long MAX_BURST_DURATION = fromMillis(3000);

    /** Due times are rounded up to this, so that the timers of a burst share wake-ups. */
    public static final long TIMER_RESOLUTION = fromMillis(5);

    /** How long outcomes and ended tasks are kept: ten minutes on the fastest clock. */
    public static final long RETENTION = addDrift(fromMillis(600_000));

    /** A time before every clock reading, far enough from the limits of a long to subtract safely. */
    public static final long NEVER = -(1L << 61);

    /** As a ratio to real time. Every clock is assumed to run within 1% of it. */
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

    /** Rounds {@code ageNanos} to the nearest tick, so that timer jitter does not delay periodic work by a whole one. */
    public static boolean isDueAtTick(long ageNanos, long intervalNanos) {
        return ageNanos > intervalNanos - TICK_INTERVAL / 2;
    }

    public static long fromSeconds(double seconds) {
        return fromMillis(1000 * seconds);
    }

    public static long fromMicros(long micros) {
        return micros * 1000;
    }

    public static double toSeconds(long nanos) {
        return nanos / 1e9;
    }

    public static long toMicros(long nanos) {
        return nanos / 1000;
    }

    /** Rounds to two decimal places. */
    public static double toRoundedMillis(long nanos) {
        return Math.round(nanos / 1e4) / 100.0;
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
