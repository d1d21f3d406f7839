package io.edgebid.node.executor;

/** The prefill of one simulated task's context. It begins once the model is loaded. */
interface Prefill {
    /** Adds {@code newTokenCount} to the remaining work, or starts again with {@code totalTokenCount} if that is less. */
    void addTokens(long newTokenCount, long totalTokenCount, long nowNanos);

    /** Drops the remaining work, and starts again with {@code totalTokenCount}. */
    void restart(long totalTokenCount, long nowNanos);

    /** Returns when the work ends, or {@link Long#MAX_VALUE} while that depends on other tasks. */
    long getEndNanos();

    /** Runs {@code onEnded} on the loop at the end of the remaining work, unless that has ended by {@code nowNanos}. */
    void notifyAtEnd(long nowNanos, Runnable onEnded);

    /** Returns for how long {@code tokenCount} would keep other tasks' prefills waiting. */
    default long estimateSharedNanos(long tokenCount) {
        return 0;
    }

    default void cancel() {}
}
