package io.edgebid.core.host;

import io.edgebid.core.proto.ExecutionPhase;
import io.edgebid.core.proto.ExecutionStatus;
import org.jspecify.annotations.Nullable;

/**
 * The newest status of an execution.
 *
 * @param baseElapsedMs the task's running time when this leader first saw the execution ready, or else first saw it
 */
record ExecutionProgress(ExecutionStatus status, boolean hasBeenReady, long baseElapsedMs) {
    static ExecutionProgress of(ExecutionStatus status) {
        return new ExecutionProgress(
                status, isReady(status), status.getCheckpoint().getElapsedMs());
    }

    /** Returns null if {@code next} was overtaken. */
    @Nullable
    ExecutionProgress advance(ExecutionStatus next) {
        if (next.getRevision() < status.getRevision()
                || next.getCheckpoint().getElapsedMs() < status.getCheckpoint().getElapsedMs()) {
            return null;
        }
        return !hasBeenReady && isReady(next) ? of(next) : new ExecutionProgress(next, hasBeenReady, baseElapsedMs);
    }

    boolean isReady() {
        return isReady(status);
    }

    /** Returns the running time since it was first ready, or since its start if it has not been. */
    long getUptimeMs() {
        return status.getCheckpoint().getElapsedMs() - baseElapsedMs;
    }

    private static boolean isReady(ExecutionStatus status) {
        return status.getPhase() == ExecutionPhase.EXECUTION_PHASE_READY;
    }
}
