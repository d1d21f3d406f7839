package io.edgebid.core.policy;

import io.edgebid.core.health.Quarantines;
import io.edgebid.core.host.ExecutionSupervisor;
import io.edgebid.core.leader.LeaderContext;
import io.edgebid.core.ledger.Capacity;
import io.edgebid.core.ledger.ReservationTable;
import io.edgebid.core.negotiation.Demand;
import io.edgebid.core.proto.BlockedTaskView;
import io.edgebid.core.proto.DrainProgress;
import io.edgebid.core.proto.DrainRequest;
import io.edgebid.core.proto.DrainState;
import io.edgebid.core.proto.DrainView;
import io.edgebid.core.proto.LedgerRecord;
import io.edgebid.core.proto.MoveCause;
import io.edgebid.core.proto.RefusalReason;
import io.edgebid.core.proto.Reservation;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Empties the machines, or the site, that an operator has marked, with only a few tasks down at a time. A task that fits
 * nowhere else keeps running.
 */
public final class Drainer {
    /** Bounds a drain's status, which is stored as an answer. */
    private static final int MAX_LISTED_TASK_COUNT = 1000;
    /** A large drain takes about this many times as long as its tasks load. */
    private static final int MAX_WAVE_COUNT = 10;

    private final LeaderContext context;
    private final Evictions evictions;
    private final ExecutionSupervisor supervisor;
    private final DrainTracker drainTracker;
    private final Quarantines quarantines;
    private final Capacity capacity;
    private final ReservationTable reservations;
    private final ScanBudget scanBudget = new ScanBudget();
    /** The most tasks that this drain has had to move, so that it does not slow down as they leave. */
    private int peakTaskCount;

    public Drainer(
            LeaderContext context,
            Evictions evictions,
            ExecutionSupervisor supervisor,
            DrainTracker drainTracker,
            Quarantines quarantines) {
        this.drainTracker = drainTracker;
        this.quarantines = quarantines;
        this.context = context;
        this.evictions = evictions;
        this.supervisor = supervisor;
        this.capacity = context.getLedger().getCapacity();
        this.reservations = context.getLedger().getReservations();
    }

    /** Returns how many of a drain's tasks may be down at once: 1 of 3, 2 of 8, 10 of 100 and 300 of 3,000. */
    static int computeConcurrency(int taskCount) {
        return Math.max((int) Math.sqrt(taskCount), taskCount / MAX_WAVE_COUNT);
    }

    /** Starts or ends the drain if the request says so, and returns its progress. */
    public DrainView handleRequest(DrainRequest request) {
        if (request.hasDraining()) {
            context.write(LedgerRecord.newBuilder().setPutDrainState(applyRequest(request)));
        }
        boolean draining = request.hasMachine()
                ? capacity.isDraining(request.getMachine())
                : capacity.getDrainState().getSite();
        IntPredicate isIncluded = machine -> !request.hasMachine() || machine == request.getMachine();
        if (request.hasDraining() && !request.getDraining()) {
            quarantines.clear(isIncluded);
        }
        List<Reservation> remaining = listCommitted(isIncluded);
        long holdCount = reservations.listHolds().stream()
                .filter(hold -> isIncluded.test(hold.getMachine()))
                .count();
        List<BlockedTaskView> blocked = new ArrayList<>();
        for (Reservation reservation : remaining) {
            RefusalReason reason = findBlockedReason(reservation);
            if (reason != null && capacity.isDraining(reservation.getMachine())) {
                blocked.add(BlockedTaskView.newBuilder()
                        .setOrigin(reservation.getOrigin())
                        .setTaskId(reservation.getSpec().getId())
                        .setMachine(reservation.getMachine())
                        .setReason(reason)
                        .build());
            }
        }
        Set<Long> remainingHoldIds =
                remaining.stream().map(Reservation::getHoldId).collect(Collectors.toSet());
        List<DrainProgress> loading = context.getLedger().listDrainProgress().stream()
                .filter(progress -> isIncluded.test(progress.getMachine())
                        && capacity.isDraining(progress.getMachine())
                        && !remainingHoldIds.contains(progress.getHoldId()))
                .toList();
        for (DrainProgress progress : loading) {
            RefusalReason reason = drainTracker.findRefusalReason(progress);
            if (reason != null) {
                blocked.add(BlockedTaskView.newBuilder()
                        .setOrigin(progress.getOrigin())
                        .setTaskId(progress.getTaskId())
                        .setMachine(progress.getMachine())
                        .setFailing(drainTracker.isFailing(progress))
                        .setReason(reason)
                        .build());
            }
        }
        return DrainView.newBuilder()
                .setLoadingTaskCount(loading.size())
                .setDraining(draining)
                .setRemainingTaskCount(remaining.size() + (int) holdCount)
                .setBlockedTaskCount(blocked.size())
                .addAllBlockedTasks(blocked.subList(0, Math.min(blocked.size(), MAX_LISTED_TASK_COUNT)))
                .build();
    }

