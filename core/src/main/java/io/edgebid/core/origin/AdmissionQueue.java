package io.edgebid.core.origin;

import io.edgebid.core.leader.LeaderContext;
import io.edgebid.core.leader.TimeSlice;
import io.edgebid.core.model.Timing;
import io.edgebid.core.model.WorkLimits;
import io.edgebid.core.proto.Answer;
import io.edgebid.core.proto.RefusalReason;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.SequencedMap;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * An origin's admission control. Requests that do not fit in the {@link AdmissionWindow} wait in order of priority and
 * deadline, and are refused at that deadline (journal/admission-queue.md).
 */
public final class AdmissionQueue {
    /** The queue may always be this long. One that overflows at this length shows an overload, and not a burst. */
    static final int MIN_CAPACITY = 2560;

    /** In an overload the queue never drains, so a longer wait would place no more tasks. */
    private static final long OVERLOAD_TIMEOUT = Timing.fromMillis(100);

    /** Longer syncs do narrow the window, before the decision deadline: the disk may be short of bandwidth. */
    private static final long MAX_EXCLUDED_SYNC_TIME = Timing.fromMillis(500);

    /** A stop, a confirm and a start each wait for a commit or for a queue as long, and so does the answer. */
    private static final int COMMITS_PER_HANDOVER = 4;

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
    /** When each admitted request that has a winner began to wait for its task's stop, the earliest first. */
    private final SequencedMap<String, Long> stopNanosByKey = new LinkedHashMap<>();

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
            backlogStartNanos = firstSentNanos;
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
        if (waiting.size() > computeCapacity()) {
            refuseExcess();
        }
    }

    /** Ends a request's admission or its wait, and ignores any other key. */
    void release(String idempotencyKey, Answer answer) {
        Admission admission = admissionsByKey.remove(idempotencyKey);
        if (admission != null) {
            // A request that was admitted late reaches its deadline soon, although it was not served.
            window.recordDelay(
                    answer.getReason() == RefusalReason.REFUSAL_REASON_DEADLINE_EXCEEDED
                            ? Timing.DECISION_DEADLINE
                            : computeDelay(admission, 2 * Timing.fromMillis(answer.getRttMs())));
        } else if (waitingByKey.containsKey(idempotencyKey)) {
            waiting.remove(waitingByKey.remove(idempotencyKey));
        }
        stopNanosByKey.remove(idempotencyKey);
        if (countOpenRequests() == 0 && waiting.isEmpty() && !isOverloaded()) {
            window.reset();
        }
    }

    /**
     * Notes that the request has a winner, and waits for its task's stop. Half of its work remains, so it stays in the
     * window, unless that stop proves slow.
     */
    void recordStop(String idempotencyKey, double winnerRttMs) {
        Admission admission = admissionsByKey.remove(idempotencyKey);
        if (admission != null) {
            window.recordHalfDelay(computeDelay(admission, Timing.fromMillis(winnerRttMs)));
            stopNanosByKey.put(idempotencyKey, context.getNowNanos());
        }
    }

    /** Admits waiting requests while the window has room and {@code slice} lasts, and returns whether it admitted any. */
    public boolean admitWaiting(TimeSlice slice, Runnable afterEach) {
        boolean admitted = false;
        while (waiting.size() > computeCapacity()) {
            refuseExcess();
            afterEach.run();
            if (slice.isOver()) {
                break;
            }
        }
        if (waiting.size() > MIN_CAPACITY || (!waiting.isEmpty() && !stopNanosByKey.isEmpty())) {
            // The capacity falls, and stops become slow, even if no input arrives.
            context.requestBatchAt(context.getNowNanos() + 1);
        }
        while (!waiting.isEmpty() && hasRoom()) {
            Entry entry = waiting.first();
            if (computeDeadline(entry) > context.getNowNanos()) {
                remove(entry);
                admit(entry.key(), entry.priority(), entry.onAdmitted());
                admitted = true;
            } else {
                refuse(entry);
            }
            afterEach.run();
            if (slice.isOver()) {
                context.requestNextBatch();
                break;
            }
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

    /**
     * Takes any burst at first, and then falls steadily. A leader that is fast enough thus places all of it, and a slower
     * one spreads its refusals, which cost time too, over the time that it has.
     */
    private int computeCapacity() {
        if (isOverloaded()) {
            return MIN_CAPACITY;
        }
        double remainingShare = 1 - (double) context.getAge(backlogStartNanos) / computeMaxAge();
        return (int) Math.max(MIN_CAPACITY, remainingShare * WorkLimits.MAX_BACKLOG_COUNT);
    }

    /** An older request would hardly be decided in time, by how long the latest ones took. */
    private long computeMaxAge() {
        return Timing.DECISION_DEADLINE
                - Math.clamp(window.getAverageDelay(), Timing.REPLY_TIMEOUT, Timing.DECISION_DEADLINE / 2);
    }

    /** The result becomes earlier if an overload begins while {@code entry} waits. */
    private long computeDeadline(Entry entry) {
        // A burst has drained by then. A standing queue would use up the time that a failover needs.
        boolean standing = context.getAge(backlogStartNanos) > Timing.DECISION_DEADLINE
                && entry.priority() == waiting.last().priority();
        long deadlineNanos = entry.firstSentNanos() + computeMaxAge();
        // While less urgent requests are admitted, this priority has room to gain by waiting.
        return (standing || isOverloaded(entry.priority()))
                        && !containsRecent(admissionNanosByPriority
                                .headMap(entry.priority())
                                .values())
                ? Math.min(deadlineNanos, entry.enqueuedNanos() + OVERLOAD_TIMEOUT)
                : deadlineNanos;
    }

    /** Excludes what a narrower window would not shorten: round trips and, given group commit, syncs. */
    private long computeDelay(Admission admission, long travelNanos) {
        long syncNanos = Math.min(context.getTotalSyncNanos() - admission.totalSyncNanos(), MAX_EXCLUDED_SYNC_TIME);
        return context.getAge(admission.startNanos()) - travelNanos - syncNanos;
    }

    private boolean hasRoom() {
        return window.hasRoom(countOpenRequests(), isSaturated(), context.isBacklogged());
    }

    /** Leaves out the requests whose stops have outlasted a handover, which would keep the rest of a shed waiting. */
    private int countOpenRequests() {
        long handoverNanos = Timing.TICK_INTERVAL + COMMITS_PER_HANDOVER * context.getCommitLatencyNanos();
        while (!stopNanosByKey.isEmpty()
                && context.getAge(stopNanosByKey.firstEntry().getValue()) >= handoverNanos) {
            stopNanosByKey.pollFirstEntry();
        }
        return admissionsByKey.size() + stopNanosByKey.size();
    }

    private void admit(String idempotencyKey, int priority, Runnable onAdmitted) {
        admissionNanosByPriority.put(priority, context.getNowNanos());
        admissionsByKey.put(idempotencyKey, new Admission(context.getNowNanos(), context.getTotalSyncNanos()));
        window.recordAdmission(countOpenRequests());
        onAdmitted.run();
    }

    private void refuseIfWaiting(String idempotencyKey) {
        Entry entry = waitingByKey.get(idempotencyKey);
        if (entry != null) {
            refuse(entry);
        }
    }

    private void refuseExcess() {
        Entry entry = waiting.last();
        if (computeCapacity() == MIN_CAPACITY) {
            refuse(entry);
        } else {
            remove(entry);
            entry.onRefused().run();
        }
    }

    /** Also starts or prolongs an overload. */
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
