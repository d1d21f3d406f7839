package io.edgebid.core.controller;

import io.edgebid.core.leader.LeaderContext;
import io.edgebid.core.ledger.TaskTable;
import io.edgebid.core.model.Timing;
import io.edgebid.core.origin.Origin;
import io.edgebid.core.origin.RequestTable;
import io.edgebid.core.origin.TaskVersions;
import io.edgebid.core.proto.ClientReply;
import io.edgebid.core.proto.ClientRequest;
import io.edgebid.core.proto.OpenCancel;
import io.edgebid.core.proto.OpenRequest;
import io.edgebid.core.proto.StoredOutcome;
import io.edgebid.core.proto.TaskRecord;
import io.edgebid.core.proto.TaskState;

/** Executes each cancel on one task, although a later task may take that task's id while the cancel is open. */
final class Cancellations {
    private final LeaderContext context;
    private final Origin origin;
    private final RequestTable requests;
    private final SiteViews views;
    private final TaskTable tasks;

    Cancellations(LeaderContext context, Origin origin, RequestTable requests, SiteViews views) {
        this.context = context;
        this.origin = origin;
        this.requests = requests;
        this.views = views;
        this.tasks = context.getLedger().getTasks();
    }

    /**
     * Answers once the host has freed the capacity, or at the deadline with the host still named. The cancellation is
     * durable either way. Every copy of the request polls, since each has its own deadline.
     */
    void cancelTask(ClientRequest call, OpenRequest request, long firstSentNanos) {
        String taskId = call.getCancelTaskId();
        if (!requests.isOpen(request)) {
            return;
        }
        StoredOutcome stored = context.getLedger().getOutcomes().findByKey(request.getIdempotencyKey());
        TaskRecord task = tasks.findById(taskId);
        if (stored != null
                && (task == null
                        || task.getFirstEpoch() != stored.getOpenCancel().getFirstEpoch())) {
            requests.answer(request, describeReleasedTask(stored));
            return;
        }
        boolean overdue = context.getAge(firstSentNanos) >= Timing.DECISION_DEADLINE;
        boolean waiting = task != null && task.hasPlacement() && !overdue;
        // A placement that is already decided starts first, since its answer says so unless there is a fault.
        if (stored == null && task != null && (overdue || !task.hasRequest())) {
            ClientReply mismatch = TaskVersions.findMismatch(context.getLedger(), call, task);
            if (mismatch != null) {
                requests.answer(request, mismatch);
                return;
            }
            origin.cancelTask(task);
            if (waiting) {
                OpenCancel cancel = OpenCancel.newBuilder()
                        .setFirstEpoch(task.getFirstEpoch())
                        .setFinalState(TaskTable.hasEnded(task) ? task.getState() : TaskState.TASK_STATE_CANCELLED)
                        .build();
                requests.storeOpenCancel(request, views.describeTask(taskId), cancel);
            }
        }
        if (waiting) {
            context.schedule(Timing.TIMER_RESOLUTION, () -> cancelTask(call, request, firstSentNanos));
        } else {
            requests.answer(request, views.describeTask(taskId));
        }
    }

    /** A later task has the id, or the record is removed, so only the stored reply still describes the cancelled one. */
    private static ClientReply describeReleasedTask(StoredOutcome stored) {
        ClientReply.Builder reply = RequestTable.parseReply(stored).toBuilder();
        reply.getTaskBuilder()
                .setState(stored.getOpenCancel().getFinalState())
                .clearSite()
                .clearMachine()
                .clearFencingToken()
                .clearUnreachableSinceUnixMillis();
        return reply.build();
    }
}
