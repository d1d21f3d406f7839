package io.edgebid.node.executor;

import io.edgebid.core.model.Timing;

/** How often a ready process reports, as the health checks sample it. Times are those of {@link System#nanoTime}. */
final class ReportCadence {
    private static final long MAX_EXPECTED_GAP = Timing.fromMillis(30_000);
    private static final int MIN_PERIODIC_SAMPLE_COUNT = 3;

    private long reportNanos;
    private long maxGapNanos;
    private long sampleCount;

    void addSample(long latestReportNanos) {
        if (sampleCount == 0 || latestReportNanos != reportNanos) {
            maxGapNanos = sampleCount == 0 ? 0 : Math.max(maxGapNanos, latestReportNanos - reportNanos);
            reportNanos = latestReportNanos;
            sampleCount++;
        }
    }

    /** Returns whether the silence is unusually long, as any is for a process that has reported only once. */
    boolean isOverdue(long nowNanos) {
        return nowNanos - reportNanos > Math.min(2 * maxGapNanos, MAX_EXPECTED_GAP);
    }

    /** Returns whether periodic reports went on until {@code eventNanos}, and have ended since. */
    boolean hasEndedAt(long eventNanos, long nowNanos) {
        return sampleCount >= MIN_PERIODIC_SAMPLE_COUNT
                && reportNanos < eventNanos
                && !isOverdue(eventNanos - HealthMonitor.CHECK_INTERVAL)
                && isOverdue(nowNanos);
    }
}
