package io.edgebid.core.peer;

import io.edgebid.core.model.Timing;

/**
 * How far the latest round trip samples of all links exceed their medians. In a burst, that is the queue at this site's
 * uplink and processors, and says nothing about any link (journal/selection.md).
 */
public final class SampleDelay {
    private long meanNanos;
    private long burstNanos = Timing.NEVER;

    /** Returns how far a link must be within a limit for the sample that verifies a bid to pass at once. */
    public long getMarginNanos() {
        // An exponential delay exceeds this in 2% of the samples.
        return RttEstimator.SPREAD_FACTOR * meanNanos;
    }

    void recordBurst(long nowNanos) {
        burstNanos = nowNanos;
    }

    void recordSample(long rttNanos, RttEstimator link) {
        if (link.isMeasured()) {
            long excessNanos = Math.clamp(rttNanos - link.getMedianNanos(), 0, Timing.REPLY_TIMEOUT);
            meanNanos += (excessNanos - meanNanos) / RttEstimator.WINDOW_SIZE;
        }
    }

    /** Returns whether a burst of this site delays its samples. */
    boolean isCausedByBurst(long nowNanos) {
        return nowNanos - burstNanos < Timing.BURST_DURATION && getMarginNanos() > RttEstimator.NOISE;
    }
}
