package io.edgebid.core.model;

/** Orders a task's executions: by the origin's epoch, then by the host's start count within it. */
public final class FencingToken {
    /** The last four decimal digits of a token, so that a reader can see its epoch. */
    public static final int MAX_START_COUNT = 9_999;

    private FencingToken() {}

    /** Decimal, so that a person can read both parts: 30002 is the second start of epoch 3. */
    public static long of(long epoch, int startCount) {
        return epoch * (MAX_START_COUNT + 1) + startCount;
    }

    public static long getEpoch(long token) {
        return token / (MAX_START_COUNT + 1);
    }
}
