package io.edgebid.core.origin;

import io.edgebid.core.leader.LeaderContext;
import io.edgebid.core.model.Timing;
import io.edgebid.core.proto.Answer;
import io.edgebid.core.proto.RefusalReason;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * An origin's admission control. Requests that do not fit in the {@link AdmissionWindow} wait in order of priority and
 * deadline, and are refused at that deadline (journal/admission-control.md).
 */
public final class AdmissionQueue {
    /** With the window, this takes a burst of 5,000, and leaves a node a third of its connections. */
    static final int MAX_WAITING_COUNT = 4096;

    /** An older request would hardly be decided in time. */
    private static final long MAX_AGE = Timing.DECISION_DEADLINE - Timing.fromMillis(200);

    /** In an overload the queue never drains, so a longer wait would place no more tasks. */
    private static final long OVERLOAD_TIMEOUT = Timing.fromMillis(100);

    /** An overload lasts this long after its last refusal. */
    private static final long OVERLOAD_RETENTION = Timing.fromMillis(1000);

    private record Entry(
            String key,
            int priority,
            long deadlineNanos,
            long sequenceNumber,
            Runnable onAdmitted,
            Runnable onRefused) {}

    private final LeaderContext context;
    private final AdmissionWindow window = new AdmissionWindow();
    private final Map<String, Long> admissionNanosByKey = new HashMap<>();
    private final Map<String, Entry> waitingByKey = new HashMap<>();
    private final NavigableSet<Entry> waiting = new TreeSet<>(Comparator.comparingInt(Entry::priority)
            .reversed()
            .thenComparingLong(Entry::deadlineNanos)
            .thenComparingLong(Entry::sequenceNumber));
    private final NavigableMap<Integer, Long> refusalNanosByPriority = new TreeMap<>();
    private long sequenceNumber;

    AdmissionQueue(LeaderContext context) {
        this.context = context;
    }

    /**
     * Runs exactly one of the callbacks, now or later, unless {@link #release} comes first. It may also refuse another
     * request, to make room.
     */
    void enqueue(String idempotencyKey, int priority, long firstSentNanos, Runnable onAdmitted, Runnable onRefused) {
        if (waiting.isEmpty() && hasRoom()) {
            admit(idempotencyKey, onAdmitted);
            return;
        }
        long deadlineNanos = firstSentNanos + MAX_AGE;
        if (isOverloaded(priority)) {
            deadlineNanos = Math.min(deadlineNanos, context.getNowNanos() + OVERLOAD_TIMEOUT);
        }
        Entry entry = new Entry(idempotencyKey, priority, deadlineNanos, sequenceNumber++, onAdmitted, onRefused);
        waiting.add(entry);
        waitingByKey.put(idempotencyKey, entry);
        context.scheduleAt(deadlineNanos, () -> refuse(entry));
        if (waiting.size() > MAX_WAITING_COUNT) {
            refuse(waiting.last());
        }
    }

    /**
     * Ends a request's admission or its wait, and ignores any other key.
     *
     * @param answer the default instance if the request only starts to wait for something that takes no work
     */
    void release(String idempotencyKey, Answer answer) {
        Long admissionNanos = admissionNanosByKey.remove(idempotencyKey);
        if (admissionNanos != null) {
            // A request that was admitted late reaches its deadline soon, although it was not served.
            long delayNanos = answer.getReason() == RefusalReason.REFUSAL_REASON_DEADLINE_EXCEEDED
                    ? Timing.DECISION_DEADLINE
                    : context.getAge(admissionNanos) - 2 * Timing.fromMillis(answer.getRttMs());
            window.recordDelay(delayNanos, admissionNanosByKey.size() + 1);
            if (admissionNanosByKey.isEmpty() && waiting.isEmpty() && !isOverloaded()) {
                window.reset();
            }
        } else if (waitingByKey.containsKey(idempotencyKey)) {
            waiting.remove(waitingByKey.remove(idempotencyKey));
        }
    }

    /** Admits waiting requests while the window has room, and returns whether it admitted any. */
    public boolean admitWaiting(Runnable afterEach) {
        boolean admitted = false;
        while (!waiting.isEmpty() && hasRoom()) {
            Entry entry = waiting.removeFirst();
            waitingByKey.remove(entry.key());
            admit(entry.key(), entry.onAdmitted());
            afterEach.run();
            admitted = true;
        }
        return admitted;
    }

    /** Returns whether this origin is refusing requests for lack of time. */
    public boolean isOverloaded() {
        return isOverloaded(Integer.MIN_VALUE);
    }

    /** Refusals of less urgent requests do not count, so an urgent burst is taken whole during their overload. */
    private boolean isOverloaded(int priority) {
        for (long refusalNanos : refusalNanosByPriority.tailMap(priority, true).values()) {
            if (context.getAge(refusalNanos) < OVERLOAD_RETENTION) {
                return true;
            }
        }
        return false;
    }

    private boolean hasRoom() {
        return window.hasRoom(
                admissionNanosByKey.size(), context.getTimers().getDelay().isSaturated());
    }

    private void admit(String idempotencyKey, Runnable onAdmitted) {
        admissionNanosByKey.put(idempotencyKey, context.getNowNanos());
        onAdmitted.run();
    }

    private void refuse(Entry entry) {
        if (waitingByKey.remove(entry.key(), entry)) {
            waiting.remove(entry);
            refusalNanosByPriority.put(entry.priority(), context.getNowNanos());
            entry.onRefused().run();
        }
    }
}
