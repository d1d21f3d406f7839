package io.edgebid.core.origin;

import io.edgebid.core.leader.EventWriter;
import io.edgebid.core.leader.LeaderContext;
import io.edgebid.core.ledger.TaskTable;
import io.edgebid.core.model.Timing;
import io.edgebid.core.negotiation.NegotiationResult;
import io.edgebid.core.proto.CandidateView;
import io.edgebid.core.proto.EventDetails;
import io.edgebid.core.proto.EventKind;
import io.edgebid.core.proto.MoveCause;
import io.edgebid.core.proto.MoveTrace;
import io.edgebid.core.proto.Placement;
import io.edgebid.core.proto.RefusalReason;
import io.edgebid.core.proto.TaskRecord;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Derives the events of an origin's tasks from its decisions and from the changes to their records. */
public final class EventRecorder {
    private static final Set<MoveCause> REQUESTED_CAUSES =
            EnumSet.of(MoveCause.MOVE_CAUSE_SUBMISSION, MoveCause.MOVE_CAUSE_OFFLOAD, MoveCause.MOVE_CAUSE_RECALL);

    private final LeaderContext context;
    private final EventWriter writer;
    /** When the move began, for each task that is placed and has not started. */
    private final Map<String, Long> moveStartNanosByTaskId = new HashMap<>();
    /** The background moves of each task that were refused since it last changed. */
    private final Map<String, Set<MoveCause>> refusedCausesByTaskId = new HashMap<>();

    public EventRecorder(LeaderContext context, EventWriter writer) {
        this.context = context;
        this.writer = writer;
    }

    void recordPlacement(MoveDecision move, Placement winner) {
        recordChange(
                EventKind.EVENT_KIND_PLACED,
                move.task(),
                describeLocation(winner).setMove(describeMove(move).setRttMs(winner.getRttMs())));
        moveStartNanosByTaskId.put(move.task().getSpec().getId(), move.startNanos());
    }

    /** A background move is retried until it succeeds, so only its first refusal is recorded. */
    void recordRefusal(MoveDecision move, RefusalReason reason, List<CandidateView> candidates) {
        String taskId = move.task().getSpec().getId();
        if (REQUESTED_CAUSES.contains(move.cause())
                || (!TaskTable.hasEnded(move.task())
                        && refusedCausesByTaskId
                                .computeIfAbsent(taskId, _ -> EnumSet.noneOf(MoveCause.class))
                                .add(move.cause()))) {
            MoveTrace.Builder trace = describeMove(move).setReason(reason).addAllCandidates(candidates);
            writer.appendEvent(
                    EventKind.EVENT_KIND_REFUSED,
                    taskId,
                    EventDetails.newBuilder()
                            .setWaitMicros(trace.getDecisionMicros())
                            .setMove(trace));
        }
    }

    /** Records the refusal of a request whose hold expired after the placement was decided. */
    void recordExpiredPlacement(TaskRecord task) {
        long startNanos = moveStartNanosByTaskId.getOrDefault(task.getSpec().getId(), context.getStartNanos());
        recordRefusal(
                new MoveDecision(
                        task.toBuilder().setPlacement(task.getSource()).build(),
                        task.getPlacement().getCause(),
                        startNanos,
                        null),
                RefusalReason.REFUSAL_REASON_DEADLINE_EXCEEDED,
                List.of());
        moveStartNanosByTaskId.remove(task.getSpec().getId());
    }

    void recordResumption(TaskRecord task, Placement placement) {
        recordChange(EventKind.EVENT_KIND_RESUMED, task, describeLocation(placement));
    }

    /** Records what a new version of a task's record shows by itself: a start, the loss of its site, or its end. */
    void recordUpdate(TaskRecord previous, TaskRecord task) {
        if (task.hasPlacement() && task.getEpoch() == previous.getEpoch()) {
            recordExecutionUpdate(previous.getPlacement(), task);
        }
        EventKind kind = switch (task.getState()) {
            case TASK_STATE_PENDING -> EventKind.EVENT_KIND_PENDING;
            case TASK_STATE_COMPLETED -> EventKind.EVENT_KIND_COMPLETED;
            case TASK_STATE_CANCELLED -> EventKind.EVENT_KIND_CANCELLED;
            case TASK_STATE_RUNNING, TASK_STATE_CANCELLING, UNRECOGNIZED -> null;
        };
        if (kind != null && task.getState() != previous.getState()) {
            recordChange(kind, task, EventDetails.newBuilder());
        }
    }

    private void recordExecutionUpdate(Placement previous, TaskRecord task) {
        Placement placement = task.getPlacement();
        boolean started = placement.getFencingToken() > previous.getFencingToken();
        if (!started && placement.getEndpoint().equals(previous.getEndpoint())) {
            return;
        }
        EventDetails.Builder details = describeLocation(placement).setFencingToken(placement.getFencingToken());
        // A start that only the report of the completion reveals would have an earlier execution's endpoint.
        if (!TaskTable.hasEnded(task)) {
            details.setEndpoint(placement.getEndpoint());
        }
        Long startNanos = moveStartNanosByTaskId.get(task.getSpec().getId());
        if (startNanos != null) {
            details.setWaitMicros(Timing.toMicros(context.getAge(startNanos)));
        }
        recordChange(started ? EventKind.EVENT_KIND_STARTED : EventKind.EVENT_KIND_READY, task, details);
    }

    private void recordChange(EventKind kind, TaskRecord task, EventDetails.Builder details) {
        String taskId = task.getSpec().getId();
        moveStartNanosByTaskId.remove(taskId);
        refusedCausesByTaskId.remove(taskId);
        writer.appendEvent(kind, taskId, details);
    }

    private MoveTrace.Builder describeMove(MoveDecision move) {
        MoveTrace.Builder trace = MoveTrace.newBuilder()
                .setCause(move.cause())
                .setFromSite(move.task().getPlacement().getSite())
                .setPriority(move.task().getSpec().getPriority())
                .setLatencyLimitMs(move.task().getSpec().getLatencyLimitMs())
                .setDecisionMicros(Timing.toMicros(context.getAge(move.startNanos())));
        NegotiationResult result = move.result();
        return result == null
                ? trace
                : trace.setRoundCount(result.roundCount())
                        .addAllOffers(result.trace().listOffers(move.startNanos()));
    }

    private static EventDetails.Builder describeLocation(Placement placement) {
        return EventDetails.newBuilder().setSite(placement.getSite()).setMachine(placement.getMachine());
    }
}
