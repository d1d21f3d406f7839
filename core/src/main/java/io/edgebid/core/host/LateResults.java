package io.edgebid.core.host;

import io.edgebid.core.leader.LeaderContext;
import io.edgebid.core.model.Checkpoints;
import io.edgebid.core.model.FencingToken;
import io.edgebid.core.model.Timing;
import io.edgebid.core.proto.Assignment;
import io.edgebid.core.proto.Attempt;
import io.edgebid.core.proto.BlobReference;
import io.edgebid.core.proto.ExecutionStatus;
import io.edgebid.core.proto.LateResult;
import io.edgebid.core.proto.LedgerRecord;
import io.edgebid.core.proto.PlacementPhase;
import io.edgebid.core.proto.PlacementStatus;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Relays the completions and last states that arrive after the lease of their worker or of this site is over.
 *
 * <p>Each is a ledger row, and is repeated until its origin acknowledges it. An origin that does not reply places no
 * further task here, which bounds their number. A ledger of an earlier format has no such rows, so there the worker keeps
 * reporting the result until that acknowledgement.
 *
 * <p>The status names an attempt without an id, which matches no placement and frees no capacity. An origin of any release
 * commits what it can use and then releases that attempt. Its hold id is the execution id, which identifies the reply.
 */
final class LateResults {
    private final LeaderContext context;
    private final StatusReporter reporter;
    private final Map<Long, LateResult> resultsByExecutionId = new LinkedHashMap<>();

    LateResults(LeaderContext context, StatusReporter reporter) {
        this.context = context;
        this.reporter = reporter;
        for (LateResult result : context.getLedger().listLateResults()) {
            resultsByExecutionId.put(result.getExecutionId(), result);
            context.schedule(Timing.TICK_INTERVAL, () -> sendUntilAcknowledged(result.getExecutionId()));
        }
    }

    /** {@code status} has its assignment. {@code acknowledge} runs once its worker need not keep it. */
    void addResult(ExecutionStatus status, boolean completed, Runnable acknowledge) {
        Assignment assignment = status.getAssignment();
        long executionId = status.getExecutionId();
        LateResult result = LateResult.newBuilder()
                .setExecutionId(executionId)
                .setOrigin(assignment.getOrigin())
                .setTaskId(assignment.getSpec().getId())
                .setEpoch(FencingToken.getEpoch(assignment.getFencingToken()))
                .setFirstEpoch(assignment.getFirstEpoch())
                .setCompleted(completed)
                .setCheckpoint(status.getCheckpoint())
                .build();

        LateResult previous = resultsByExecutionId.get(executionId);
        if (previous != null && !Checkpoints.hasState(result.getCheckpoint())) {
            // A completion is reported both with and without its large state.
            result = result.toBuilder().setCheckpoint(previous.getCheckpoint()).build();
        }
        resultsByExecutionId.put(executionId, result);

        if (!result.equals(context.getLedger().findLateResult(executionId))) {
            context.write(LedgerRecord.newBuilder().setPutLateResult(result));
        }
        acknowledge.run();
        if (previous == null) {
            sendUntilAcknowledged(executionId);
        }
    }

    /** Returns whether the task has a result that awaits its acknowledgement, and if so sends it again. */
    boolean reportIfUnacknowledged(String origin, String taskId) {
        boolean found = false;
        for (LateResult result : resultsByExecutionId.values()) {
            if (result.getOrigin().equals(origin) && result.getTaskId().equals(taskId)) {
                sendResult(result);
                found = true;
            }
        }
        return found;
    }

    void reportResults(String origin) {
        resultsByExecutionId.values().stream()
                .filter(result -> result.getOrigin().equals(origin))
                .forEach(this::sendResult);
    }

    void handleRelease(String origin, Attempt attempt) {
        LateResult result = resultsByExecutionId.get(attempt.getHoldId());
        if (result != null
                && result.getOrigin().equals(origin)
                && toAttempt(result).equals(attempt)) {
            removeResult(result);
        }
    }

    /** Forgets a state that no longer exists. Its versions remain, from which the origin can tell the loss. */
    void dropBlob(BlobReference blob) {
        for (LateResult result : context.getLedger().listLateResults()) {
            if (result.getCheckpoint().getBlob().equals(blob)) {
                LateResult changed = result.toBuilder()
                        .setCheckpoint(result.getCheckpoint().toBuilder().clearBlob())
                        .build();
                resultsByExecutionId.put(result.getExecutionId(), changed);
                context.write(LedgerRecord.newBuilder().setPutLateResult(changed));
                context.endTransaction();
            }
        }
    }

    void removeOrigin(String origin) {
        for (LateResult result : List.copyOf(resultsByExecutionId.values())) {
            if (result.getOrigin().equals(origin)) {
                removeResult(result);
                context.endTransaction();
            }
        }
    }

    private void sendUntilAcknowledged(long executionId) {
        LateResult result = resultsByExecutionId.get(executionId);
        if (result == null) {
            return;
        }
        if (context.getDirectory().containsOrigin(result.getOrigin())) {
            sendResult(result);
            context.schedule(Timing.SITE_LEASE_RENEWAL_INTERVAL, () -> sendUntilAcknowledged(executionId));
        } else {
            removeResult(result);
        }
    }

    private void sendResult(LateResult result) {
        reporter.sendStatus(
                result.getOrigin(),
                PlacementStatus.newBuilder()
                        .setAttempt(toAttempt(result))
                        .setEpoch(result.getEpoch())
                        .setFirstEpoch(result.getFirstEpoch())
                        .setPhase(
                                result.getCompleted()
                                        ? PlacementPhase.PLACEMENT_PHASE_COMPLETED
                                        : PlacementPhase.PLACEMENT_PHASE_RETURNED)
                        .setCheckpoint(result.getCheckpoint())
                        .build());
    }

    private void removeResult(LateResult result) {
        resultsByExecutionId.remove(result.getExecutionId());
        if (context.getLedger().findLateResult(result.getExecutionId()) != null) {
            context.write(LedgerRecord.newBuilder().setRemoveLateResultExecutionId(result.getExecutionId()));
        }
    }

    private static Attempt toAttempt(LateResult result) {
        return Attempt.newBuilder()
                .setTaskId(result.getTaskId())
                .setHoldId(result.getExecutionId())
                .build();
    }
}
