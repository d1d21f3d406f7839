package io.edgebid.node.executor;

import io.edgebid.node.platform.EventLoop;

/** A prefill at a rate of its own, on a machine that declares no shared one. */
final class PrivatePrefill implements Prefill {
    private final EventLoop loop;
    private final long nanosPerToken;
    private final long loadedNanos;
    private long endNanos;

    PrivatePrefill(EventLoop loop, long nanosPerToken, long loadedNanos) {
        this.loop = loop;
        this.nanosPerToken = nanosPerToken;
        this.loadedNanos = loadedNanos;
        this.endNanos = loadedNanos;
    }

    @Override
    public void addTokens(long newTokenCount, long totalTokenCount, long nowNanos) {
        long continuedEndNanos = Math.max(nowNanos, endNanos) + newTokenCount * nanosPerToken;
        restart(totalTokenCount, nowNanos);
        endNanos = Math.min(endNanos, continuedEndNanos);
    }

    @Override
    public void restart(long totalTokenCount, long nowNanos) {
        endNanos = Math.max(nowNanos, loadedNanos) + totalTokenCount * nanosPerToken;
    }

    @Override
    public long getEndNanos() {
        return endNanos;
    }

    @Override
    public void notifyAtEnd(long nowNanos, Runnable onEnded) {
        if (endNanos > nowNanos) {
            loop.schedule(endNanos - nowNanos, onEnded);
        }
    }
}
