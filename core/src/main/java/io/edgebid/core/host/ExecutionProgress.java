package io.edgebid.core.host;

import io.edgebid.core.health.Uptime;
import io.edgebid.core.proto.ExecutionPhase;
import io.edgebid.core.proto.ExecutionStatus;
import org.jspecify.annotations.Nullable;

/**
 * The newest status of an execution.
 *
 * @param firstElapsedMs the task's running time when this leader first saw the execution
 * @param readyElapsedMs the same when it first saw it ready; null if it has not
 */
record ExecutionProgress(
        ExecutionStatus status,
        long firstElapsedMs,
        @Nullable Long readyElapsedMs) {
    static ExecutionProgress of(ExecutionStatus status) {
        long elapsedMs = status.getCheckpoint().getElapsedMs();
        return new ExecutionProgress(status, elapsedMs, isReady(status) ? elapsedMs : null);
    }

    /** Returns null if {@code next} was overtaken. */
    @Nullable
    ExecutionProgress advance(ExecutionStatus next) {
        if (next.getRevision() < status.getRevision()
                || next.getCheckpoint().getElapsedMs() < status.getCheckpoint().getElapsedMs()) {
            return null;
        }
        return new ExecutionProgress(next, firstElapsedMs, hasBeenReady() ? readyElapsedMs : of(next).readyElapsedMs);
    }

    boolean hasBeenReady() {
        return readyElapsedMs != null;
    }

    Uptime getUptime() {
        return new Uptime(
                isReady(status),
                status.getPhase() == ExecutionPhase.EXECUTION_PHASE_COMPLETED,
                status.getCheckpoint().getElapsedMs() - (readyElapsedMs == null ? firstElapsedMs : readyElapsedMs));
    }

    private static boolean isReady(ExecutionStatus status) {
        return status.getPhase() == ExecutionPhase.EXECUTION_PHASE_READY;
    }
}
