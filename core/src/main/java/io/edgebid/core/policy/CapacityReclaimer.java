package io.edgebid.core.policy;

import io.edgebid.core.health.RoomOption;
import io.edgebid.core.leader.LeaderContext;
import io.edgebid.core.ledger.FreedWeights;
import io.edgebid.core.model.Resources;
import io.edgebid.core.model.ResourcesByMachine;
import io.edgebid.core.model.Timing;
import io.edgebid.core.negotiation.CapacityPolicy;
import io.edgebid.core.negotiation.ClaimTable;
import io.edgebid.core.negotiation.Demand;
import io.edgebid.core.origin.Origin;
import io.edgebid.core.origin.SiteFinder;
import io.edgebid.core.origin.SiteSearch;
import io.edgebid.core.proto.MoveCause;
import io.edgebid.core.proto.Reservation;
import io.edgebid.core.proto.TaskSpec;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Frees capacity at the origin for a task that no site could take, by moving tasks that can go further. */
public final class CapacityReclaimer {
    /** Bounds the plans that one review computes. */
    private static final int MAX_WAITING_COUNT = 256;
    /** Bounds the moves that one task causes. */
    private static final int MAX_EVICTION_COUNT = 8;
    /** A task whose evictions were refused this often is unlikely to get room in time. */
    private static final int MAX_PLAN_COUNT = 4;

    /** With less time left, the room would come too late for the task. */
    private static final long MIN_TIME_LEFT = Timing.fromMillis(150);

    private static final class Waiter {
        final SiteSearch search;
        final TaskSpec spec;
        final long startNanos;
        final List<Plan> startedPlans = new ArrayList<>();

        Waiter(SiteSearch search, long startNanos) {
            this.startNanos = startNanos;
            this.search = search;
            this.spec = search.getDemand().spec();
        }
    }

    /**
     * The task will fit in {@code option} once the open evictions and these further ones are done.
     *
     * @param predecessor the task that leaves a full model server to it, or null
     */
    private record Plan(
            RoomOption option,
            List<Reservation> evicted,
            @Nullable Reservation predecessor) {
        static final Comparator<Plan> COST_ORDER = Comparator.comparingInt(
                        (Plan plan) -> plan.evicted().size())
                .thenComparing(plan -> plan.evicted().getLast().getSpec(), Demand.URGENCY_ORDER.reversed());
    }

    /** The tasks that leave in time anyway, what they free, and the choice of further ones. */
    private record Leaving(List<Reservation> tasks, ResourcesByMachine resources, EvictionChoice choice) {}

    private final LeaderContext context;
    private final CapacityPolicy capacity;
    private final ClaimTable claims;
    private final SiteFinder finder;
    private final Evictions evictions;
    private final PlanBackoff backoff;
    private final List<Waiter> waiters = new ArrayList<>();
    /** Those of this review's plans, since each makes room for one task only. */
    private final Set<Long> predecessorHoldIds = new HashSet<>();

    private final ScanBudget scanBudget = new ScanBudget();

    public CapacityReclaimer(
            LeaderContext context, CapacityPolicy capacity, ClaimTable claims, Origin origin, Evictions evictions) {
        this.context = context;
        this.capacity = capacity;
        this.claims = claims;
        this.finder = origin.getSiteFinder();
        this.evictions = evictions;
        this.backoff = new PlanBackoff(context, origin);
    }

    /**
     * Places, refuses or claims room for each waiting task, the most urgent first, and runs {@code afterEach} after
     * each. Returns whether it started an eviction.
     */
    public boolean advance(Runnable afterEach) {
        finder.takeUnplacedSearches().forEach(search -> waiters.add(new Waiter(search, context.getNowNanos())));
        if (waiters.isEmpty()) {
            return false;
        }
        waiters.sort(Comparator.comparing(waiter -> waiter.spec, Demand.URGENCY_ORDER));
        claims.clearEvictionClaims();
        predecessorHoldIds.clear();
        Leaving leaving = findLeaving();
        boolean evicted = false;
        int waitingCount = 0;
        for (Waiter waiter : waiters) {
            boolean evicting = false;
            if (!waiter.search.isClosed() && !finder.placeLocally(waiter.search)) {
                Plan plan = waitingCount < MAX_WAITING_COUNT ? findPlan(waiter, leaving) : null;
                if (plan == null) {
                    refuse(waiter);
                } else {
                    waitingCount++;
                    evicting = startPlan(waiter, plan);
                }
            }
            afterEach.run();
            if (evicting) {
                evicted = true;
                // Not before afterEach, in which this site may refuse to move its own tasks.
                leaving = findLeaving();
            }
        }
        waiters.removeIf(waiter -> waiter.search.isClosed());
        return evicted;
    }

