package io.edgebid.core.controller;

import io.edgebid.core.leader.LeaderContext;
import io.edgebid.core.ledger.TaskTable;
import io.edgebid.core.origin.Placements;
import io.edgebid.core.proto.LedgerRecord;
import io.edgebid.core.proto.TaskRecord;
import io.edgebid.core.proto.TaskSpec;
import java.util.List;

/** Keeps the version that an update replaces. A client cannot, since the API never returns {@code parameters}. */
final class RevertibleUpdates {
    private RevertibleUpdates() {}

    static boolean isRevertible(TaskRecord task) {
        return task.hasRevertSpec() && !task.getRevertSpec().equals(Placements.getDeclaredSpec(task));
    }

    /** Precedes an update to {@code spec}, and returns the task's current record. */
    static TaskRecord recordUpdate(LeaderContext context, TaskRecord task, TaskSpec spec, boolean revertible) {
        if (!revertible) {
            return task.hasRevertSpec() ? saveTask(context, task.toBuilder().clearRevertSpec()) : task;
        }
        // An unpromoted version that does not work must not replace the one that did.
        boolean working =
                task.getPlacement().getReady() && task.getFailures().getFailureCount() == 0 && !task.hasPendingMove();
        if (spec.equals(Placements.getDeclaredSpec(task)) || (isRevertible(task) && !working)) {
            return task;
        }
        return saveTask(
                context,
                task.toBuilder().setRevertSpec(task.hasPreviousSpec() ? task.getPreviousSpec() : task.getSpec()));
    }

    /** Returns the number of tasks whose replaced version it has dropped. */
    static int promoteTasks(LeaderContext context, List<String> taskIds) {
        int promotedCount = 0;
        for (String taskId : taskIds) {
            TaskRecord task = context.getLedger().getTasks().findById(taskId);
            if (task != null && task.hasRevertSpec() && !TaskTable.hasEnded(task)) {
                var _ = saveTask(context, task.toBuilder().clearRevertSpec());
                context.endTransaction();
                promotedCount++;
            }
        }
        return promotedCount;
    }

    /** No move, event or answer depends on this field, so the record bypasses the origin's writer. */
    private static TaskRecord saveTask(LeaderContext context, TaskRecord.Builder builder) {
        TaskRecord task = builder.build();
        context.write(LedgerRecord.newBuilder().setPutTask(task));
        return task;
    }
}
