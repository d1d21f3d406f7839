package io.edgebid.core.host;

import io.edgebid.core.leader.LeaderContext;
import io.edgebid.core.lease.WorkerCommands;
import io.edgebid.core.model.FencingToken;
import io.edgebid.core.model.Timing;
import io.edgebid.core.proto.Assignment;
import io.edgebid.core.proto.Attempt;
import io.edgebid.core.proto.ExecutionStatus;
import io.edgebid.core.proto.PlacementPhase;
import io.edgebid.core.proto.PlacementStatus;
import io.edgebid.core.proto.SiteMessage;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Relays the completions that arrive after the lease of their worker or of this site is over.
 *
 * <p>Each is repeated until its origin acknowledges it. The worker reports it until then too, so it survives the crash of
 * either this leader or that worker. An origin that does not reply places no further task here, which bounds their number.
 *
 * <p>The status names an attempt without an id, which matches no placement and frees no capacity. An origin of any release
 * commits the completion and then releases that attempt. Its hold id is the execution id, which identifies the reply.
 */
final class LateCompletions {
    private record Completion(String origin, int node, PlacementStatus status) {
        long getExecutionId() {
            return status.getAttempt().getHoldId();
        }
    }

    private final LeaderContext context;
    private final WorkerCommands commands;
    private final Map<Long, Completion> completionsByExecutionId = new LinkedHashMap<>();

    LateCompletions(LeaderContext context, WorkerCommands commands) {
        this.context = context;
        this.commands = commands;
    }

    void addCompletion(int node, ExecutionStatus status) {
        Assignment assignment = status.getAssignment();
        Completion completion = new Completion(
                assignment.getOrigin(),
                node,
                PlacementStatus.newBuilder()
                        .setAttempt(Attempt.newBuilder()
                                .setTaskId(assignment.getSpec().getId())
                                .setHoldId(status.getExecutionId()))
                        .setEpoch(FencingToken.getEpoch(assignment.getFencingToken()))
                        .setPhase(PlacementPhase.PLACEMENT_PHASE_COMPLETED)
                        .build());
        if (completionsByExecutionId.putIfAbsent(status.getExecutionId(), completion) == null) {
            sendUntilAcknowledged(status.getExecutionId());
        }
    }

    /** Returns whether the task has a completion that awaits its acknowledgement, and if so sends it again. */
    boolean reportIfCompleted(String origin, String taskId) {
        boolean found = false;
        for (Completion completion : completionsByExecutionId.values()) {
            if (completion.origin().equals(origin)
                    && completion.status().getAttempt().getTaskId().equals(taskId)) {
                sendCompletion(completion);
                found = true;
            }
        }
        return found;
    }

    void handleRelease(String origin, Attempt attempt) {
        Completion completion = completionsByExecutionId.get(attempt.getHoldId());
        if (completion != null
                && completion.origin().equals(origin)
                && completion.status().getAttempt().equals(attempt)) {
            removeCompletion(completion);
        }
    }

    void removeOrigin(String origin) {
        for (Completion completion : List.copyOf(completionsByExecutionId.values())) {
            if (completion.origin().equals(origin)) {
                removeCompletion(completion);
            }
        }
    }

    private void sendUntilAcknowledged(long executionId) {
        Completion completion = completionsByExecutionId.get(executionId);
        if (completion == null) {
            return;
        }
        if (context.getDirectory().containsSite(completion.origin())) {
            sendCompletion(completion);
            context.schedule(Timing.SITE_LEASE_RENEWAL_INTERVAL, () -> sendUntilAcknowledged(executionId));
        } else {
            removeCompletion(completion);
        }
    }

    private void sendCompletion(Completion completion) {
        context.send(completion.origin(), SiteMessage.newBuilder().setStatus(completion.status()));
    }

    private void removeCompletion(Completion completion) {
        completionsByExecutionId.remove(completion.getExecutionId());
        commands.forgetExecution(completion.node(), completion.getExecutionId());
    }
}
