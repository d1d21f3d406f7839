package io.edgebid.client;

import java.util.Arrays;
import java.util.BitSet;
import java.util.concurrent.TimeUnit;

/** Chooses among a site's nodes, by index, from what earlier requests revealed. Confined to one event loop. */
public final class NodeSelector {
    public static final int NONE = -1;
    private static final long AVOIDANCE_NANOS = TimeUnit.SECONDS.toNanos(10);

    private final long[] avoidedUntilNanos;
    private final long[] lastSuccessNanos;
    private int preferredIndex;

    public NodeSelector(int nodeCount, long nowNanos) {
        avoidedUntilNanos = new long[nodeCount];
        Arrays.fill(avoidedUntilNanos, nowNanos);
        lastSuccessNanos = avoidedUntilNanos.clone();
    }

    /** Returns the first node from the preferred one that has not failed recently, else any, else {@link #NONE}. */
    public int selectNode(BitSet excluded, long nowNanos) {
        int fallback = NONE;
        for (int offset = 0; offset < avoidedUntilNanos.length; offset++) {
            int index = (preferredIndex + offset) % avoidedUntilNanos.length;
            if (excluded.get(index)) {
                continue;
            }
            if (nowNanos - avoidedUntilNanos[index] >= 0) {
                return index;
            }
            if (fallback == NONE) {
                fallback = index;
            }
        }
        return fallback;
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

    public long getLastSuccessNanos(int index) {
        return lastSuccessNanos[index];
    }

    private void dropPreference(int index) {
        if (preferredIndex == index) {
            preferredIndex = (index + 1) % avoidedUntilNanos.length;
        }
    }
}
