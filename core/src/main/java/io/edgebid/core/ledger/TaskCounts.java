package io.edgebid.core.ledger;

import io.edgebid.core.proto.Placement;
import io.edgebid.core.proto.TaskRecord;
import io.edgebid.core.proto.TaskRecordOrBuilder;
import io.edgebid.core.proto.TaskState;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** Counts an origin's tasks by what their statuses show, so that a count and a listing always agree. */
public final class TaskCounts {
    private int pendingCount;
    private int failingCount;
    private int unreachableCount;
    private int preparingCount;
    private final Set<String> delayedTaskIds = new LinkedHashSet<>();

    /** Returns the state that clients see. The recorded one says only what the origin has decided. */
    public static TaskState getVisibleState(TaskRecordOrBuilder task) {
        Placement placement = task.getPlacement();
        if ((task.getState() == TaskState.TASK_STATE_CANCELLED || task.getCompletedElsewhere())
                && task.hasPlacement()) {
            return TaskState.TASK_STATE_CANCELLING;
        }
        boolean starting = !placement.getConfirmed() || task.hasRequest() || placement.getAwaitingExecution();
        return task.getState() == TaskState.TASK_STATE_RUNNING && starting
                ? TaskState.TASK_STATE_PENDING
                : task.getState();
    }

    /** Returns whether the task's pending move waits only for its winner's preparation, its stop or its checkpoint. */
    public static boolean isPreparing(TaskRecord task) {
        return task.getPendingMove().getPreparing() && task.getPlacement().getUnreachableSinceUnixMillis() == 0;
    }

    public int getPendingCount() {
        return pendingCount;
    }

    /** Counts the tasks that have not been ready since an execution failed. */
    public int getFailingCount() {
        return failingCount;
    }

    public int getUnreachableCount() {
        return unreachableCount;
    }

    /** Counts the pending moves that a fault delays. */
    public int getDelayedCount() {
        return delayedTaskIds.size() - preparingCount;
    }

    /** Lists the tasks that have a pending move. */
    public List<String> listDelayedTaskIds() {
        return List.copyOf(delayedTaskIds);
    }

    /** Adds the task if {@code sign} is 1, and subtracts it if it is -1. */
    void account(TaskRecord task, int sign) {
        if (!task.hasSpec() || TaskTable.hasEnded(task)) {
            return;
        }
        pendingCount += getVisibleState(task) == TaskState.TASK_STATE_PENDING ? sign : 0;
        failingCount +=
                task.getFailures().getFailureCount() > 0 && !task.getPlacement().getReady() ? sign : 0;
        unreachableCount += task.getPlacement().getUnreachableSinceUnixMillis() != 0 ? sign : 0;
        preparingCount += isPreparing(task) ? sign : 0;
        if (task.hasPendingMove() && sign > 0) {
            delayedTaskIds.add(task.getSpec().getId());
        } else if (task.hasPendingMove()) {
            delayedTaskIds.remove(task.getSpec().getId());
        }
    }

    void copyFrom(TaskCounts source) {
        pendingCount = source.pendingCount;
        failingCount = source.failingCount;
        unreachableCount = source.unreachableCount;
        preparingCount = source.preparingCount;
        delayedTaskIds.addAll(source.delayedTaskIds);
    }
}
