package io.edgebid.core.origin;

import io.edgebid.core.leader.LeaderContext;
import io.edgebid.core.model.IdempotencyKeys;
import io.edgebid.core.model.Timing;
import io.edgebid.core.proto.Answer;
import io.edgebid.core.proto.RefusalReason;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * An origin's admission control. Requests that do not fit in the {@link AdmissionWindow} wait in order of priority and
 * deadline, and are refused at that deadline (journal/admission-queue.md).
 */
public final class AdmissionQueue {
    /** With the window, this takes a burst of 3,500 at once. A longer queue would recognize an overload later. */
    static final int MAX_WAITING_COUNT = 2560;

    /** An older request would hardly be decided in time. */
    private static final long MAX_AGE = Timing.DECISION_DEADLINE - Timing.REPLY_TIMEOUT;

    /** In an overload the queue never drains, so a longer wait would place no more tasks. */
    private static final long OVERLOAD_TIMEOUT = Timing.fromMillis(100);

    /** When an overload begins, thousands of requests are overdue at once. */
    private static final int MAX_REFUSALS_PER_BATCH = 256;

    /** Longer syncs do narrow the window, before the decision deadline: the disk may be short of bandwidth. */
    private static final long MAX_EXCLUDED_SYNC_TIME = Timing.fromMillis(500);

    private record Admission(long startNanos, long totalSyncNanos) {}

    private record Entry(
            String key,
            int priority,
            long firstSentNanos,
            long enqueuedNanos,
            long sequenceNumber,
            Runnable onAdmitted,
            Runnable onRefused) {}

    private final LeaderContext context;
    private final AdmissionWindow window = new AdmissionWindow();
    private final Map<String, Admission> admissionsByKey = new HashMap<>();
    private final Map<String, Entry> waitingByKey = new HashMap<>();
    private final NavigableSet<Entry> waiting = new TreeSet<>(Comparator.comparingInt(Entry::priority)
            .reversed()
            .thenComparingLong(Entry::firstSentNanos)
            .thenComparingLong(Entry::sequenceNumber));
    private final NavigableMap<Integer, Long> refusalNanosByPriority = new TreeMap<>();
    private final NavigableMap<Integer, Long> admissionNanosByPriority = new TreeMap<>();
    private long sequenceNumber;
    private long backlogStartNanos;

    AdmissionQueue(LeaderContext context) {
        this.context = context;
    }

    /**
     * Runs exactly one of the callbacks, now or later, unless {@link #release} comes first. It may also refuse another
     * request, to make room.
     */
    void enqueue(String idempotencyKey, int priority, long firstSentNanos, Runnable onAdmitted, Runnable onRefused) {
        if (waiting.isEmpty() && hasRoom()) {
            admit(idempotencyKey, priority, onAdmitted);
            return;
        }
        if (waiting.isEmpty()) {
            backlogStartNanos = context.getNowNanos();
        }
        Entry entry = new Entry(
                idempotencyKey,
                priority,
                firstSentNanos,
                context.getNowNanos(),
                sequenceNumber++,
                onAdmitted,
                onRefused);
        waiting.add(entry);
        waitingByKey.put(idempotencyKey, entry);
        // The timer does not refer to the entry, which would keep an admitted request's objects alive.
        context.scheduleAt(computeDeadline(entry), () -> refuseIfWaiting(idempotencyKey));
        // A shed occupies one connection and shows no overload, so only the limit on moves bounds its offloads.
        if (waiting.size() > MAX_WAITING_COUNT && !IdempotencyKeys.isDerived(idempotencyKey)) {
            refuse(waiting.last());
        }
    }

    /**
     * Ends a request's admission or its wait, and ignores any other key.
     *
     * @param answer has only the winner's round trip if the request starts to wait for its task's stop
     */
    void release(String idempotencyKey, Answer answer) {
        Admission admission = admissionsByKey.remove(idempotencyKey);
        if (admission != null) {
            window.recordDelay(computeDelay(admission, answer));
            if (admissionsByKey.isEmpty() && waiting.isEmpty() && !isOverloaded()) {
                window.reset();
            }
        } else if (waitingByKey.containsKey(idempotencyKey)) {
            waiting.remove(waitingByKey.remove(idempotencyKey));
        }
    }

