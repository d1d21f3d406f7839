package io.edgebid.core.restore;

import io.edgebid.core.cache.ModelTable;
import io.edgebid.core.leader.LeaderContext;
import io.edgebid.core.lease.WorkerCapabilities;
import io.edgebid.core.ledger.ReservationTable;
import io.edgebid.core.model.Cutovers;
import io.edgebid.core.model.Readiness;
import io.edgebid.core.model.Timing;
import io.edgebid.core.proto.ExecutionPhase;
import io.edgebid.core.proto.ExecutionStatus;
import io.edgebid.core.proto.Reservation;
import io.edgebid.core.proto.ReservationOrBuilder;
import io.edgebid.core.proto.TaskKind;
import io.edgebid.core.proto.TaskSpec;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The restores that this site has admitted and that have not ended, by device. A reservation has its turn from its hold until
 * its task is ready, so the workers' reports, and not the estimates, empty a queue. See journal/timed-bids.md.
 */
public final class RestoreQueues {
    /**
     * For a chat that has reported no cost, such as a submission: about 1,500 tokens on a large accelerator. Also for a
     * command's launch. It spreads such tasks over the devices and machines, and no bid or deadline counts it.
     */
    private static final long ASSUMED_COST = Timing.fromMillis(100);

    /** Other sites are steered away from a device with a longer queue. The rest of a shed's deadline absorbs stale reports. */
    private static final long MAX_WARM_QUEUE = Timing.fromMillis(2000);

    /**
     * @param loadedNanos when its model is expected to be loaded, before which it delays no other
     * @param costNanos for how long it keeps later ones waiting
     * @param expiryNanos when it is so overdue that it is taken to have stalled
     */
    private record Turn(
            long holdId, List<String> deviceIds, long loadedNanos, long costNanos, boolean reported, long expiryNanos) {
        boolean sharesDevice(List<String> otherIds) {
            return deviceIds.isEmpty() || otherIds.isEmpty() || !Collections.disjoint(deviceIds, otherIds);
        }
    }

    private static final class Queue {
        /** Sorted by {@link Turn#loadedNanos}. */
        final List<Turn> turns = new ArrayList<>();

        long prunedNanos = Timing.NEVER;
        int readyCount;
        long countedNanos = Timing.NEVER;
    }

    private final LeaderContext context;
    private final WorkerCapabilities capabilities;
    private final ModelTable models;
    private final ReservationTable reservations;
    private final Function<Reservation, @Nullable ExecutionStatus> statusFinder;
    private final Map<Integer, Queue> queuesByMachine = new HashMap<>();

    /** {@code statusFinder} returns the latest status of a reservation's execution. Only later calls use it. */
    public RestoreQueues(
            LeaderContext context,
            WorkerCapabilities capabilities,
            ModelTable models,
            Function<Reservation, @Nullable ExecutionStatus> statusFinder) {
        this.context = context;
        this.capabilities = capabilities;
        this.models = models;
        this.reservations = context.getLedger().getReservations();
        this.statusFinder = statusFinder;
        reservations
                .streamHosted(_ -> true)
                .filter(reservation -> reservation.getRestoreMs() > 0 && reservation.getEpoch() == 0)
                .forEach(reservation -> addTurn(reservation, /* loadNanos= */ 0));
    }

    /** Queues the restore of a new reservation, which has its machine and devices. */
    public void reserveTurn(ReservationOrBuilder reservation) {
        TaskSpec spec = reservation.getSpec();
        if (requiresRestore(reservation.getMachine(), spec)
                && (reservation.getRestoreMs() > 0 || spec.getKind() == TaskKind.TASK_KIND_CHAT)) {
            addTurn(
                    reservation,
                    models.estimateLoadNanos(reservation.getMachine(), reservation.getDeviceIdsList(), spec));
        }
    }

    /** Estimates how soon a task that has not started can be served where it is reserved. */
    public Readiness estimateReadiness(ReservationOrBuilder reservation) {
        int machine = reservation.getMachine();
        TaskSpec spec = reservation.getSpec();
        List<String> deviceIds = reservation.getDeviceIdsList();
        long loadNanos = models.estimateLoadNanos(machine, deviceIds, spec);
        long restoreNanos = Timing.fromMillis(reservation.getRestoreMs());
        // A worker queues only the restores with a reported cost.
        List<Turn> earlierTurns = restoreNanos == 0
                ? List.of()
                : listTurns(machine).stream()
                        .takeWhile(turn -> turn.holdId() != reservation.getHoldId())
                        .filter(Turn::reported)
                        .toList();
        return new Readiness(
                loadNanos > 0 || requiresRestore(machine, spec) || countWaitingLaunches(machine, spec) > 0,
                loadNanos,
                computeQueueNanos(earlierTurns, deviceIds, loadNanos),
                restoreNanos);
    }

    /** Returns whether another task's launch, or its restore on some device of the machine, could delay this one. */
    public boolean hasQueue(int machine, TaskSpec spec) {
        return (!listTurns(machine).isEmpty() && requiresRestore(machine, spec))
                || countWaitingLaunches(machine, spec) > 0;
    }

    /** Returns how long a further task would wait for its model and then for its turn on these devices. */
    public long estimateWaitNanos(int machine, List<String> deviceIds, TaskSpec spec) {
        long loadNanos = models.estimateLoadNanos(machine, deviceIds, spec);
        return loadNanos
                + (requiresRestore(machine, spec)
                        ? computeQueueNanos(listTurns(machine), deviceIds, loadNanos)
                        : countWaitingLaunches(machine, spec)
                                * ASSUMED_COST
                                / capabilities.getLaunchConcurrency(machine));
    }

