package io.edgebid.core.negotiation;

import io.edgebid.core.health.MachineSelector;
import io.edgebid.core.leader.LeaderContext;
import io.edgebid.core.lease.WorkerLeases;
import io.edgebid.core.ledger.Admission;
import io.edgebid.core.ledger.Capacity;
import io.edgebid.core.ledger.CapacityProjection;
import io.edgebid.core.ledger.ReservationTable;
import io.edgebid.core.model.Machine;
import io.edgebid.core.model.Resources;
import io.edgebid.core.model.ResourcesByMachine;
import io.edgebid.core.model.SitePolicy;
import io.edgebid.core.model.TableIds;
import io.edgebid.core.proto.Announcement;
import io.edgebid.core.proto.AnnouncementOrBuilder;
import io.edgebid.core.proto.CandidateView;
import io.edgebid.core.proto.DeclineReason;
import io.edgebid.core.proto.LoadReport;
import io.edgebid.core.proto.MoveCause;
import io.edgebid.core.proto.Quota;
import io.edgebid.core.proto.Reservation;
import io.edgebid.core.proto.TaskSpec;
import io.edgebid.core.restore.RestoreQueues;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Decides whether this site takes a task, its own or another's: the capacity rule, narrowed by the site's policy. */
public final class CapacityPolicy {
    private final LeaderContext context;
    private final WorkerLeases workers;
    private final MachineSelector selector;
    private final ClaimTable claims;
    private final Capacity capacity;
    private boolean overloaded;

    public CapacityPolicy(LeaderContext context, WorkerLeases workers, MachineSelector selector, ClaimTable claims) {
        this.context = context;
        this.workers = workers;
        this.selector = selector;
        this.claims = claims;
        this.capacity = context.getLedger().getCapacity();
    }

    public Admission admit(String origin, AnnouncementOrBuilder terms) {
        DeclineReason restriction = findRestriction(origin, terms);
        if (restriction != null) {
            return new Admission.Declined(restriction);
        }
        return admitOnMachines(
                origin, terms, terms.hasMachine() ? machine -> machine == terms.getMachine() : _ -> true);
    }

    /** Returns whether the terms name a preferred version, and a recovery of that would be admitted. */
    public boolean admitsPreferredSpec(String origin, AnnouncementOrBuilder terms) {
        if (!terms.hasPreferredSpec()) {
            return false;
        }
        Announcement.Builder recovery = Announcement.newBuilder()
                .setSpec(terms.getPreferredSpec())
                .setCause(MoveCause.MOVE_CAUSE_RECOVERY)
                .setLastResort(true);
        return admit(origin, recovery) instanceof Admission.Admitted;
    }

    /** See {@link MachineSelector#computeDemand}. */
    public Resources computeDemand(int machine, TaskSpec spec) {
        return selector.computeDemand(machine, spec);
    }

    /** The same for a planned reservation, whose devices may have no room for it yet. */
    Resources computeDemand(Reservation planned) {
        return new CapacityProjection(capacity).computeDemand(planned);
    }

    private Admission admitOnMachines(String origin, AnnouncementOrBuilder terms, IntPredicate isEligible) {
        Admission admission = selector.selectMachine(origin, terms, isEligible);
        if (!(admission instanceof Admission.Admitted(int best))) {
            return admission;
        }
        TaskSpec spec = terms.getSpec();
        MoveCause cause = terms.getCause();
        boolean background = Demand.isBackground(cause);
        List<Quota> quotas = listQuotas(origin, background);
        if (cause == MoveCause.MOVE_CAUSE_RETURN
                && spec.getForwardingMbps() > spec.getUplinkMbps()
                && !claims.hasEvictionClaims()) {
            // It relieves the uplink, which may be all that is overloaded, and its planner has tested the rest.
            quotas.removeIf(Quota::getBackgroundOnly);
        }
        IntPredicate fitsQuotas =
                machine -> Quotas.findExceeded(quotas, spec, computeDemand(machine, spec), cause) == null;
        IntPredicate isAllowed = quotas.isEmpty() ? isEligible : isEligible.and(fitsQuotas);
        DeclineReason quota = Quotas.findExceeded(quotas, spec, computeDemand(best, spec), cause);
        if (quota != null) {
            // Another machine may have the model's weights committed already.
            admission = selector.selectMachine(origin, terms, isAllowed);
            if (admission instanceof Admission.Declined) {
                // A background move is retried later, so it does not wait for holds to end.
                boolean held = !background
                        && Quotas.findExceeded(quotas, spec, computeDemand(best, spec), cause, capacity.getHeld())
                                == null;
                return new Admission.Declined(held ? DeclineReason.DECLINE_REASON_HELD : quota);
            }
        }
        ResourcesByMachine claimed = claims.sumClaims(spec.getPriority(), cause);
        return claimed.isEmpty() ? admission : admitBesideClaims(origin, terms, isAllowed, claimed);
    }

