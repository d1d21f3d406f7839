package io.edgebid.node.executor.server;

/**
 * How long a task has waited for its server's answer. A server may answer in turn, so the wait begins again with each answer to
 * another task, unless that task asked only after this one's first timeout. So a server that ignores one task is still killed.
 * All times of one server's timers are on one clock.
 */
final class AnswerTimer {
    private long requestNanos;
    private long waitStartNanos;
    private long timeoutNanos;

    synchronized void startWait(long nowNanos, long newTimeoutNanos) {
        requestNanos = nowNanos;
        waitStartNanos = nowNanos;
        timeoutNanos = newTimeoutNanos;
    }

    synchronized long getRequestNanos() {
        return requestNanos;
    }

    synchronized void recordOtherAnswer(long otherRequestNanos, long nowNanos) {
        if (otherRequestNanos - requestNanos < timeoutNanos) {
            waitStartNanos = Math.max(waitStartNanos, nowNanos);
        }
    }

    synchronized boolean hasTimedOut(long nowNanos) {
        return nowNanos - waitStartNanos >= timeoutNanos;
    }
}
