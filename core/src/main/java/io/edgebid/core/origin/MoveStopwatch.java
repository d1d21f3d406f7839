package io.edgebid.core.origin;

import io.edgebid.core.leader.LeaderContext;
import io.edgebid.core.leader.MoveDurationListener.Measure;
import io.edgebid.core.ledger.TaskTable;
import io.edgebid.core.move.Search;
import io.edgebid.core.proto.MoveCause;
import io.edgebid.core.proto.TaskRecord;
import java.util.HashMap;
import java.util.Map;

/** Times moves from the changes to their tasks' records. A move that outlives this term is not measured. */
final class MoveStopwatch {
    /** {@code sourceSite} is empty for a submission. */
    private record Request(long startNanos, String sourceSite) {}

    private final LeaderContext context;
    /** The placed submissions and offloads whose task is not ready at the winner yet. */
    private final Map<String, Request> requestsByTaskId = new HashMap<>();

    private final Map<String, Long> stopNanosByTaskId = new HashMap<>();

    MoveStopwatch(LeaderContext context) {
        this.context = context;
    }

    /** A pending move that finds another winner keeps the start of its request. */
    void recordPlacement(TaskRecord task, Search search) {
        if (search.request() == null) {
            return;
        }
        String taskId = task.getSpec().getId();
        if (search.goal().cause() == MoveCause.MOVE_CAUSE_RECALL) {
            forgetRequest(taskId);
        } else {
            requestsByTaskId.put(
                    taskId, new Request(search.startNanos(), task.getPlacement().getSite()));
        }
    }

    private void forgetRequest(String taskId) {
        requestsByTaskId.remove(taskId);
    }

    void recordUpdate(TaskRecord previous, TaskRecord task) {
        String taskId = task.getSpec().getId();
        if (TaskTable.hasEnded(task)) {
            forgetRequest(taskId);
            stopNanosByTaskId.remove(taskId);
            return;
        }
        boolean ready = task.getPlacement().getReady();
        if (task.getEpoch() > previous.getEpoch()
                && task.hasSource()
                && previous.getPlacement().getReady()) {
            stopNanosByTaskId.put(taskId, context.getNowNanos());
        }
        Long stopNanos = ready ? stopNanosByTaskId.remove(taskId) : null;
        if (stopNanos != null) {
            reportDuration(Measure.SERVICE_GAP, task, stopNanos);
        }
        Request request = requestsByTaskId.get(taskId);
        if (request == null) {
            return;
        }
        boolean moved = !task.getPlacement().getSite().equals(request.sourceSite());
        if (moved
                && previous.hasSource()
                && !task.hasSource()
                && previous.getSource().getSite().equals(request.sourceSite())) {
            reportDuration(Measure.SOURCE_RELEASE, task, request.startNanos());
        }
        if (moved && ready) {
            reportDuration(Measure.TIME_TO_READY, task, request.startNanos());
        }
        if (ready && (moved || !(task.hasPreparation() || task.hasPendingMove()))) {
            forgetRequest(taskId);
        }
    }

    private void reportDuration(Measure measure, TaskRecord task, long startNanos) {
        context.getMoveDurationListener().onDuration(measure, task.getSpec().getKind(), context.getAge(startNanos));
    }
}
