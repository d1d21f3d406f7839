package io.edgebid.core.leader;

import io.edgebid.core.model.Timing;

/** How late a node's timers run, as a moving average. It measures the shortage of processor time. */
public final class SchedulingDelay {
    /** Of the moving average: several ticks, but shorter than a burst. */
    private static final long TIME_CONSTANT = Timing.fromMillis(500);

    /** The usual lateness of a timer on a host with idle cores. */
    private static final long IDLE_DELAY = Timing.fromMillis(1.5);

    /** Timers run this late only while threads wait for a core. */
    private static final long SATURATED_DELAY = Timing.fromMillis(4);

    /** A real failover is slower by this factor, and must still end within a request's timeout. */
    public static final double MAX_TIMEOUT_FACTOR = 4;

    private double averageNanos;
    private long sampleNanos = Timing.NEVER;

    /** Returns the factor, at least 1, by which to lengthen timeouts: the site's other nodes are probably as busy. */
    public double getTimeoutFactor() {
        return Math.clamp(averageNanos / SATURATED_DELAY, 1, MAX_TIMEOUT_FACTOR);
    }

    /** Returns the average lateness, or 0 if that is as on an idle host. */
    public long getBusyDelayNanos() {
        return isBusy() ? (long) averageNanos : 0;
    }

    public boolean isBusy() {
        return averageNanos > IDLE_DELAY;
    }

    public boolean isSaturated() {
        return averageNanos > SATURATED_DELAY;
    }

    public void addSample(long dueNanos, long nowNanos) {
        double weight = (double) Math.min(nowNanos - sampleNanos, Timing.TICK_INTERVAL) / TIME_CONSTANT;
        // One garbage collection or pause must not count as saturation.
        long maxSampleNanos = SATURATED_DELAY * TIME_CONSTANT / Timing.TICK_INTERVAL;
        averageNanos += weight * (Math.min(nowNanos - dueNanos, maxSampleNanos) - averageNanos);
        sampleNanos = nowNanos;
    }
}
