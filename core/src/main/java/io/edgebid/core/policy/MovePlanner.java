package io.edgebid.core.policy;

import static java.util.Objects.requireNonNull;

import io.edgebid.core.leader.LeaderContext;
import io.edgebid.core.lease.WorkerLeases;
import io.edgebid.core.ledger.TaskTable;
import io.edgebid.core.model.Checkpoints;
import io.edgebid.core.model.Cutovers;
import io.edgebid.core.model.Timing;
import io.edgebid.core.model.WorkLimits;
import io.edgebid.core.negotiation.CapacityPolicy;
import io.edgebid.core.negotiation.Demand;
import io.edgebid.core.origin.MoveCoordinator;
import io.edgebid.core.origin.Placements;
import io.edgebid.core.origin.PreparationDriver;
import io.edgebid.core.origin.StateFetches;
import io.edgebid.core.peer.PeerTable;
import io.edgebid.core.proto.Eviction;
import io.edgebid.core.proto.EvictionRefusal;
import io.edgebid.core.proto.MoveCause;
import io.edgebid.core.proto.RefusalReason;
import io.edgebid.core.proto.SiteMessage;
import io.edgebid.core.proto.TaskRecord;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Starts the moves that an origin owes: of pending tasks, of tasks on a degraded link, those that it acknowledged before a
 * fault, and those that a host asks for.
 */
public final class MovePlanner {
    /** Leaves the rest of the coordinator's limit to requests that a client is waiting for. */
    private static final int MAX_MOVE_COUNT = 512;

    /** The estimate itself takes about 4 s to accept that a link has become slower. */
    private static final long DEGRADED_LINK_DELAY = Timing.fromMillis(1000);

    /** After the second failed move in a row. The first is retried at once. */
    private static final long FAILED_MOVE_DELAY = Timing.fromMillis(4000);

    /** Each further failure quadruples that delay, so a move is retried within 64 s of a repair. */
    private static final int MAX_QUADRUPLING_COUNT = 2;

    private record DueMove(TaskRecord task, MoveCause cause) {}

    private final LeaderContext context;
    private final PeerTable peers;
    private final WorkerLeases workers;
    private final MoveCoordinator moves;
    private final PreparationDriver preparations;
    private final StateFetches stateFetches;
    private final TaskTable tasks;
    private final ClaimSender claims;
    private final CapacityPolicy capacity;
    private Map<String, Long> dueNanosByTaskId = Map.of();
    /** Since when each due move has been waiting for {@link #MAX_MOVE_COUNT} to let it start. */
    private Map<String, Long> queuedNanosByTaskId = Map.of();
    /** The tasks that were refused at their last try. Their retries may never end, so no other move yields to them. */
    private final Set<String> refusedTaskIds = new HashSet<>();

    /** The tasks whose old version has just found no site. The version that they are owed may fit, so it is tried next. */
    private final Set<String> updateDueTaskIds = new HashSet<>();

    /** The pending tasks whose owed version was tried first, and has just found no site. The old one is tried next. */
    private final Set<String> fallbackDueTaskIds = new HashSet<>();

    /** The tasks that have just found no site in the districts of an update that has failed. Their own are tried next. */
    private final Set<String> ownDistrictsDueTaskIds = new HashSet<>();

    private final UpdateTrials trials = new UpdateTrials();
    private final Set<String> retryingTaskIds = new HashSet<>();
    /** What each open background move away from this site will add to its uplink. */
    private final Map<String, Integer> addedUplinkMbpsByTaskId = new HashMap<>();

