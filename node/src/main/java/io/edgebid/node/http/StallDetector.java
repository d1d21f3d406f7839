package io.edgebid.node.http;

import io.edgebid.core.model.Timing;
import io.netty.channel.EventLoop;
import java.util.ArrayDeque;
import java.util.Deque;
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

    private record Stall(long startNanos, long expiryTickCount) {}

    /** Those whose backlog may be unread, oldest first. Each expires by itself, so none hides or extends another. */
    private final Deque<Stall> stalls = new ArrayDeque<>();

    private boolean started;
    private long activityNanos;
    private long tickCount;

    /** Later calls have no effect. */
    void start(EventLoop loop) {
        if (!started) {
            started = true;
            activityNanos = System.nanoTime();
            var _ = loop.scheduleWithFixedDelay(
                    () -> {
                        tickCount++;
                        stalls.removeIf(stall -> stall.expiryTickCount() <= tickCount);
                        recordActivity();
                    },
                    Timing.TICK_INTERVAL,
                    Timing.TICK_INTERVAL,
                    TimeUnit.NANOSECONDS);
        }
    }

    /** Returns the start of the earliest stall whose backlog the loop is reading now, if any. */
    OptionalLong findStallStart() {
        if (started) {
            recordActivity();
        }
        return stalls.isEmpty()
                ? OptionalLong.empty()
                : OptionalLong.of(stalls.getFirst().startNanos());
    }

    private void recordActivity() {
        long nowNanos = System.nanoTime();
        if (nowNanos - activityNanos >= MIN_STALL_NANOS) {
            stalls.add(new Stall(activityNanos, tickCount + BACKLOG_TICK_COUNT));
        }
        activityNanos = nowNanos;
    }
}
