package io.edgebid.core.policy;

import io.edgebid.core.host.ExecutionSupervisor;
import io.edgebid.core.leader.LeaderContext;
import io.edgebid.core.ledger.Capacity;
import io.edgebid.core.ledger.CapacityProjection;
import io.edgebid.core.ledger.ReservationTable;
import io.edgebid.core.model.Resources;
import io.edgebid.core.model.TableIds;
import io.edgebid.core.model.Timing;
import io.edgebid.core.model.WorkLimits;
import io.edgebid.core.negotiation.CapacityPolicy;
import io.edgebid.core.origin.Origin;
import io.edgebid.core.origin.Placements;
import io.edgebid.core.proto.MoveCause;
import io.edgebid.core.proto.Reservation;
import io.edgebid.core.proto.ReservationState;
import io.edgebid.core.proto.TaskRecord;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Relieves the site: by itself, from above its high watermark down to its low one, and when a client asks. */
public final class Shedder {
    private final LeaderContext context;
    private final CapacityPolicy capacity;
    private final Origin origin;
    private final Evictions evictions;
    private final ExecutionSupervisor supervisor;
    private final ReservationTable reservations;
    private final ScanBudget shedBudget = new ScanBudget();
    /** What earlier sheds have left of the latest ranking. */
    private final Queue<Long> rankedHoldIds = new ArrayDeque<>();

    private final Set<String> chosenTaskIds = new HashSet<>();
    private final ScanBudget scanBudget = new ScanBudget();
    /** The hold ids that the latest plan has chosen, and for which the window had no room. */
    private final Queue<Long> plannedEvictions = new ArrayDeque<>();

    private DuplicateUsage plannedDuplicates = new DuplicateUsage(List.of(), Resources.ZERO);
    private boolean refillScheduled;

    public Shedder(
            LeaderContext context,
            CapacityPolicy capacity,
            Origin origin,
            Evictions evictions,
            ExecutionSupervisor supervisor) {
        this.supervisor = supervisor;
        this.context = context;
        this.capacity = capacity;
        this.origin = origin;
        this.evictions = evictions;
        this.reservations = context.getLedger().getReservations();
    }

    /**
     * Chooses up to {@code taskCount} tasks that no other shed has just chosen. They are this origin's own, since only
     * a task's origin can answer for it in time.
     */
    public List<String> chooseTasksToShed(int taskCount) {
        // A large site cannot rank its tasks for each of many small sheds, so those share a ranking.
        List<String> taskIds = shedBudget.tryRankReservations(context) ? List.of() : takeRankedTasks(taskCount);
        return markChosen(taskIds.size() == taskCount ? taskIds : rankAndTakeTasks(taskCount));
    }

    private List<String> rankAndTakeTasks(int taskCount) {
        List<Reservation> candidates = Stream.of(context.getSiteId(), TableIds.getTableId(context.getSiteId()))
                .flatMap(owner -> reservations.listHosted(owner).stream())
                .filter(this::isSheddable)
                .toList();
        Load load = measureLoad();
        rankedHoldIds.clear();
        load.startChoice()
                .rank(candidates, load.computeRemainingExcess())
                .forEach(ranked -> rankedHoldIds.add(ranked.getHoldId()));
        return takeRankedTasks(taskCount);
    }

    private List<String> takeRankedTasks(int taskCount) {
        List<String> taskIds = new ArrayList<>();
        while (taskIds.size() < taskCount && !rankedHoldIds.isEmpty()) {
            Reservation reservation = reservations.findByHoldId(rankedHoldIds.remove());
            if (reservation != null && isSheddable(reservation)) {
                taskIds.add(reservation.getSpec().getId());
            }
        }
        return taskIds;
    }

    private boolean isSheddable(Reservation reservation) {
        return context.isLocal(reservation.getOrigin())
                ? isOffloadable(reservation)
                : isOffloadableForTable(reservation);
    }

    private List<String> markChosen(List<String> taskIds) {
        chosenTaskIds.addAll(taskIds);
        context.schedule(Timing.DECISION_DEADLINE, () -> taskIds.forEach(chosenTaskIds::remove));
        return taskIds;
    }

    /** Notes that the offload of a task has arrived, after which the coordinator knows whether it is moving. */
    public void recordOffload(String taskId) {
        chosenTaskIds.remove(taskId);
    }

    /** Evicts toward the low watermark, and runs {@code afterEach} after each eviction. */
    public void tick(Runnable afterEach) {
        Double highWatermark = context.getSite().policy().highWatermark();
        // A draining site has no usable capacity, and the drain moves everything anyway.
        boolean mayBeAboveHigh = !computeExcess(highWatermark).isZero()
                && !context.getLedger().getCapacity().getDrainState().getSite();
        if (!mayBeAboveHigh && !capacity.isOverloaded()) {
            plannedEvictions.clear();
        } else if ((plannedEvictions.isEmpty() || !evictions.areSucceeding())
                && scanBudget.tryRankReservations(context)) {
            plannedEvictions.clear();
            planEvictions(mayBeAboveHigh, afterEach);
        } else if (!plannedEvictions.isEmpty()) {
            continuePlan(afterEach);
        }
        scheduleRefill(afterEach);
    }

