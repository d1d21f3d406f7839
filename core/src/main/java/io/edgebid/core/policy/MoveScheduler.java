package io.edgebid.core.policy;

import static java.util.Objects.requireNonNull;

import io.edgebid.core.leader.LeaderContext;
import io.edgebid.core.leader.SlicedJob;
import io.edgebid.core.leader.TimeSlice;
import io.edgebid.core.lease.WorkerLeases;
import io.edgebid.core.ledger.TaskTable;
import io.edgebid.core.model.Checkpoints;
import io.edgebid.core.model.Cutovers;
import io.edgebid.core.model.Timing;
import io.edgebid.core.model.WorkLimits;
import io.edgebid.core.move.Input;
import io.edgebid.core.move.TaskReconciler;
import io.edgebid.core.negotiation.CapacityPolicy;
import io.edgebid.core.negotiation.Demand;
import io.edgebid.core.origin.Origin;
import io.edgebid.core.origin.Placements;
import io.edgebid.core.origin.SiteFinder;
import io.edgebid.core.peer.PeerTable;
import io.edgebid.core.proto.Eviction;
import io.edgebid.core.proto.EvictionRefusal;
import io.edgebid.core.proto.MoveCause;
import io.edgebid.core.proto.RefusalReason;
import io.edgebid.core.proto.SiteMessage;
import io.edgebid.core.proto.TaskRecord;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Limits and orders the moves that no client waits for: of pending tasks, of tasks on a degraded link, those that were
 * acknowledged before a fault, and those that a host asks for. {@link TaskReconciler} decides each of them.
 */
public final class MoveScheduler {
    /** Leaves the rest of the limit on searches to requests that a client is waiting for. */
    private static final int MAX_MOVE_COUNT = 512;

    /** The estimate itself takes about 4 s to accept that a link has become slower. */
    private static final long DEGRADED_LINK_DELAY = Timing.fromMillis(1000);

    private final LeaderContext context;
    private final PeerTable peers;
    private final WorkerLeases workers;
    private final CapacityPolicy capacity;
    private final Origin origin;
    private final ClaimSender claims;
    private final TaskTable tasks;

    private Map<String, Long> degradedNanosByTaskId = Map.of();

    /** Since when each task has been waiting for {@link #MAX_MOVE_COUNT} to give it a turn. */
    private final Map<String, Long> queuedNanosByTaskId = new HashMap<>();

    /** The tasks that were refused at their last try. Their retries may never end, so no other move yields to them. */
    private final Set<String> refusedTaskIds = new HashSet<>();

    /** The ids of the tasks that have yet to get their turn in this round. */
    private final Queue<String> turns = new ArrayDeque<>();

    private final Set<String> retryingTaskIds = new HashSet<>();

    /** What each open background move away from this site will add to its uplink. */
    private final Map<String, Integer> addedUplinkMbpsByTaskId = new HashMap<>();

    /** Their sum at {@link #uplinkSumNanos}, since one scan asks about every task of the site. */
    private int addedUplinkSumMbps;

    private long uplinkSumNanos = Timing.NEVER;

    public MoveScheduler(
            LeaderContext context,
            PeerTable peers,
            WorkerLeases workers,
            CapacityPolicy capacity,
            Origin origin,
            ClaimSender claims) {
        this.context = context;
        this.peers = peers;
        this.workers = workers;
        this.capacity = capacity;
        this.origin = origin;
        this.claims = claims;
        this.tasks = context.getLedger().getTasks();
    }

