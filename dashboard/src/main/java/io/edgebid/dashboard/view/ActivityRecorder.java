package io.edgebid.dashboard.view;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Aggregates answers into the latest {@code bucketCount} time buckets, in memory independent of their rate. */
public final class ActivityRecorder {
    /** 2,000 is the answer deadline. */
    private static final long[] WAIT_LIMITS_MS = {
        2, 3, 5, 7, 10, 15, 20, 30, 50, 70, 100, 150, 200, 300, 500, 700, 1_000, 1_500, 2_000, Integer.MAX_VALUE
    };

    private final long bucketMs;
    private final int bucketCount;
    private final NavigableMap<Long, Bucket> bucketsByIndex = new TreeMap<>();

    public ActivityRecorder(long bucketMs, int bucketCount) {
        this.bucketMs = bucketMs;
        this.bucketCount = bucketCount;
    }

    /** {@code refusalReason} is null for a placement. */
    public void recordAnswer(long timeMs, double waitMs, @Nullable String refusalReason) {
        getBucket(timeMs).recordAnswer(Math.clamp(waitMs, 0, Integer.MAX_VALUE), refusalReason);
    }

    public void recordServiceGap(long timeMs, long gapMs) {
        getBucket(timeMs).serviceGaps.recordDuration((double) gapMs);
    }

    private Bucket getBucket(long timeMs) {
        Bucket bucket = bucketsByIndex.computeIfAbsent(Math.floorDiv(timeMs, bucketMs), _ -> new Bucket());
        bucketsByIndex.headMap(bucketsByIndex.lastKey() - bucketCount, true).clear();
        return bucket;
    }

    /** Returns the period whose last bucket contains {@code endMs}. */
    public Activity summarizeActivity(long endMs) {
        long firstIndex = Math.floorDiv(endMs, bucketMs) - bucketCount + 1;
        Bucket empty = new Bucket();
        Bucket total = new Bucket();
        List<Activity.Statistics> statistics = new ArrayList<>();
        for (long index = firstIndex; index < firstIndex + bucketCount; index++) {
            Bucket bucket = bucketsByIndex.getOrDefault(index, empty);
            statistics.add(bucket.computeStatistics());
            total.addBucket(bucket);
        }
        List<Activity.WaitBin> waitBins = IntStream.range(0, WAIT_LIMITS_MS.length)
                .mapToObj(index -> new Activity.WaitBin(WAIT_LIMITS_MS[index], total.binCounts[index]))
                .toList();
        return new Activity(
                firstIndex * bucketMs,
                bucketMs,
                statistics,
                total.computeStatistics(),
                waitBins,
                total.refusalsByReason,
                total.serviceGaps.computePercentiles());
    }

    private static final class Bucket {
        private final DurationHistogram waits = new DurationHistogram();
        private final DurationHistogram serviceGaps = new DurationHistogram();

        /** Counted exactly, so that no late answer is rounded into the deadline. */
        private final long[] binCounts = new long[WAIT_LIMITS_MS.length];

        private final Map<String, Long> refusalsByReason = new TreeMap<>();

        void recordAnswer(double waitMs, @Nullable String refusalReason) {
            waits.recordDuration(waitMs);
            int binIndex = 0;
            while (waitMs > WAIT_LIMITS_MS[binIndex]) {
                binIndex++;
            }
            binCounts[binIndex]++;
            if (refusalReason != null) {
                refusalsByReason.merge(refusalReason, 1L, Long::sum);
            }
        }

        void addBucket(Bucket other) {
            waits.addHistogram(other.waits);
            serviceGaps.addHistogram(other.serviceGaps);
            for (int index = 0; index < binCounts.length; index++) {
                binCounts[index] += other.binCounts[index];
            }
            other.refusalsByReason.forEach((reason, count) -> refusalsByReason.merge(reason, count, Long::sum));
        }

        Activity.Statistics computeStatistics() {
            long refusedCount = refusalsByReason.values().stream().reduce(0L, Long::sum);
            Activity.Percentiles waitMs = waits.computePercentiles();
            return new Activity.Statistics(
                    waitMs.count() - refusedCount, refusedCount, waitMs.p50(), waitMs.p99(), waitMs.max());
        }
    }
}