    private Admission admitBesideClaims(
            String origin, AnnouncementOrBuilder terms, IntPredicate isEligible, ResourcesByMachine claimed) {
        TaskSpec spec = terms.getSpec();
        Admission admission = selector.selectMachine(
                origin, terms, isEligible.and(machine -> selector.fitsBesideClaims(machine, spec, claimed)));
        Resources demand = admission instanceof Admission.Admitted(int machine)
                ? computeDemand(machine, spec)
                : Resources.of(spec);
        boolean fits = !(admission instanceof Admission.Declined(DeclineReason reason))
                || Demand.allowsLastResort(context.getSiteId(), reason, terms);
        if (fits && demand.fitsIn(getSiteRoom(spec.getPriority(), claimed))) {
            return admission;
        }
        return new Admission.Declined(
                claims.hasEvictionClaims() ? DeclineReason.DECLINE_REASON_HELD : DeclineReason.DECLINE_REASON_CLAIMED);
    }

    /** Returns why the site would decline the task whatever is free, or null. */
    @Nullable
    DeclineReason findRestriction(String origin, AnnouncementOrBuilder terms) {
        TaskSpec spec = terms.getSpec();
        if (!context.getSite().isInAllowedDistrict(spec)) {
            return DeclineReason.DECLINE_REASON_DISTRICT;
        }

        // A quota alone would admit a task that declares no resources.
        String site = TableIds.getSiteId(origin);
        if (!context.isLocal(site) && Objects.equals(context.getSite().policy().findOriginFraction(site), 0.0)) {
            return DeclineReason.DECLINE_REASON_HOSTING_LIMIT;
        }
        if (!workers.getCapabilities().supportsModel(spec)
                || (terms.hasMachine() && lacksModel(terms.getMachine(), spec))) {
            return DeclineReason.DECLINE_REASON_MODEL;
        }
        if (capacity.getDrainState().getSite() || (terms.hasMachine() && capacity.isDraining(terms.getMachine()))) {
            return DeclineReason.DECLINE_REASON_DRAINING;
        }
        return isAtTaskLimit(origin) ? DeclineReason.DECLINE_REASON_TASK_LIMIT : null;
    }

    /** Returns whether the policy would admit a pending task once {@code released} has become free. */
    boolean fitsQuotas(String origin, TaskSpec spec, Resources demand, Resources released) {
        List<Quota> quotas = listQuotas(origin, /* background= */ false);
        return Quotas.findExceeded(quotas, spec, demand, MoveCause.MOVE_CAUSE_RECOVERY, released) == null;
    }

    /** Returns false if {@link #planReservation} returns null whatever the projection. */
    boolean mayPlanReservation(int machine, TaskSpec spec) {
        return !isAtTaskLimit(context.getSiteId()) && selector.mayPlanReservation(machine, spec);
    }

    /** See {@link MachineSelector#planReservation}. */
    public @Nullable Reservation planReservation(
            CapacityProjection projection, int machine, TaskSpec spec, ResourcesByMachine claimed) {
        return isAtTaskLimit(context.getSiteId()) ? null : selector.planReservation(projection, machine, spec, claimed);
    }

    /** Puts the reservation on the machine that has admitted {@code terms}. */
    public Reservation.Builder assignMachine(
            Reservation.Builder reservation, int machine, AnnouncementOrBuilder terms) {
        return selector.assignMachine(reservation, machine, terms.getFailures(), terms.getRestoreMs());
    }

    public RestoreQueues getRestores() {
        return selector.getRestores();
    }

    /** See {@link WorkerLeases#isAwaitingWorkers}. */
    boolean isAwaitingWorkers() {
        return workers.isAwaitingWorkers();
    }

    private boolean lacksModel(int machine, TaskSpec spec) {
        return machine >= 0
                && machine < context.getSite().machines().size()
                && !workers.getCapabilities().supportsModel(machine, spec);
    }

