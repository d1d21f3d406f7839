package io.edgebid.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.NavigableSet;
import java.util.Queue;
import java.util.SequencedMap;
import java.util.TreeSet;
import java.util.concurrent.CompletionStage;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/**
 * Limits the open placement requests at a site that lacks the processor time even to refuse them. That takes two signs at
 * once: the site leaves all requests unanswered, and a node answers a ping late (journal/one-limiter.md). It has no I/O or clock of its
 * own, and is confined to one event loop.
 */
final class RequestThrottle {
    /**
     * The limit is the number of answers within this time, so by Little's law it bounds the mean wait. It must exceed the
     * wait at a slow site without a queue, where the limit would otherwise shrink itself.
     */
    private static final long TARGET_WAIT_NANOS = MILLISECONDS.toNanos(600);

    /** A site is stalled once it has answered nothing during this much load, so a burst of this length is sent whole. */
    private static final long BURST_ALLOWANCE_NANOS = MILLISECONDS.toNanos(200);

    /** Enough requests to share the site's commits, and to raise the limit again after a stall. */
    static final int MIN_OPEN_COUNT = 24;

    /** A request then goes to a site that is only silent, with more than half of the time for a decision left. */
    private static final long SILENCE_TIMEOUT_NANOS = MILLISECONDS.toNanos(500);

    /** The site's own queue refuses a request of this age, so an earlier refusal could be false. */
    private static final long QUEUE_TIMEOUT_NANOS = MILLISECONDS.toNanos(1_000);

    /** A longer gap between calls is no load, and may be a stall of this process, which makes any site look silent. */
    private static final long MAX_CALL_GAP_NANOS = MILLISECONDS.toNanos(5);

    /** Outlasts a call's timeout, so that a site that is too busy to respond at all stays throttled. */
    private static final long LATE_PING_RETENTION_NANOS = MILLISECONDS.toNanos(3_000);

    /** Its result is false after an {@code overloaded} refusal or a failure, which show no capacity. */
    interface Sender extends Supplier<CompletionStage<Boolean>> {}

    private record Entry(String taskId, int priority, long sequenceNumber, Sender sender) {}

    private final Scheduler scheduler;
    private final BooleanSupplier hasSilentNode;
    private final Queue<Long> answerTimesNanos = new ArrayDeque<>();
    /** The open requests, the oldest first. */
    private final SequencedMap<Long, Long> sentNanosBySequenceNumber = new LinkedHashMap<>();
    /** The last is sent first: the highest priority, and then the youngest, which has the most time left. */
    private final NavigableSet<Entry> waiting =
            new TreeSet<>(Comparator.comparingInt(Entry::priority).thenComparingLong(Entry::sequenceNumber));

    private long sequenceNumber;
    private long starvationEndNanos;
    private long lastCallNanos;

    /** For how long calls have been made since the latest answer. */
    private long unansweredLoadNanos;

    /** {@code hasSilentNode} says whether a node's answer to a ping is overdue. */
    RequestThrottle(Scheduler scheduler, BooleanSupplier hasSilentNode) {
        this.hasSilentNode = hasSilentNode;
        this.scheduler = scheduler;
        starvationEndNanos = lastCallNanos = scheduler.nanoTime();
    }

    /** Runs exactly one of the callbacks, now or within {@link #QUEUE_TIMEOUT_NANOS} of {@code calledNanos}. */
    void enqueueRequest(String taskId, int priority, long calledNanos, Sender sender, Runnable onRefused) {
        Entry entry = new Entry(taskId, priority, sequenceNumber++, sender);
        unansweredLoadNanos += Math.min(scheduler.nanoTime() - lastCallNanos, MAX_CALL_GAP_NANOS);
        lastCallNanos = scheduler.nanoTime();
        sendWaitingRequests();
        if (!mustWait()) {
            sendRequest(entry);
            return;
        }
        waiting.add(entry);
        reviewRequest(
                entry,
                calledNanos + SILENCE_TIMEOUT_NANOS,
                () -> reviewRequest(entry, calledNanos + QUEUE_TIMEOUT_NANOS, () -> {
                    waiting.remove(entry);
                    onRefused.run();
                }));
    }

    /** Sends the request at {@code dueNanos} if it still waits, unless the site is limited then. */
    private void reviewRequest(Entry entry, long dueNanos, Runnable onLimited) {
        var _ = scheduler.schedule(dueNanos - scheduler.nanoTime(), () -> {
            sendWaitingRequests();
            if (waiting.contains(entry) && !isLimiting()) {
                sendRequest(entry);
            } else if (waiting.contains(entry)) {
                onLimited.run();
            }
        });
    }

    /** Sends the waiting requests about {@code taskId} in the order of their calls, so that a later call cannot overtake them. */
    void flushRequests(String taskId) {
        waiting.stream()
                .filter(entry -> entry.taskId().equals(taskId))
                .sorted(Comparator.comparingLong(Entry::sequenceNumber))
                .toList()
                .forEach(this::sendRequest);
    }

    /** One slow node of a site that answers is no sign. It only prolongs a limit that is in effect. */
    void recordLatePing() {
        if (isStalled() || isLimiting()) {
            starvationEndNanos = scheduler.nanoTime() + LATE_PING_RETENTION_NANOS;
        }
    }

    /** Returns whether a new request must wait, and may be refused. */
    boolean isLimiting() {
        return scheduler.nanoTime() - starvationEndNanos < 0 && isAtLimit();
    }

    /** A silent node may be too busy even for a ping, or have failed. Requests then wait, but are not refused. */
    private boolean mustWait() {
        return isLimiting() || (isStalled() && hasSilentNode.getAsBoolean());
    }

    private boolean isStalled() {
        return unansweredLoadNanos >= BURST_ALLOWANCE_NANOS && isAtLimit();
    }

    private boolean isAtLimit() {
        removeOldAnswers();
        return sentNanosBySequenceNumber.size() >= Math.max(MIN_OPEN_COUNT, answerTimesNanos.size())
                && (!waiting.isEmpty()
                        || scheduler.nanoTime()
                                        - sentNanosBySequenceNumber.firstEntry().getValue()
                                >= BURST_ALLOWANCE_NANOS);
    }

    private void removeOldAnswers() {
        while (!answerTimesNanos.isEmpty() && scheduler.nanoTime() - answerTimesNanos.element() >= TARGET_WAIT_NANOS) {
            answerTimesNanos.remove();
        }
    }

    private void sendWaitingRequests() {
        while (!waiting.isEmpty() && !mustWait()) {
            sendRequest(waiting.last());
        }
    }

    private void sendRequest(Entry entry) {
        waiting.remove(entry);
        sentNanosBySequenceNumber.put(entry.sequenceNumber(), scheduler.nanoTime());
        var _ = entry.sender().get().thenAccept(served -> {
            sentNanosBySequenceNumber.remove(entry.sequenceNumber());
            if (served) {
                removeOldAnswers();
                answerTimesNanos.add(scheduler.nanoTime());
            }
            unansweredLoadNanos = 0;
            sendWaitingRequests();
        });
    }
}
