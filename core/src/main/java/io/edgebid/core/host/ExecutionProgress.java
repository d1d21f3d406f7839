package io.edgebid.core.host;

import io.edgebid.core.health.Uptime;
import io.edgebid.core.model.ExecutionDigests;
import io.edgebid.core.proto.ExecutionPhase;
import io.edgebid.core.proto.ExecutionStatus;
import org.jspecify.annotations.Nullable;

/**
 * The newest status of an execution.
 *
 * @param firstElapsedMs the task's running time when this leader first saw the execution
 * @param readyElapsedMs the same when it first saw it ready; null if it has not
 * @param stateHash identifies the newest state that this leader has had from it
 */
record ExecutionProgress(
        ExecutionStatus status,
        long firstElapsedMs,
        @Nullable Long readyElapsedMs,
        long stateHash) {
    static ExecutionProgress of(ExecutionStatus status) {
        long elapsedMs = status.getCheckpoint().getElapsedMs();
        return new ExecutionProgress(
                status, elapsedMs, isReady(status) ? elapsedMs : null, ExecutionDigests.computeStateHash(status, 0));
    }

    /** Returns null if {@code next} was overtaken. */
    @Nullable
    ExecutionProgress advance(ExecutionStatus next) {
        if (next.getRevision() < status.getRevision()
                || next.getCheckpoint().getElapsedMs() < status.getCheckpoint().getElapsedMs()) {
            return null;
        }
        return new ExecutionProgress(
                next,
                firstElapsedMs,
                hasBeenReady() ? readyElapsedMs : of(next).readyElapsedMs,
                ExecutionDigests.computeStateHash(next, stateHash));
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
