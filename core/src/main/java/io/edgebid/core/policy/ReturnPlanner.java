package io.edgebid.core.policy;

import io.edgebid.core.health.FailureHistories;
import io.edgebid.core.leader.LeaderContext;
import io.edgebid.core.lease.WorkerCapabilities;
import io.edgebid.core.ledger.Admission;
import io.edgebid.core.ledger.TaskTable;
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
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Returns this origin's remote tasks to it, at a limited rate, while it stays under its low watermark. Of tasks that
 * cannot be prepared, it leaves only as many without service at once as a drain does. {@code origin} and {@code scheduler} may be
 * those of the site's failover table.
 */
public final class ReturnPlanner {

    private final LeaderContext context;
    private final CapacityPolicy capacity;
    private final SheddingState shedding;
    private final Origin origin;
    private final MoveScheduler scheduler;
    private final WorkerCapabilities capabilities;
    /** The returns that cannot be prepared, and whose task has not stopped yet. */
    private final Set<String> stoppingTaskIds = new HashSet<>();

    private long dueNanos = Timing.NEVER;

    /** The most tasks that have waited for a return at once, so that the returns do not slow down as they arrive. */
    private int peakTaskCount;

    /** How many tasks may return now. The fraction carries over, so a rate may be under one a second. */
    private double allowance;

    public ReturnPlanner(
            LeaderContext context,
            CapacityPolicy capacity,
            SheddingState shedding,
            Origin origin,
            MoveScheduler scheduler,
            WorkerCapabilities capabilities) {
        this.capabilities = capabilities;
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
        List<TaskRecord> candidates = origin.getTasks()
                .streamPlacedOutside(context.getSiteId())
                .filter(task -> canReturn(task, room))
                .sorted(Comparator.comparing(TaskRecord::getSpec, Demand.URGENCY_ORDER))
                .toList();
        int downCount = candidates.isEmpty() ? 0 : countTasksWithoutService();
        peakTaskCount = candidates.isEmpty() ? 0 : Math.max(peakTaskCount, candidates.size() + downCount);
        Resources remainingRoom = room;
        for (TaskRecord task : candidates) {
            if (allowance < 1
                    || !canReturn(task, remainingRoom)
                    || !(admitReturn(task) instanceof Admission.Admitted(int machine))) {
                continue;
            }
            // The return adds model weights too, and ends the forwarding.
            Resources demand = capacity.computeDemand(machine, task.getSpec())
                    .getExcessOver(new Resources(0, 0, task.getSpec().getForwardingMbps()));
            boolean preparable = capabilities.keepsModel(machine, task.getSpec().getModel());
            if (demand.fitsIn(remainingRoom) && (preparable || downCount < Drainer.computeConcurrency(peakTaskCount))) {
                long cutoverNanos =
                        context.getNowNanos() + Cutovers.getDefaultMaxPreparation(MoveCause.MOVE_CAUSE_RETURN);
                origin.applyPolicy(task, new Input.Evicted(MoveCause.MOVE_CAUSE_RETURN, cutoverNanos), _ -> {});
                afterEach.run();
                remainingRoom = remainingRoom.minus(demand);
                allowance--;
                if (!preparable) {
                    stoppingTaskIds.add(task.getSpec().getId());
                    downCount++;
                }
            }
        }
    }

    /** Counts the returns that are stopping or loading. As in a drain, one that never gets ready counts for a limited time. */
    private int countTasksWithoutService() {
        TaskTable tasks = origin.getTasks();
        stoppingTaskIds.removeIf(taskId -> {
            TaskRecord task = tasks.findLive(taskId);
            return task == null || !(origin.isSearching(taskId) || task.hasPreparation());
        });
        return stoppingTaskIds.size()
                + (int) tasks.listPlacedAt(context.getSiteId()).stream()
                        .filter(task -> task.getPlacement().getCause() == MoveCause.MOVE_CAUSE_RETURN
                                && !task.getPlacement().getReady()
                                && context.getAge(tasks.getMoveNanos(task)) < Cutovers.MAX_PREPARATION)
                        .count();
    }

    private boolean canReturn(TaskRecord task, Resources room) {
        // After failures on two machines of the origin, its others may be broken alike.
        return !task.getFailures().getWidespread()
                && !FailureHistories.suspectsSite(task.getFailures(), context.getSiteId())
                && Resources.computeNetOfForwarding(task.getSpec()).fitsIn(room)
                && scheduler.findRefusalReason(task, MoveCause.MOVE_CAUSE_RETURN) == null;
    }

    private Admission admitReturn(TaskRecord task) {
        String siteId = context.getSiteId();
        return capacity.admit(
                siteId,
                Demand.ofTask(task, MoveCause.MOVE_CAUSE_RETURN, siteId, context.getNowNanos())
                        .createAnnouncement());
    }
}
