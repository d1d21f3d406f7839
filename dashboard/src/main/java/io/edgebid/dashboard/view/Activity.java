package io.edgebid.dashboard.view;

import java.util.List;
import java.util.Map;

/**
 * The answers to placement requests, and the service gaps of moves, during a period.
 *
 * @param buckets consecutive intervals of {@code bucketMs}, the first of which begins at {@code startMs}
 * @param waitBins the distribution of all waits, in ascending order
 */
public record Activity(
        long startMs,
        long bucketMs,
        List<Statistics> buckets,
        Statistics total,
        List<WaitBin> waitBins,
        Map<String, Long> refusalsByReason,
        Percentiles serviceGapMs) {
    /** Answer counts and wait percentiles, which are 0 if there is no answer. */
    public record Statistics(long placedCount, long refusedCount, double p50Ms, double p99Ms, double maxMs) {}

    /** All 0 if there is no sample. */
    public record Percentiles(long count, double p50, double p99, double max) {}

    /** Counts the waits above the previous bin's limit and up to {@code limitMs}. */
    public record WaitBin(long limitMs, long count) {}
}
