package io.edgebid.core.policy;

import static java.util.Objects.requireNonNull;

import io.edgebid.core.host.ExecutionSupervisor;
import io.edgebid.core.leader.LeaderContext;
import io.edgebid.core.ledger.CapacityProjection;
import io.edgebid.core.model.Resources;
import io.edgebid.core.model.ResourcesByMachine;
import io.edgebid.core.negotiation.CapacityPolicy;
import io.edgebid.core.negotiation.ClaimTable;
import io.edgebid.core.negotiation.Demand;
import io.edgebid.core.proto.MoveCause;
import io.edgebid.core.proto.Reservation;
import io.edgebid.core.proto.TaskSpec;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the tasks that must leave a machine so that the admission check takes a waiting task there, and where they go.
 * An instance serves until the next move starts.
 */
final class PreemptionPlanner {
    /** Bounds the moves that one task causes, and the choices of them that are tried on one machine. */
    private static final int MAX_MOVE_COUNT = 8;

    private static final MoveCause CAUSE = MoveCause.MOVE_CAUSE_MAKE_ROOM;

    /**
     * The task gets {@code planned}, which takes {@code demand}, once the open moves and these further ones are done.
     *
     * @param destinations the machine of each of {@code moved} that stays at this site
     */
    record Plan(
            Reservation planned, Resources demand, List<Reservation> moved, Map<Reservation, Integer> destinations) {
        static final Comparator<Plan> COST_ORDER = Comparator.comparingInt(
                        (Plan plan) -> plan.moved().size())
                .thenComparing(plan -> plan.moved().getLast().getSpec(), Demand.URGENCY_ORDER.reversed())
                .thenComparingInt(plan -> -plan.destinations().size());
    }

    private final LeaderContext context;
    private final CapacityPolicy capacity;
    private final ClaimTable claims;
    private final Evictions evictions;
    private final ExecutionSupervisor supervisor;
    private final EvictionChoice choice;
    private final CapacityProjection projection;
    private final Resources leavingTotal;
    /** The machines whose totals have room for each size, so that a full site does not test each task on each machine. */
    private final Map<Resources, List<Integer>> machinesBySize = new HashMap<>();

    /** {@code earlierPlans} are those of more urgent tasks. */
    PreemptionPlanner(
            LeaderContext context,
            CapacityPolicy capacity,
            ClaimTable claims,
            Evictions evictions,
            ExecutionSupervisor supervisor,
            List<Plan> earlierPlans) {
        this.context = context;
        this.capacity = capacity;
        this.claims = claims;
        this.evictions = evictions;
        this.supervisor = supervisor;
        long cutoverNanos = evictions.getDefaultCutoverNanos(CAUSE);
        List<Reservation> leaving = Stream.concat(
                        evictions.listLeaving(CAUSE, cutoverNanos).stream(),
                        // Their uplink stays at this site.
                        supervisor.listRelocating(cutoverNanos).stream()
                                .map(source -> source.toBuilder()
                                        .setSpec(clearUplink(source))
                                        .build()))
                .toList();
        choice = evictions.startChoice(leaving, EvictionChoice.Cost.IGNORED);
        leavingTotal = new FreedResources(context, List.of()).addAll(leaving).getTotal();
        projection = createProjection().removeAll(leaving);
        earlierPlans.forEach(this::recordPlan);
    }

    void recordPlan(Plan plan) {
        projection.addPlanned(plan.planned());
    }

    /** Returns a plan for which the open moves suffice, or null. */
    @Nullable
    Plan findPlanWithoutMoves(Demand waiting) {
        ResourcesByMachine claimed = claims.sumPendingClaims(waiting.spec().getPriority(), waiting.cause());
        Resources siteRoom = computeSiteRoom(waiting);
        for (int machine = 0; machine < context.getSite().machines().size(); machine++) {
            Reservation planned = capacity.planReservation(projection, machine, waiting.spec(), claimed);
            if (planned != null && projection.computeDemand(planned).fitsIn(siteRoom)) {
                return new Plan(planned, projection.computeDemand(planned), List.of(), Map.of());
            }
        }
        return null;
    }

