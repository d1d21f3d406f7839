package io.edgebid.core.leader;

import io.edgebid.core.model.Timing;
import java.util.ArrayDeque;
import java.util.NavigableMap;
import java.util.Queue;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Callbacks ordered by due time, then by the order in which they were added. */
public final class TimerQueue {

    private final NavigableMap<Long, Queue<Runnable>> callbacksByDueNanos = new TreeMap<>();
    private final SchedulingDelay delay = new SchedulingDelay();
    private long pollNanos = Timing.NEVER;

    public SchedulingDelay getDelay() {
        return delay;
    }

    void add(long dueNanos, Runnable callback) {
        long roundedNanos = Math.ceilDiv(dueNanos, Timing.TIMER_RESOLUTION) * Timing.TIMER_RESOLUTION;
        callbacksByDueNanos
                .computeIfAbsent(roundedNanos, _ -> new ArrayDeque<>())
                .add(callback);
    }

    public long getNextDueNanos() {
        return callbacksByDueNanos.isEmpty() ? Long.MAX_VALUE : callbacksByDueNanos.firstKey();
    }

    public @Nullable Runnable pollDue(long nowNanos) {
        if (getNextDueNanos() > nowNanos) {
            pollNanos = nowNanos;
            return null;
        }
        // A callback that was added with a time in the past is late only since the previous poll.
        delay.addSample(Math.max(getNextDueNanos(), pollNanos), nowNanos);
        Queue<Runnable> callbacks = callbacksByDueNanos.firstEntry().getValue();
        Runnable callback = callbacks.remove();
        if (callbacks.isEmpty()) {
            callbacksByDueNanos.pollFirstEntry();
        }
        return callback;
    }
}
