package io.edgebid.core.health;

import io.edgebid.core.cache.ModelTable;
import io.edgebid.core.leader.LeaderContext;
import io.edgebid.core.lease.WorkerLeases;
import io.edgebid.core.ledger.Admission;
import io.edgebid.core.ledger.Capacity;
import io.edgebid.core.ledger.CapacityProjection;
import io.edgebid.core.model.Formats;
import io.edgebid.core.model.Readiness;
import io.edgebid.core.model.Resources;
import io.edgebid.core.model.ResourcesByMachine;
import io.edgebid.core.proto.AnnouncementOrBuilder;
import io.edgebid.core.proto.DeclineReason;
import io.edgebid.core.proto.DeviceRoom;
import io.edgebid.core.proto.FailureHistory;
import io.edgebid.core.proto.LoadReport;
import io.edgebid.core.proto.MachineHealth;
import io.edgebid.core.proto.MoveCause;
import io.edgebid.core.proto.Reservation;
import io.edgebid.core.proto.TaskSpec;
import io.edgebid.core.restore.RestoreQueues;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** Finds a machine on which a task fits and can start, for admissions and for moves within the site alike. */
public final class MachineSelector {
    private final LeaderContext context;
    private final WorkerLeases workers;
    private final RestoreQueues restores;
    private final Capacity capacity;
    private final DeviceSelector devices;
    private final boolean hasDevices;
    private final boolean describesDevices;

    public MachineSelector(LeaderContext context, WorkerLeases workers, ModelTable models, RestoreQueues restores) {
        this.restores = restores;
        this.context = context;
        this.workers = workers;
        this.capacity = context.getLedger().getCapacity();
        this.devices = new DeviceSelector(context, workers, models, restores);
        this.hasDevices = context.getSite().machines().stream().anyMatch(machine -> machine.devices() != null);
        this.describesDevices = context.getSite().machines().stream()
                .flatMap(machine -> machine.listDevices().stream())
                .anyMatch(device -> device.type() != null || device.memoryMib() != null);
    }

    /** Every reservation gets its machine through this, since it needs devices there too. */
    public DeviceSelector getDevices() {
        return devices;
    }

    /**
     * Only as a last resort does a task get a machine on which it has failed, and after that, if it runs nowhere, what
     * is quarantined or starved.
     */
    public Admission selectMachine(String origin, AnnouncementOrBuilder terms, IntPredicate isEligible) {
        TaskSpec spec = terms.getSpec();
        Resources demand = Resources.of(spec);
        boolean keepsLease = !workers.getShutdowns().isLeaseLossImminent();
        IntPredicate fits = machine -> keepsLease
                && isEligible.test(machine)
                && workers.canStart(machine, spec)
                && devices.fitsMachine(machine, spec);
        IntPredicate canStart = machine -> fits.test(machine) && hasPorts(machine, spec);
        Admission any = admitBest(origin, terms, canStart);
        if (any instanceof Admission.Declined(DeclineReason reason)) {
            return new Admission.Declined(
                    reason != DeclineReason.DECLINE_REASON_HELD
                                    && capacity.admit(demand, fits) instanceof Admission.Admitted
                            ? DeclineReason.DECLINE_REASON_TASK_LIMIT
                            : devices.refineReason(
                                    reason, spec, isEligible.and(machine -> canTakeTasks(machine, spec))));
        }
        if (!terms.hasFailures()
                && !capacity.hasQuarantines()
                && workers.getStarvedWorkers().isEmpty()) {
            return any;
        }
        IntPredicate isHealthy = canStart.and(machine -> hasHealthyRoom(machine, spec));
        IntPredicate isPreferred = isHealthy.and(
                machine -> !hasFailedOn(machine, terms) && devices.canSeparate(machine, spec, terms.getFailures()));
        if (admitBest(origin, terms, isPreferred) instanceof Admission.Admitted preferred) {
            return preferred;
        }
        if (capacity.admit(demand, isHealthy) instanceof Admission.Admitted penalized) {
            return terms.getLastResort() ? penalized : new Admission.Declined(DeclineReason.DECLINE_REASON_FAILED);
        }
        return terms.getLastResort() && !terms.getRunning()
                ? any
                : new Admission.Declined(DeclineReason.DECLINE_REASON_QUARANTINED);
    }

