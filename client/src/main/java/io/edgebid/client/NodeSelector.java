package io.edgebid.client;

import java.util.Arrays;
import java.util.BitSet;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;

/** Chooses among a site's nodes, by index, from what earlier requests revealed. Confined to one event loop. */
public final class NodeSelector {
    public static final int NONE = -1;
    /** A node that has answered no request for this long is suspected, even if it answers pings: it may be cut off. */
    public static final long SILENCE_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(300);

    /** Beyond this many open attempts at the leader, other nodes do the HTTP work (journal/single-origin.md). */
    static final int MAX_PREFERRED_ATTEMPT_COUNT = 64;

    // That also takes a rate above one first attempt per interval, until the excess adds up to the threshold. At a
    // lower rate the site itself is slow, and busy followers would slow its commits further.
    private static final long ATTEMPT_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(1);
    private static final long SPREAD_THRESHOLD_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    /** Applies while the node answers other requests: the site is slow, and a duplicate would only add load. */
    static final long SLOW_ATTEMPT_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(900);

    // A token bucket. Duplicating every open request would keep an overloaded site overloaded.
    private static final int DUPLICATE_BURST_COUNT = 16;
    private static final long DUPLICATE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

    private static final long AVOIDANCE_NANOS = TimeUnit.SECONDS.toNanos(10);

    private final long[] avoidedUntilNanos;
    private final boolean[] silent;
    private final long[] silentUntilNanos;
    private final long[] lastSuccessNanos;
    private final int[] openAttemptCounts;
    private int preferredIndex;
    private long nextDuplicateNanos;
    private long backlogEndNanos;

    public NodeSelector(int nodeCount, long nowNanos) {
        avoidedUntilNanos = new long[nodeCount];
        Arrays.fill(avoidedUntilNanos, nowNanos);
        lastSuccessNanos = avoidedUntilNanos.clone();
        silent = new boolean[nodeCount];
        silentUntilNanos = new long[nodeCount];
        backlogEndNanos = nowNanos;
        openAttemptCounts = new int[nodeCount];
        nextDuplicateNanos = nowNanos - DUPLICATE_BURST_COUNT * DUPLICATE_INTERVAL_NANOS;
    }

    /** Returns the node for the next attempt, or {@link #NONE} if all are {@code excluded}. */
    public int selectNode(BitSet excluded, long nowNanos) {
        long backlogNanos = Math.clamp(backlogEndNanos - nowNanos, 0, 2 * SPREAD_THRESHOLD_NANOS);
        backlogEndNanos = nowNanos + backlogNanos + (excluded.isEmpty() ? ATTEMPT_INTERVAL_NANOS : 0);
        int firstIndex = findFirstNode(excluded, nowNanos);
        if (firstIndex == NONE
                || backlogNanos < SPREAD_THRESHOLD_NANOS
                || openAttemptCounts[firstIndex] < MAX_PREFERRED_ATTEMPT_COUNT) {
            return firstIndex;
        }
        return IntStream.range(0, openAttemptCounts.length)
                .filter(index -> index != firstIndex && !excluded.get(index) && !isAvoided(index, nowNanos))
                .reduce((best, index) -> openAttemptCounts[index] < openAttemptCounts[best] ? index : best)
                .orElse(firstIndex);
    }

    /** Returns the first node from the preferred one that is not avoided, else not silent, else any, else NONE. */
    private int findFirstNode(BitSet excluded, long nowNanos) {
        int fallback = NONE;
        for (int offset = 0; offset < avoidedUntilNanos.length; offset++) {
            int index = (preferredIndex + offset) % avoidedUntilNanos.length;
            if (excluded.get(index)) {
                continue;
            }
            if (!isAvoided(index, nowNanos)) {
                return index;
            }
            if (fallback == NONE || (isSilent(fallback, nowNanos) && !isSilent(index, nowNanos))) {
                fallback = index;
            }
        }
        return fallback;
    }

    private boolean isAvoided(int index, long nowNanos) {
        return nowNanos - avoidedUntilNanos[index] < 0 || isSilent(index, nowNanos);
    }

    boolean hasSilentNode(long nowNanos) {
        return IntStream.range(0, silent.length).anyMatch(index -> isSilent(index, nowNanos));
    }

    private boolean isSilent(int index, long nowNanos) {
        return silent[index] && nowNanos - silentUntilNanos[index] < 0;
    }

    /** Unlike a failure, this keeps the preference, and ends as soon as the node sends anything. */
    void recordSilence(int index, long nowNanos) {
        silent[index] = true;
        silentUntilNanos[index] = nowNanos + AVOIDANCE_NANOS;
    }

    void clearSilence(int index) {
        silent[index] = false;
    }

    void recordAttemptStart(int index) {
        openAttemptCounts[index]++;
    }

    void recordAttemptEnd(int index) {
        openAttemptCounts[index]--;
    }

    /** The preference moves on from each follower until it reaches the leader, which saves a forwarding hop. */
    public void recordSuccess(int index, boolean leader, long nowNanos) {
        avoidedUntilNanos[index] = nowNanos;
        lastSuccessNanos[index] = nowNanos;
        if (leader) {
            preferredIndex = index;
        } else {
            dropPreference(index);
        }
    }

    public void recordFailure(int index, long nowNanos) {
        avoidedUntilNanos[index] = nowNanos + AVOIDANCE_NANOS;
        dropPreference(index);
    }

    /**
     * Decides about an unanswered attempt at node {@code index}. Returns 0 if the caller should duplicate it now, and
     * otherwise the nanoseconds after which to ask again.
     */
    public long requestDuplicate(int index, long attemptNanos, long nowNanos) {
        long silentSinceNanos = lastSuccessNanos[index] + SILENCE_TIMEOUT_NANOS;
        long delayNanos = Math.min(silentSinceNanos - nowNanos, attemptNanos + SLOW_ATTEMPT_TIMEOUT_NANOS - nowNanos);
        if (delayNanos > 0) {
            return delayNanos;
        }
        if (nowNanos - silentSinceNanos >= 0) {
            recordFailure(index, nowNanos);
            for (long successNanos : lastSuccessNanos) {
                // Another node answers, so this node has failed and the site is not just overloaded.
                if (successNanos - silentSinceNanos > 0 && successNanos - attemptNanos > 0) {
                    return 0;
                }
            }
        }
        long savedNanos = nowNanos - nextDuplicateNanos;
        if (savedNanos < 0) {
            return DUPLICATE_INTERVAL_NANOS;
        }
        nextDuplicateNanos = nowNanos
                - Math.min(savedNanos, (DUPLICATE_BURST_COUNT - 1) * DUPLICATE_INTERVAL_NANOS)
                + DUPLICATE_INTERVAL_NANOS;
        return 0;
    }

    private void dropPreference(int index) {
        if (preferredIndex == index) {
            preferredIndex = (index + 1) % avoidedUntilNanos.length;
        }
    }
}
