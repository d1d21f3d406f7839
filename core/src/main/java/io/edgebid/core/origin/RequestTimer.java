package io.edgebid.core.origin;

import io.edgebid.core.leader.LeaderContext;
import io.edgebid.core.model.Checkpoints;
import io.edgebid.core.model.Timing;
import io.edgebid.core.origin.TaskWriter.Start;
import io.edgebid.core.proto.OpenRequest;
import io.edgebid.core.proto.Placement;
import io.edgebid.core.proto.TaskRecord;

/** Answers a submission, offload or recall in time, whatever {@link MoveState} its move has reached. */
public final class RequestTimer {

    /** Divides the differences between the stage deadlines. */
    private static final long REVIEW_INTERVAL = Timing.fromMillis(50);

    /**
     * @param faultyStartNanos when to answer while a failover still fits
     * @param startNanos when to answer where processor time is short, so that a delay is no evidence of a fault
     */
    private record Deadline(
            String taskId, OpenRequest request, long firstSentNanos, long faultyStartNanos, long startNanos) {}

    private final LeaderContext context;
    private final RequestTable requests;
    private final MoveCoordinator moves;
    private final Origin origin;

    public RequestTimer(LeaderContext context, RequestTable requests, MoveCoordinator moves, Origin origin) {
        this.context = context;
        this.requests = requests;
        this.moves = moves;
        this.origin = origin;
    }

    /** Call it for each copy of an open request: after a failover, a younger copy may have opened it. */
    public void startTimer(String taskId, OpenRequest request, long firstSentNanos) {
        long faultyStartNanos = firstSentNanos + Timing.FAULTY_START_DEADLINE;
        // A failover during the handover is itself evidence of a fault.
        long startNanos = requests.isInherited(request) ? faultyStartNanos : firstSentNanos + Timing.START_DEADLINE;
        scheduleReview(
                new Deadline(
                        taskId,
                        request,
                        firstSentNanos,
                        // Lets the task of a request that arrives late, as after a failover, start too.
                        Math.clamp(context.getNowNanos() + Timing.REPLY_TIMEOUT, faultyStartNanos, startNanos),
                        startNanos),
                firstSentNanos + Timing.PREPARATION_DEADLINE);
    }

    private void scheduleReview(Deadline deadline, long dueNanos) {
        context.scheduleAt(dueNanos, () -> {
            if (requests.isOpen(deadline.request())) {
                reviewRequest(deadline);
                if (context.getNowNanos() < deadline.startNanos()) {
                    long skippedCount = context.getAge(dueNanos) / REVIEW_INTERVAL;
                    scheduleReview(deadline, dueNanos + (skippedCount + 1) * REVIEW_INTERVAL);
                }
            }
        });
    }

    private void reviewRequest(Deadline deadline) {
        if (context.getAge(deadline.firstSentNanos()) >= Timing.SUSPENSION_DEADLINE) {
            moves.decideOverdue(deadline.taskId(), deadline.request());
        }
        TaskRecord task = context.getLedger().getTasks().findById(deadline.taskId());
        if (task == null
                || !Placements.getOpenRequest(task)
                        .getIdempotencyKey()
                        .equals(deadline.request().getIdempotencyKey())) {
            return;
        }
        Placement winner = task.hasPreparation() ? task.getPreparation().getWinner() : task.getPlacement();
        boolean travelling =
                Checkpoints.hasBlob(task.getCheckpoint()) && (winner.getCommitted() || winner.getConfirmed());
        if (travelling || (task.hasPreparation() && winner.getCommitted())) {
            origin.answerUnstarted(task, Start.PREPARING);
        } else if (context.getNowNanos() >= deadline.faultyStartNanos()
                && !requests.getAdmission().isSaturated()) {
            origin.answerUnstarted(task, Start.FAULT);
        } else if (context.getNowNanos() >= deadline.startNanos()) {
            origin.answerUnstarted(task, winner.getCommitted() ? Start.PREPARING : Start.FAULT);
        }
    }
}