    public RestoreQueues getRestores() {
        return restores;
    }

    /** Puts a new reservation on a machine that has admitted it, and reserves its turn on the devices that it gets there. */
    public Reservation.Builder assignMachine(
            Reservation.Builder reservation, int machine, FailureHistory failures, int restoreMs) {
        if (context.getLedger().hasFormat(Formats.RELEASE_0_6)) {
            reservation.setRestoreMs(restoreMs);
        }
        restores.reserveTurn(devices.assignMachine(reservation, machine, failures));
        return reservation;
    }

    /** The admission check for one machine of a projection. Returns the task's reservation there, or null if it would not fit. */
    public @Nullable Reservation planReservation(
            CapacityProjection projection, int machine, TaskSpec spec, ResourcesByMachine claimed) {
        return mayPlanReservation(machine, spec)
                ? devices.planReservation(projection, machine, spec, claimed.getOnMachine(machine))
                : null;
    }

    /** Returns false if {@link #planReservation} returns null whatever the projection. */
    public boolean mayPlanReservation(int machine, TaskSpec spec) {
        return canTakeTasks(machine, spec)
                && !capacity.getHealth(machine).getQuarantined()
                && !workers.getStarvedWorkers().containsMachine(machine);
    }

    /** Returns what the task takes on the machine, with the weights of a model server that has no task there yet. */
    public Resources computeDemand(int machine, TaskSpec spec) {
        return Resources.of(spec)
                .plus(new Resources(
                        devices.computeAddedSlotCount(machine, spec),
                        devices.computeAddedWeightsMib(machine, spec),
                        0));
    }

    public boolean fitsBesideClaims(int machine, TaskSpec spec, ResourcesByMachine claimed) {
        return computeDemand(machine, spec).withoutUplink().fitsIn(getTaskRoom(machine, claimed));
    }

    /** Returns the most slots that one task can get on the machine, and its free memory, apart from {@code claimed}. */
    private Resources getTaskRoom(int machine, ResourcesByMachine claimed) {
        Resources room = capacity.getFreeOnMachine(machine);
        if (context.getSite().machines().get(machine).devices() != null) {
            long maxTaskSlots = capacity.getDeviceUsage(machine).computeMaxTaskSlots();
            room = new Resources(Math.min(room.acceleratorSlots(), maxTaskSlots), room.memoryMib(), 0);
        }
        return room.minus(claimed.getOnMachine(machine));
    }

    /** Reports what {@link #selectMachine} can give a submission, as a last resort too, apart from {@code claimed}. */
    public LoadReport.Builder describeRoom(ResourcesByMachine claimed) {
        LoadReport.Builder report = LoadReport.newBuilder()
                .setFreeUplinkMbps(Math.max(0, capacity.getFree().uplinkMbps()));
        Map<String, DeviceRoom> deviceRooms = new TreeMap<>();
        for (int machine = 0; machine < context.getSite().machines().size(); machine++) {
            if (workers.isAvailable(machine) && !capacity.isDraining(machine) && !isAtTaskLimit(machine)) {
                Resources room = capacity.getFreeOnMachine(machine).minus(claimed.getOnMachine(machine));
                report.addFreeSlots(Math.clamp(
                        room.acceleratorSlots(), 0, workers.getCapabilities().getMaxSlotsPerExecution(machine)));
                report.addFreeMemoryMib((int) Math.max(0, room.memoryMib()));
                if (describesDevices) {
                    capacity.getDeviceUsage(machine).collectRooms(deviceRooms);
                }
                if (hasDevices) {
                    report.addMaxTaskSlots(
                            (int) Math.max(0, getTaskRoom(machine, claimed).acceleratorSlots()));
                }
            }
        }
        return report.addAllDeviceRooms(deviceRooms.values());
    }

