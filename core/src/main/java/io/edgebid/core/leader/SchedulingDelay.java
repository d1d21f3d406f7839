package io.edgebid.core.leader;

import io.edgebid.core.model.Timing;

/** How late a node's timers run, as a moving average. It measures the shortage of processor time. */
public final class SchedulingDelay {
    private static final long TIME_CONSTANT = Timing.fromMillis(500);

    /** Bounds the effect of one garbage collection or pause. */
    private static final long MAX_SAMPLE = Timing.fromMillis(20);

    /** The usual lateness of a timer on a host with idle cores. */
    private static final long IDLE_DELAY = Timing.fromMillis(1.5);

    /** One late timer cannot raise the average above this. */
    private static final long SATURATED_DELAY = Timing.fromMillis(4);

    private static final double MAX_TIMEOUT_FACTOR = 4;

    private double averageNanos;
    private long sampleNanos = Timing.NEVER;

    /** Returns the factor, at least 1, by which to lengthen timeouts: the site's other nodes are probably as busy. */
    public double getTimeoutFactor() {
        return Math.clamp(averageNanos / SATURATED_DELAY, 1, MAX_TIMEOUT_FACTOR);
    }

    public boolean isBusy() {
        return averageNanos > IDLE_DELAY;
    }

    public boolean isSaturated() {
        return averageNanos > SATURATED_DELAY;
    }

    public void addSample(long dueNanos, long nowNanos) {
        double weight = (double) Math.min(nowNanos - sampleNanos, TIME_CONSTANT / 5) / TIME_CONSTANT;
        averageNanos += weight * (Math.min(nowNanos - dueNanos, MAX_SAMPLE) - averageNanos);
        sampleNanos = nowNanos;
    }
}
