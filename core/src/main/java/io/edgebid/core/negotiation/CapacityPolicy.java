package io.edgebid.core.negotiation;

import io.edgebid.core.health.FailureHistories;
import io.edgebid.core.health.MachineSelector;
import io.edgebid.core.leader.LeaderContext;
import io.edgebid.core.lease.WorkerLeases;
import io.edgebid.core.ledger.Admission;
import io.edgebid.core.ledger.Capacity;
import io.edgebid.core.model.Machine;
import io.edgebid.core.model.Resources;
import io.edgebid.core.model.SitePolicy;
import io.edgebid.core.model.Timing;
import io.edgebid.core.proto.Announcement;
import io.edgebid.core.proto.AnnouncementOrBuilder;
import io.edgebid.core.proto.CandidateView;
import io.edgebid.core.proto.DeclineReason;
import io.edgebid.core.proto.LoadReport;
import io.edgebid.core.proto.Quota;
import io.edgebid.core.proto.TaskSpec;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;

/** Decides whether this site takes a task, its own or another's: the capacity rule, narrowed by the site's policy. */
public final class CapacityPolicy {
    /** By then any other site with room would have taken a pending task, so it may return to a machine on which it failed. */
    private static final long LAST_RESORT_DELAY = Timing.fromMillis(5000);

    private record TaskKey(String origin, String taskId) {}

    private final LeaderContext context;
    private final WorkerLeases workers;
    private final MachineSelector selector;
    /** When each pending task was first declined because it has failed here. */
    private final Map<TaskKey, Long> declineNanosByTask = new HashMap<>();

    private final ClaimTable pendingClaims;
    private final Capacity capacity;

    /** Room that is being made for waiting tasks. It is not durable, since a new leader negotiates them again. */
    private final Map<Integer, Resources> claimsByMachine = new HashMap<>();

    private Resources claimed = Resources.ZERO;
    private boolean overloaded;

    public CapacityPolicy(
            LeaderContext context, WorkerLeases workers, MachineSelector selector, ClaimTable pendingClaims) {
        this.selector = selector;
        this.pendingClaims = pendingClaims;
        this.context = context;
        this.workers = workers;
        this.capacity = context.getLedger().getCapacity();
    }

    public Admission admit(String origin, AnnouncementOrBuilder terms) {
        Admission admission = applyPolicy(origin, terms);
        if (terms.getRunning()
                || !(admission instanceof Admission.Declined(DeclineReason reason))
                || reason != DeclineReason.DECLINE_REASON_FAILED) {
            return admission;
        }
        TaskKey key = new TaskKey(origin, terms.getSpec().getId());
        Long declineNanos = declineNanosByTask.putIfAbsent(key, context.getNowNanos());
        if (declineNanos == null) {
            context.schedule(2 * LAST_RESORT_DELAY, () -> declineNanosByTask.remove(key));
        }
        return declineNanos != null && context.getAge(declineNanos) >= LAST_RESORT_DELAY
                ? applyPolicy(
                        origin,
                        Announcement.newBuilder().setSpec(terms.getSpec()).setCause(terms.getCause()))
                : admission;
    }

    private Admission applyPolicy(String origin, AnnouncementOrBuilder terms) {
        TaskSpec spec = terms.getSpec();
        if (!context.getSite().isInAllowedDistrict(spec)) {
            return new Admission.Declined(DeclineReason.DECLINE_REASON_DISTRICT);
        }
        if (!workers.supportsModel(spec) || (terms.hasMachine() && lacksModel(terms.getMachine(), spec))) {
            return new Admission.Declined(DeclineReason.DECLINE_REASON_MODEL);
        }
        if (capacity.getDrainState().getSite() || (terms.hasMachine() && capacity.isDraining(terms.getMachine()))) {
            return new Admission.Declined(DeclineReason.DECLINE_REASON_DRAINING);
        }

        if (avoidsSite(terms)) {
            return new Admission.Declined(DeclineReason.DECLINE_REASON_FAILED);
        }
        if (isAtTaskLimit(origin)) {
            return new Admission.Declined(DeclineReason.DECLINE_REASON_TASK_LIMIT);
        }
        Resources demand = Resources.of(spec);
        IntPredicate isEligible = machine -> !terms.hasMachine() || machine == terms.getMachine();
        Admission admission = selector.selectMachine(terms, isEligible);
        if (admission instanceof Admission.Declined) {
            return admission;
        }
        List<Quota> quotas = listQuotas(!context.isLocal(origin));
        boolean background = Demand.isBackground(terms.getCause());
        DeclineReason quota = Quotas.findExceeded(quotas, spec, background);
        if (quota != null) {
            // A background move is retried later, so it does not wait for holds to end.
            boolean held = !background && Quotas.findExceeded(quotas, spec, false, capacity.getHeld()) == null;
            return new Admission.Declined(held ? DeclineReason.DECLINE_REASON_HELD : quota);
        }
        ClaimTable.Reserve reserve = pendingClaims.findReserve(terms, this::canRun);
        if (reserve != null) {
            isEligible = isEligible.and(machine -> reserve.allows(demand, machine, capacity));
            admission = selector.selectMachine(terms, isEligible);
            if (admission instanceof Admission.Declined) {
                return new Admission.Declined(DeclineReason.DECLINE_REASON_CLAIMED);
            }
        }
        if (claimsByMachine.isEmpty()) {
            return admission;
        }
        admission = selector.selectMachine(
                terms, isEligible.and(machine -> demand.withoutUplink().fitsIn(getMachineRoom(machine))));
        return admission instanceof Admission.Admitted && demand.fitsIn(getSiteRoom(spec))
                ? admission
                : new Admission.Declined(DeclineReason.DECLINE_REASON_HELD);
    }

