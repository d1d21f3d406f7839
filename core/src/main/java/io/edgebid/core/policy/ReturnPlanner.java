package io.edgebid.core.policy;

import io.edgebid.core.health.FailureHistories;
import io.edgebid.core.leader.LeaderContext;
import io.edgebid.core.ledger.Admission;
import io.edgebid.core.model.Resources;
import io.edgebid.core.model.SitePolicy;
import io.edgebid.core.model.Timing;
import io.edgebid.core.negotiation.CapacityPolicy;
import io.edgebid.core.negotiation.Demand;
import io.edgebid.core.negotiation.SheddingState;
import io.edgebid.core.origin.MoveCoordinator;
import io.edgebid.core.proto.MoveCause;
import io.edgebid.core.proto.TaskRecord;
import java.util.Comparator;
import java.util.List;

/** Returns this origin's remote tasks to it, at a limited rate, while it stays under its low watermark. */
public final class ReturnPlanner {

    private final LeaderContext context;
    private final CapacityPolicy capacity;
    private final SheddingState shedding;
    private final MoveCoordinator moves;
    private final MovePlanner planner;
    private long dueNanos = Timing.NEVER;

    /** How many tasks may return now. The fraction carries over, so a rate may be under one a second. */
    private double allowance;

    public ReturnPlanner(
            LeaderContext context,
            CapacityPolicy capacity,
            SheddingState shedding,
            MoveCoordinator moves,
            MovePlanner planner) {
        this.context = context;
        this.capacity = capacity;
        this.shedding = shedding;
        this.moves = moves;
        this.planner = planner;
    }

    /** Starts the returns that are due, the most urgent task first, and runs {@code afterEach} after each. */
    public void tick(Runnable afterEach) {
        SitePolicy policy = context.getSite().policy();
        Double lowWatermark = policy.findLowWatermark();
        if (lowWatermark == null || context.getNowNanos() < dueNanos || shedding.isShedding()) {
            return;
        }
        dueNanos = context.getNowNanos() + Timing.PLANNING_INTERVAL;
        allowance = allowance % 1 + policy.resolveReturnsPerSecond() * Timing.toSeconds(Timing.PLANNING_INTERVAL);
        if (allowance >= 1) {
            startReturns(capacity.getRoomUnder(lowWatermark), afterEach);
        }
    }

    private void startReturns(Resources room, Runnable afterEach) {
        List<TaskRecord> candidates = context.getLedger()
                .getTasks()
                .streamPlacedOutside(context.getSiteId())
                .filter(task -> canReturn(task, room))
                .sorted(Comparator.comparing(TaskRecord::getSpec, Demand.URGENCY_ORDER))
                .toList();
        Resources remainingRoom = room;
        for (TaskRecord task : candidates) {
            if (allowance >= 1 && canReturn(task, remainingRoom) && isAdmissible(task)) {
                moves.relocate(task, MoveCause.MOVE_CAUSE_RETURN, _ -> {});
                afterEach.run();
                remainingRoom = remainingRoom.minus(Resources.computeNetOfForwarding(task.getSpec()));
                allowance--;
            }
        }
    }

    private boolean canReturn(TaskRecord task, Resources room) {
        // After failures on two machines of the origin, its others may be broken alike.
        return !task.getFailures().getWidespread()
                && !FailureHistories.suspectsSite(task.getFailures(), context.getSiteId())
                && Resources.computeNetOfForwarding(task.getSpec()).fitsIn(room)
                && planner.findRefusalReason(task, MoveCause.MOVE_CAUSE_RETURN) == null;
    }

    private boolean isAdmissible(TaskRecord task) {
        return capacity.admit(
                        context.getSiteId(),
                        Demand.ofTask(task, MoveCause.MOVE_CAUSE_RETURN, context.getSiteId(), context.getNowNanos())
                                .createAnnouncement())
                instanceof Admission.Admitted;
    }
}
