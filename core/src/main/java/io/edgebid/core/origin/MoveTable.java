package io.edgebid.core.origin;

import io.edgebid.core.leader.LeaderContext;
import io.edgebid.core.ledger.TaskTable;
import io.edgebid.core.model.Replies;
import io.edgebid.core.negotiation.CapacityPolicy;
import io.edgebid.core.origin.MoveState.Done;
import io.edgebid.core.origin.MoveState.Starting;
import io.edgebid.core.origin.MoveState.Suspending;
import io.edgebid.core.proto.CandidateView;
import io.edgebid.core.proto.Placement;
import io.edgebid.core.proto.RefusalReason;
import io.edgebid.core.proto.TaskRecord;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The moves whose {@link MoveState} is undecided, at most one for each task. */
final class MoveTable {
    /** The largest shed fits. */
    private static final int MAX_MOVE_COUNT = 10_000;

    private final LeaderContext context;
    private final CapacityPolicy capacity;
    private final Origin origin;
    private final RequestTable requests;
    private final EventRecorder events;
    private final TaskTable tasks;
    private final Map<String, Move> movesByTaskId = new HashMap<>();

    MoveTable(
            LeaderContext context,
            CapacityPolicy capacity,
            Origin origin,
            RequestTable requests,
            EventRecorder events) {
        this.context = context;
        this.capacity = capacity;
        this.origin = origin;
        this.requests = requests;
        this.events = events;
        this.tasks = context.getLedger().getTasks();
    }

    @Nullable
    Move findMove(String taskId) {
        return movesByTaskId.get(taskId);
    }

    int getMoveCount() {
        return movesByTaskId.size();
    }

    /** Returns false if the table is full. */
    boolean tryAdd(Move move) {
        if (movesByTaskId.size() >= MAX_MOVE_COUNT) {
            return false;
        }
        movesByTaskId.put(move.spec.getId(), move);
        return true;
    }

    /** Ends a move whose task's record takes over with {@code state}. */
    void accept(Move move, MoveState state, Placement winner) {
        close(move, state);
        events.recordPlacement(describeDecision(move), winner, /* preparing= */ !(state instanceof Starting));
    }

    void refuse(Move move, RefusalReason reason, List<CandidateView> otherSites) {
        if (move.isClosed()) {
            return;
        }
        if (move.getState() instanceof Suspending(Placement winner, long _)) {
            origin.releaseHold(move.spec.getId(), winner);
            origin.getPreparations().clearUndecidedMove(getTask(move));
        }
        close(move, new Done());
        List<CandidateView> candidates = new ArrayList<>(otherSites);
        if (move.localDecline != null) {
            candidates.addFirst(capacity.describeDecline(move.spec, move.localDecline));
        }
        events.recordRefusal(describeDecision(move), reason, candidates);
        if (move.request != null) {
            requests.answer(move.request, Replies.createRefusal(move.spec, reason, move.getRoundCount(), candidates));
        }
        move.onRefused.accept(reason);
    }

    private MoveDecision describeDecision(Move move) {
        TaskRecord task = getTask(move);
        return new MoveDecision(
                move.isUpdate() ? task.toBuilder().setSpec(move.spec).build() : task,
                move.demand.cause(),
                move.request != null,
                move.startNanos,
                move.result);
    }

    private void close(Move move, MoveState decided) {
        move.setState(decided);
        movesByTaskId.remove(move.spec.getId(), move);
    }

    /** Returns the task's record, or for a submission, the record that it starts from. */
    TaskRecord getTask(Move move) {
        TaskRecord task = tasks.findById(move.spec.getId());
        if (task != null && (move.request == null || !move.request.getSubmission())) {
            return task;
        }
        // An ended task may have had this id.
        long epoch = Math.max(tasks.getEpochFloor(), task == null ? 0 : task.getEpoch());
        TaskRecord.Builder created =
                TaskRecord.newBuilder().setSpec(move.spec).setEpoch(epoch).setFirstEpoch(epoch + 1);
        created.setDefaultOriginLeaseRequired(context.getSite().policy().requiresOriginLease());
        return created.build();
    }
}
