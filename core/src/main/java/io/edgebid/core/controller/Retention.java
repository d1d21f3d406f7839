package io.edgebid.core.controller;

import io.edgebid.core.leader.LeaderContext;
import io.edgebid.core.ledger.Ledger;
import io.edgebid.core.ledger.TaskTable;
import io.edgebid.core.model.RequestClasses;
import io.edgebid.core.model.Timing;
import io.edgebid.core.proto.LedgerRecord;
import io.edgebid.core.proto.OutcomeRemoval;
import io.edgebid.core.proto.RequestClass;
import io.edgebid.core.proto.TaskRecord;

/** Removes stored answers and ended tasks once they are older than {@link Timing#RETENTION}, or displaced. */
final class Retention {

    /** Each takes a record, and after an outage all of them can be due at once. */
    private static final int MAX_TASK_REMOVAL_COUNT = 2000;

    private Retention() {}

    /**
     * Returns whether an ended task is retained only because a restart of the whole site has reset the age of its row. Only the
     * wall clock spans that restart. It may be wrong, so it removes no row and no stored answer.
     */
    static boolean hasExpiredAcrossRestart(Ledger ledger, TaskRecord task, long nowUnixMillis) {
        String taskId = task.getSpec().getId();
        // Such a restart raises the minimum epoch above those of all earlier tasks.
        if (ledger.getTasks().containsLive(taskId)
                || task.getEpoch() > ledger.getTasks().getMinimumEpoch()) {
            return false;
        }
        long endUnixMillis = ledger.getEvents().findLastUnixMillis(taskId);
        return endUnixMillis != 0 && nowUnixMillis - endUnixMillis > Timing.toMillis(Timing.RETENTION);
    }

    static void removeExpiredRows(LeaderContext context) {
        long cutoffNanos = context.getNowNanos() - Timing.RETENTION;
        for (RequestClass requestClass : RequestClasses.ALL) {
            int outcomeCount = context.getLedger().getOutcomes().countRemovable(requestClass, cutoffNanos);
            if (outcomeCount > 0) {
                context.write(LedgerRecord.newBuilder()
                        .setRemoveOldestOutcomes(OutcomeRemoval.newBuilder()
                                .setRequestClass(requestClass)
                                .setCount(outcomeCount)));
            }
        }
        TaskTable tasks = context.getLedger().getTasks();
        int taskCount = Math.min(tasks.countRemovable(cutoffNanos), MAX_TASK_REMOVAL_COUNT);
        for (int index = 0; index < taskCount; index++) {
            String taskId = tasks.getOldestReleasedId();
            context.write(
                    tasks.containsLive(taskId)
                            ? LedgerRecord.newBuilder().setRemoveOldestReleasedTask(true)
                            : LedgerRecord.newBuilder().setRemoveTaskId(taskId));
            context.endTransaction();
        }
    }
}
