package io.edgebid.client;

/** How long and how often a call is attempted. */
public enum RetryPolicy {
    /** For requests that the leader serves, which are idempotent: repeated until just before 2 s. */
    FAILOVER(1_980, 300),
    /** For routes that a node serves by itself: each node is tried at most once. */
    EACH_NODE_ONCE(5_000, 4_000),
    /** For slow operations that must not run twice at once: the next node is tried only if the request was not sent. */
    SEQUENTIAL(30_000, 6_000);

    public final long timeoutMs;
    /** After this long, a lookup of a name that never resolved fails the attempt. The lookup itself goes on. */
    final long lookupTimeoutMs;

    RetryPolicy(long timeoutMs, long lookupTimeoutMs) {
        this.timeoutMs = timeoutMs;
        this.lookupTimeoutMs = lookupTimeoutMs;
    }
}
