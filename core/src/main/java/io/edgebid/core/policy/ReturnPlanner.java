package io.edgebid.core.policy;

import io.edgebid.core.health.FailureHistories;
import io.edgebid.core.leader.LeaderContext;
import io.edgebid.core.ledger.Admission;
import io.edgebid.core.model.Cutovers;
import io.edgebid.core.model.Resources;
import io.edgebid.core.model.SitePolicy;
import io.edgebid.core.model.Timing;
import io.edgebid.core.move.Input;
import io.edgebid.core.negotiation.CapacityPolicy;
import io.edgebid.core.negotiation.Demand;
import io.edgebid.core.negotiation.SheddingState;
import io.edgebid.core.origin.Origin;
import io.edgebid.core.proto.MoveCause;
import io.edgebid.core.proto.TaskRecord;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Returns this origin's remote tasks to it, at a limited rate, while it stays under its low watermark. */
public final class ReturnPlanner {

    private final LeaderContext context;
    private final CapacityPolicy capacity;
    private final SheddingState shedding;
    private final Origin origin;
    private final MoveScheduler scheduler;
    private long dueNanos = Timing.NEVER;

    /** How many tasks may return now. The fraction carries over, so a rate may be under one a second. */
    private double allowance;

    public ReturnPlanner(
            LeaderContext context,
            CapacityPolicy capacity,
            SheddingState shedding,
            Origin origin,
            MoveScheduler scheduler) {
        this.context = context;
        this.capacity = capacity;
        this.shedding = shedding;
        this.origin = origin;
        this.scheduler = scheduler;
    }

    /** Starts the returns that are due, the most urgent task first, and runs {@code afterEach} after each. */
    public void tick(Runnable afterEach) {
        SitePolicy policy = context.getSite().policy();
        Double lowWatermark = policy.findLowWatermark();
        if (lowWatermark == null || context.getNowNanos() < dueNanos || shedding.isOffloading()) {
            return;
        }
        Resources room = capacity.getRoomUnder(lowWatermark);
        // An overloaded site gains from a return only if forwarding may be what takes its uplink.
        if (capacity.isOverloaded() && room.uplinkMbps() >= 0) {
            return;
        }
        dueNanos = context.getNowNanos() + Timing.PLANNING_INTERVAL;
        allowance = allowance % 1 + policy.resolveReturnsPerSecond() * Timing.toSeconds(Timing.PLANNING_INTERVAL);
        if (allowance >= 1) {
            startReturns(room, afterEach);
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
            Resources demand = allowance >= 1 && canReturn(task, remainingRoom) ? findNetDemand(task) : null;
            if (demand != null && demand.fitsIn(remainingRoom)) {
                long cutoverNanos =
                        context.getNowNanos() + Cutovers.getDefaultMaxPreparation(MoveCause.MOVE_CAUSE_RETURN);
                origin.applyPolicy(task, new Input.Evicted(MoveCause.MOVE_CAUSE_RETURN, cutoverNanos), _ -> {});
                afterEach.run();
                remainingRoom = remainingRoom.minus(demand);
                allowance--;
            }
        }
    }

    private boolean canReturn(TaskRecord task, Resources room) {
        // After failures on two machines of the origin, its others may be broken alike.
        return !task.getFailures().getWidespread()
                && !FailureHistories.suspectsSite(task.getFailures(), context.getSiteId())
                && Resources.computeNetOfForwarding(task.getSpec()).fitsIn(room)
                && scheduler.findRefusalReason(task, MoveCause.MOVE_CAUSE_RETURN) == null;
    }

    /** Returns what the return adds to the site, model weights included, or null if the site would decline it. */
    private @Nullable Resources findNetDemand(TaskRecord task) {
        return capacity.admit(
                                context.getSiteId(),
                                Demand.ofTask(
                                                task,
                                                MoveCause.MOVE_CAUSE_RETURN,
                                                context.getSiteId(),
                                                context.getNowNanos())
                                        .createAnnouncement())
                        instanceof Admission.Admitted(int machine)
                ? capacity.computeDemand(machine, task.getSpec())
                        .getExcessOver(new Resources(0, 0, task.getSpec().getForwardingMbps()))
                : null;
    }
}