    /** A server takes a port too, which its node counts only once it has a task. */
    private boolean hasPorts(int machine, TaskSpec spec) {
        int spareCount = workers.getCapabilities().countSpareExecutions(machine);
        return spareCount > 1 || (spareCount == 1 && !devices.startsServer(machine, spec));
    }

    private boolean canTakeTasks(int machine, TaskSpec spec) {
        return workers.canStart(machine, spec) && !capacity.isDraining(machine) && !isAtTaskLimit(machine);
    }

    /**
     * Returns and recoveries come in groups, which the best fit would put on one machine, for one crash to stop them all
     * again. They take the machine with the fewest tasks of their origin among those that serve them as soon.
     */
    private Admission admitBest(String origin, AnnouncementOrBuilder terms, IntPredicate isEligible) {
        TaskSpec spec = terms.getSpec();
        Admission best = admitSoonest(spec, isEligible);
        boolean spreads =
                terms.getCause() == MoveCause.MOVE_CAUSE_RETURN || terms.getCause() == MoveCause.MOVE_CAUSE_RECOVERY;
        while (spreads && best instanceof Admission.Admitted(int machine)) {
            int taskCount = capacity.getTaskCount(machine, origin);
            long waitNanos = devices.estimateWaitNanos(machine, spec);
            IntPredicate isBetter = other -> capacity.getTaskCount(other, origin) < taskCount
                    && devices.estimateWaitNanos(other, spec) <= waitNanos
                    && isEligible.test(other);
            if (!(capacity.admit(Resources.of(spec), isBetter) instanceof Admission.Admitted better)) {
                break;
            }
            best = better;
        }
        return best;
    }

    /** Takes the best fit among the machines on which the task waits about the least for its model and its turn. */
    private Admission admitSoonest(TaskSpec spec, IntPredicate isEligible) {
        Resources demand = Resources.of(spec);
        Admission best = capacity.admit(demand, isEligible);
        while (best instanceof Admission.Admitted(int machine)) {
            long waitNanos = devices.estimateWaitNanos(machine, spec);
            if (waitNanos == 0) {
                break;
            }
            // Behind a queue, any real gain counts. Otherwise only a much earlier load does, so that tasks share
            // theirs.
            long maxWaitNanos =
                    restores.hasQueue(machine, spec) ? waitNanos - Readiness.NEGLIGIBLE_QUEUE - 1 : waitNanos / 2;
            if (maxWaitNanos < 0
                    || !(capacity.admit(
                                    demand,
                                    other -> devices.estimateWaitNanos(other, spec) <= maxWaitNanos
                                            && isEligible.test(other))
                            instanceof Admission.Admitted sooner)) {
                break;
            }
            best = sooner;
        }
        return best;
    }

    private boolean isAtTaskLimit(int machine) {
        return capacity.isAtTaskLimit(machine) || workers.getCapabilities().isAtExecutionLimit(machine);
    }

    private boolean hasHealthyRoom(int machine, TaskSpec spec) {
        MachineHealth health = capacity.getHealth(machine);
        long slotCount = capacity.getFreeOnMachine(machine).acceleratorSlots() - health.getQuarantinedSlotsCount();
        return !health.getQuarantined()
                && !workers.getStarvedWorkers().containsMachine(machine)
                && spec.getAcceleratorSlots() <= Math.max(0, slotCount)
                && devices.fitsMachine(machine, spec, health.getQuarantinedSlotsList());
    }

    private boolean hasFailedOn(int machine, AnnouncementOrBuilder terms) {
        return FailureHistories.findLocation(terms.getFailures(), context.getSiteId(), machine) != null;
    }
}
