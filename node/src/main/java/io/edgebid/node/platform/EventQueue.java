package io.edgebid.node.platform;

import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.PriorityQueue;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/** Virtual time. Events run in order of their due time, then in the order in which they were scheduled. */
public final class EventQueue {
    private record Event(long dueNanos, long sequenceNumber, Runnable action) implements Comparable<Event> {
        @Override
        public int compareTo(Event other) {
            return dueNanos != other.dueNanos
                    ? Long.compare(dueNanos, other.dueNanos)
                    : Long.compare(sequenceNumber, other.sequenceNumber);
        }
    }

    private static final long BUCKET_NANOS = 1_000_000;

    /** Only the events up to {@link #sortedBucket} are sorted, which keeps the heap in the processor's cache. */
    private final PriorityQueue<Event> sortedEvents = new PriorityQueue<>();

    private final NavigableMap<Long, List<Event>> laterEventsByBucket = new TreeMap<>();
    private long sortedBucket;
    private long nowNanos;
    private long scheduledCount;

    /** Returns the time since the simulation began. */
    public long getNowNanos() {
        return nowNanos;
    }

    /** Returns the time on the run record's clock. */
    public long getNowUs() {
        return nowNanos / 1000;
    }

    public void schedule(long delayNanos, Runnable action) {
        scheduleAt(nowNanos + delayNanos, action);
    }

    /** A {@code dueNanos} in the past means now. */
    public void scheduleAt(long dueNanos, Runnable action) {
        Event event = new Event(Math.max(dueNanos, nowNanos), scheduledCount++, action);
        long bucket = event.dueNanos() / BUCKET_NANOS;
        if (bucket <= sortedBucket) {
            sortedEvents.add(event);
        } else {
            laterEventsByBucket.computeIfAbsent(bucket, _ -> new ArrayList<>()).add(event);
        }
    }

    public void advanceTime(long durationNanos) {
        runUntil(() -> false, durationNanos);
    }

    /** Starts {@code operation}, which must end by calling its argument, and runs events until it does. */
    public <T> T runUntilResult(Consumer<Consumer<T>> operation) {
        List<T> results = new ArrayList<>();
        operation.accept(results::add);
        runUntil(() -> !results.isEmpty(), Long.MAX_VALUE - nowNanos);
        return results.getFirst();
    }

    /** Runs events until {@code condition} is true. Returns false if {@code timeoutNanos} passed first. */
    public boolean runUntil(BooleanSupplier condition, long timeoutNanos) {
        long deadlineNanos = nowNanos + timeoutNanos;
        while (!condition.getAsBoolean()) {
            if (sortedEvents.isEmpty() && !laterEventsByBucket.isEmpty()) {
                sortedBucket = laterEventsByBucket.firstKey();
                sortedEvents.addAll(laterEventsByBucket.remove(sortedBucket));
            }
            Event event = sortedEvents.peek();
            if (event == null || event.dueNanos() > deadlineNanos) {
                nowNanos = Math.max(nowNanos, deadlineNanos);
                return false;
            }
            sortedEvents.remove();
            nowNanos = event.dueNanos();
            event.action().run();
        }
        return true;
    }
}
