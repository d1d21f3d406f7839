package io.edgebid.node.state;

import io.edgebid.core.model.Timing;
import io.edgebid.node.platform.EventLoop;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Measures for how long a frame has waited at this node for a processor. That is no queue, since a smaller window would not
 * shorten it. The time in which the store's thread worked on earlier frames is one, and is left out.
 */
final class WaitMeter {
    /** A shorter delay is not worth a system call. */
    private static final long RESOLUTION = Timing.TIMER_RESOLUTION / 4;

    /** A thread that computes for more of the time moves tens of megabytes a second, so no small window limits it. */
    private static final double MAX_IDLE_SHARE = 0.25;

    private final EventLoop loop;
    private final NavigableMap<Long, Long> processorNanosByTime = new TreeMap<>();

    private long stallNanos;
    private long timerNanos;
    private long timerProcessorNanos;

    WaitMeter(EventLoop loop) {
        this.loop = loop;
    }

    /** Takes a timer that is running. A busy thread's timers are late because of its own queue, which is no stall. */
    void recordTimer(long dueNanos) {
        long nowNanos = loop.nanoTime();
        long processorNanos = loop.getProcessorNanos();
        boolean busy = processorNanos - timerProcessorNanos > MAX_IDLE_SHARE * (nowNanos - timerNanos);
        stallNanos = busy ? 0 : Math.max(getStallNanos(), Math.min(nowNanos - dueNanos, Timing.REPLY_TIMEOUT));
        timerNanos = nowNanos;
        timerProcessorNanos = processorNanos;
    }

    /** Returns by how much timers have been late: a peak that halves each second. */
    long getStallNanos() {
        return (long) (stallNanos / Math.pow(2, Timing.toSeconds(loop.nanoTime() - timerNanos)));
    }

    /** Called on the loop, for the frame that it is handling. */
    long measureWaitNanos(long arrivalNanos) {
        long nowNanos = loop.nanoTime();
        if (nowNanos - arrivalNanos < RESOLUTION) {
            return Math.max(0, nowNanos - arrivalNanos);
        }
        if (processorNanosByTime.isEmpty() || nowNanos - processorNanosByTime.lastKey() >= RESOLUTION) {
            processorNanosByTime.headMap(nowNanos - Timing.BURST_DURATION).clear();
            processorNanosByTime.put(nowNanos, loop.getProcessorNanos());
        }
        Map.Entry<Long, Long> first = processorNanosByTime.ceilingEntry(arrivalNanos);
        long workNanos = first == null ? 0 : processorNanosByTime.lastEntry().getValue() - first.getValue();
        return Math.clamp(nowNanos - arrivalNanos - workNanos, 0, Timing.RETENTION);
    }
}