    /** Returns whether the machine would take the task if it had the room. */
    public boolean canRun(int machine, AnnouncementOrBuilder terms) {
        return selector.canRun(machine, terms) && !avoidsSite(terms);
    }

    private boolean avoidsSite(AnnouncementOrBuilder terms) {
        return terms.hasFailures()
                && FailureHistories.avoidsSite(terms.getFailures(), context.getSiteId(), terms.getCause());
    }

    private boolean lacksModel(int machine, TaskSpec spec) {
        return machine >= 0 && machine < context.getSite().machines().size() && !workers.supportsModel(machine, spec);
    }

    /** Returns whether a number of tasks, and not a resource, rules out another task of this site on the machine. */
    public boolean isAtTaskLimit(int machine) {
        return selector.isAtTaskLimit(machine) || isAtTaskLimit(context.getSiteId());
    }

    private boolean isAtTaskLimit(String origin) {
        return context.getLedger().getReservations().isFull(origin, !context.isLocal(origin));
    }

    /** Returns the machine's slots and memory that are neither reserved, claimed nor quarantined. */
    public Resources getMachineRoom(int machine) {
        return selector.getHealthyRoom(machine).minus(claimsByMachine.getOrDefault(machine, Resources.ZERO));
    }

    /** Returns the room of the whole site that a submission with this priority may use. */
    public Resources getSiteRoom(TaskSpec spec) {
        Resources room = capacity.getFree();
        for (Quota quota : listQuotas(false)) {
            if (Quotas.appliesTo(quota, spec, false)) {
                room = room.min(Quotas.getRoom(quota));
            }
        }
        return room.minus(claimed);
    }

    /** Keeps {@code amount} of the machine from every other task as it becomes free. */
    public void addClaim(int machine, Resources amount) {
        claimsByMachine.merge(machine, amount.withoutUplink(), Resources::plus);
        claimed = claimed.plus(amount);
    }

    public void clearClaims() {
        claimsByMachine.clear();
        claimed = Resources.ZERO;
    }

    /** Returns whether the site has passed its high watermark and is still shedding toward the low one. */
    public boolean isOverloaded() {
        return overloaded;
    }

    public void setOverloaded(boolean newOverloaded) {
        overloaded = newOverloaded;
    }

    /** Returns the room under {@code fraction} of the capacity that is neither dead nor draining; negative above it. */
    public Resources getRoomUnder(double fraction) {
        Resources usable = capacity.getTotal();
        List<Machine> machines = context.getSite().machines();
        for (int index = 0; index < machines.size(); index++) {
            if (workers.isDead(index) || capacity.isDraining(index)) {
                usable = usable.minus(machines.get(index).toResources());
            }
        }
        return usable.scale(fraction).minus(capacity.getReserved());
    }

    public CandidateView describeDecline(TaskSpec spec, DeclineReason reason) {
        return Shortages.describeCandidate(
                        context.getSiteId(),
                        reason,
                        Resources.of(spec),
                        describeRoom().build())
                .build();
    }

    LoadReport.Builder describeRoom() {
        LoadReport.Builder report = selector.describeRoom().addAllQuotas(listQuotas(true));
        return isAtTaskLimit(context.getSiteId()) ? report.clearFreeSlots().clearFreeMemoryMib() : report;
    }

    private List<Quota> listQuotas(boolean foreign) {
        SitePolicy policy = context.getSite().policy();
        List<Quota> quotas = new ArrayList<>();
        if (foreign && policy.hostingFraction() != null) {
            Resources own = capacity.getReserved().minus(capacity.getForeign());
            quotas.add(Quotas.createQuota(
                            DeclineReason.DECLINE_REASON_HOSTING_LIMIT,
                            getRoomUnder(policy.hostingFraction()).plus(own))
                    .build());
        }
        if (policy.reservedFraction() != null && policy.reservedPriority() != null) {
            quotas.add(Quotas.createQuota(
                            DeclineReason.DECLINE_REASON_RESERVED, getRoomUnder(1 - policy.reservedFraction()))
                    .setExemptPriority(policy.reservedPriority())
                    .build());
        }
        // A site that is freeing capacity would only have to move a background task on.
        Resources backgroundRoom = overloaded || !claimsByMachine.isEmpty()
                ? Resources.ZERO
                : policy.highWatermark() == null ? null : getRoomUnder(policy.highWatermark());
        if (backgroundRoom != null) {
            quotas.add(Quotas.createQuota(DeclineReason.DECLINE_REASON_WATERMARK, backgroundRoom)
                    .setBackgroundOnly(true)
                    .build());
        }
        return quotas;
    }
}
