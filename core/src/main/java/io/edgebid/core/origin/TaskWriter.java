package io.edgebid.core.origin;

import io.edgebid.core.leader.LeaderContext;
import io.edgebid.core.ledger.TaskTable;
import io.edgebid.core.model.Checkpoints;
import io.edgebid.core.model.Replies;
import io.edgebid.core.proto.Answer;
import io.edgebid.core.proto.ClientReply;
import io.edgebid.core.proto.LedgerRecord;
import io.edgebid.core.proto.MoveCause;
import io.edgebid.core.proto.OpenRequest;
import io.edgebid.core.proto.OwedMove;
import io.edgebid.core.proto.Placement;
import io.edgebid.core.proto.RefusalReason;
import io.edgebid.core.proto.TaskRecord;
import java.util.List;

/** The only writer of task records. Their events, forwarding uplink and answers commit together with them. */
final class TaskWriter {
    /** What a {@code placed} answer says about the start. */
    enum Start {
        STARTED,
        PREPARING,
        FAULT
    }

    private final LeaderContext context;
    private final RequestTable requests;
    private final EventRecorder events;
    private final ForwardingUplink forwarding;

    TaskWriter(LeaderContext context, RequestTable requests, EventRecorder events, ForwardingUplink forwarding) {
        this.context = context;
        this.requests = requests;
        this.events = events;
        this.forwarding = forwarding;
    }

    TaskRecord saveTask(TaskRecord.Builder builder) {
        if (!builder.getPreparation().getSourceRunning() && !builder.hasOwedMove()) {
            builder.clearCutoverDeadline();
        }
        if (!Placements.isOwedNewSpec(builder)) {
            builder.clearVersionCompleted();
        }
        if (builder.hasFallbackCheckpoint() && TaskTable.hasEnded(builder.build())) {
            builder.clearFallbackCheckpoint();
        }
        forwarding.update(builder);
        TaskRecord previous =
                context.getLedger().getTasks().findById(builder.getSpec().getId());
        if (builder.hasUndecidedMove()
                && (previous == null
                        || previous.getEpoch() != builder.getEpoch()
                        || builder.hasPreparation()
                        || TaskTable.hasEnded(builder.build()))) {
            builder.clearUndecidedMove();
        }
        if (previous != null
                && builder.getVersionCompleted()
                && previous.getCheckpointError().equals(Checkpoints.LATE_STATE_ERROR)) {
            // The last checkpoints of the rerun that is being stopped must not hide the loss of the completion's state.
            builder.setCheckpointError(Checkpoints.LATE_STATE_ERROR);
        }
        TaskRecord task = builder.build();
        if (previous != null && previous.getFirstEpoch() == task.getFirstEpoch()) {
            if (!previous.getSpec().equals(task.getSpec())) {
                // Lost entries may have placed an earlier version under any epoch up to the minimum.
                long epoch = Math.max(
                        previous.getEpoch(), context.getLedger().getTasks().getMinimumEpoch());
                task = builder.setSpecEpoch(epoch + 1).build();
            }
            events.recordUpdate(previous, task);
        }
        context.write(LedgerRecord.newBuilder().setPutTask(task));
        return task;
    }

    /** Answers the request of the task's placement, if that is open. */
    TaskRecord.Builder answerPlaced(TaskRecord.Builder task, Start start) {
        return task.hasRequest()
                ? answerPlaced(task, task.getRequest(), task.getPlacement(), start)
                        .clearRequest()
                : task;
    }

    /** From an answer before the start, the origin owes the move. Each answer replaces an earlier owed move. */
    TaskRecord.Builder answerPlaced(TaskRecord.Builder task, OpenRequest request, Placement winner, Start start) {
        Answer.Builder answer = Placements.describeWinner(task.getSpec().getId(), winner, start == Start.STARTED)
                .setPreparing(start == Start.PREPARING)
                .setRoundCount(request.getRoundCount());
        requests.answer(request, ClientReply.newBuilder().setAnswer(answer).build());
        if (start == Start.STARTED) {
            return task.clearOwedMove();
        }
        OwedMove.Builder owed = OwedMove.newBuilder()
                .setCause(winner.getCause())
                .setSourceSite(request.getSourceSite())
                .setPreparing(start == Start.PREPARING);
        if (winner.getCause() == MoveCause.MOVE_CAUSE_UPDATE) {
            owed.setSpec(Placements.getSpecAt(task, winner));
            // A request that only changes the target has not repaired the version.
            owed.setPreparationFailed(task.getOwedMove().getPreparationFailed()
                    && task.getOwedMove().getSpec().equals(owed.getSpec()));
            if (request.hasTarget()) {
                owed.setTarget(request.getTarget());
            }
        }
        return task.setOwedMove(owed);
    }

    /** Refuses a request whose move was decided but has not been acknowledged. */
    void refuseDecided(TaskRecord.Builder task, OpenRequest request, Placement winner, RefusalReason reason) {
        events.recordLateRefusal(task.getSpec(), request, winner.getCause(), reason);
        requests.answer(request, Replies.createRefusal(task.getSpec(), reason, request.getRoundCount(), List.of()));
    }

    /** Notes that the winner of an owed move is lost, so that a fault is now the cause of its delay. */
    static TaskRecord.Builder markFault(TaskRecord.Builder task) {
        if (task.hasOwedMove()) {
            task.getOwedMoveBuilder().clearPreparing();
        }
        return task;
    }
}
