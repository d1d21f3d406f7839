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
import java.util.List;
import java.util.Map;

/**
 * The machines that have lately failed to prepare each task, which it therefore gets last. A failed preparation costs
 * the task nothing, so this is neither part of its failure history nor durable.
 */
final class FailedWinners {
    /** As for a failed execution. */
    private static final long PENALTY_DURATION = Timing.fromMillis(Uptime.STABLE_DURATION_MS);

    /** An acknowledged offload then ends within its 10 s once the fault is over. */
    private static final long MAX_ACKNOWLEDGED_DELAY = Timing.fromMillis(2000);

    private record Penalty(FailureHistory failures, long failureNanos, long retryDelayNanos) {}

    private static final Penalty NONE = new Penalty(FailureHistory.getDefaultInstance(), Timing.NEVER, 0);

    private final LeaderContext context;
    private final Map<String, Penalty> penaltiesByTaskId = new HashMap<>();

    FailedWinners(LeaderContext context) {
        this.context = context;
    }

    void add(String taskId, Placement winner) {
        Penalty previous = penaltiesByTaskId.getOrDefault(taskId, NONE);
        FailureHistory.Builder failures = previous.failures().toBuilder();
        FailureHistories.addPenalty(
                failures,
                FailureLocation.newBuilder()
                        .setSite(winner.getSite())
                        .setMachine(winner.getMachine())
                        .build());
        // The first failure is retried at once. Each further one doubles the delay, up to half of the penalty.
        long delayNanos = previous.equals(NONE)
                ? 0
                : Math.clamp(2 * previous.retryDelayNanos(), Timing.MOVE_RETRY_INTERVAL, PENALTY_DURATION / 2);
        Penalty penalty = new Penalty(failures.build(), context.getNowNanos(), delayNanos);
        penaltiesByTaskId.put(taskId, penalty);
        context.schedule(PENALTY_DURATION, () -> penaltiesByTaskId.remove(taskId, penalty));
    }

    /**
     * Returns whether the task's next move must wait, since each try makes a site load the model.
     *
     * @param acknowledged a client has been told that the task changes sites
     */
    boolean isBackingOff(String taskId, boolean acknowledged) {
        Penalty penalty = penaltiesByTaskId.getOrDefault(taskId, NONE);
        return context.getAge(penalty.failureNanos())
                < Math.min(penalty.retryDelayNanos(), acknowledged ? MAX_ACKNOWLEDGED_DELAY : Long.MAX_VALUE);
    }

    /** Returns whether any machine of the site has failed to prepare the task. */
    boolean containsSite(String taskId, String site) {
        return listLocations(taskId).stream()
                .anyMatch(location -> location.getSite().equals(site));
    }

    /** Returns the task as it is announced, with those machines among its failure locations. */
    TaskRecord applyPenalties(TaskRecord task) {
        List<FailureLocation> locations = listLocations(task.getSpec().getId());
        if (locations.isEmpty()) {
            return task;
        }
        TaskRecord.Builder penalized = task.toBuilder();
        locations.forEach(location -> FailureHistories.addPenalty(penalized.getFailuresBuilder(), location));
        return penalized.build();
    }

    private List<FailureLocation> listLocations(String taskId) {
        return penaltiesByTaskId.getOrDefault(taskId, NONE).failures().getLocationsList();
    }
}
