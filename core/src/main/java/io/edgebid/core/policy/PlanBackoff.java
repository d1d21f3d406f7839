package io.edgebid.core.policy;

import io.edgebid.core.leader.LeaderContext;
import io.edgebid.core.ledger.TaskTable;
import io.edgebid.core.model.Timing;
import io.edgebid.core.origin.Origin;
import io.edgebid.core.proto.FailedPreemption;
import io.edgebid.core.proto.TaskRecord;
import io.edgebid.core.proto.TaskState;
import java.util.HashMap;
import java.util.Map;

/**
 * Keeps a pending task from repeating evictions that moved tasks without freeing enough. Their new host may shed them
 * back, so each retry would move them again (journal/self-management.md). A new leader does not know a failure's
 * age, and waits only {@link #INITIAL_DELAY}, or repeated failovers could postpone a plan for ever.
 */
final class PlanBackoff {
    /** As long as the default cooldown, after which the moved tasks can be shed back. */
    private static final long INITIAL_DELAY = Timing.fromMillis(30_000);

    private record Failure(long epoch, int evictionCount, int failureCount, long timeNanos, long delayNanos) {}

    private final LeaderContext context;
    private final Origin origin;
    private final Map<String, Failure> failuresByTaskId = new HashMap<>();

    PlanBackoff(LeaderContext context, Origin origin) {
        this.context = context;
        this.origin = origin;
        for (TaskRecord task : context.getLedger().getTasks().listPending()) {
            if (task.hasFailedPreemption()) {
                FailedPreemption plan = task.getFailedPreemption();
                failuresByTaskId.put(
                        task.getSpec().getId(),
                        new Failure(
                                task.getEpoch(),
                                plan.getEvictionCount(),
                                plan.getFailureCount(),
                                context.getStartNanos(),
                                INITIAL_DELAY));
            }
        }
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
        FailedPreemption plan = FailedPreemption.newBuilder()
                .setEvictionCount(previous == null ? evictionCount : Math.min(evictionCount, previous.evictionCount()))
                .setFailureCount(previous == null ? 1 : previous.failureCount() + 1)
                .build();
        long delayNanos = (long) Math.scalb((double) INITIAL_DELAY, plan.getFailureCount() - 1);
        failuresByTaskId.put(
                taskId,
                new Failure(
                        task.getEpoch(),
                        plan.getEvictionCount(),
                        plan.getFailureCount(),
                        context.getNowNanos(),
                        delayNanos));
        origin.saveFailedPreemption(task, plan);
    }

    private boolean isObsolete(String taskId, Failure failure) {
        TaskRecord task = context.getLedger().getTasks().findById(taskId);
        return task == null || TaskTable.hasEnded(task) || task.getEpoch() != failure.epoch();
    }
}
