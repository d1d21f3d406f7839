package io.edgebid.core.negotiation;

import io.edgebid.core.leader.LeaderContext;
import io.edgebid.core.model.Resources;
import io.edgebid.core.model.ResourcesByMachine;
import io.edgebid.core.model.Timing;
import io.edgebid.core.proto.MoveCause;
import io.edgebid.core.proto.TaskSpec;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Supplier;

/**
 * The room that this site keeps for waiting tasks as it becomes free. Each claim is one task's size on one machine.
 * Nothing here is durable: origins repeat their claims, and a new leader plans its evictions again.
 */
public final class ClaimTable {
    /** However many tasks are pending, they claim only one in this many machines. */
    private static final int MACHINES_PER_CLAIM = 4;

    /** {@code size} has the weights that the task would add now, which change with the tasks of its model. */
    private record Claim(String origin, TaskSpec spec, int machine, Supplier<Resources> size, long receiptNanos) {}

    private final LeaderContext context;
    private final long maxClaimCount;
    /** Of pending tasks, the highest priority first. They bind only lower priorities. */
    private final List<Claim> claims = new ArrayList<>();
    /** Of tasks for which evictions are open. They bind every task, but only until a request's deadline. */
    private ResourcesByMachine evictionClaims = ResourcesByMachine.EMPTY;

    public ClaimTable(LeaderContext context) {
        this.context = context;
        long machineCount = context.getSite().machines().stream()
                .filter(machine -> machine.memoryMib() > 0)
                .count();
        this.maxClaimCount = Math.max(1, machineCount / MACHINES_PER_CLAIM);
    }

    /** No pending task's claim holds back a placed task that is down, or a move that makes room. */
    static boolean isExempt(MoveCause cause) {
        return cause == MoveCause.MOVE_CAUSE_RECOVERY
                || cause == MoveCause.MOVE_CAUSE_FAILURE
                || cause == MoveCause.MOVE_CAUSE_MAKE_ROOM;
    }

    public void addEvictionClaim(int machine, Resources amount) {
        evictionClaims = evictionClaims.plus(machine, amount);
    }

    public void clearEvictionClaims() {
        evictionClaims = ResourcesByMachine.EMPTY;
    }

    public void expireClaims() {
        claims.removeIf(claim -> context.getAge(claim.receiptNanos()) > Timing.HOLD_TIMEOUT);
    }

    boolean hasEvictionClaims() {
        return !evictionClaims.isEmpty();
    }

    /** Returns what a task with this priority must leave free. */
    public ResourcesByMachine sumClaims(int priority, MoveCause cause) {
        return addPendingClaims(evictionClaims, priority, cause);
    }

    /** The same without the claims of tasks for which evictions are open. */
    public ResourcesByMachine sumPendingClaims(int priority, MoveCause cause) {
        return addPendingClaims(ResourcesByMachine.EMPTY, priority, cause);
    }

    private ResourcesByMachine addPendingClaims(ResourcesByMachine base, int priority, MoveCause cause) {
        ResourcesByMachine sum = base;
        for (int index = 0; index < claims.size() && !isExempt(cause); index++) {
            Claim claim = claims.get(index);
            if (claim.spec().getPriority() > priority) {
                sum = sum.plus(claim.machine(), claim.size().get());
            }
        }
        return sum;
    }

    List<Integer> listPriorities() {
        return claims.isEmpty()
                ? List.of()
                : claims.stream()
                        .map(claim -> claim.spec().getPriority())
                        .distinct()
                        .toList();
    }

    /** Returns whether other tasks of at least this priority have left the machine, and an entry of the table, unclaimed. */
    boolean canClaim(String origin, TaskSpec spec, int machine) {
        List<Claim> others = claims.stream()
                .filter(claim -> claim.spec().getPriority() >= spec.getPriority()
                        && !(claim.origin().equals(origin)
                                && claim.spec().getId().equals(spec.getId())))
                .toList();
        return others.size() < maxClaimCount && others.stream().noneMatch(claim -> claim.machine() == machine);
    }

    /** Displaces a claim with a lower priority if need be. */
    void addClaim(String origin, TaskSpec spec, int machine, Supplier<Resources> size) {
        claims.removeIf(claim -> claim.machine() == machine);
        claims.add(new Claim(origin, spec, machine, size, context.getNowNanos()));
        claims.sort(Comparator.comparingInt(claim -> -claim.spec().getPriority()));
        if (claims.size() > maxClaimCount) {
            claims.removeLast();
        }
    }

    void removeClaims(String origin) {
        claims.removeIf(claim -> claim.origin().equals(origin));
    }
}