    public MovePlanner(
            LeaderContext context,
            PeerTable peers,
            WorkerLeases workers,
            CapacityPolicy capacity,
            MoveCoordinator moves,
            PreparationDriver preparations,
            StateFetches stateFetches,
            ClaimSender claims) {
        this.context = context;
        this.peers = peers;
        this.workers = workers;
        this.capacity = capacity;
        this.moves = moves;
        this.preparations = preparations;
        this.stateFetches = stateFetches;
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
        long cutoverNanos = context.getNowNanos()
                + (eviction.hasMaxPreparationNanos()
                        ? eviction.getMaxPreparationNanos()
                        : Cutovers.getDefaultMaxPreparation(eviction.getCause()));
        if (canAdvanceCutover(task, eviction.getCause()) && preparations.advanceDeadline(task, cutoverNanos)) {
            return;
        }
        if (context.isLocal(host) && workers.getShutdowns().isShutdownEndingRemoteLease(task.getSpec())) {
            // A final refusal ends the node's evacuation.
            refuse.accept(
                    workers.getShutdowns().hasShutdownLongBeenEndingQuorum()
                            ? RefusalReason.REFUSAL_REASON_NO_CAPACITY
                            : RefusalReason.REFUSAL_REASON_TASK_BUSY);
            return;
        }
        RefusalReason refusalReason = findRefusalReason(task, eviction.getCause());
        if (refusalReason == null) {
            moves.relocate(task, eviction.getCause(), cutoverNanos, refuse);
            if (computeAddedUplinkMbps(task, eviction.getCause()) > 0) {
                addedUplinkMbpsByTaskId.put(task.getSpec().getId(), computeAddedUplinkMbps(task, eviction.getCause()));
            }
        } else {
            refuse.accept(refusalReason);
        }
    }

    /**
     * Returns whether a winner is preparing the task, and an eviction may bring its cutover forward. Freeing capacity never
     * does so for an update, since the new version may not work.
     */
    static boolean canAdvanceCutover(TaskRecord task, MoveCause cause) {
        return task.getPreparation().getSourceRunning()
                && !(isUpdating(task)
                        && (cause == MoveCause.MOVE_CAUSE_WATERMARK || cause == MoveCause.MOVE_CAUSE_MAKE_ROOM));
    }

    private static boolean isUpdating(TaskRecord task) {
        return !Placements.getDeclaredSpec(task).equals(task.getSpec());
    }

    private static boolean isPreparingUpdate(TaskRecord task) {
        return isUpdating(task) && task.getPreparation().getWinner().hasSpec();
    }

    /**
     * Returns whether the running version should leave its slow link during an update, whose cutover is never advanced for
     * that, since the new version may not work. An update that raises the limit above the round trip needs no such move.
     */
    private boolean canLeaveDuringUpdate(TaskRecord task) {
        return isPreparingUpdate(task)
                && moves.isMovableDuringPreparation(task)
                && getMinRttMillis(task.getPlacement().getSite())
                        > Placements.getDeclaredSpec(task).getLatencyLimitMs();
    }

    private double getMinRttMillis(String host) {
        return Timing.toMillis(peers.getPeer(host).getRtt().getLowerBoundNanos());
    }

    /** Starts the moves that are due, and runs {@code afterEach} after each. */
    public void tick(Runnable afterEach) {
        Map<String, Long> nextDueNanos = new HashMap<>();
        Map<String, Long> nextQueuedNanos = new HashMap<>();
        retryingTaskIds.removeIf(taskId -> !moves.isMoving(taskId));
        for (DueMove move : listDueMoves()) {
            TaskRecord task = move.task();
            String taskId = task.getSpec().getId();
            long nowNanos = context.getNowNanos();
            long dueNanos = updateDueTaskIds.contains(taskId)
                            || fallbackDueTaskIds.contains(taskId)
                            || ownDistrictsDueTaskIds.contains(taskId)
                    ? nowNanos
                    : dueNanosByTaskId.getOrDefault(
                            taskId,
                            nowNanos + (move.cause() == MoveCause.MOVE_CAUSE_LATENCY ? DEGRADED_LINK_DELAY : 0));
            boolean movable = task.hasPlacement()
                    ? isMovable(task, move.cause())
                    : !moves.isMoving(taskId)
                            && !stateFetches.isFetching(taskId)
                            && !workers.getShutdowns().isShutdownEndingRemoteLease(task.getSpec());
            if (dueNanos <= nowNanos && movable && moves.getMoveCount() >= MAX_MOVE_COUNT) {
                nextQueuedNanos.put(taskId, queuedNanosByTaskId.getOrDefault(taskId, nowNanos));
            } else if (dueNanos <= nowNanos && movable) {
                startMove(task, move.cause());
                afterEach.run();
                // Aligned, so that waiting tasks compete for new room in priority order.
                dueNanos = (nowNanos / Timing.MOVE_RETRY_INTERVAL + 1) * Timing.MOVE_RETRY_INTERVAL;
            } else if (dueNanos <= nowNanos
                    && move.cause() == MoveCause.MOVE_CAUSE_LATENCY
                    && !isPreparingUpdate(task)) {
                // A return or a drain that is being prepared could otherwise keep it over its limit for minutes.
                preparations.advanceDeadline(task, nowNanos + Cutovers.getDefaultMaxPreparation(move.cause()));
                afterEach.run();
            }
            nextDueNanos.put(taskId, dueNanos);
        }
        dueNanosByTaskId = nextDueNanos;
        queuedNanosByTaskId = nextQueuedNanos;
        refusedTaskIds.retainAll(nextDueNanos.keySet());
        ownDistrictsDueTaskIds.retainAll(nextDueNanos.keySet());
        trials.retainTasks(nextDueNanos.keySet());
        claims.tick();
    }