    /** Moves the task away from {@code host}, or tells the host why it stays. */
    public void handleEviction(String host, Eviction eviction) {
        Consumer<RefusalReason> refuse = reason -> context.send(
                host,
                SiteMessage.newBuilder()
                        .setEvictionRefusal(EvictionRefusal.newBuilder()
                                .setAttempt(eviction.getAttempt())
                                .setReason(reason)));
        TaskRecord task = tasks.findById(eviction.getAttempt().getTaskId());
        if (task == null || !Placements.matches(task.getPlacement(), host, eviction.getAttempt())) {
            refuse.accept(RefusalReason.REFUSAL_REASON_TASK_BUSY);
            return;
        }
        MoveCause cause = eviction.getCause();
        RefusalReason reason = findEvictionRefusal(task, cause);
        if (context.isLocal(host)
                && workers.getShutdowns().isShutdownEndingRemoteLease(task.getSpec())
                && !origin.getPreconditions(task).canAdvanceCutover(cause)) {
            // A final refusal ends the node's evacuation.
            reason = workers.getShutdowns().hasShutdownLongBeenEndingQuorum()
                    ? RefusalReason.REFUSAL_REASON_NO_CAPACITY
                    : RefusalReason.REFUSAL_REASON_TASK_BUSY;
        }
        if (reason != null) {
            refuse.accept(reason);
            return;
        }
        long timeoutNanos = eviction.hasMaxPreparationNanos()
                ? eviction.getMaxPreparationNanos()
                : Cutovers.getDefaultMaxPreparation(cause);
        origin.applyPolicy(task, new Input.Evicted(cause, context.getNowNanos() + timeoutNanos), refuse);
        if (computeAddedUplinkMbps(task, cause) > 0) {
            addedUplinkMbpsByTaskId.put(task.getSpec().getId(), computeAddedUplinkMbps(task, cause));
            uplinkSumNanos = Timing.NEVER;
        }
    }

    /** Gives each task that may need a move its turn, and runs {@code afterEach} after each. */
    public void tick(Runnable afterEach) {
        if (turns.isEmpty()) {
            planTurns();
            new SlicedJob(context, slice -> giveTurns(slice, afterEach)).run();
        }
    }

    private void planTurns() {
        Map<String, TaskRecord> waiting = listWaitingTasks();
        queuedNanosByTaskId.keySet().removeIf(taskId -> !waiting.containsKey(taskId) || origin.isSearching(taskId));
        refusedTaskIds.retainAll(waiting.keySet());
        retryingTaskIds.removeIf(taskId -> !origin.isSearching(taskId));
        // The longest queued first, so that none starves; then those that run nowhere; then by urgency.
        waiting.values().stream()
                .sorted(Comparator.comparingLong((TaskRecord task) ->
                                queuedNanosByTaskId.getOrDefault(task.getSpec().getId(), Long.MAX_VALUE))
                        .thenComparing(TaskRecord::hasPlacement)
                        .thenComparing(Placements::getRecoverySpec, Demand.URGENCY_ORDER))
                .map(task -> task.getSpec().getId())
                .forEachOrdered(turns::add);
    }

    private boolean giveTurns(TimeSlice slice, Runnable afterEach) {
        while (!turns.isEmpty()) {
            String taskId = turns.remove();
            TaskRecord task = tasks.findById(taskId);
            if (task == null || origin.isSearching(taskId)) {
                continue;
            }
            if (origin.getSiteFinder().getForegroundSearchCount() >= MAX_MOVE_COUNT) {
                queuedNanosByTaskId.putIfAbsent(taskId, context.getNowNanos());
                continue;
            }
            queuedNanosByTaskId.remove(taskId);
            giveTurn(task);
            afterEach.run();
            if (!turns.isEmpty() && slice.isOver()) {
                return false;
            }
        }
        claims.tick();
        return true;
    }

    private void giveTurn(TaskRecord task) {
        String taskId = task.getSpec().getId();
        Long degradedNanos = degradedNanosByTaskId.get(taskId);
        boolean overLatencyLimit = degradedNanos != null && context.getAge(degradedNanos) >= DEGRADED_LINK_DELAY;
        origin.applyPolicy(task, new Input.Scheduled(overLatencyLimit), reason -> {
            refusedTaskIds.add(taskId);
            claims.recordRefusal(task, reason);
        });
        if (origin.isSearching(taskId) && refusedTaskIds.remove(taskId)) {
            retryingTaskIds.add(taskId);
        }
    }

