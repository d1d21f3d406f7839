package io.edgebid.node.platform;

import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.concurrent.TimeUnit;

/** An event loop whose time passes only when a test advances it. */
public final class ManualEventLoop implements EventLoop {
    private final PriorityQueue<Timer> timers =
            new PriorityQueue<>(Comparator.comparingLong(Timer::dueNanos).thenComparingLong(Timer::sequenceNumber));
    private long nowNanos;
    private long timerCount;

    public void advanceMillis(long millis) {
        long endNanos = nowNanos + TimeUnit.MILLISECONDS.toNanos(millis);
        while (!timers.isEmpty() && timers.peek().dueNanos() <= endNanos) {
            Timer timer = timers.remove();
            nowNanos = Math.max(nowNanos, timer.dueNanos());
            timer.task().run();
        }
        nowNanos = endNanos;
    }

    @Override
    public long nanoTime() {
        return nowNanos;
    }

    @Override
    public void execute(Runnable task) {
        schedule(0, task);
    }

    @Override
    public void schedule(long delayNanos, Runnable task) {
        timers.add(new Timer(nowNanos + delayNanos, timerCount++, task));
    }

    private record Timer(long dueNanos, long sequenceNumber, Runnable task) {}
}