    private void startMove(TaskRecord task, MoveCause cause) {
        String taskId = task.getSpec().getId();
        if (refusedTaskIds.remove(taskId)) {
            retryingTaskIds.add(taskId);
        }
        updateDueTaskIds.remove(taskId);
        fallbackDueTaskIds.remove(taskId);
        boolean restricted = cause != MoveCause.MOVE_CAUSE_UPDATE && Demand.isRestrictedByFailedUpdate(task);
        boolean ownDistricts = ownDistrictsDueTaskIds.remove(taskId) && restricted;
        Consumer<RefusalReason> onRefused = reason -> {
            if (Placements.prefersOwedSpec(task)) {
                if (cause == MoveCause.MOVE_CAUSE_UPDATE) {
                    fallbackDueTaskIds.add(taskId);
                }
            } else if (cause == MoveCause.MOVE_CAUSE_UPDATE) {
                trials.recordRefusal(taskId);
            } else if (restricted && !ownDistricts && !isTransient(reason)) {
                ownDistrictsDueTaskIds.add(taskId);
            } else if (isUpdating(task) && !isTransient(reason) && !UpdateTrials.isUpdateFutile(task)) {
                updateDueTaskIds.add(taskId);
            }
            retryingTaskIds.remove(taskId);
            refusedTaskIds.add(taskId);
            claims.recordRefusal(task, reason);
        };
        if (cause == MoveCause.MOVE_CAUSE_UPDATE && trials.isTrialRequired(task)) {
            moves.startUpdateTrial(task, () -> trials.recordWin(taskId), onRefused);
        } else {
            moves.relocate(ownDistricts ? removeOwedDistricts(task) : task, cause, onRefused);
        }
    }

    /** Returns a copy that only sets the move's demand, and is never stored. */
    private static TaskRecord removeOwedDistricts(TaskRecord task) {
        TaskRecord.Builder copy = task.toBuilder();
        copy.getOwedMoveBuilder().getSpecBuilder().clearAllowedDistricts();
        return copy.build();
    }

    /** Returns whether the refusal says nothing about the room for the task. */
    private static boolean isTransient(RefusalReason reason) {
        return reason == RefusalReason.REFUSAL_REASON_TASK_BUSY
                || reason == RefusalReason.REFUSAL_REASON_OVERLOADED
                || reason == RefusalReason.REFUSAL_REASON_DEADLINE_EXCEEDED;
    }