    private boolean isAtTaskLimit(String origin) {
        return context.getLedger().getReservations().isFull(origin, !context.isLocal(origin));
    }

    /** Returns the room of the whole site that a submission with this priority may use beside {@code claimed}. */
    public Resources getSiteRoom(int priority, ResourcesByMachine claimed) {
        // Slots and memory are claimed on their machines only.
        Resources room =
                capacity.getFree().minus(new Resources(0, 0, claimed.total().uplinkMbps()));
        for (Quota quota : listQuotas(context.getSiteId(), /* background= */ false)) {
            if (priority < quota.getExemptPriority()) {
                room = room.min(Quotas.getRoom(quota).minus(claimed.total()));
            }
        }
        return room;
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
                        spec,
                        describeRoom(context.getSiteId()).build())
                .build();
    }

    /** Describes the room that tasks of {@code origin} may use. */
    LoadReport.Builder describeRoom(String origin) {
        LoadReport.Builder report = selector.describeRoom(ResourcesByMachine.EMPTY)
                .addAllQuotas(listQuotas(origin, /* background= */ true));
        for (int priority : claims.listPriorities()) {
            ResourcesByMachine claimed = claims.sumClaims(priority - 1, MoveCause.MOVE_CAUSE_SUBMISSION);
            LoadReport.Builder unclaimed = selector.describeRoom(claimed);
            report.addQuotas(
                    Quotas.createQuota(DeclineReason.DECLINE_REASON_CLAIMED, getSiteRoom(priority - 1, claimed))
                            .setExemptPriority(priority)
                            .addAllFreeSlots(unclaimed.getFreeSlotsList())
                            .addAllFreeMemoryMib(unclaimed.getFreeMemoryMibList()));
        }
        return isAtTaskLimit(context.getSiteId()) ? report.clearFreeSlots().clearFreeMemoryMib() : report;
    }

    /** Returns the weights of the model servers that only tasks of the included origins use. */
    private Resources sumWeights(Predicate<String> isOriginIncluded) {
        ReservationTable reservations = context.getLedger().getReservations();
        CapacityProjection projection = new CapacityProjection(capacity);
        Stream.concat(
                        reservations.listHolds().stream(),
                        reservations
                                .streamHosted(machine ->
                                        capacity.getDeviceUsage(machine).getWeightsMib() > 0)
                                .filter(ReservationTable::isCommitment))
                .filter(reservation -> isOriginIncluded.test(TableIds.getSiteId(reservation.getOrigin())))
                .forEach(projection::remove);
        return new Resources(0, projection.getFreedWeightsMib(), 0);
    }

    private List<Quota> listQuotas(String origin, boolean background) {
        String site = TableIds.getSiteId(origin);
        boolean foreign = !context.isLocal(site);
        SitePolicy policy = context.getSite().policy();
        List<Quota> quotas = new ArrayList<>();
        DeclaredTotal.addQuotas(capacity, quotas);
        if (foreign && policy.hostingFraction() != null) {
            Resources own = capacity.getReserved()
                    .minus(capacity.getForeign())
                    .minus(sumWeights(guest -> !context.isLocal(guest)));
            quotas.add(Quotas.createQuota(
                            DeclineReason.DECLINE_REASON_HOSTING_LIMIT,
                            getRoomUnder(policy.hostingFraction()).plus(own))
                    .build());
        }
        Double originFraction = foreign ? policy.findOriginFraction(site) : null;
        if (originFraction != null) {
            Resources others = capacity.getReserved()
                    .minus(context.getLedger().getReservations().sumReserved(site))
                    .minus(context.getLedger().getReservations().sumReserved(TableIds.getTableId(site)))
                    .minus(sumWeights(site::equals));
            quotas.add(Quotas.createQuota(
                            DeclineReason.DECLINE_REASON_HOSTING_LIMIT,
                            getRoomUnder(originFraction).plus(others))
                    .build());
        }
        if (policy.reservedFraction() != null && policy.reservedPriority() != null) {
            quotas.add(Quotas.createQuota(
                            DeclineReason.DECLINE_REASON_RESERVED, getRoomUnder(1 - policy.reservedFraction()))
                    .setExemptPriority(policy.reservedPriority())
                    .build());
        }
        if (!background) {
            return quotas;
        }
        // A site that is freeing capacity would only have to move a background task on.
        Resources backgroundRoom = overloaded || claims.hasEvictionClaims()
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
