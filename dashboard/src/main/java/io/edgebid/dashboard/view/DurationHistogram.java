package io.edgebid.dashboard.view;

import org.HdrHistogram.Histogram;

/** A distribution of durations with an exact maximum. */
final class DurationHistogram {
    /** Two significant digits: a percentile is at most 1% too high. */
    private final Histogram durationsUs = new Histogram(2);

    private double maxMs;

    void recordDuration(double durationMs) {
        durationsUs.recordValue(Math.round(durationMs * 1_000));
        maxMs = Math.max(maxMs, durationMs);
    }

    void addHistogram(DurationHistogram other) {
        durationsUs.add(other.durationsUs);
        maxMs = Math.max(maxMs, other.maxMs);
    }

    Activity.Percentiles computePercentiles() {
        return new Activity.Percentiles(
                durationsUs.getTotalCount(), computePercentileMs(50), computePercentileMs(99), maxMs);
    }

    private double computePercentileMs(double percentile) {
        return Math.min(maxMs, durationsUs.getValueAtPercentile(percentile) / 1e3);
    }
}
