package io.edgebid.core.handover;

import io.edgebid.core.leader.LeaderContext;
import io.edgebid.core.ledger.TaskTable;
import io.edgebid.core.model.Timing;
import io.edgebid.core.negotiation.Demand;
import io.edgebid.core.peer.PeerTable;
import io.edgebid.core.proto.TaskRecord;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Decides which tasks move when no client names them: pending tasks, tasks on a degraded link, and those to shed. */
public final class MovePlanner {
    /** Leaves the rest of the coordinator's limit to requests that a client is waiting for. */
    private static final int MAX_MOVE_COUNT = 512;

    private static final long RETRY_INTERVAL = Timing.fromMillis(500);
    /** The estimate itself takes about 4 s to accept that a link has become slower. */
    private static final long DEGRADED_LINK_DELAY = Timing.fromMillis(1000);
    /** Lowest priority first, then the loosest limit, which has the most sites to go to. */
    private static final Comparator<TaskRecord> SHED_ORDER =
            Comparator.comparing(TaskRecord::getSpec, Demand.URGENCY_ORDER.reversed());

    private final LeaderContext context;
    private final PeerTable peers;
    private final MoveCoordinator moves;
    private final TaskTable tasks;
    private final Set<String> taskIdsChosenToShed = new HashSet<>();
    private Map<String, Long> dueNanosByTaskId = Map.of();

    public MovePlanner(LeaderContext context, PeerTable peers, MoveCoordinator moves) {
        this.context = context;
        this.peers = peers;
        this.moves = moves;
        this.tasks = context.getLedger().getTasks();
    }

    /** Chooses up to {@code taskCount} of this origin's tasks that run here and that no other shed has just chosen. */
    public List<String> chooseTasksToShed(int taskCount) {
        List<String> taskIds = tasks.listPlacedAt(context.getSiteId()).stream()
                .filter(task -> moves.isMovable(task)
                        && !taskIdsChosenToShed.contains(task.getSpec().getId()))
                .sorted(SHED_ORDER)
                .limit(taskCount)
                .map(task -> task.getSpec().getId())
                .toList();
        taskIdsChosenToShed.addAll(taskIds);
        context.schedule(Timing.DECISION_DEADLINE, () -> taskIds.forEach(taskIdsChosenToShed::remove));
        return taskIds;
    }

    /** Notes that the offload of a task has arrived, after which the coordinator knows whether it is moving. */
    public void recordOffload(String taskId) {
        taskIdsChosenToShed.remove(taskId);
    }

    /** Starts the moves that are due, and runs {@code afterEach} after each. */
    public void tick(Runnable afterEach) {
        Map<String, Long> nextDueNanos = new HashMap<>();
        List<TaskRecord> misplaced = new ArrayList<>(tasks.listPending());
        misplaced.addAll(listOverLatencyLimit());
        misplaced.sort(SHED_ORDER.reversed());
        for (TaskRecord task : misplaced) {
            String taskId = task.getSpec().getId();
            long nowNanos = context.getNowNanos();
            long dueNanos =
                    dueNanosByTaskId.getOrDefault(taskId, nowNanos + (task.hasPlacement() ? DEGRADED_LINK_DELAY : 0));
            boolean movable = task.hasPlacement() ? moves.isMovable(task) : !moves.isMoving(taskId);
            if (dueNanos <= nowNanos && movable && moves.getMoveCount() < MAX_MOVE_COUNT) {
                moves.relocate(task);
                afterEach.run();
                // Aligned, so that waiting tasks compete for new room in priority order.
                dueNanos = (nowNanos / RETRY_INTERVAL + 1) * RETRY_INTERVAL;
            }
            nextDueNanos.put(taskId, dueNanos);
        }
        dueNanosByTaskId = nextDueNanos;
    }

    private List<TaskRecord> listOverLatencyLimit() {
        List<TaskRecord> overLimit = new ArrayList<>();
        for (String host : tasks.listHosts()) {
            if (!context.isLocal(host)) {
                double rttMs = peers.getPeer(host).getRtt().getMedianMillis();
                for (TaskRecord task : tasks.listPlacedAt(host)) {
                    if (rttMs > task.getSpec().getLatencyLimitMs()) {
                        overLimit.add(task);
                    }
                }
            }
        }
        return overLimit;
    }
}