    /** Moves each task to another machine of the site, or else asks its origin, and runs {@code afterEach} after each. */
    public void tick(Runnable afterEach) {
        drainTracker.tick();
        afterEach.run();
        if (capacity.getDrainState().equals(DrainState.getDefaultInstance())) {
            peakTaskCount = 0;
            return;
        }
        if (!scanBudget.tryScanReservations(context)) {
            return;
        }
        List<Reservation> remaining = new ArrayList<>(listCommitted(capacity::isDraining));
        Set<Long> downHoldIds = listDownHoldIds(remaining);
        peakTaskCount = remaining.isEmpty() ? 0 : Math.max(peakTaskCount, remaining.size());
        // Blocked tasks last, or their retries could take every turn.
        remaining.sort(Comparator.comparing((Reservation reservation) ->
                        evictions.findFailure(reservation, MoveCause.MOVE_CAUSE_DRAIN) != null)
                .thenComparing(Reservation::getSpec, Demand.URGENCY_ORDER));
        for (Reservation reservation : remaining) {
            boolean down = reservation.getExecutionId() == 0 || downHoldIds.contains(reservation.getHoldId());
            if ((down || downHoldIds.size() < computeConcurrency(peakTaskCount))
                    && evictions.isEvictable(reservation, MoveCause.MOVE_CAUSE_DRAIN)) {
                if (startMove(reservation) && !down) {
                    downHoldIds.add(reservation.getHoldId());
                }
                afterEach.run();
            }
        }
    }

    /** Returns whether the task has begun to move to another machine, or its origin was asked to move it. */
    boolean startMove(Reservation reservation) {
        if (supervisor.relocate(reservation, MoveCause.MOVE_CAUSE_DRAIN)) {
            return true;
        }
        boolean evictable = evictions.canStartBackground();
        if (evictable) {
            evictions.evict(reservation, MoveCause.MOVE_CAUSE_DRAIN);
        }
        return evictable;
    }

    private @Nullable RefusalReason findBlockedReason(Reservation reservation) {
        if (evictions.isAbandoned(reservation)) {
            return RefusalReason.REFUSAL_REASON_SITE_UNREACHABLE;
        }
        return supervisor.isRelocating(reservation)
                ? null
                : evictions.findFailure(reservation, MoveCause.MOVE_CAUSE_DRAIN);
    }

    /** Lists the tasks that the drain has stopped, or may be about to stop, and that do not work again yet. */
    private Set<Long> listDownHoldIds(List<Reservation> remaining) {
        // One that has failed and has not left could otherwise hold the others back for as long as it keeps failing.
        Set<Long> failedHoldIds = remaining.stream()
                .filter(reservation -> reservation.getFailures().getFailureCount() > 0)
                .map(Reservation::getHoldId)
                .collect(Collectors.toSet());
        return Stream.concat(
                        context.getLedger().listDrainProgress().stream()
                                .filter(progress -> !failedHoldIds.contains(progress.getHoldId()))
                                .filter(progress -> drainTracker.findRefusalReason(progress) == null)
                                .map(DrainProgress::getHoldId),
                        remaining.stream()
                                .filter(reservation ->
                                        (evictions.isOpen(reservation) && !evictions.isAbandoned(reservation))
                                                || supervisor.isStopping(reservation)
                                                || supervisor.isRelocating(reservation))
                                .map(Reservation::getHoldId))
                .collect(Collectors.toCollection(HashSet::new));
    }

    private DrainState.Builder applyRequest(DrainRequest request) {
        DrainState.Builder state = capacity.getDrainState().toBuilder();
        if (!request.hasMachine()) {
            return state.setSite(request.getDraining());
        }
        Set<Integer> machines = new TreeSet<>(state.getMachinesList());
        if (request.getDraining()) {
            machines.add(request.getMachine());
        } else {
            machines.remove(request.getMachine());
        }
        return state.clearMachines().addAllMachines(machines);
    }

    private List<Reservation> listCommitted(IntPredicate isIncluded) {
        return reservations
                .streamHosted(isIncluded)
                .filter(ReservationTable::isCommitment)
                .toList();
    }
}