    private Map<String, TaskRecord> listWaitingTasks() {
        Map<String, TaskRecord> waiting = new LinkedHashMap<>();
        Map<String, Long> degradedNanos = new HashMap<>();
        for (TaskRecord task : tasks.listPending()) {
            if (!workers.getShutdowns().isShutdownEndingRemoteLease(task.getSpec())) {
                waiting.put(task.getSpec().getId(), task);
            }
        }
        for (String host : tasks.listHosts()) {
            double rttMs = context.isLocal(host)
                    ? 0
                    : Timing.toMillis(peers.getPeer(host).getRtt().getLowerBoundNanos());
            for (TaskRecord task : tasks.listWithLimitUnder(host, rttMs)) {
                String taskId = task.getSpec().getId();
                degradedNanos.put(taskId, degradedNanosByTaskId.getOrDefault(taskId, context.getNowNanos()));
                waiting.put(taskId, task);
            }
        }
        degradedNanosByTaskId = degradedNanos;
        for (String taskId : tasks.getCounts().listDelayedTaskIds()) {
            TaskRecord task = requireNonNull(tasks.findById(taskId));
            if (task.hasPlacement() && !task.hasPreparation()) {
                waiting.put(taskId, task);
            }
        }
        return waiting;
    }

    /** Returns null if an eviction would start a move, or bring the cutover of one forward. */
    @Nullable
    RefusalReason findEvictionRefusal(TaskRecord task, MoveCause cause) {
        return origin.getPreconditions(task).canAdvanceCutover(cause) ? null : findRefusalReason(task, cause);
    }

    /** Returns why a policy may not start a move of this origin's task now, or null if it may. */
    @Nullable
    RefusalReason findRefusalReason(TaskRecord task, MoveCause cause) {
        if (Checkpoints.isTooLarge(task.getCheckpointError())) {
            return RefusalReason.REFUSAL_REASON_CHECKPOINT_TOO_LARGE;
        }
        if (!task.hasPlacement() || !origin.getPreconditions(task).mayMove(cause)) {
            return RefusalReason.REFUSAL_REASON_TASK_BUSY;
        }
        long cooldownNanos = Timing.addDrift(context.getSite().policy().computeCooldownNanos());
        if (cause != MoveCause.MOVE_CAUSE_DRAIN
                && cause != MoveCause.MOVE_CAUSE_FAILURE
                && context.getAge(tasks.getMoveNanos(task)) < cooldownNanos) {
            return RefusalReason.REFUSAL_REASON_COOLDOWN;
        }
        if (!fitsForwarding(task, cause)) {
            return RefusalReason.REFUSAL_REASON_NO_FORWARDING_UPLINK;
        }
        return canStartSearch(cause) ? null : RefusalReason.REFUSAL_REASON_OVERLOADED;
    }

    /** Background moves pause during a burst, and never keep another move from starting. */
    private boolean canStartSearch(MoveCause cause) {
        SiteFinder finder = origin.getSiteFinder();
        int foregroundCount = finder.getForegroundSearchCount() - retryingTaskIds.size();
        return Demand.isBackground(cause)
                ? foregroundCount < WorkLimits.MIN_BACKGROUND_MOVE_COUNT
                        && finder.getBackgroundSearchCount() < WorkLimits.MAX_OPEN_REQUEST_COUNT
                : foregroundCount < MAX_MOVE_COUNT;
    }

    /** Returns whether the move keeps this site's uplink under its high watermark, as a background move must. */
    private boolean fitsForwarding(TaskRecord task, MoveCause cause) {
        int addedMbps = computeAddedUplinkMbps(task, cause);
        Double highWatermark = context.getSite().policy().highWatermark();
        if (addedMbps <= 0 || highWatermark == null) {
            return true;
        }
        if (uplinkSumNanos != context.getNowNanos()) {
            uplinkSumNanos = context.getNowNanos();
            addedUplinkMbpsByTaskId.keySet().removeIf(taskId -> !origin.isSearching(taskId));
            addedUplinkSumMbps = addedUplinkMbpsByTaskId.values().stream().reduce(0, Integer::sum);
        }
        return addedUplinkSumMbps + addedMbps
                <= capacity.getRoomUnder(highWatermark).uplinkMbps();
    }

    private int computeAddedUplinkMbps(TaskRecord task, MoveCause cause) {
        return Demand.isBackground(cause) && context.isLocal(task.getPlacement().getSite())
                ? task.getSpec().getForwardingMbps() - task.getSpec().getUplinkMbps()
                : 0;
    }
}
