package io.edgebid.core.negotiation;

import io.edgebid.core.model.Timing;
import io.edgebid.core.proto.TaskSpec;
import java.util.Arrays;

/** Keeps tasks with loose latency limits away from the near sites that this origin's tighter tasks depend on. */
final class Steering {
    private static final int SAMPLE_SIZE = 128;

    private final double[] weightsByTighterCount = new double[SAMPLE_SIZE + 1];
    private final long[] recentLimits = new long[SAMPLE_SIZE];
    private long[] sortedLimits = {};
    private long recordedCount;
    private long sortedCount;

    Steering(double strength) {
        Arrays.setAll(weightsByTighterCount, count -> StrictMath.exp(-strength * count / SAMPLE_SIZE));
    }

    void recordLimit(TaskSpec spec) {
        recentLimits[(int) (recordedCount % SAMPLE_SIZE)] = Timing.fromMillis(spec.getLatencyLimitMs());
        recordedCount++;
    }

    /** Returns a factor in (0, 1] that falls with the share of tasks that are tighter and can still use the site. */
    double getWeight(long limitNanos, long rttNanos) {
        if (recordedCount - sortedCount > sortedLimits.length / 8) {
            sortedLimits = Arrays.copyOf(recentLimits, (int) Math.min(recordedCount, SAMPLE_SIZE));
            Arrays.sort(sortedLimits);
            sortedCount = recordedCount;
        }
        int tighterCount = countBelow(limitNanos) - countBelow(rttNanos);
        return tighterCount <= 0 ? 1 : weightsByTighterCount[tighterCount * SAMPLE_SIZE / sortedLimits.length];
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
