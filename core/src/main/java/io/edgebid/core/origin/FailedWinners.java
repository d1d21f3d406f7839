package io.edgebid.core.origin;

import io.edgebid.core.health.FailureHistories;
import io.edgebid.core.health.Uptime;
import io.edgebid.core.leader.LeaderContext;
import io.edgebid.core.model.Timing;
import io.edgebid.core.proto.FailureHistory;
import io.edgebid.core.proto.FailureLocation;
import io.edgebid.core.proto.MoveCause;
import io.edgebid.core.proto.Placement;
import io.edgebid.core.proto.TaskRecord;
import io.edgebid.core.proto.TaskSpec;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The machines that have lately failed to prepare each version of a task, which it therefore gets last. A failed preparation costs
 * the task nothing, so this is neither part of its failure history nor durable.
 */
final class FailedWinners {
    /** As for a failed execution. */
    private static final long PENALTY_DURATION = Timing.fromMillis(Uptime.STABLE_DURATION_MS);

    /** An acknowledged offload then ends within its 10 s once the fault is over. */
    private static final long MAX_ACKNOWLEDGED_DELAY = Timing.fromMillis(2000);

    /** One spec of one submission of a task. Its failures say nothing about another. */
    private record Version(long firstEpoch, TaskSpec spec) {}

    private record Backoff(long failureNanos, long delayNanos) {}

    /** Each cause has its own backoff, so that a move that keeps failing does not block one to another destination. */
    private record Penalty(FailureHistory failures, Map<MoveCause, Backoff> backoffsByCause) {}

    private static final Penalty NONE = new Penalty(FailureHistory.getDefaultInstance(), Map.of());

    private final LeaderContext context;
    private final Map<Version, Penalty> penaltiesByVersion = new HashMap<>();

    FailedWinners(LeaderContext context) {
        this.context = context;
    }

    void add(TaskRecord task, Placement winner) {
        Version version = new Version(task.getFirstEpoch(), Placements.getSpecAt(task, winner));
        Penalty previous = getPenalty(task, version.spec());
        FailureHistory.Builder failures = previous.failures().toBuilder();
        FailureHistories.addPenalty(
                failures,
                FailureLocation.newBuilder()
                        .setSite(winner.getSite())
                        .setMachine(winner.getMachine())
                        .build());
        Map<MoveCause, Backoff> backoffs = new HashMap<>(previous.backoffsByCause());
        Backoff last = backoffs.get(winner.getCause());
        // The first failure is retried at once. Each further one doubles the delay, up to half of the penalty.
        long delayNanos =
                last == null ? 0 : Math.clamp(2 * last.delayNanos(), Timing.MOVE_RETRY_INTERVAL, PENALTY_DURATION / 2);
        if (last == null && Placements.isForFailedUpdate(task, winner)) {
            // This preparation outlasted the previous penalty. Retries without a delay would block every other move.
            delayNanos = PENALTY_DURATION / 2;
        }
        if (winner.getCause() == MoveCause.MOVE_CAUSE_UPDATE) {
            // The source asks for no other move until its notice of this one is older than READINESS_TIMEOUT.
            delayNanos = Math.max(delayNanos, Timing.OUTAGE_TIMEOUT);
        }
        backoffs.put(winner.getCause(), new Backoff(context.getNowNanos(), delayNanos));
        Penalty penalty = new Penalty(failures.build(), backoffs);
        penaltiesByVersion.put(version, penalty);
        context.schedule(PENALTY_DURATION, () -> penaltiesByVersion.remove(version, penalty));
    }

    /** Returns whether the task's next move with this cause must wait, since each try makes a site load the model. */
    boolean isBackingOff(TaskRecord task, MoveCause cause) {
        TaskSpec spec = cause == MoveCause.MOVE_CAUSE_UPDATE ? Placements.getDeclaredSpec(task) : task.getSpec();
        Backoff backoff = getPenalty(task, spec).backoffsByCause().get(cause);
        // A client has been told that the task changes sites.
        boolean acknowledged = task.hasOwedMove() && !task.getOwedMove().hasSpec();
        return backoff != null
                && context.getAge(backoff.failureNanos())
                        < Math.min(backoff.delayNanos(), acknowledged ? MAX_ACKNOWLEDGED_DELAY : Long.MAX_VALUE);
    }

    /** Returns whether any machine of the winner's site has failed to prepare the winner's version of the task. */
    boolean containsSite(TaskRecord task, Placement winner) {
        return listLocations(task, Placements.getSpecAt(task, winner)).stream()
                .anyMatch(location -> location.getSite().equals(winner.getSite()));
    }

    /** Returns the task as it is announced, with those machines among its failure locations. */
    TaskRecord applyPenalties(TaskRecord task) {
        List<FailureLocation> locations = listLocations(task, task.getSpec());
        if (locations.isEmpty()) {
            return task;
        }
        TaskRecord.Builder penalized = task.toBuilder();
        locations.forEach(location -> FailureHistories.addPenalty(penalized.getFailuresBuilder(), location));
        return penalized.build();
    }

    private List<FailureLocation> listLocations(TaskRecord task, TaskSpec spec) {
        return getPenalty(task, spec).failures().getLocationsList();
    }

    private Penalty getPenalty(TaskRecord task, TaskSpec spec) {
        return penaltiesByVersion.getOrDefault(new Version(task.getFirstEpoch(), spec), NONE);
    }
}