    /** A move takes less than a tick, so a window that only ticks refilled would leave a large site idle between them. */
    private void scheduleRefill(Runnable afterEach) {
        if (refillScheduled || plannedEvictions.isEmpty()) {
            return;
        }
        refillScheduled = true;
        context.schedule(2 * WorkLimits.TIME_SLICE, () -> {
            refillScheduled = false;
            evictions.refreshWindow();
            if (evictions.areSucceeding() && evictions.canStartBackground()) {
                continuePlan(afterEach);
            }
            scheduleRefill(afterEach);
        });
    }

    private void planEvictions(boolean mayBeAboveHigh, Runnable afterEach) {
        Double highWatermark = context.getSite().policy().highWatermark();
        Load load = measureLoad();
        boolean aboveHigh = mayBeAboveHigh && !computeExcess(highWatermark).fitsIn(load.duplicates.total());
        if (!aboveHigh && !capacity.isOverloaded()) {
            return;
        }
        // Between the watermarks a task gets one try per overload, so that shedding ends if the neighbors are full.
        if (!capacity.isOverloaded()) {
            evictions.clearFailures(MoveCause.MOVE_CAUSE_WATERMARK);
        }
        List<Reservation> candidates = reservations
                .streamHosted(_ -> true)
                .filter(reservation -> !load.replaced.contains(reservation)
                        && evictions.isEvictable(reservation, MoveCause.MOVE_CAUSE_WATERMARK, load.cutoverNanos)
                        && (aboveHigh || evictions.findFailure(reservation, MoveCause.MOVE_CAUSE_WATERMARK) == null))
                .toList();
        List<Reservation> chosen = chooseEvictions(load.startChoice(), candidates, load.computeRemainingExcess());
        capacity.setOverloaded(
                aboveHigh || !chosen.isEmpty() || !load.sumLeaving().isZero());
        for (Reservation reservation : chosen) {
            if (evictions.canStartBackground()) {
                evictions.evict(reservation, MoveCause.MOVE_CAUSE_WATERMARK, load.cutoverNanos);
                afterEach.run();
            } else {
                plannedEvictions.add(reservation.getHoldId());
            }
        }
        plannedDuplicates = load.duplicates;
    }

    /** A plan can take a large site longer than a tick, so it starts the rest of the latest one, as far as that is still needed. */
    private void continuePlan(Runnable afterEach) {
        List<Reservation> sources = plannedDuplicates.sources().stream()
                .flatMap(source -> Stream.ofNullable(reservations.findByHoldId(source.getHoldId())))
                .toList();
        Load load = new Load(new DuplicateUsage(sources, plannedDuplicates.total()));
        Resources excess = load.computeRemainingExcess();
        while (!plannedEvictions.isEmpty() && !excess.isZero() && evictions.canStartBackground()) {
            Reservation reservation = reservations.findByHoldId(plannedEvictions.remove());
            if (reservation != null
                    && evictions.isEvictable(reservation, MoveCause.MOVE_CAUSE_WATERMARK, load.cutoverNanos)) {
                excess = excess.getExcessOver(FreedResources.estimateShare(context, reservation));
                evictions.evict(reservation, MoveCause.MOVE_CAUSE_WATERMARK, load.cutoverNanos);
                afterEach.run();
            }
        }
    }

    private List<Reservation> chooseEvictions(EvictionChoice choice, List<Reservation> candidates, Resources excess) {
        // A task that is protected whatever else leaves must not be chosen in place of one that could leave.
        NavigableMap<Integer, Resources> guestsByPriority = sumStayingGuests(Set.of());
        List<Reservation> eligible = candidates.stream()
                .filter(candidate -> isGuest(candidate) || !isProtected(candidate, excess, guestsByPriority))
                .toList();
        List<Reservation> chosen = protectOwnTasks(choice, choice.choose(eligible, excess, List.of()), excess);
        // Guests take the place of the protected tasks.
        Set<Reservation> kept = new HashSet<>(chosen);
        List<Reservation> guests = candidates.stream()
                .filter(candidate -> isGuest(candidate) && !kept.contains(candidate))
                .toList();
        chosen.addAll(choice.choose(guests, excess, chosen));
        return chosen;
    }

    /** Drops each own task that is protected once the chosen guests and the own tasks before it have left. */
    private List<Reservation> protectOwnTasks(EvictionChoice choice, List<Reservation> chosen, Resources excess) {
        List<Reservation> kept =
                new ArrayList<>(chosen.stream().filter(this::isGuest).toList());
        NavigableMap<Integer, Resources> stayingByPriority = sumStayingGuests(new HashSet<>(kept));
        FreedResources freed = choice.sumFreedResources(kept);
        for (Reservation own : chosen) {
            if (!isGuest(own) && !isProtected(own, excess.getExcessOver(freed.getTotal()), stayingByPriority)) {
                kept.add(own);
                freed.add(own);
            }
        }
        return kept;
    }

