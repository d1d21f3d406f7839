package io.edgebid.core.negotiation;

import io.edgebid.core.model.Timing;

/** Measures how fast a level has been rising, net of its falls, over about the last second. */
final class GrowthMeter {
    /** Keeps the first tasks of a burst from showing as an unbounded rate. */
    private static final long MIN_WINDOW = Timing.fromMillis(100);

    private double level;
    private long sampleNanos;
    // The rises, each weighted by its age, and the same sum of each rise times its age.
    private double rise;
    private double riseAgeNanos;

    GrowthMeter(double level, long nowNanos) {
        this.level = level;
        this.sampleNanos = nowNanos;
    }

    /** Returns the rise per second. A burst that has just begun is averaged over its own length only. */
    double measureGrowth(double newLevel, long nowNanos) {
        long elapsedNanos = nowNanos - sampleNanos;
        double weight = StrictMath.exp((double) -elapsedNanos / Timing.BURST_DURATION);
        riseAgeNanos = weight * (riseAgeNanos + rise * elapsedNanos);
        rise = Math.max(0, weight * rise + newLevel - level);
        riseAgeNanos = Math.min(riseAgeNanos, rise * Timing.BURST_DURATION);
        level = newLevel;
        sampleNanos = nowNanos;
        return rise == 0
                ? 0
                : rise
                        * Timing.fromSeconds(1)
                        / Math.clamp(2 * riseAgeNanos / rise, (double) MIN_WINDOW, (double) Timing.BURST_DURATION);
    }
}
