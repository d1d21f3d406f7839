package io.edgebid.core.policy;

import io.edgebid.core.leader.LeaderContext;
import io.edgebid.core.ledger.ReservationTable;
import io.edgebid.core.model.Resources;
import io.edgebid.core.model.Timing;
import io.edgebid.core.negotiation.CapacityPolicy;
import io.edgebid.core.origin.MoveCoordinator;
import io.edgebid.core.origin.Placements;
import io.edgebid.core.proto.MoveCause;
import io.edgebid.core.proto.Reservation;
import io.edgebid.core.proto.ReservationState;
import io.edgebid.core.proto.TaskRecord;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Relieves the site: by itself, from above its high watermark down to its low one, and when a client asks. */
public final class Shedder {
    private final LeaderContext context;
    private final CapacityPolicy capacity;
    private final MoveCoordinator moves;
    private final Evictions evictions;
    private final ReservationTable reservations;
    private final Set<String> chosenTaskIds = new HashSet<>();
    private final ScanBudget scanBudget = new ScanBudget();

    public Shedder(LeaderContext context, CapacityPolicy capacity, MoveCoordinator moves, Evictions evictions) {
        this.context = context;
        this.capacity = capacity;
        this.moves = moves;
        this.evictions = evictions;
        this.reservations = context.getLedger().getReservations();
    }

    /**
     * Chooses up to {@code taskCount} tasks that no other shed has just chosen. They are this origin's own, since only
     * a task's origin can answer for it in time.
     */
    public List<String> chooseTasksToShed(int taskCount) {
        List<Reservation> candidates = reservations.listHosted(context.getSiteId()).stream()
                .filter(this::isOffloadable)
                .toList();
        List<String> taskIds = evictions.startChoice().rank(candidates, computeRemainingExcess()).stream()
                .limit(taskCount)
                .map(reservation -> reservation.getSpec().getId())
                .toList();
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
        // A draining site has no usable capacity, and the drain moves everything anyway.
        boolean aboveHigh =
                !computeExcess(context.getSite().policy().highWatermark()).isZero()
                        && !context.getLedger().getCapacity().getDrainState().getSite();
        if ((!aboveHigh && !capacity.isOverloaded()) || !scanBudget.tryScanReservations(context)) {
            return;
        }
        // Between the watermarks a task gets one try per overload, so that shedding ends if the neighbors are full.
        if (!capacity.isOverloaded()) {
            evictions.clearFailures(MoveCause.MOVE_CAUSE_WATERMARK);
        }
        List<Reservation> candidates = reservations
                .streamHosted(_ -> true)
                .filter(reservation -> evictions.isEvictable(reservation, MoveCause.MOVE_CAUSE_WATERMARK)
                        && (aboveHigh || evictions.findFailure(reservation, MoveCause.MOVE_CAUSE_WATERMARK) == null))
                .toList();
        List<Reservation> chosen = chooseEvictions(candidates, computeRemainingExcess());
        capacity.setOverloaded(aboveHigh
                || !chosen.isEmpty()
                || !evictions.sumLeaving(MoveCause.MOVE_CAUSE_WATERMARK).total().isZero());
        for (Reservation reservation : chosen) {
            if (evictions.canStartBackground()) {
                evictions.evict(reservation, MoveCause.MOVE_CAUSE_WATERMARK);
                afterEach.run();
            }
        }
    }

    private List<Reservation> chooseEvictions(List<Reservation> candidates, Resources excess) {
        EvictionChoice choice = evictions.startChoice();
        // A task that is protected whatever else leaves must not be chosen in place of one that could leave.
        NavigableMap<Integer, Resources> guestsByPriority = sumStayingGuests(Set.of());
        List<Reservation> eligible = candidates.stream()
                .filter(candidate -> isGuest(candidate) || !isProtected(candidate, excess, guestsByPriority))
                .toList();
        List<Reservation> chosen = protectOwnTasks(choice.choose(eligible, excess), excess);
        // Guests take the place of the protected tasks.
        Set<Reservation> kept = new HashSet<>(chosen);
        List<Reservation> guests = candidates.stream()
                .filter(candidate -> isGuest(candidate) && !kept.contains(candidate))
                .toList();
        chosen.addAll(choice.choose(guests, excess.getExcessOver(choice.sumFreedResources(chosen))));
        return chosen;
    }

    /** Drops each own task that is protected once the chosen guests and the own tasks before it have left. */
    private List<Reservation> protectOwnTasks(List<Reservation> chosen, Resources excess) {
        List<Reservation> kept =
                new ArrayList<>(chosen.stream().filter(this::isGuest).toList());
        NavigableMap<Integer, Resources> stayingByPriority = sumStayingGuests(new HashSet<>(kept));
        Resources remaining =
                kept.stream().map(evictions::computeFreedResources).reduce(excess, Resources::getExcessOver);
        for (Reservation own : chosen) {
            if (!isGuest(own) && !isProtected(own, remaining, stayingByPriority)) {
                kept.add(own);
                remaining = remaining.getExcessOver(evictions.computeFreedResources(own));
            }
        }
        return kept;
    }

    /** Returns whether the own task's move would be needless if the guests of a lower priority left, even if they cannot. */
    private boolean isProtected(Reservation own, Resources excess, NavigableMap<Integer, Resources> guestsByPriority) {
        return guestsByPriority.headMap(own.getSpec().getPriority()).values().stream()
                .reduce(excess, Resources::getExcessOver)
                .min(evictions.computeFreedResources(own))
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
                        guest.getSpec().getPriority(), evictions.computeFreedResources(guest), Resources::plus));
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
                && moves.isMovable(task)
                && !chosenTaskIds.contains(taskId);
    }

    private Resources computeRemainingExcess() {
        return computeExcess(context.getSite().policy().findLowWatermark())
                .getExcessOver(
                        evictions.sumLeaving(MoveCause.MOVE_CAUSE_WATERMARK).total());
    }

    private Resources computeExcess(@Nullable Double watermark) {
        return watermark == null ? Resources.ZERO : Resources.ZERO.getExcessOver(capacity.getRoomUnder(watermark));
    }
}
