package io.edgebid.core.controller;

import static java.util.Objects.requireNonNull;

import io.edgebid.core.leader.LeaderContext;
import io.edgebid.core.ledger.TaskTable;
import io.edgebid.core.model.Timing;
import io.edgebid.core.origin.Origin;
import io.edgebid.core.origin.RequestTable;
import io.edgebid.core.proto.ClientReply;
import io.edgebid.core.proto.OpenRequest;
import io.edgebid.core.proto.TaskRecord;
import io.edgebid.core.proto.TaskState;
import java.util.HashMap;
import java.util.Map;

/** Executes each cancel on one task, although a later task may take that task's id while the cancel is open. */
final class Cancellations {
    private final LeaderContext context;
    private final Origin origin;
    private final RequestTable requests;
    private final SiteViews views;
    private final TaskTable tasks;
    /** The task that each open cancel has ended, whose host has not yet freed its capacity. */
    private final Map<String, TaskRecord> endedTasksByKey = new HashMap<>();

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
    void cancelTask(String taskId, OpenRequest request, long firstSentNanos) {
        if (!requests.isOpen(request)) {
            return;
        }
        String key = request.getIdempotencyKey();
        TaskRecord ended = endedTasksByKey.get(key);
        TaskRecord task = tasks.findById(taskId);
        boolean overdue = context.getAge(firstSentNanos) >= Timing.DECISION_DEADLINE;
        if (ended != null && (task == null || task.getFirstEpoch() != ended.getFirstEpoch())) {
            TaskRecord released = ended.toBuilder().clearPlacement().build();
            answerRequest(
                    request,
                    ClientReply.newBuilder().setTask(origin.describe(released)).build());
            return;
        }
        // A placement that is already decided starts first, since its answer says so unless there is a fault.
        if (ended == null && task != null && (overdue || !task.hasRequest())) {
            origin.end(task, TaskState.TASK_STATE_CANCELLED);
            if (task.hasPlacement() && !overdue) {
                endedTasksByKey.put(key, requireNonNull(tasks.findById(taskId)));
                requests.storeProvisionalReply(request, views.describeTask(taskId));
            }
        }
        if (task != null && task.hasPlacement() && !overdue) {
            context.schedule(Timing.TIMER_RESOLUTION, () -> cancelTask(taskId, request, firstSentNanos));
        } else {
            answerRequest(request, views.describeTask(taskId));
        }
    }

    private void answerRequest(OpenRequest request, ClientReply reply) {
        endedTasksByKey.remove(request.getIdempotencyKey());
        requests.answer(request, reply);
    }
}