    private Leaving findLeaving() {
        List<Reservation> tasks = evictions.listLeaving(
                MoveCause.MOVE_CAUSE_MAKE_ROOM, evictions.getDefaultCutoverNanos(MoveCause.MOVE_CAUSE_MAKE_ROOM));
        Map<Integer, Resources> byMachine = new HashMap<>();
        tasks.stream()
                .collect(Collectors.groupingBy(Reservation::getMachine))
                .forEach((machine, hosted) ->
                        byMachine.put(machine, sumFreedResources(hosted).withoutUplink()));
        return new Leaving(
                tasks,
                new ResourcesByMachine(sumFreedResources(tasks), byMachine),
                evictions.startChoice(tasks, EvictionChoice.Cost.IGNORED));
    }

    private Resources sumFreedResources(List<Reservation> tasks) {
        return new FreedResources(context, List.of()).addAll(tasks).getTotal();
    }

    private boolean startPlan(Waiter waiter, Plan plan) {
        if (plan.predecessor() != null) {
            predecessorHoldIds.add(plan.predecessor().getHoldId());
        }
        claims.addEvictionClaim(
                plan.option().machine(),
                Resources.of(waiter.spec).plus(new Resources(0, plan.option().addedWeightsMib(), 0)));
        long cutoverNanos = waiter.search.getDemand().deadlineNanos() - Timing.HANDOVER_BUDGET;
        plan.evicted()
                .forEach(reservation -> evictions.evict(reservation, MoveCause.MOVE_CAUSE_MAKE_ROOM, cutoverNanos));
        if (plan.evicted().isEmpty()) {
            return false;
        }
        waiter.startedPlans.add(plan);
        return true;
    }

    private void refuse(Waiter waiter) {
        if (!waiter.startedPlans.isEmpty()) {
            recordFailedPlans(waiter);
            // One eviction can be refused while another of the same plan is still on its way.
            context.schedule(Timing.HOLD_TIMEOUT, () -> recordFailedPlans(waiter));
        }
        finder.refuseUnplaced(waiter.search);
    }

    private void recordFailedPlans(Waiter waiter) {
        boolean movedAnyTask = waiter.startedPlans.stream()
                .flatMap(plan -> plan.evicted().stream())
                .anyMatch(evicted -> context.getLedger().getReservations().findByHoldId(evicted.getHoldId()) == null);
        if (movedAnyTask) {
            backoff.recordFailure(
                    waiter.spec.getId(),
                    waiter.startedPlans.getFirst().evicted().size(),
                    waiter.startNanos);
        }
    }

    private @Nullable Plan findPlan(Waiter waiter, Leaving leaving) {
        long timeLeftNanos = waiter.search.getDemand().deadlineNanos() - context.getNowNanos();
        if (timeLeftNanos <= 0) {
            return null;
        }
        Resources demand = Resources.of(waiter.spec);
        int priority = waiter.spec.getPriority();
        ResourcesByMachine claimed =
                claims.sumClaims(priority, waiter.search.getDemand().cause());
        Resources siteDeficit = demand.getShortfall(
                capacity.getSiteRoom(priority, claimed).plus(leaving.resources().total()));
        Map<RoomOption, Resources> deficitsByOption = new LinkedHashMap<>();
        for (int machine = 0; machine < context.getSite().machines().size(); machine++) {
            for (RoomOption option : capacity.listRoomOptions(machine, waiter.spec)) {
                Resources room = option.room()
                        .minus(sumNeededWeights(option, leaving))
                        .minus(claimed.getOnMachine(machine))
                        .plus(leaving.resources().getOnMachine(machine));
                Resources deficit = demand.withoutUplink().getExcessOver(room);
                Reservation predecessor = findPredecessor(option, leaving);
                if (deficit.isZero() && siteDeficit.isZero() && (!option.serverFull() || predecessor != null)) {
                    return new Plan(option, List.of(), predecessor);
                }
                deficitsByOption.put(option, deficit);
            }
        }
        if (waiter.startedPlans.size() == MAX_PLAN_COUNT
                || timeLeftNanos < MIN_TIME_LEFT
                || !scanBudget.tryScanReservations(context)) {
            return null;
        }
        List<Reservation> candidates = listCandidates(waiter.spec, leaving.choice());
        return deficitsByOption.entrySet().stream()
                .flatMap(entry -> Stream.ofNullable(
                        planEvictions(entry.getKey(), entry.getValue(), siteDeficit, candidates, leaving)))
                .min(Plan.COST_ORDER)
                .filter(plan ->
                        backoff.allowsPlan(waiter.spec.getId(), plan.evicted().size()))
                .orElse(null);
    }

