package io.edgebid.core.negotiation;

import java.util.Arrays;

/** The latency limits of an origin's latest tasks, which predict those of its next ones. */
final class LimitDistribution {
    private static final int SAMPLE_SIZE = 1024;

    private final long[] recentLimits = new long[SAMPLE_SIZE];
    private long[] sortedLimits = {};
    private long recordedCount;
    private long sortedCount;

    void recordLimit(long limitNanos) {
        recentLimits[(int) (recordedCount % SAMPLE_SIZE)] = limitNanos;
        recordedCount++;
    }

    /** Returns the share of the tasks whose limit is under {@code nanos}. */
    double getShareBelow(long nanos) {
        if (recordedCount - sortedCount > sortedLimits.length / 8) {
            sortedLimits = Arrays.copyOf(recentLimits, (int) Math.min(recordedCount, SAMPLE_SIZE));
            Arrays.sort(sortedLimits);
            sortedCount = recordedCount;
        }
        int low = 0;
        int high = sortedLimits.length;
        while (low < high) {
            int middle = (low + high) >>> 1;
            if (sortedLimits[middle] < nanos) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return (double) low / Math.max(1, sortedLimits.length);
    }
}
