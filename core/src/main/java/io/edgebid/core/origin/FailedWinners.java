package io.edgebid.core.origin;

import io.edgebid.core.health.FailureHistories;
import io.edgebid.core.health.Uptime;
import io.edgebid.core.leader.LeaderContext;
import io.edgebid.core.model.Timing;
import io.edgebid.core.proto.FailureHistory;
import io.edgebid.core.proto.FailureLocation;
import io.edgebid.core.proto.Placement;
import io.edgebid.core.proto.TaskRecord;
import java.util.HashMap;
import java.util.Map;

/**
 * The machines that have lately failed to prepare each task, which it therefore gets last. A failed preparation costs
 * the task nothing, so this is neither part of its failure history nor durable.
 */
final class FailedWinners {
    /** As for a failed execution. */
    private static final long PENALTY_DURATION = Timing.fromMillis(Uptime.STABLE_DURATION_MS);

    private final LeaderContext context;
    private final Map<String, FailureHistory> failuresByTaskId = new HashMap<>();

    FailedWinners(LeaderContext context) {
        this.context = context;
    }

    void add(String taskId, Placement winner) {
        FailureHistory.Builder failures = getFailures(taskId).toBuilder();
        FailureHistories.addPenalty(
                failures,
                FailureLocation.newBuilder()
                        .setSite(winner.getSite())
                        .setMachine(winner.getMachine())
                        .build());
        // The count makes each version differ, so only the timer of the latest removes the entry.
        FailureHistory updated =
                failures.setFailureCount(failures.getFailureCount() + 1).build();
        failuresByTaskId.put(taskId, updated);
        context.schedule(PENALTY_DURATION, () -> failuresByTaskId.remove(taskId, updated));
    }

    /** Returns whether any machine of the site has failed to prepare the task. */
    boolean containsSite(String taskId, String site) {
        return getFailures(taskId).getLocationsList().stream()
                .anyMatch(location -> location.getSite().equals(site));
    }

    /** Returns the task as it is announced, with those machines among its failure locations. */
    TaskRecord applyPenalties(TaskRecord task) {
        FailureHistory failures = failuresByTaskId.get(task.getSpec().getId());
        if (failures == null) {
            return task;
        }
        TaskRecord.Builder penalized = task.toBuilder();
        failures.getLocationsList()
                .forEach(location -> FailureHistories.addPenalty(penalized.getFailuresBuilder(), location));
        return penalized.build();
    }

    private FailureHistory getFailures(String taskId) {
        return failuresByTaskId.getOrDefault(taskId, FailureHistory.getDefaultInstance());
    }
}
