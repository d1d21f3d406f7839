package io.edgebid.core.policy;

import io.edgebid.core.host.ExecutionSupervisor;
import io.edgebid.core.leader.LeaderContext;
import io.edgebid.core.ledger.Admission;
import io.edgebid.core.model.Resources;
import io.edgebid.core.model.Timing;
import io.edgebid.core.negotiation.CapacityPolicy;
import io.edgebid.core.negotiation.ClaimTable;
import io.edgebid.core.negotiation.Demand;
import io.edgebid.core.origin.Origin;
import io.edgebid.core.origin.SiteFinder;
import io.edgebid.core.origin.SiteSearch;
import io.edgebid.core.policy.PreemptionPlanner.Plan;
import io.edgebid.core.proto.MoveCause;
import io.edgebid.core.proto.Reservation;
import io.edgebid.core.proto.TaskSpec;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Frees capacity at the origin for a task that no site could take, by moving other tasks to other machines or sites. */
public final class CapacityReclaimer {
    /** Bounds the plans that one review computes. */
    private static final int MAX_WAITING_COUNT = 256;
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

    private final LeaderContext context;
    private final CapacityPolicy capacity;
    private final ClaimTable claims;
    private final SiteFinder finder;
    private final Evictions evictions;
    private final ExecutionSupervisor supervisor;
    private final PlanBackoff backoff;
    private final UrgencyIndex index;
    private final List<Waiter> waiters = new ArrayList<>();
    private final ScanBudget scanBudget = new ScanBudget();

    // As of the latest review.
    private long reviewNanos = Timing.NEVER;
    private Resources reviewedReserved = Resources.ZERO;
    private boolean reviewRequested;

    public CapacityReclaimer(
            LeaderContext context,
            CapacityPolicy capacity,
            ClaimTable claims,
            Origin origin,
            Evictions evictions,
            ExecutionSupervisor supervisor) {
        this.context = context;
        this.capacity = capacity;
        this.claims = claims;
        this.finder = origin.getSiteFinder();
        this.evictions = evictions;
        this.supervisor = supervisor;
        this.index = new UrgencyIndex(context);
        this.backoff = new PlanBackoff(context, origin);
    }

    /**
     * Places, refuses or claims room for each waiting task, the most urgent first, and runs {@code afterEach} after
     * each. Returns whether it started a move.
     */
    public boolean advance(Runnable afterEach) {
        List<SiteSearch> unplaced = finder.takeUnplacedSearches();
        if (unplaced.isEmpty() && (waiters.isEmpty() || tryDeferReview())) {
            return false;
        }
        unplaced.forEach(search -> waiters.add(new Waiter(search, context.getNowNanos())));
        waiters.sort(Comparator.comparing(waiter -> waiter.spec, Demand.URGENCY_ORDER));
        claims.clearEvictionClaims();
        List<Plan> plans = new ArrayList<>();
        PreemptionPlanner planner = null;
        boolean moved = false;
        for (Waiter waiter : waiters) {
            if (waiter.search.isClosed()) {
                continue;
            }
            if (mayFit(waiter) && finder.placeLocally(waiter.search)) {
                planner = null;
            } else {
                // Not before the last afterEach, in which this site may refuse to move its own tasks.
                planner = planner != null
                        ? planner
                        : new PreemptionPlanner(context, capacity, claims, evictions, supervisor, plans);
                Plan plan = plans.size() < MAX_WAITING_COUNT ? findPlan(waiter, planner) : null;
                if (plan == null) {
                    refuse(waiter);
                } else {
                    plans.add(plan);
                    planner.recordPlan(plan);
                    claims.addEvictionClaim(plan.planned().getMachine(), plan.demand());
                    if (!plan.moved().isEmpty()) {
                        startMoves(waiter, plan);
                        moved = true;
                        planner = null;
                    }
                }
            }
            afterEach.run();
        }
        waiters.removeIf(waiter -> waiter.search.isClosed());
        reviewNanos = context.getNowNanos();
        reviewedReserved = context.getLedger().getCapacity().getReserved();
        reviewRequested = false;
        return moved;
    }

    /** A busy leader ends thousands of batches a second, few of which change the site's room (journal/origin-loop.md). */
    private boolean tryDeferReview() {
        if (context.getAge(reviewNanos) >= Timing.TIMER_RESOLUTION
                || !context.getLedger().getCapacity().getReserved().equals(reviewedReserved)) {
            return false;
        }
        if (!reviewRequested) {
            reviewRequested = true;
            context.requestBatchAt(reviewNanos + Timing.TIMER_RESOLUTION);
        }
        return true;
    }

    /** Spares a waiting task the whole admission check, unless its refusal still needs that check's reason. */
    private boolean mayFit(Waiter waiter) {
        return waiter.startedPlans.isEmpty()
                || context.getLedger().getCapacity().admit(Resources.of(waiter.spec), _ -> true)
                        instanceof Admission.Admitted;
    }

    private void startMoves(Waiter waiter, Plan plan) {
        waiter.startedPlans.add(plan);
        long cutoverNanos = waiter.search.getDemand().deadlineNanos() - Timing.HANDOVER_BUDGET;
        for (Reservation source : plan.moved()) {
            Integer destination = plan.destinations().get(source);
            if (destination == null) {
                evictions.evict(source, MoveCause.MOVE_CAUSE_MAKE_ROOM, cutoverNanos);
            } else {
                // If this fails, the next review plans again.
                supervisor.relocate(
                        source, MoveCause.MOVE_CAUSE_MAKE_ROOM, cutoverNanos, machine -> machine == destination);
                context.endTransaction();
            }
        }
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
                .flatMap(plan -> plan.moved().stream())
                .anyMatch(source -> {
                    Reservation stored = context.getLedger().getReservations().findByHoldId(source.getHoldId());
                    return stored == null || stored.getMachine() != source.getMachine();
                });
        if (movedAnyTask) {
            backoff.recordFailure(
                    waiter.spec.getId(), waiter.startedPlans.getFirst().moved().size(), waiter.startNanos);
        }
    }

    private @Nullable Plan findPlan(Waiter waiter, PreemptionPlanner planner) {
        Demand demand = waiter.search.getDemand();
        long timeLeftNanos = demand.deadlineNanos() - context.getNowNanos();
        Plan plan = timeLeftNanos > 0 ? planner.findPlanWithoutMoves(demand) : null;
        if (plan != null || waiter.startedPlans.size() == MAX_PLAN_COUNT || timeLeftNanos < MIN_TIME_LEFT) {
            return plan;
        }
        plan = planner.findPlan(demand, index, scanBudget);
        return plan != null
                        && backoff.allowsPlan(waiter.spec.getId(), plan.moved().size())
                ? plan
                : null;
    }
}