    private List<Reservation> listCandidates(TaskSpec waiting, EvictionChoice choice) {
        return context.getLedger()
                .getReservations()
                .streamHosted(_ -> true)
                .filter(reservation -> (reservation.getSpec().getLatencyLimitMs() > waiting.getLatencyLimitMs()
                                || reservation.getSpec().getPriority() < waiting.getPriority())
                        && evictions.isEvictable(reservation, MoveCause.MOVE_CAUSE_MAKE_ROOM)
                        && choice.hasDestination(reservation.getSpec()))
                .toList();
    }

    /** Slots and memory must come from the machine, or its devices. Uplink, and room under the priority reserve, may come from any. */
    private @Nullable Plan planEvictions(
            RoomOption option,
            Resources machineDeficit,
            Resources siteDeficit,
            List<Reservation> evictable,
            Leaving leaving) {
        EvictionChoice choice = leaving.choice();
        // The waiting task needs the weights of its own server, so no eviction frees them.
        List<Reservation> candidates = evictable.stream()
                .map(task -> option.isOnServer(task)
                        ? task.toBuilder().clearWeightsMib().build()
                        : task)
                .toList();
        List<Reservation> chosen = new ArrayList<>();
        Reservation predecessor = findPredecessor(option, leaving);
        if (option.serverFull() && predecessor == null) {
            List<Reservation> ranked =
                    choice.rank(candidates.stream().filter(option::isOnServer).toList(), machineDeficit);
            if (ranked.isEmpty()) {
                return null;
            }
            predecessor = ranked.getFirst();
            chosen.add(predecessor);
        }
        boolean sufficient = addEvictions(chosen, candidates.stream().filter(option::isUsedBy), machineDeficit, choice)
                && addEvictions(chosen, candidates.stream(), siteDeficit, choice);
        return sufficient && canAllLeave(choice, List.of(chosen)) ? new Plan(option, chosen, predecessor) : null;
    }

    /** Returns the weights that the leaving tasks free, and that the waiting task would commit again. */
    private Resources sumNeededWeights(RoomOption option, Leaving leaving) {
        FreedWeights weights = new FreedWeights(context.getLedger().getCapacity());
        leaving.tasks().stream().filter(option::isOnServer).forEach(weights::add);
        return new Resources(0, weights.getTotalMib(), 0);
    }

    /** Adds the candidates that {@code deficit} still needs to {@code chosen}, and returns whether they suffice. */
    private static boolean addEvictions(
            List<Reservation> chosen, Stream<Reservation> candidates, Resources deficit, EvictionChoice choice) {
        if (!deficit.fitsIn(choice.sumFreedResources(chosen).getTotal())) {
            List<Reservation> others =
                    candidates.filter(candidate -> !chosen.contains(candidate)).toList();
            List<Reservation> best = choice.choose(others, deficit, chosen);
            chosen.addAll(
                    canAllLeave(choice, List.of(chosen, best))
                            ? best
                            : choice.choose(
                                    others,
                                    deficit,
                                    chosen,
                                    (taken, candidate) ->
                                            canAllLeave(choice, List.of(chosen, taken, List.of(candidate)))));
        }
        return deficit.fitsIn(choice.sumFreedResources(chosen).getTotal());
    }

    private static boolean canAllLeave(EvictionChoice choice, List<List<Reservation>> groups) {
        List<Reservation> tasks = groups.stream().flatMap(List::stream).toList();
        return tasks.size() <= MAX_EVICTION_COUNT && choice.hasRoomForAll(tasks);
    }

    private @Nullable Reservation findPredecessor(RoomOption option, Leaving leaving) {
        return !option.serverFull()
                ? null
                : leaving.tasks().stream()
                        .filter(task -> option.isOnServer(task) && !predecessorHoldIds.contains(task.getHoldId()))
                        .findFirst()
                        .orElse(null);
    }
}
