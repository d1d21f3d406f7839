package io.edgebid.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.NavigableSet;
import java.util.Queue;
import java.util.TreeSet;

/**
 * Limits the open placement requests at a site that reports a shortage of processor time, and refuses the excess without
 * sending it. A refusal by the site costs it a fifth of a placement or more (journal/client-throttle.md). It has no I/O or
 * clock of its own, and is confined to one event loop.
 */
final class RequestThrottle {
    /** The limit is the number of answers within this time, so by Little's law it bounds the mean wait. */
    private static final long TARGET_WAIT_NANOS = MILLISECONDS.toNanos(150);

    /** Enough requests to share the site's commits, and to raise the limit again after a stall. */
    static final int MIN_OPEN_COUNT = 24;

    /** A burst of this length is sent whole. */
    private static final long BURST_ALLOWANCE_NANOS = MILLISECONDS.toNanos(200);

    /** The most that a gap between two calls uses of that allowance, since a stall of the caller stretches its burst. */
    private static final long MAX_CALL_GAP_NANOS = MILLISECONDS.toNanos(5);

    /** Leaves the site more than half of its time for a decision. */
    private static final long QUEUE_TIMEOUT_NANOS = MILLISECONDS.toNanos(500);

    /** The next burst allowance starts once the limit has not been reached for this long. */
    private static final long BURST_SEPARATION_NANOS = MILLISECONDS.toNanos(1_000);

    /** Outlasts a call's timeout, so that a site that is too busy to respond at all stays throttled. */
    private static final long BUSY_RETENTION_NANOS = MILLISECONDS.toNanos(3_000);

    private record Entry(String taskId, int priority, long sequenceNumber, Runnable sender, Runnable onRefused) {}

    private final Scheduler scheduler;
    private final Queue<Long> answerTimesNanos = new ArrayDeque<>();
    /** The last is sent first: the highest priority, and then the youngest, which has the most time left. */
    private final NavigableSet<Entry> waiting =
            new TreeSet<>(Comparator.comparingInt(Entry::priority).thenComparingLong(Entry::sequenceNumber));

    private int openCount;
    private long sequenceNumber;
    private long busyEndNanos;
    private long remainingAllowanceNanos;
    private long lastCallNanos;
    private long burstEndNanos;

    RequestThrottle(Scheduler scheduler) {
        this.scheduler = scheduler;
        busyEndNanos = burstEndNanos = lastCallNanos = scheduler.nanoTime();
    }

    /**
     * Runs exactly one of the callbacks, now or within {@link #QUEUE_TIMEOUT_NANOS} of {@code calledNanos}. The end of a
     * request that {@code sender} has sent must be reported to {@link #finishRequest}.
     */
    void enqueueRequest(String taskId, int priority, long calledNanos, Runnable sender, Runnable onRefused) {
        remainingAllowanceNanos -= Math.clamp(calledNanos - lastCallNanos, 0, MAX_CALL_GAP_NANOS);
        lastCallNanos = calledNanos;
        if (isAtLimit()) {
            if (calledNanos - burstEndNanos >= 0) {
                remainingAllowanceNanos = BURST_ALLOWANCE_NANOS;
            }
            burstEndNanos = calledNanos + BURST_SEPARATION_NANOS;
        }
        Entry entry = new Entry(taskId, priority, sequenceNumber++, sender, onRefused);
        if (remainingAllowanceNanos > 0) {
            sendRequest(entry);
            return;
        }
        waiting.add(entry);
        sendWaitingRequests();
        if (waiting.contains(entry)) {
            var _ = scheduler.schedule(calledNanos + QUEUE_TIMEOUT_NANOS - scheduler.nanoTime(), () -> {
                sendWaitingRequests();
                if (waiting.contains(entry) && !isLimiting()) {
                    sendRequest(entry);
                } else if (waiting.remove(entry)) {
                    onRefused.run();
                }
            });
        }
    }

    /** {@code served} is false for an {@code overloaded} refusal or a failure, which show no capacity. */
    void finishRequest(boolean served) {
        openCount--;
        if (served) {
            answerTimesNanos.add(scheduler.nanoTime());
        }
        sendWaitingRequests();
    }

    /** Sends the waiting requests about {@code taskId} in the order of their calls, so that a later call cannot overtake them. */
    void flushRequests(String taskId) {
        waiting.stream()
                .filter(entry -> entry.taskId().equals(taskId))
                .sorted(Comparator.comparingLong(Entry::sequenceNumber))
                .toList()
                .forEach(this::sendRequest);
    }

    /** Records that a node of the site has shown a shortage of processor time. */
    void recordBusy() {
        busyEndNanos = scheduler.nanoTime() + BUSY_RETENTION_NANOS;
    }

    /** Returns whether a new request would have to wait, unless it is part of a burst. */
    boolean isLimiting() {
        return isAtLimit() && scheduler.nanoTime() - busyEndNanos < 0;
    }

    private boolean isAtLimit() {
        long nowNanos = scheduler.nanoTime();
        while (!answerTimesNanos.isEmpty() && nowNanos - answerTimesNanos.element() >= TARGET_WAIT_NANOS) {
            answerTimesNanos.remove();
        }
        return openCount >= Math.max(MIN_OPEN_COUNT, answerTimesNanos.size());
    }

    /** A site that answers nothing may be too busy to report it. Requests then wait, but are not refused. */
    private boolean isStalled() {
        return isAtLimit() && answerTimesNanos.isEmpty();
    }

    private void sendWaitingRequests() {
        while (!waiting.isEmpty() && !isLimiting() && !isStalled()) {
            sendRequest(waiting.last());
        }
    }

    private void sendRequest(Entry entry) {
        waiting.remove(entry);
        openCount++;
        entry.sender().run();
    }
}
