package io.edgebid.core.controller;

import io.edgebid.core.leader.LeaderContext;
import io.edgebid.core.ledger.TaskTable;
import io.edgebid.core.model.Timing;
import io.edgebid.core.proto.LedgerRecord;

/** Removes stored answers and ended tasks once they are older than {@link Timing#RETENTION}. */
final class Retention {
    private Retention() {}

    static void removeExpiredRows(LeaderContext context) {
        long cutoffNanos = context.getNowNanos() - Timing.RETENTION;
        int outcomeCount = context.getLedger().getOutcomes().countStoredBefore(cutoffNanos);
        if (outcomeCount > 0) {
            context.write(LedgerRecord.newBuilder().setRemoveOldestOutcomeCount(outcomeCount));
        }
        TaskTable tasks = context.getLedger().getTasks();
        for (String taskId = tasks.findReleasedBefore(cutoffNanos);
                taskId != null;
                taskId = tasks.findReleasedBefore(cutoffNanos)) {
            context.write(LedgerRecord.newBuilder().setRemoveTaskId(taskId));
            context.endTransaction();
        }
    }
}
