package io.edgebid.core.negotiation;

import io.edgebid.core.model.Timing;
import io.edgebid.core.proto.TaskSpec;
import java.util.Arrays;

/** Keeps tasks with loose latency limits away from the near sites that this origin's tighter tasks depend on. */
final class Steering {
    private static final int SAMPLE_SIZE = 128;

    /** Times the fourth power of the scarcity, the weight of distance relative to that of the tighter tasks. */
    private static final double SCARCITY_WEIGHT = 200;

    /** Already selects the farthest sites, and keeps the factor from underflowing. */
    private static final double MAX_DISTANCE_WEIGHT = 25;

    private final double strength;
    private final long[] recentLimits = new long[SAMPLE_SIZE];
    private long[] sortedLimits = {};
    private long recordedCount;
    private long sortedCount;

    Steering(double strength) {
        this.strength = strength;
    }

    void recordLimit(TaskSpec spec) {
        recentLimits[(int) (recordedCount % SAMPLE_SIZE)] = Timing.fromMillis(spec.getLatencyLimitMs());
        recordedCount++;
    }

    /**
     * Returns a factor in (0, 1] that falls with the share of tasks that are tighter and can still use the site.
     *
     * @param scarcity the fraction of sites within the limit that have no room. When most have none, neighboring origins
     *     need the near sites too, so the factor also falls with the unused part of the limit.
     * @param depletion how much of the site's reported room other origins have probably taken. They all steer alike,
     *     so without it they would herd to the same far sites.
     */
    double getWeight(long limitNanos, long rttNanos, double scarcity, double depletion) {
        if (recordedCount - sortedCount > sortedLimits.length / 8) {
            sortedLimits = Arrays.copyOf(recentLimits, (int) Math.min(recordedCount, SAMPLE_SIZE));
            Arrays.sort(sortedLimits);
            sortedCount = recordedCount;
        }
        int tighterCount = countBelow(limitNanos) - countBelow(rttNanos);
        double tighterShare = tighterCount <= 0 ? 0 : (double) tighterCount / sortedLimits.length;
        double unusedShare = 1 - (double) rttNanos / Math.max(1, limitNanos);
        double cost = tighterShare
                + depletion
                + Math.min(SCARCITY_WEIGHT * scarcity * scarcity * scarcity * scarcity, MAX_DISTANCE_WEIGHT)
                        * unusedShare;
        return Math.max(Double.MIN_NORMAL, StrictMath.exp(-strength * cost));
    }

    private int countBelow(long nanos) {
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
        return low;
    }
}
