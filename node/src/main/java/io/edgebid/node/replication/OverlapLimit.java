package io.edgebid.node.replication;

/**
 * How many syncs of the log may overlap. A disk that serves them in parallel gains from each. One that serves them in turn
 * only queues them, and is faster if their entries share a sync. See journal/pipelined-log.md.
 */
final class OverlapLimit {
    /** Each blocks a thread. A follower with a disk like its leader's never has more. */
    private static final int MAX_COUNT = ReplicatedLog.MAX_IN_FLIGHT_COUNT;

    /** A sync that takes this many times as long as a lone one has probably waited for another. */
    private static final double QUEUEING_RATIO = 1.5;

    private static final double SMOOTHING_WEIGHT = 0.25;

    /** Without overlaps, one is tried again after this many syncs. */
    private static final int PROBE_PERIOD = 16;

    private int count = MAX_COUNT;
    private long loneCount;
    private double loneNanos;

    int getCount() {
        return count;
    }

    /** {@code overlapping} says whether another sync was in progress when this one began. */
    void recordSync(long durationNanos, boolean overlapping) {
        if (overlapping) {
            count = Math.clamp(count + (durationNanos > QUEUEING_RATIO * loneNanos ? -1 : 1), 1, MAX_COUNT);
        } else {
            loneNanos += (loneNanos == 0 ? 1 : SMOOTHING_WEIGHT) * (durationNanos - loneNanos);
            if (count == 1 && ++loneCount % PROBE_PERIOD == 0) {
                count = 2;
            }
        }
    }
}
