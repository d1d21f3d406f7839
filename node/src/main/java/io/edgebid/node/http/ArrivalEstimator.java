package io.edgebid.node.http;

import java.util.concurrent.TimeUnit;

/**
 * Estimates when each request of one multiplexed connection arrived. The kernel reports only the arrival of the latest
 * data, so after a pause every buffered request would look as young as the last. The client's send times tell them apart.
 */
final class ArrivalEstimator {
    /** Monotonic clocks differ in rate by at most 1 in this many. */
    private static final int DRIFT_DIVISOR = 50;

    /** A client's threads may write their requests slightly out of order. */
    private static final int MAX_REORDERING_MS = 100;

    private long latestSentMs = -1;
    /** False once a send time has fallen, as when a proxy shares the connection among clients. */
    private boolean monotonic = true;

    private boolean hasSample;
    /** The least difference between an arrival on this node's clock and a send time on the client's. */
    private long offsetNanos;

    private long sampleNanos;

    /** Takes each send time modulo 2^31, in the order of the headers, and returns it on a clock that does not wrap. */
    long unwrapSendTime(int headerMs) {
        // The shifts extend the sign of the 31-bit difference.
        long sentMs = latestSentMs < 0 ? headerMs : latestSentMs + ((headerMs - (int) latestSentMs) << 1 >> 1);
        monotonic &= sentMs >= latestSentMs - MAX_REORDERING_MS;
        latestSentMs = Math.max(latestSentMs, sentMs);
        return sentMs;
    }

    /** Records that a request sent at {@code sentMs} on the client's clock had arrived by {@code latestArrivalNanos}. */
    void recordRequest(long sentMs, long latestArrivalNanos) {
        long observedNanos = latestArrivalNanos - TimeUnit.MILLISECONDS.toNanos(sentMs);
        long driftNanos = Math.max(0, latestArrivalNanos - sampleNanos) / DRIFT_DIVISOR;
        offsetNanos = hasSample ? Math.min(observedNanos, offsetNanos + driftNanos) : observedNanos;
        sampleNanos = latestArrivalNanos;
        hasSample = true;
    }

    boolean canEstimate() {
        return monotonic && hasSample;
    }

    /** Requires {@link #canEstimate}. The requests of the same read must have been recorded first. */
    long estimateArrivalNanos(long sentMs) {
        return TimeUnit.MILLISECONDS.toNanos(sentMs) + offsetNanos;
    }
}