    /**
     * Returns the cheapest plan for the least urgent tasks, or else, within {@code budget}, for any. Call it only if there
     * is none without moves.
     */
    @Nullable
    Plan findPlan(Demand waiting, UrgencyIndex index, ScanBudget budget) {
        TaskSpec spec = waiting.spec();
        CapacityProjection unchanged = createProjection();
        Predicate<Reservation> canMove = hosted -> canLeaveSite(hosted)
                || streamDestinations(hosted, spec, unchanged).findAny().isPresent();
        int sampleCount = 2 * MAX_MOVE_COUNT;
        List<Reservation> sample = index.listMovable(spec, sampleCount, canMove);
        Plan plan = findPlanAmong(waiting, sample);
        return plan != null || sample.size() < sampleCount || !budget.tryScanReservations(context)
                ? plan
                : findPlanAmong(waiting, index.listMovable(spec, Integer.MAX_VALUE, canMove));
    }

    private @Nullable Plan findPlanAmong(Demand waiting, List<Reservation> candidates) {
        if (candidates.isEmpty()) {
            return null;
        }
        Map<Integer, List<Reservation>> byMachine =
                candidates.stream().collect(Collectors.groupingBy(Reservation::getMachine));
        Resources siteRoom = computeSiteRoom(waiting);
        Resources size = Resources.of(waiting.spec()).withoutUplink();
        return IntStream.range(0, context.getSite().machines().size())
                .filter(machine -> byMachine.containsKey(machine) || size.fitsIn(projection.getFreeOnMachine(machine)))
                .boxed()
                .flatMap(machine -> Stream.ofNullable(
                        planMoves(waiting, machine, byMachine.getOrDefault(machine, List.of()), candidates, siteRoom)))
                .min(Plan.COST_ORDER)
                .orElse(null);
    }

    /** Slots and memory must come from the machine. Uplink, and room under a quota, may come from any. */
    private @Nullable Plan planMoves(
            Demand waiting,
            int machine,
            List<Reservation> onMachine,
            List<Reservation> candidates,
            Resources siteRoom) {
        TaskSpec spec = waiting.spec();
        ResourcesByMachine claimed = claims.sumPendingClaims(spec.getPriority(), waiting.cause());
        Resources size = Resources.of(spec).withoutUplink();
        Resources deficit = size.getExcessOver(projection.getFreeOnMachine(machine));
        // Without a deficit, the task lacks a device, a server or its weights.
        List<Reservation> ranked = new ArrayList<>(choice.rank(onMachine, deficit.isZero() ? size : deficit));
        List<Reservation> others = new ArrayList<>(candidates);
        for (int tryCount = 0; tryCount < MAX_MOVE_COUNT; tryCount++) {
            List<Reservation> moved = projection.removeUntil(
                    ranked, () -> capacity.planReservation(projection, machine, spec, claimed) != null);
            if (moved == null) {
                return null;
            }
            Reservation planned = requireNonNull(capacity.planReservation(projection, machine, spec, claimed));
            Plan plan = new Plan(planned, projection.computeDemand(planned), moved, new LinkedHashMap<>());
            moved.forEach(projection::restore);
            Resources siteDeficit = plan.demand().getShortfall(siteRoom);
            List<Reservation> evicted = assignDestinations(plan, siteDeficit.isZero());
            if (!siteDeficit.fitsIn(choice.sumFreedResources(evicted).getTotal())) {
                others.removeIf(other -> !canLeaveSite(other));
                List<Reservation> further = choice.choose(
                        others.stream().filter(other -> !moved.contains(other)).toList(), siteDeficit, evicted);
                moved.addAll(further);
                evicted.addAll(further);
            }
            Reservation blocked = findBlockedTask(moved, evicted);
            if (blocked == null) {
                return siteDeficit.fitsIn(choice.sumFreedResources(evicted).getTotal()) ? plan : null;
            }
            // The later tasks of that size would be blocked alike.
            List<Reservation> kept = moved.subList(0, moved.indexOf(blocked));
            Stream.of(ranked, others)
                    .forEach(list -> list.removeIf(other -> !kept.contains(other)
                            && Resources.of(other).equals(Resources.of(blocked))
                            && other.getSpec().getLatencyLimitMs()
                                    == blocked.getSpec().getLatencyLimitMs()));
        }
        return null;
    }

