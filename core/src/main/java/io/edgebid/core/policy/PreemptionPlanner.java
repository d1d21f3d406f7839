package io.edgebid.core.policy;

import static java.util.Objects.requireNonNull;

import io.edgebid.core.host.ExecutionSupervisor;
import io.edgebid.core.leader.LeaderContext;
import io.edgebid.core.ledger.CapacityProjection;
import io.edgebid.core.model.Resources;
import io.edgebid.core.model.ResourcesByMachine;
import io.edgebid.core.model.WorkLimits;
import io.edgebid.core.negotiation.CapacityPolicy;
import io.edgebid.core.negotiation.ClaimTable;
import io.edgebid.core.negotiation.Demand;
import io.edgebid.core.proto.MoveCause;
import io.edgebid.core.proto.Reservation;
import io.edgebid.core.proto.TaskSpec;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Predicate;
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

    /** More urgent than any task. */
    private static final TaskSpec NO_TASK =
            TaskSpec.newBuilder().setPriority(Integer.MAX_VALUE).build();

    private record MachineRank(int machine, TaskSpec leastUrgent) {}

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
     * Returns the cheapest plan, or null. Call it only if there is none without moves. A large site stops looking once
     * it has examined a batch of tasks, and one of the lowest priority suffices (journal/origin-loop.md).
     */
    @Nullable
    Plan findPlan(Demand waiting) {
        Candidates candidates = new Candidates(waiting.spec());
        Resources siteRoom = computeSiteRoom(waiting);
        List<MachineRank> ranks = rankMachines();
        NavigableMap<Integer, Plan> plansByMachine = new TreeMap<>();
        int singleMovePriority = Integer.MAX_VALUE;
        for (MachineRank rank : ranks) {
            if (candidates.examinedCount > WorkLimits.MAX_REQUESTS_PER_BATCH
                    && singleMovePriority <= ranks.getFirst().leastUrgent().getPriority()) {
                break;
            }
            Plan plan = planMoves(waiting, rank.machine(), candidates, siteRoom);
            if (plan != null) {
                plansByMachine.put(rank.machine(), plan);
                if (plan.moved().size() == 1) {
                    singleMovePriority = Math.min(
                            singleMovePriority,
                            plan.moved().getFirst().getSpec().getPriority());
                }
            }
        }
        return plansByMachine.values().stream().min(Plan.COST_ORDER).orElse(null);
    }

    /** Returns the machines, those with the least urgent tasks first. */
    private List<MachineRank> rankMachines() {
        List<MachineRank> ranks = new ArrayList<>();
        for (int machine = 0; machine < context.getSite().machines().size(); machine++) {
            TaskSpec leastUrgent = NO_TASK;
            for (Reservation hosted : context.getLedger().getReservations().viewHostedOnMachine(machine)) {
                if (Demand.URGENCY_ORDER.compare(hosted.getSpec(), leastUrgent) > 0) {
                    leastUrgent = hosted.getSpec();
                }
            }
            ranks.add(new MachineRank(machine, leastUrgent));
        }
        ranks.sort(Comparator.comparing(MachineRank::leastUrgent, Demand.URGENCY_ORDER.reversed()));
        return ranks;
    }

    /** The tasks that may move for one waiting task. Each machine's are examined at their first use. */
    private final class Candidates {
        private final TaskSpec waiting;
        private final CapacityProjection unchanged = createProjection();
        private final Map<Integer, List<Reservation>> byMachine = new HashMap<>();
        private int examinedCount;

        Candidates(TaskSpec waiting) {
            this.waiting = waiting;
        }

        List<Reservation> listOnMachine(int machine) {
            return byMachine.computeIfAbsent(machine, _ -> {
                Collection<Reservation> hosted =
                        context.getLedger().getReservations().viewHostedOnMachine(machine);
                examinedCount += hosted.size();
                return hosted.stream().filter(this::mayMove).toList();
            });
        }

        Stream<Reservation> streamAll() {
            return IntStream.range(0, context.getSite().machines().size())
                    .boxed()
                    .flatMap(machine -> listOnMachine(machine).stream());
        }

        private boolean mayMove(Reservation hosted) {
            return (hosted.getSpec().getLatencyLimitMs() > waiting.getLatencyLimitMs()
                            || hosted.getSpec().getPriority() < waiting.getPriority())
                    && (canLeaveSite(hosted)
                            || streamDestinations(hosted, waiting, unchanged)
                                    .findAny()
                                    .isPresent());
        }
    }

    /** Slots and memory must come from the machine. Uplink, and room under a quota, may come from any. */
    private @Nullable Plan planMoves(Demand waiting, int machine, Candidates candidates, Resources siteRoom) {
        TaskSpec spec = waiting.spec();
        ResourcesByMachine claimed = claims.sumPendingClaims(spec.getPriority(), waiting.cause());
        Resources size = Resources.of(spec).withoutUplink();
        Resources deficit = size.getExcessOver(projection.getFreeOnMachine(machine));
        // Without a deficit, the task lacks a device, a server or its weights.
        List<Reservation> ranked =
                new ArrayList<>(choice.rank(candidates.listOnMachine(machine), deficit.isZero() ? size : deficit));
        Predicate<Reservation> isBlocked = _ -> false;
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
                List<Reservation> further = choice.choose(
                        candidates
                                .streamAll()
                                .filter(isBlocked.negate())
                                .filter(other -> !moved.contains(other) && canLeaveSite(other))
                                .toList(),
                        siteDeficit,
                        evicted);
                moved.addAll(further);
                evicted.addAll(further);
            }
            Reservation blocked = findBlockedTask(moved, evicted);
            if (blocked == null) {
                return siteDeficit.fitsIn(choice.sumFreedResources(evicted).getTotal()) ? plan : null;
            }
            // The later tasks of that size would be blocked alike.
            List<Reservation> kept = moved.subList(0, moved.indexOf(blocked));
            isBlocked = isBlocked.or(other -> !kept.contains(other)
                    && Resources.of(other).equals(Resources.of(blocked))
                    && other.getSpec().getLatencyLimitMs() == blocked.getSpec().getLatencyLimitMs());
            ranked.removeIf(isBlocked);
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
