package io.edgebid.core.negotiation;

import io.edgebid.core.leader.LeaderContext;
import io.edgebid.core.ledger.Capacity;
import io.edgebid.core.model.Machine;
import io.edgebid.core.model.Resources;
import io.edgebid.core.model.Timing;
import io.edgebid.core.proto.Announcement;
import io.edgebid.core.proto.AnnouncementOrBuilder;
import io.edgebid.core.proto.Claims;
import io.edgebid.core.proto.MoveCause;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The pending tasks, of this origin and others, for which this site keeps freed capacity from tasks with a lower
 * priority. Origins repeat their claims while they wait, so nothing here is durable.
 */
public final class ClaimTable {
    /** How often an origin repeats its claims. */
    public static final long RENEWAL_INTERVAL = Timing.fromMillis(500);

    /** Bounds a message, and the work of each admission. Less urgent tasks claim once these have been placed. */
    public static final int MAX_CLAIM_COUNT = 64;

    /** Outlasts a failover of the origin, and frees the capacity as soon as an unconfirmed hold would. */
    private static final long TIMEOUT = Timing.HOLD_TIMEOUT;

    /** Another pending task yields only for this long after capacity was freed, so that room is never idle beside it for good. */
    private static final long PENDING_TASK_YIELD = Timing.fromMillis(5000);

    private record OriginClaims(List<Announcement> announcements, long receiptNanos) {}

    /** What an admission must leave free on each machine, and of the site's uplink. */
    record Reserve(List<Resources> byMachine, long uplinkMbps) {
        boolean allows(Resources demand, int machine, Capacity capacity) {
            return demand.withoutUplink()
                            .fitsIn(capacity.getFreeOnMachine(machine).minus(byMachine.get(machine)))
                    && (demand.uplinkMbps() == 0 || capacity.hasUplink(demand.uplinkMbps() + uplinkMbps));
        }
    }

    private final LeaderContext context;
    private final Capacity capacity;
    private final Map<String, OriginClaims> claimsByOrigin = new LinkedHashMap<>();
    private List<Announcement> mostUrgent = List.of();
    private Resources committed = Resources.ZERO;
    private long freedNanos = Timing.NEVER;

    public ClaimTable(LeaderContext context) {
        this.context = context;
        this.capacity = context.getLedger().getCapacity();
    }

    public void replaceClaims(String origin, Claims claims) {
        claimsByOrigin.put(origin, new OriginClaims(claims.getAnnouncementsList(), context.getNowNanos()));
        selectMostUrgent();
    }

    public void tick() {
        if (claimsByOrigin.values().removeIf(claims -> context.getAge(claims.receiptNanos()) > TIMEOUT)) {
            selectMostUrgent();
        }
        detectFreedCapacity();
    }

    /**
     * Returns what the claims with a higher priority keep from the task, or null if they keep nothing. A claim that fits
     * takes one machine. One that does not takes every machine that could run it, since nobody knows which tasks end first.
     */
    @Nullable
    Reserve findReserve(AnnouncementOrBuilder terms, BiPredicate<Integer, Announcement> canRun) {
        int priority = terms.getSpec().getPriority();
        if (mostUrgent.isEmpty()
                || mostUrgent.getFirst().getSpec().getPriority() <= priority
                || isExempt(terms.getCause())) {
            return null;
        }
        List<Machine> machines = context.getSite().machines();
        Resources[] byMachine = new Resources[machines.size()];
        Arrays.fill(byMachine, Resources.ZERO);
        long uplinkMbps = 0;
        for (Announcement claim : mostUrgent) {
            Resources demand = Resources.of(claim.getSpec());
            if (claim.getSpec().getPriority() <= priority || !demand.fitsIn(capacity.getTotal())) {
                continue;
            }
            Resources machineDemand = demand.withoutUplink();
            List<Integer> eligible = IntStream.range(0, machines.size())
                    .filter(index ->
                            machineDemand.fitsIn(machines.get(index).toResources()) && canRun.test(index, claim))
                    .boxed()
                    .toList();
            eligible.stream()
                    .filter(index -> machineDemand.fitsIn(
                            capacity.getFreeOnMachine(index).minus(byMachine[index])))
                    .findFirst()
                    .map(List::of)
                    .orElse(eligible)
                    .forEach(index -> byMachine[index] = byMachine[index].plus(machineDemand));
            uplinkMbps += eligible.isEmpty() ? 0 : demand.uplinkMbps();
        }
        return new Reserve(List.of(byMachine), uplinkMbps);
    }

    /** A move that makes room does so for a waiting task, and is the fastest way to end its claim. */
    private boolean isExempt(MoveCause cause) {
        detectFreedCapacity();
        return cause == MoveCause.MOVE_CAUSE_MAKE_ROOM
                || (cause == MoveCause.MOVE_CAUSE_RECOVERY && context.getAge(freedNanos) > PENDING_TASK_YIELD);
    }

    private void detectFreedCapacity() {
        if (!committed.fitsIn(capacity.getCommitted())) {
            freedNanos = context.getNowNanos();
        }
        committed = capacity.getCommitted();
    }

    private void selectMostUrgent() {
        mostUrgent = claimsByOrigin.values().stream()
                .flatMap(claims -> claims.announcements().stream())
                .sorted(Comparator.comparing(Announcement::getSpec, Demand.URGENCY_ORDER))
                .limit(MAX_CLAIM_COUNT)
                .toList();
    }
}
