package io.edgebid.node.http;

import io.edgebid.core.model.Timing;
import io.netty.channel.EventLoop;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;

/**
 * Notices that the API's event loop has not run, as in a pause of the node. The kernel dates only the latest data of a
 * connection, so each request before that may have waited since the stall began.
 */
final class StallDetector {
    /** Longer than the delay of a tick on a busy node. */
    private static final long MIN_STALL_NANOS = 3 * Timing.TICK_INTERVAL;

    /** Between these the loop reads every connection. */
    private static final int BACKLOG_TICK_COUNT = 2;

    private boolean started;
    private long activityNanos;
    private long stallStartNanos;
    private long stallNanos;
    private int remainingTickCount;

    /** Later calls have no effect. */
    void start(EventLoop loop) {
        if (!started) {
            started = true;
            activityNanos = System.nanoTime();
            var _ = loop.scheduleWithFixedDelay(
                    () -> {
                        remainingTickCount = Math.max(0, remainingTickCount - 1);
                        recordActivity();
                    },
                    Timing.TICK_INTERVAL,
                    Timing.TICK_INTERVAL,
                    TimeUnit.NANOSECONDS);
        }
    }

    /** Returns the start of the stall whose backlog the loop is reading now, if any. */
    OptionalLong findStallStart() {
        if (started) {
            recordActivity();
        }
        return remainingTickCount > 0 ? OptionalLong.of(stallStartNanos) : OptionalLong.empty();
    }

    private void recordActivity() {
        long nowNanos = System.nanoTime();
        long gapNanos = nowNanos - activityNanos;
        // A short stall must not hide the long one whose backlog has caused it.
        if (gapNanos >= MIN_STALL_NANOS && (remainingTickCount == 0 || gapNanos > stallNanos)) {
            stallStartNanos = activityNanos;
            stallNanos = gapNanos;
            remainingTickCount = BACKLOG_TICK_COUNT;
        }
        activityNanos = nowNanos;
    }
}