    /** Lists each task once: the longest queued first, so that none starves; then those that run nowhere; then by urgency. */
    private List<DueMove> listDueMoves() {
        Map<String, DueMove> movesByTaskId = new LinkedHashMap<>();
        BiConsumer<TaskRecord, MoveCause> addMove =
                (task, cause) -> movesByTaskId.putIfAbsent(task.getSpec().getId(), new DueMove(task, cause));
        updateDueTaskIds.removeIf(taskId -> {
            TaskRecord task = tasks.findById(taskId);
            return task == null
                    || !isUpdating(task)
                    || task.hasPreparation()
                    || (task.hasPlacement() && moves.isBackingOff(task, MoveCause.MOVE_CAUSE_UPDATE));
        });
        updateDueTaskIds.forEach(
                taskId -> addMove.accept(requireNonNull(tasks.findById(taskId)), MoveCause.MOVE_CAUSE_UPDATE));
        fallbackDueTaskIds.removeIf(taskId -> {
            TaskRecord task = tasks.findById(taskId);
            return task == null || !Placements.prefersOwedSpec(task);
        });
        for (TaskRecord task : tasks.listPending()) {
            boolean updateFirst = Placements.prefersOwedSpec(task)
                    && !fallbackDueTaskIds.contains(task.getSpec().getId());
            addMove.accept(task, updateFirst ? MoveCause.MOVE_CAUSE_UPDATE : MoveCause.MOVE_CAUSE_RECOVERY);
        }
        for (String host : tasks.listHosts()) {
            if (!context.isLocal(host)) {
                tasks.listWithLimitUnder(host, getMinRttMillis(host))
                        .forEach(task -> addMove.accept(task, MoveCause.MOVE_CAUSE_LATENCY));
            }
        }
        for (String taskId : tasks.getCounts().listDelayedTaskIds()) {
            TaskRecord task = requireNonNull(tasks.findById(taskId));
            if (!Placements.completesOwedMove(task, context.getSiteId())) {
                addMove.accept(task, task.getOwedMove().getCause());
            }
        }
        return movesByTaskId.values().stream()
                .sorted(Comparator.comparingLong((DueMove move) -> queuedNanosByTaskId.getOrDefault(
                                move.task().getSpec().getId(), Long.MAX_VALUE))
                        .thenComparing(move -> move.task().hasPlacement())
                        .thenComparing(move -> Placements.getRecoverySpec(move.task()), Demand.URGENCY_ORDER))
                .toList();
    }

    /** Each failed move has restarted the task, so one that works where it is waits ever longer for the next. */
    private boolean isMovable(TaskRecord task, MoveCause cause) {
        int quadruplingCount = Math.min(task.getFailedMoveCount() - 2, MAX_QUADRUPLING_COUNT);
        boolean delayed = quadruplingCount >= 0
                && context.getAge(tasks.getMoveNanos(task)) < (FAILED_MOVE_DELAY << (2 * quadruplingCount));
        return (moves.isMovable(task) || (cause == MoveCause.MOVE_CAUSE_LATENCY && canLeaveDuringUpdate(task)))
                && (cause == MoveCause.MOVE_CAUSE_FAILURE || !(delayed || moves.isBackingOff(task, cause)));
    }

    /** Returns why a policy may not move this origin's task now, or null if it may. */
    @Nullable
    RefusalReason findRefusalReason(TaskRecord task, MoveCause cause) {
        if (Checkpoints.isTooLarge(task.getCheckpointError())) {
            return RefusalReason.REFUSAL_REASON_CHECKPOINT_TOO_LARGE;
        }
        if (!isMovable(task, cause)) {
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
        return moves.getMoveCount() - retryingTaskIds.size()
                        < (Demand.isBackground(cause) ? WorkLimits.MAX_BACKGROUND_MOVE_COUNT : MAX_MOVE_COUNT)
                ? null
                : RefusalReason.REFUSAL_REASON_OVERLOADED;
    }

    /** Returns whether the move keeps this site's uplink under its high watermark, as a background move must. */
    private boolean fitsForwarding(TaskRecord task, MoveCause cause) {
        int addedMbps = computeAddedUplinkMbps(task, cause);
        Double highWatermark = context.getSite().policy().highWatermark();
        if (addedMbps <= 0 || highWatermark == null) {
            return true;
        }
        addedUplinkMbpsByTaskId.keySet().removeIf(taskId -> !moves.isMoving(taskId));
        return addedUplinkMbpsByTaskId.values().stream().reduce(addedMbps, Integer::sum)
                <= capacity.getRoomUnder(highWatermark).uplinkMbps();
    }

    private int computeAddedUplinkMbps(TaskRecord task, MoveCause cause) {
        return Demand.isBackground(cause) && context.isLocal(task.getPlacement().getSite())
                ? task.getSpec().getForwardingMbps() - task.getSpec().getUplinkMbps()
                : 0;
    }
}
