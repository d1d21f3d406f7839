package io.edgebid.core.failover;

import io.edgebid.core.leader.LeaderContext;
import io.edgebid.core.model.RequestClasses;
import io.edgebid.core.proto.Answer;
import io.edgebid.core.proto.ClientReply;
import io.edgebid.core.proto.ConfirmedRequest;
import io.edgebid.core.proto.LedgerRecord;
import io.edgebid.core.proto.MoveCause;
import io.edgebid.core.proto.OpenRequest;
import io.edgebid.core.proto.Outcome;
import io.edgebid.core.proto.PendingMoveRecord;
import io.edgebid.core.proto.Placement;
import io.edgebid.core.proto.Preparation;
import io.edgebid.core.proto.StoredOutcome;
import io.edgebid.core.proto.TaskRecord;
import org.jspecify.annotations.Nullable;

/** A request in a task's row that has a winner and no answer yet. An acting origin that inherits the row answers it at once. */
record OpenMove(TaskRecord row, OpenRequest request, Placement winner) {
    static @Nullable OpenMove findInRow(TaskRecord row) {
        Preparation move = row.hasPreparation() ? row.getPreparation() : row.getUndecidedMove();
        if (move.hasRequest()) {
            return new OpenMove(row, move.getRequest(), move.getWinner());
        }
        return row.hasRequest() ? new OpenMove(row, row.getRequest(), row.getPlacement()) : null;
    }

    /** Returns whether it is an offload or recall whose answer will say that the task is being prepared. */
    boolean isPreparing() {
        return RequestClasses.isMove(request) && row.getPreparation().getSourceRunning();
    }

    /** Returns whether it is an offload or recall whose answer waits for the start. */
    boolean isStarting() {
        return RequestClasses.isMove(request) && !isPreparing();
    }

    /** Placed and not started. It depends only on the row, so every acting origin that has the row gives the same. */
    Answer deriveAnswer() {
        Answer.Builder answer = Answer.newBuilder()
                .setTaskId(row.getSpec().getId())
                .setOutcome(Outcome.OUTCOME_PLACED)
                .setSite(winner.getSite())
                .setMachine(winner.getMachine())
                .setRttMs(winner.getRttMs())
                .setRoundCount(request.getRoundCount());
        answer.getVersionBuilder().setUid(row.getFirstEpoch()).setNumber(row.getVersion() + (isUpdate() ? 1 : 0));
        if (isPreparing()) {
            answer.setPreparing(true).setCutoverNanos(row.getCutoverDeadline().getTimeoutNanos());
        }
        return answer.build();
    }

    /** Stores that answer, and its pending move in {@code task}. */
    void answerRequest(LeaderContext table, TaskRecord.Builder task) {
        Answer answer = deriveAnswer();
        PendingMoveRecord.Builder pending =
                PendingMoveRecord.newBuilder().setCause(winner.getCause()).setSourceSite(request.getSourceSite());
        if (isUpdate()) {
            pending.setSpec(winner.hasSpec() ? winner.getSpec() : row.getSpec());
        }
        if (request.hasTarget()) {
            pending.setTarget(request.getTarget());
        }
        task.setVersion(answer.getVersion().getNumber()).setPendingMove(pending);
        table.write(LedgerRecord.newBuilder().setPutTask(task));
        storeAnswer(table, answer);
    }

    /** Stores the answer of a move whose winner has listed the task as started. */
    void storeStart(LeaderContext table, ConfirmedRequest started) {
        storeAnswer(
                table,
                deriveAnswer().toBuilder()
                        .clearPreparing()
                        .clearCutoverNanos()
                        .setStarted(true)
                        .setFencingToken(started.getFencingToken())
                        .setEndpoint(started.getEndpoint())
                        .build());
    }

    private void storeAnswer(LeaderContext table, Answer answer) {
        table.write(LedgerRecord.newBuilder()
                .setPutOutcome(StoredOutcome.newBuilder()
                        .setIdempotencyKey(request.getIdempotencyKey())
                        .setFingerprint(request.getFingerprint())
                        .setRequestClass(request.getRequestClass())
                        .setReply(ClientReply.newBuilder()
                                .setAnswer(answer)
                                .build()
                                .toByteString())));
    }

    private boolean isUpdate() {
        return winner.getCause() == MoveCause.MOVE_CAUSE_UPDATE;
    }
}