    /** A move within the site keeps a task's latency, but frees nothing of the site. Returns the tasks that must leave it. */
    private List<Reservation> assignDestinations(Plan plan, boolean siteHasRoom) {
        CapacityProjection destinations = createProjection();
        List<Reservation> evicted = new ArrayList<>();
        for (Reservation source : plan.moved()) {
            evicted.add(source);
            Reservation destination = siteHasRoom || !canLeaveSite(source) || !choice.hasRoomForAll(evicted)
                    ? findDestination(source, plan.planned().getSpec(), destinations)
                    : null;
            if (destination != null) {
                evicted.removeLast();
                destinations.addPlanned(destination);
                plan.destinations().put(source, destination.getMachine());
            }
        }
        return evicted;
    }

    private @Nullable Reservation findBlockedTask(List<Reservation> moved, List<Reservation> evicted) {
        for (int index = 0; index < Math.min(evicted.size(), MAX_MOVE_COUNT); index++) {
            if (!canLeaveSite(evicted.get(index)) || !choice.hasRoomForAll(evicted.subList(0, index + 1))) {
                return evicted.get(index);
            }
        }
        return moved.size() > MAX_MOVE_COUNT ? moved.get(MAX_MOVE_COUNT) : null;
    }

    private boolean canLeaveSite(Reservation hosted) {
        return evictions.isEvictable(hosted, CAUSE) && choice.hasDestination(hosted.getSpec());
    }

    /** Prefers the machine that is ready first, and then the fullest. */
    private @Nullable Reservation findDestination(
            Reservation source, TaskSpec waiting, CapacityProjection destinations) {
        return streamDestinations(source, waiting, destinations)
                .min(Comparator.comparingLong((Reservation planned) -> capacity.getRestores()
                                .estimateReadiness(planned)
                                .getReadyNanos())
                        .thenComparingLong(planned -> destinations
                                .getFreeOnMachine(planned.getMachine())
                                .acceleratorSlots()))
                .orElse(null);
    }

    /** Room that an open move will free is not free yet. */
    private Stream<Reservation> streamDestinations(
            Reservation source, TaskSpec waiting, CapacityProjection destinations) {
        if (!supervisor.canRelocate(source)
                || supervisor.isStopping(source)
                || supervisor.isRelocating(source)
                || evictions.isOpen(source)) {
            return Stream.empty();
        }
        // The waiting task must not get claimed room by moving a more urgent one there.
        ResourcesByMachine claimed = claims.sumClaims(
                Math.min(source.getSpec().getPriority(), waiting.getPriority()), MoveCause.MOVE_CAUSE_DRAIN);
        return machinesBySize
                .computeIfAbsent(Resources.of(source.getSpec()).withoutUplink(), this::listMachinesWithRoom)
                .stream()
                .filter(machine -> machine != source.getMachine())
                .flatMap(machine ->
                        Stream.ofNullable(capacity.planReservation(destinations, machine, source.getSpec(), claimed)));
    }

    private List<Integer> listMachinesWithRoom(Resources size) {
        return IntStream.range(0, context.getSite().machines().size())
                .filter(machine -> size.fitsIn(context.getLedger().getCapacity().getFreeOnMachine(machine)))
                .boxed()
                .toList();
    }

    private Resources computeSiteRoom(Demand waiting) {
        int priority = waiting.spec().getPriority();
        return capacity.getSiteRoom(priority, claims.sumClaims(priority, waiting.cause()))
                .plus(leavingTotal);
    }

    private CapacityProjection createProjection() {
        return new CapacityProjection(context.getLedger().getCapacity());
    }

    private static TaskSpec clearUplink(Reservation source) {
        return source.getSpec().toBuilder().clearUplinkMbps().build();
    }
}