    /** Returns whether the devices' queue is so long that load reports should not offer them for such tasks. */
    public boolean isBacklogged(int machine, List<String> deviceIds, String model, TaskKind kind) {
        return !listTurns(machine).isEmpty()
                && requiresRestore(machine, model, kind)
                && computeQueueNanos(listTurns(machine), deviceIds, /* loadNanos= */ 0) > MAX_WARM_QUEUE;
    }

    /** Returns what a task that runs here has last reported as the cost of its restore, or 0. */
    public int getRestoreMs(Reservation running) {
        ExecutionStatus status = statusFinder.apply(running);
        return status == null ? 0 : status.getRestoreMs();
    }

    /** Returns how long the preparation of a task that runs here takes on an idle machine like this site's. */
    public long estimatePreparationNanos(Reservation running, boolean warm) {
        TaskSpec spec = running.getSpec();
        return Timing.fromMillis(getRestoreMs(running))
                + Math.max(
                        warm ? 0 : models.getDemand().getMeasuredLoadNanos(spec.getModel()),
                        TransferQueues.estimateTransferNanos(context.getSite(), running.getCheckpoint()));
    }

    /**
     * Returns how many more tasks the machine has that are not ready, with its holds, than it launches at once. Returns 0 unless
     * the task is a one-task command.
     */
    private int countWaitingLaunches(int machine, TaskSpec spec) {
        int excessCount =
                context.getLedger().getCapacity().getTaskCount(machine) - capabilities.getLaunchConcurrency(machine);
        if (excessCount <= 0 || requiresRestore(machine, spec)) {
            return 0;
        }
        Queue queue = queuesByMachine.computeIfAbsent(machine, _ -> new Queue());
        if (context.getAge(queue.countedNanos) >= Timing.TIMER_RESOLUTION) {
            queue.countedNanos = context.getNowNanos();
            queue.readyCount = (int) reservations.viewHostedOnMachine(machine).stream()
                    .map(statusFinder)
                    .filter(status -> status != null && status.getPhase() == ExecutionPhase.EXECUTION_PHASE_READY)
                    .count();
        }
        return Math.max(0, excessCount - queue.readyCount);
    }

    private boolean requiresRestore(int machine, TaskSpec spec) {
        return requiresRestore(machine, spec.getModel(), spec.getKind());
    }

    /** A server takes time to restore any task. Of simulated tasks, only a chat does. */
    private boolean requiresRestore(int machine, String model, TaskKind kind) {
        return (capabilities.runsProcesses(machine) || kind == TaskKind.TASK_KIND_CHAT)
                && capabilities.keepsModel(machine, model);
    }

    private void addTurn(ReservationOrBuilder reservation, long loadNanos) {
        Queue queue = queuesByMachine.computeIfAbsent(reservation.getMachine(), _ -> new Queue());
        List<String> deviceIds = List.copyOf(reservation.getDeviceIdsList());
        boolean reported = reservation.getRestoreMs() > 0;
        long costNanos = reported ? Timing.fromMillis(reservation.getRestoreMs()) : ASSUMED_COST;
        long readyNanos = loadNanos + computeQueueNanos(queue.turns, deviceIds, loadNanos) + costNanos;
        long nowNanos = context.getNowNanos();
        queue.turns.add(new Turn(
                reservation.getHoldId(),
                deviceIds,
                nowNanos + loadNanos,
                Readiness.awaitsCutovers(costNanos) ? costNanos + Timing.HANDOVER_BUDGET : costNanos,
                reported,
                nowNanos + Cutovers.computeMaxPreparation(readyNanos)));
        queue.turns.sort(Comparator.comparingLong(Turn::loadedNanos));
    }

    /** Returns for how long {@code turns} keep the devices busy after a load that ends in {@code loadNanos}. */
    private long computeQueueNanos(List<Turn> turns, List<String> deviceIds, long loadNanos) {
        long loadedNanos = context.getNowNanos() + loadNanos;
        long freeNanos = context.getNowNanos();
        for (Turn turn : turns) {
            if (turn.loadedNanos() <= Math.max(loadedNanos, freeNanos) && turn.sharesDevice(deviceIds)) {
                freeNanos = Math.max(freeNanos, turn.loadedNanos()) + turn.costNanos();
            }
        }
        return Math.max(0, freeNanos - loadedNanos);
    }

    private List<Turn> listTurns(int machine) {
        Queue queue = queuesByMachine.get(machine);
        if (queue == null) {
            return List.of();
        }
        if (context.getAge(queue.prunedNanos) >= Timing.TIMER_RESOLUTION) {
            queue.prunedNanos = context.getNowNanos();
            queue.turns.removeIf(turn -> hasEnded(turn, machine));
        }
        return queue.turns;
    }

    private boolean hasEnded(Turn turn, int machine) {
        Reservation reservation = reservations.findByHoldId(turn.holdId());
        if (reservation == null || reservation.getMachine() != machine || context.getNowNanos() > turn.expiryNanos()) {
            return true;
        }
        ExecutionStatus status = statusFinder.apply(reservation);
        return status != null && status.getPhase() == ExecutionPhase.EXECUTION_PHASE_READY;
    }
}