    /** Returns whether the own task's move would be needless if the guests of a lower priority left, even if they cannot. */
    private boolean isProtected(Reservation own, Resources excess, NavigableMap<Integer, Resources> guestsByPriority) {
        return guestsByPriority.headMap(own.getSpec().getPriority()).values().stream()
                .reduce(excess, Resources::getExcessOver)
                .min(FreedResources.estimateShare(context, own))
                .isZero();
    }

    /** Sums the guests that are neither leaving nor in {@code chosenGuests}, by priority. */
    private NavigableMap<Integer, Resources> sumStayingGuests(Set<Reservation> chosenGuests) {
        NavigableMap<Integer, Resources> sumsByPriority = new TreeMap<>();
        reservations
                .streamHosted(_ -> true)
                .filter(guest -> isGuest(guest)
                        && guest.getState() == ReservationState.RESERVATION_STATE_CONFIRMED
                        && !evictions.isOpen(guest)
                        && !evictions.isLeaving(guest)
                        && !chosenGuests.contains(guest))
                .forEach(guest -> sumsByPriority.merge(
                        guest.getSpec().getPriority(), FreedResources.estimateShare(context, guest), Resources::plus));
        return sumsByPriority;
    }

    private boolean isGuest(Reservation reservation) {
        return !context.isLocal(reservation.getOrigin());
    }

    private boolean isOffloadable(Reservation reservation) {
        String taskId = reservation.getSpec().getId();
        TaskRecord task = context.getLedger().getTasks().findById(taskId);
        return task != null
                && Placements.matches(task.getPlacement(), context.getSiteId(), ReservationTable.toAttempt(reservation))
                && origin.getPreconditions(task).canHandOver(/* replacing= */ false)
                && !chosenTaskIds.contains(taskId);
    }

    /** The record of a failover task is in its table, which refuses the offload if the task is busy after all. */
    private boolean isOffloadableForTable(Reservation reservation) {
        return reservation.getState() == ReservationState.RESERVATION_STATE_CONFIRMED
                && !evictions.isOpen(reservation)
                && !evictions.isLeaving(reservation)
                && !chosenTaskIds.contains(reservation.getSpec().getId());
    }

    private Load measureLoad() {
        return new Load(DuplicateUsage.measure(context, supervisor));
    }

    /** A site that is over its watermark only for lack of some machines, as in a drain, interrupts no task to get under it. */
    private MoveCause chooseUrgency(DuplicateUsage duplicates) {
        Capacity ledger = context.getLedger().getCapacity();
        Double highWatermark = context.getSite().policy().highWatermark();
        boolean lacksMachines = !capacity.getRoomUnder(1).equals(ledger.getFree());
        // A drain moves a server's tasks a few at a time, and meanwhile has its weights on two machines.
        CapacityProjection projection = new CapacityProjection(ledger).removeAll(duplicates.sources());
        long duplicateWeightsMib = projection.getFreedWeightsMib();
        reservations
                .streamHosted(ledger::isDraining)
                .filter(ReservationTable::isCommitment)
                .forEach(projection::remove);
        Resources transientUsage =
                duplicates.total().plus(new Resources(0, projection.getFreedWeightsMib() - duplicateWeightsMib, 0));
        return highWatermark != null
                        && lacksMachines
                        && ledger.getReserved()
                                .minus(transientUsage)
                                .fitsIn(ledger.getTotal().scale(highWatermark))
                ? MoveCause.MOVE_CAUSE_DRAIN
                : MoveCause.MOVE_CAUSE_WATERMARK;
    }

    private Resources computeExcess(@Nullable Double watermark) {
        return watermark == null ? Resources.ZERO : Resources.ZERO.getExcessOver(capacity.getRoomUnder(watermark));
    }

    /** What the site can count on being freed, at one moment. */
    private final class Load {
        final DuplicateUsage duplicates;
        final Set<Reservation> replaced;
        final long cutoverNanos;
        final List<Reservation> leaving;

        Load(DuplicateUsage duplicates) {
            this.duplicates = duplicates;
            this.replaced = Set.copyOf(duplicates.sources());
            this.cutoverNanos = evictions.getDefaultCutoverNanos(chooseUrgency(duplicates));
            this.leaving = evictions.listLeaving(MoveCause.MOVE_CAUSE_WATERMARK, cutoverNanos).stream()
                    .filter(reservation -> !replaced.contains(reservation))
                    .toList();
        }

        EvictionChoice startChoice() {
            return evictions.startChoice(
                    Stream.concat(duplicates.sources().stream(), leaving.stream())
                            .toList(),
                    capacity.getRestores()::estimatePreparationNanos);
        }

        Resources sumLeaving() {
            return new FreedResources(context, duplicates.sources())
                    .addAll(leaving)
                    .getTotal();
        }

        Resources computeRemainingExcess() {
            return computeExcess(context.getSite().policy().findLowWatermark())
                    .getExcessOver(duplicates.total().plus(sumLeaving()));
        }
    }
}
