package io.edgebid.core.move;

import static java.util.Objects.requireNonNullElse;

import io.edgebid.core.model.Timing;
import io.edgebid.core.proto.RequestClass;
import io.edgebid.core.proto.TaskSpec;
import org.jspecify.annotations.Nullable;

/**
 * What an origin stores about a task: its desired state, and the allocations that it has for it.
 *
 * @param stableSpec the last version that has started, which a recovery uses; of an ended task, its final version
 * @param epoch of {@code current}. It advances only when the task is known not to run under it, which keeps the task at one site
 * @param versionCompleted the running version has completed, so only the update of {@code pendingMove} may continue
 * @param current the only allocation that may run; null while the task is pending, and once it has ended and is released
 * @param previous has stopped, and is kept as a fallback until the host of {@code current} acknowledges the confirm
 * @param request waits for {@code handover}, or without one for the start of {@code current}
 * @param cutoverNanos when the source stops even if the winner is not prepared, or {@link Timing#NEVER}
 * @param failedMoveCount how often in a row it was stopped for a move and then resumed at its source
 */
public record Task(
        Lifecycle lifecycle,
        TaskSpec stableSpec,
        long epoch,
        boolean versionCompleted,
        @Nullable PendingMove pendingMove,
        @Nullable Allocation current,
        @Nullable Allocation previous,
        @Nullable Handover handover,
        @Nullable Request request,
        long cutoverNanos,
        int failedMoveCount) {

    public enum Lifecycle {
        ACTIVE,
        CANCELLED,
        COMPLETED,
        /** Under an earlier allocation, so the current one may still be working. */
        COMPLETED_ELSEWHERE
    }

    /**
     * A move that was answered as placed and has not started. It is negotiated again until it has.
     *
     * @param onSchedule the winner that the answer named has committed the capacity, and no fault has intervened
     * @param specFailed a winner has failed to prepare the goal's spec, which therefore starts only once it is prepared
     */
    public record PendingMove(Goal goal, boolean onSchedule, boolean specFailed) {}

    /** The replacement of the current allocation by {@code winner}, which has no epoch and so can be dropped at any time. */
    public record Handover(Allocation winner, Stage stage) {}

    public enum Stage {
        /** The winner only holds the capacity, since the source is expected to stop long before the hold expires. */
        QUICK_STOP,
        /** The source runs, while the winner commits the capacity, loads the model and restores states. */
        PREPARING,
        /** The source is asked to stop, and the winner to commit the capacity. */
        CUTOVER,
        /** The same, because the deadline has ended the preparation. */
        FORCED_CUTOVER
    }

    /** A client's request. If it is answered before the start, {@code goal} becomes that of the pending move. */
    public record Request(
            String idempotencyKey, long fingerprint, RequestClass requestClass, Goal goal, int roundCount) {
        Request resolve(Goal resolvedGoal, int finalRoundCount) {
            return new Request(idempotencyKey, fingerprint, requestClass, resolvedGoal, finalRoundCount);
        }
    }

    public boolean hasEnded() {
        return lifecycle != Lifecycle.ACTIVE;
    }

    /** Returns the version that runs or is starting. */
    public TaskSpec getSpec() {
        return current == null || hasEnded() ? stableSpec : current.spec();
    }

    /** Returns the version of the pending update, or null if there is none. */
    public @Nullable TaskSpec findPendingSpec() {
        return pendingMove == null ? null : pendingMove.goal().spec();
    }

    /** Returns the version that the task has, or has been promised. */
    public TaskSpec getDeclaredSpec() {
        return requireNonNullElse(findPendingSpec(), getSpec());
    }

    /** Returns whether a pending update changes the spec. */
    public boolean isUpdating() {
        return !getDeclaredSpec().equals(getSpec());
    }

    /** Returns whether {@code spec} is the version of the pending update, and a winner has failed to prepare it. */
    public boolean isFailedUpdate(TaskSpec spec) {
        return pendingMove != null && pendingMove.specFailed() && spec.equals(findPendingSpec());
    }

    public boolean isPreparing() {
        return handover != null && handover.stage() == Stage.PREPARING;
    }

    /** Returns whether the pending update continues from the state of a version that has completed at {@code runningTimeMs}. */
    public boolean continuesAfterCompletion(long runningTimeMs) {
        return (request == null || handover != null)
                && isUpdating()
                && runningTimeMs < getDeclaredSpec().getDurationMs();
    }
}