    /** Admits waiting requests while the window has room, and returns whether it admitted any. */
    public boolean admitWaiting(Runnable afterEach) {
        boolean admitted = false;
        int refusedCount = 0;
        while (!waiting.isEmpty() && hasRoom()) {
            Entry entry = waiting.first();
            if (computeDeadline(entry) > context.getNowNanos()) {
                remove(entry);
                admit(entry.key(), entry.priority(), entry.onAdmitted());
                admitted = true;
            } else if (refusedCount++ < MAX_REFUSALS_PER_BATCH) {
                refuse(entry);
            } else {
                context.requestBatchAt(context.getNowNanos());
                break;
            }
            afterEach.run();
        }
        return admitted;
    }

    /** Returns whether this origin is refusing requests for lack of time. */
    public boolean isOverloaded() {
        return isOverloaded(Integer.MIN_VALUE);
    }

    /** Returns whether requests are waiting, or have recently been refused for lack of time. */
    public boolean isBacklogged() {
        return !waiting.isEmpty() || isOverloaded();
    }

    /** Returns whether this node is short of processor time, by how late its timers run. */
    boolean isSaturated() {
        return context.getTimers().getDelay().isSaturated();
    }

    /** Refusals of less urgent requests do not count, so an urgent burst is taken whole during their overload. */
    private boolean isOverloaded(int priority) {
        return containsRecent(refusalNanosByPriority.tailMap(priority, true).values());
    }

    private boolean containsRecent(Collection<Long> timesNanos) {
        for (long timeNanos : timesNanos) {
            if (context.getAge(timeNanos) < Timing.BURST_DURATION) {
                return true;
            }
        }
        return false;
    }

    /** The result becomes earlier if an overload begins while {@code entry} waits. */
    private long computeDeadline(Entry entry) {
        // A burst has drained by then. A standing queue would use up the time that a failover needs.
        boolean standing = context.getAge(backlogStartNanos) > Timing.DECISION_DEADLINE
                && entry.priority() == waiting.last().priority();
        long deadlineNanos = entry.firstSentNanos() + MAX_AGE;
        // While less urgent requests are admitted, this priority has room to gain by waiting.
        return (standing || isOverloaded(entry.priority()))
                        && !containsRecent(admissionNanosByPriority
                                .headMap(entry.priority())
                                .values())
                ? Math.min(deadlineNanos, entry.enqueuedNanos() + OVERLOAD_TIMEOUT)
                : deadlineNanos;
    }

    /** Excludes what a narrower window would not shorten: round trips and, given group commit, syncs. */
    private long computeDelay(Admission admission, Answer answer) {
        // A request that was admitted late reaches its deadline soon, although it was not served.
        if (answer.getReason() == RefusalReason.REFUSAL_REASON_DEADLINE_EXCEEDED) {
            return Timing.DECISION_DEADLINE;
        }
        long syncNanos = Math.min(context.getTotalSyncNanos() - admission.totalSyncNanos(), MAX_EXCLUDED_SYNC_TIME);
        return context.getAge(admission.startNanos()) - 2 * Timing.fromMillis(answer.getRttMs()) - syncNanos;
    }

    private boolean hasRoom() {
        return window.hasRoom(admissionsByKey.size(), isSaturated());
    }

    private void admit(String idempotencyKey, int priority, Runnable onAdmitted) {
        admissionNanosByPriority.put(priority, context.getNowNanos());
        admissionsByKey.put(idempotencyKey, new Admission(context.getNowNanos(), context.getTotalSyncNanos()));
        window.recordAdmission(admissionsByKey.size());
        onAdmitted.run();
    }

    private void refuseIfWaiting(String idempotencyKey) {
        Entry entry = waitingByKey.get(idempotencyKey);
        if (entry != null) {
            refuse(entry);
        }
    }

    private void refuse(Entry entry) {
        remove(entry);
        refusalNanosByPriority.put(entry.priority(), context.getNowNanos());
        entry.onRefused().run();
    }

    private void remove(Entry entry) {
        waitingByKey.remove(entry.key());
        waiting.remove(entry);
    }
}
