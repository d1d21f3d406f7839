package io.edgebid.node.http;

import java.util.concurrent.TimeUnit;

/**
 * Estimates when each request of one multiplexed connection arrived. The kernel reports only the arrival of the latest
 * data, so after a pause every buffered request would look as young as the last. The client's send times tell them apart.
 */
final class ArrivalEstimator {
    /** Monotonic clocks differ in rate by at most 1 in this many. */
    private static final int DRIFT_DIVISOR = 50;

    private boolean hasSample;
    /** The least difference between an arrival on this node's clock and a send time on the client's. */
    private long offsetNanos;

    private long sampleNanos;

    /** Records that a request sent at {@code sentMs} on the client's clock had arrived by {@code latestArrivalNanos}. */
    void recordRequest(long sentMs, long latestArrivalNanos) {
        long observedNanos = latestArrivalNanos - TimeUnit.MILLISECONDS.toNanos(sentMs);
        long driftNanos = Math.max(0, latestArrivalNanos - sampleNanos) / DRIFT_DIVISOR;
        offsetNanos = hasSample ? Math.min(observedNanos, offsetNanos + driftNanos) : observedNanos;
        sampleNanos = latestArrivalNanos;
        hasSample = true;
    }

    /** Every request of the same read must have been recorded first. */
    long estimateArrivalNanos(long sentMs) {
        return TimeUnit.MILLISECONDS.toNanos(sentMs) + offsetNanos;
    }
}
