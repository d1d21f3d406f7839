package io.edgebid.core.origin;

import io.edgebid.core.leader.EventWriter;
import io.edgebid.core.leader.LeaderContext;
import io.edgebid.core.ledger.TaskCounts;
import io.edgebid.core.ledger.TaskTable;
import io.edgebid.core.model.Timing;
import io.edgebid.core.move.Allocation;
import io.edgebid.core.move.Search;
import io.edgebid.core.negotiation.NegotiationResult;
import io.edgebid.core.proto.CandidateView;
import io.edgebid.core.proto.EventDetails;
import io.edgebid.core.proto.EventKind;
import io.edgebid.core.proto.FailureHistory;
import io.edgebid.core.proto.MoveCause;
import io.edgebid.core.proto.MoveTrace;
import io.edgebid.core.proto.Placement;
import io.edgebid.core.proto.RefusalReason;
import io.edgebid.core.proto.TaskRecord;
import io.edgebid.core.proto.TaskState;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Derives the events of an origin's tasks from its decisions and from the changes to their records. */
public final class EventRecorder {
    private final LeaderContext context;
    private final EventWriter writer;
    private final MoveStopwatch stopwatch;
    /** When the move began, for each task that is placed and has not started. */
    private final Map<String, Long> moveStartNanosByTaskId = new HashMap<>();
    /** The background moves of each task that were refused since it last changed. */
    private final Map<String, Set<MoveCause>> refusedCausesByTaskId = new HashMap<>();

    public EventRecorder(LeaderContext context, EventWriter writer) {
        this.context = context;
        this.writer = writer;
        this.stopwatch = new MoveStopwatch(context);
    }

    /** {@code preparing} means that the task has not stopped at its source yet. */
    void recordPlacement(
            TaskRecord task, Search search, @Nullable NegotiationResult result, Allocation winner, boolean preparing) {
        recordChange(
                EventKind.EVENT_KIND_PLACED,
                task,
                describeLocation(winner)
                        .setPreparing(preparing)
                        .setMove(describeMove(task, search, result).setRttMs(winner.rttMs())));
        moveStartNanosByTaskId.put(task.getSpec().getId(), search.startNanos());
        stopwatch.recordPlacement(task, search);
    }

    /** Records that the task has stopped at its source, after a placement that was preparing. */
    void recordHandover(String taskId, Allocation winner) {
        writer.appendEvent(EventKind.EVENT_KIND_HANDED_OVER, taskId, describeLocation(winner));
    }

    void recordAbort(String taskId, Allocation winner, String detail) {
        writer.appendEvent(
                EventKind.EVENT_KIND_PREPARATION_ABORTED,
                taskId,
                describeLocation(winner).setDetail(detail));
    }

    /** A move that no client is waiting for is retried until it succeeds, so only its first refusal is recorded. */
    void recordRefusal(
            TaskRecord task,
            Search search,
            @Nullable NegotiationResult result,
            RefusalReason reason,
            List<CandidateView> candidates) {
        String taskId = task.getSpec().getId();
        if (search.request() != null
                || (!TaskTable.hasEnded(task)
                        && refusedCausesByTaskId
                                .computeIfAbsent(taskId, _ -> EnumSet.noneOf(MoveCause.class))
                                .add(search.goal().cause()))) {
            MoveTrace.Builder trace =
                    describeMove(task, search, result).setReason(reason).addAllCandidates(candidates);
            writer.appendEvent(
                    EventKind.EVENT_KIND_REFUSED,
                    taskId,
                    EventDetails.newBuilder()
                            .setWaitMicros(trace.getDecisionMicros())
                            .setMove(trace));
        }
    }

    void recordResumption(TaskRecord task, Allocation source) {
        recordChange(EventKind.EVENT_KIND_RESUMED, task, describeLocation(source));
    }

    long getUnixMillis() {
        return writer.getUnixMillis();
    }

    /** Records each difference between two versions of a task's record that its status shows. */
    void recordUpdate(TaskRecord previous, TaskRecord task) {
        stopwatch.recordUpdate(previous, task);
        recordHistoryUpdate(previous, task);
        if (task.hasPlacement() && task.getEpoch() == previous.getEpoch()) {
            recordExecutionUpdate(previous.getPlacement(), task);
            if (!TaskTable.hasEnded(task)) {
                recordLossOfReadiness(previous.getPlacement(), task);
            }
        }
        if (isCuttingOver(task) && !isCuttingOver(previous)) {
            writer.appendEvent(
                    EventKind.EVENT_KIND_CUTOVER,
                    task.getSpec().getId(),
                    describeLocation(task.getPreparation().getWinner())
                            .setForced(task.getPreparation().getForced()));
        }
        TaskState state = getEventState(task);
        EventKind kind = switch (state) {
            case TASK_STATE_PENDING -> EventKind.EVENT_KIND_PENDING;
            case TASK_STATE_COMPLETED -> EventKind.EVENT_KIND_COMPLETED;
            case TASK_STATE_CANCELLING -> EventKind.EVENT_KIND_CANCELLING;
            case TASK_STATE_CANCELLED -> EventKind.EVENT_KIND_CANCELLED;
            case TASK_STATE_RUNNING, UNRECOGNIZED -> null;
        };
        if (kind != null && state != getEventState(previous)) {
            recordChange(kind, task, EventDetails.newBuilder());
        }
    }

