package io.edgebid.core.policy;

import io.edgebid.core.leader.LeaderContext;
import io.edgebid.core.model.Timing;
import io.edgebid.core.proto.TaskRecord;
import io.edgebid.core.proto.TaskState;
import java.util.HashMap;
import java.util.Map;

/**
 * Keeps a pending task from repeating evictions that moved tasks without freeing enough. Their new host may shed them
 * back, so each retry would move them again (journal/self-management.md).
 */
final class PlanBackoff {
    /** As long as the default cooldown, after which the moved tasks can be shed back. */
    private static final long INITIAL_DELAY = Timing.fromMillis(30_000);

    private record Failure(long epoch, int evictionCount, long timeNanos, long delayNanos) {}

    private final LeaderContext context;
    private final Map<String, Failure> failuresByTaskId = new HashMap<>();

    PlanBackoff(LeaderContext context) {
        this.context = context;
    }

    /** A plan with fewer evictions than every failed one shows progress, and need not wait. */
    boolean allowsPlan(String taskId, int evictionCount) {
        Failure failure = failuresByTaskId.get(taskId);
        return failure == null
                || isObsolete(taskId, failure)
                || evictionCount < failure.evictionCount()
                || context.getAge(failure.timeNanos()) >= failure.delayNanos();
    }

    /** Ignores a task that is not pending, and an attempt that began before the last failure was recorded. */
    void recordFailure(String taskId, int evictionCount, long attemptNanos) {
        TaskRecord task = context.getLedger().getTasks().findById(taskId);
        if (task == null || task.getState() != TaskState.TASK_STATE_PENDING) {
            return;
        }
        failuresByTaskId.entrySet().removeIf(entry -> isObsolete(entry.getKey(), entry.getValue()));
        Failure previous = failuresByTaskId.get(taskId);
        if (previous != null && attemptNanos <= previous.timeNanos()) {
            return;
        }
        failuresByTaskId.put(
                taskId,
                new Failure(
                        task.getEpoch(),
                        previous == null ? evictionCount : Math.min(evictionCount, previous.evictionCount()),
                        context.getNowNanos(),
                        previous == null ? INITIAL_DELAY : 2 * previous.delayNanos()));
    }

    private boolean isObsolete(String taskId, Failure failure) {
        TaskRecord task = context.getLedger().getTasks().findById(taskId);
        return task == null || task.getEpoch() != failure.epoch();
    }
}
