package io.edgebid.core.controller;

import io.edgebid.core.leader.LeaderContext;
import io.edgebid.core.ledger.TaskTable;
import io.edgebid.core.model.Timing;
import io.edgebid.core.model.WorkLimits;
import io.edgebid.core.proto.LedgerRecord;
import io.edgebid.core.proto.TaskRecord;
import java.util.List;

/**
 * Gives each task from before ledger format 5 the site's current default of {@code on_origin_unreachable}, so that a later
 * change of that default is no change of the task. No status or event shows the field.
 */
final class SiteDefaultRecorder {
    private SiteDefaultRecorder() {}

    /** Runs with each tick of this term, until every live task has its default. */
    static void scheduleStep(LeaderContext context) {
        context.schedule(Timing.computeTickDelay(context.getNowNanos()), () -> {
            if (recordDefaults(context) > 0) {
                scheduleStep(context);
            }
        });
    }

    /** Returns the number of changed tasks. */
    private static int recordDefaults(LeaderContext context) {
        List<TaskRecord> tasks = context.getLedger().getTasks().viewAll().stream()
                .filter(task -> !task.hasDefaultOriginLeaseRequired() && !TaskTable.hasEnded(task))
                .limit(WorkLimits.MAX_TASKS_PER_TICK)
                .toList();
        boolean required = context.getSite().policy().requiresOriginLease();
        for (TaskRecord task : tasks) {
            context.write(
                    LedgerRecord.newBuilder().setPutTask(task.toBuilder().setDefaultOriginLeaseRequired(required)));
            context.endTransaction();
        }
        return tasks.size();
    }
}