    /** A task that has a site is pending only between two events of its placement or execution. */
    private static TaskState getEventState(TaskRecord task) {
        return TaskTable.hasEnded(task) ? TaskCounts.getVisibleState(task) : task.getState();
    }

    private void recordHistoryUpdate(TaskRecord previous, TaskRecord task) {
        FailureHistory failures = task.getFailures();
        if (failures.getFencingToken() > previous.getFailures().getFencingToken()) {
            appendEvent(
                    EventKind.EVENT_KIND_FAILED,
                    task,
                    EventDetails.newBuilder()
                            .setSite(failures.getSite())
                            .setMachine(failures.getMachine())
                            .setFencingToken(failures.getFencingToken())
                            .setFailureCount(failures.getFailureCount())
                            .setDetail(failures.getLastFailure()));
        }
        if (!task.getCheckpointError().isEmpty()
                && previous.getCheckpointError().isEmpty()) {
            appendEvent(
                    EventKind.EVENT_KIND_CHECKPOINT_DROPPED,
                    task,
                    describeExecution(task.getPlacement()).setDetail(task.getCheckpointError()));
        }
    }

    private void recordExecutionUpdate(Placement previous, TaskRecord task) {
        Placement placement = task.getPlacement();
        boolean ended = TaskTable.hasEnded(task);
        if (!ended && previous.getUnreachableSinceUnixMillis() != 0 && placement.getUnreachableSinceUnixMillis() == 0) {
            appendEvent(EventKind.EVENT_KIND_HOST_REACHABLE, task, describeLocation(placement));
        }
        boolean started = placement.getFencingToken() > previous.getFencingToken();
        if (started) {
            // A start that only the report of the completion reveals would have an earlier execution's endpoint.
            EventDetails.Builder details =
                    describeExecution(placement).setEndpoint(ended ? "" : placement.getEndpoint());
            Long startNanos = moveStartNanosByTaskId.get(task.getSpec().getId());
            if (startNanos != null) {
                details.setWaitMicros(Timing.toMicros(context.getAge(startNanos)));
            }
            recordChange(EventKind.EVENT_KIND_STARTED, task, details);
        }
        if (!ended
                && placement.getReady()
                && (started || !previous.getReady() || !placement.getEndpoint().equals(previous.getEndpoint()))) {
            appendEvent(
                    EventKind.EVENT_KIND_READY,
                    task,
                    describeExecution(placement).setEndpoint(placement.getEndpoint()));
        }
    }

    private void recordLossOfReadiness(Placement previous, TaskRecord task) {
        Placement placement = task.getPlacement();
        boolean sameExecution = previous.getConfirmed() && placement.getFencingToken() == previous.getFencingToken();
        // The failure's own event has said so already.
        boolean failed = task.getFailures().getFencingToken() >= placement.getFencingToken();
        if (previous.getUnreachableSinceUnixMillis() == 0 && placement.getUnreachableSinceUnixMillis() != 0) {
            appendEvent(EventKind.EVENT_KIND_HOST_UNREACHABLE, task, describeLocation(placement));
        } else if (sameExecution
                && !failed
                && ((previous.getReady() && !placement.getReady())
                        || (!previous.getAwaitingExecution() && placement.getAwaitingExecution()))) {
            appendEvent(
                    EventKind.EVENT_KIND_NOT_READY,
                    task,
                    describeExecution(placement).setDetail(placement.getNotReadyReason()));
        }
    }

    private void appendEvent(EventKind kind, TaskRecord task, EventDetails.Builder details) {
        writer.appendEvent(kind, task.getSpec().getId(), details);
    }

    /** Records an event after which the task's earlier move and refusals no longer matter. */
    private void recordChange(EventKind kind, TaskRecord task, EventDetails.Builder details) {
        String taskId = task.getSpec().getId();
        moveStartNanosByTaskId.remove(taskId);
        refusedCausesByTaskId.remove(taskId);
        writer.appendEvent(kind, taskId, details);
    }

    private MoveTrace.Builder describeMove(TaskRecord task, Search search, @Nullable NegotiationResult result) {
        MoveTrace.Builder trace = MoveTrace.newBuilder()
                .setCause(search.goal().cause())
                .setFromSite(task.getPlacement().getSite())
                .setPriority(search.spec().getPriority())
                .setLatencyLimitMs(search.spec().getLatencyLimitMs())
                .setDecisionMicros(Timing.toMicros(context.getAge(search.startNanos())));
        trace.setAutomatic(search.request() == null);
        return result == null
                ? trace
                : trace.setRoundCount(result.roundCount())
                        .addAllOffers(result.trace().listOffers(search.startNanos()));
    }

    private static EventDetails.Builder describeExecution(Placement placement) {
        return describeLocation(placement).setFencingToken(placement.getFencingToken());
    }

    private static boolean isCuttingOver(TaskRecord task) {
        return task.hasPreparation() && !task.getPreparation().getSourceRunning();
    }

    private static EventDetails.Builder describeLocation(Allocation allocation) {
        return EventDetails.newBuilder().setSite(allocation.getSite()).setMachine(allocation.machine());
    }

    private static EventDetails.Builder describeLocation(Placement placement) {
        return EventDetails.newBuilder().setSite(placement.getSite()).setMachine(placement.getMachine());
    }
}
