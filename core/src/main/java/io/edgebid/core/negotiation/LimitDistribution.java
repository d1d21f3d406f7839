package io.edgebid.core.negotiation;

import io.edgebid.core.model.WorkLimits;
import java.util.Arrays;

/** The latency limits of an origin's latest tasks, which predict those of its next ones. */
final class LimitDistribution {

    /** The sample is sorted again once this much of it is new, which amortizes the sort. */
    private static final double MAX_UNSORTED_SHARE = 0.125;

    private final long[] recentLimits = new long[WorkLimits.MAX_OPEN_REQUEST_COUNT];
    private long[] sortedLimits = {};
    private long recordedCount;
    private long sortedCount;

    void recordLimit(long limitNanos) {
        recentLimits[(int) (recordedCount % WorkLimits.MAX_OPEN_REQUEST_COUNT)] = limitNanos;
        recordedCount++;
    }

    /** Returns the share of the tasks whose limit is under {@code nanos}. */
    double getShareBelow(long nanos) {
        if (recordedCount - sortedCount > MAX_UNSORTED_SHARE * sortedLimits.length) {
            sortedLimits =
                    Arrays.copyOf(recentLimits, (int) Math.min(recordedCount, WorkLimits.MAX_OPEN_REQUEST_COUNT));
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
