package io.edgebid.core.origin;

import io.edgebid.core.model.Timing;
import io.edgebid.core.model.WorkLimits;

/**
 * How many admitted requests an origin may have open. As in delay-based congestion control, a request that was served
 * sooner than {@link #TARGET_DELAY} widens the window, and a slower one narrows it (journal/admission-queue.md).
 */
final class AdmissionWindow {
    /** The time in service beyond syncs and two round trips. Further waits are in the queue, where priority counts. */
    private static final long TARGET_DELAY = Timing.fromMillis(300);

    /** With processor time to spare, a few dozen open requests are waiting for silent sites, and cost nothing. */
    private static final int MIN_REQUEST_COUNT = 64;

    /** Without processor time to spare, further open requests only delay each other. */
    private static final int SATURATED_MIN_REQUEST_COUNT = 10;

    /** The window halves at most once in a round of requests, so that a stall does not leave the leader idle. */
    private static final double MAX_DECREASE_PER_REQUEST = 0.5;

    private double size = WorkLimits.MAX_OPEN_REQUEST_COUNT;
    /** The requests open at the latest admission. A decrease starts here, since unused room limits nothing. */
    private int usedSize;

    private long averageDelayNanos;

    /** {@code saturated} means that this node is short of processor time, and {@code backlogged} that replies wait for it. */
    boolean hasRoom(int openCount, boolean saturated, boolean backlogged) {
        return openCount < Math.max(backlogged ? 0 : size, saturated ? SATURATED_MIN_REQUEST_COUNT : MIN_REQUEST_COUNT);
    }

    void recordAdmission(int openCount) {
        usedSize = openCount;
    }

    long getAverageDelay() {
        return averageDelayNanos;
    }

    /** Records a request that has been answered. */
    void recordDelay(long delayNanos) {
        changeSize(delayNanos, Math.max(size, WorkLimits.MAX_OPEN_REQUEST_COUNT));
    }

    /** Records a move that is half done and stays open, so the window needs room for as many again in their first half. */
    void recordHalfDelay(long delayNanos) {
        changeSize(2 * delayNanos, 2 * WorkLimits.MAX_OPEN_REQUEST_COUNT);
    }

    private void changeSize(long delayNanos, double maxSize) {
        averageDelayNanos += (delayNanos - averageDelayNanos) / MIN_REQUEST_COUNT;
        double change = Math.clamp(1 - (double) delayNanos / TARGET_DELAY, -MAX_DECREASE_PER_REQUEST, 1);
        size = Math.clamp((change < 0 ? Math.min(size, usedSize) : size) + change, 0, maxSize);
    }

    /** Called when no request is open or waiting, since earlier delays then say nothing about the next burst. */
    void reset() {
        averageDelayNanos = 0;
        size = WorkLimits.MAX_OPEN_REQUEST_COUNT;
    }
}
