package io.edgebid.node.platform;

/** The one thread, and the monotonic clock, on which all of a node's logic runs. */
public interface EventLoop {
    /** Returns nanoseconds since an arbitrary moment before the node started: never negative, below 2^61. */
    long nanoTime();

    /** Runs {@code task} after those already queued, never inside this call. Callable from any thread. */
    void execute(Runnable task);

    void schedule(long delayNanos, Runnable task);
}
