package io.edgebid.core.health;

import io.edgebid.core.leader.LeaderContext;
import io.edgebid.core.lease.WorkerLeases;
import io.edgebid.core.ledger.Admission;
import io.edgebid.core.ledger.Capacity;
import io.edgebid.core.model.Resources;
import io.edgebid.core.proto.AnnouncementOrBuilder;
import io.edgebid.core.proto.DeclineReason;
import io.edgebid.core.proto.LoadReport;
import io.edgebid.core.proto.MachineHealth;
import io.edgebid.core.proto.MoveCause;
import io.edgebid.core.proto.TaskSpec;
import java.util.function.IntPredicate;

/** Finds a machine on which a task fits and can start, for admissions and for moves within the site alike. */
public final class MachineSelector {
    private final LeaderContext context;
    private final WorkerLeases workers;
    private final Quarantines quarantines;
    private final Capacity capacity;

    public MachineSelector(LeaderContext context, WorkerLeases workers, Quarantines quarantines) {
        this.context = context;
        this.workers = workers;
        this.quarantines = quarantines;
        this.capacity = context.getLedger().getCapacity();
    }

    /** A submission takes a trial that is due. Another task that is not running does so only as a last resort. */
    public Admission selectMachine(AnnouncementOrBuilder terms, IntPredicate isEligible) {
        TaskSpec spec = terms.getSpec();
        Resources demand = Resources.of(spec);
        IntPredicate isCapable = machine -> isEligible.test(machine) && workers.canStart(machine, spec);
        IntPredicate isUnderLimit = machine -> isCapable.test(machine) && !workers.isAtExecutionLimit(machine);
        IntPredicate isUntried = machine -> isUnderLimit.test(machine) && !hasFailedOn(machine, terms);
        Admission admission = capacity.admit(demand, isUntried.and(machine -> hasHealthyRoom(machine, spec)));
        boolean declined = admission instanceof Admission.Declined;
        boolean stopped = !terms.getRunning() || terms.getCause() == MoveCause.MOVE_CAUSE_FAILURE;
        if (capacity.hasQuarantines()
                && stopped
                && (declined || terms.getCause() == MoveCause.MOVE_CAUSE_SUBMISSION)
                && capacity.admit(demand, isUntried.and(quarantines::acceptsTrial))
                        instanceof Admission.Admitted trial) {
            return trial;
        }
        if (!(admission instanceof Admission.Declined(DeclineReason reason))
                || reason == DeclineReason.DECLINE_REASON_HELD) {
            return admission;
        }
        if (capacity.hasQuarantines() && fits(demand, isUntried)) {
            return new Admission.Declined(DeclineReason.DECLINE_REASON_QUARANTINED);
        }
        if (terms.hasFailures() && fits(demand, isUnderLimit)) {
            return new Admission.Declined(DeclineReason.DECLINE_REASON_FAILED);
        }
        return fits(demand, isCapable) ? new Admission.Declined(DeclineReason.DECLINE_REASON_TASK_LIMIT) : admission;
    }

    /** Returns whether the machine would take the task if other tasks left it. */
    public boolean canRun(int machine, AnnouncementOrBuilder terms) {
        MachineHealth health = capacity.getHealth(machine);
        return workers.canStart(machine, terms.getSpec())
                && !capacity.isDraining(machine)
                && !health.getQuarantined()
                && !hasFailedOn(machine, terms);
    }

    /** Returns the machine's free slots and memory, without its quarantined slots. */
    public Resources getHealthyRoom(int machine) {
        return capacity.getFreeOnMachine(machine)
                .minus(new Resources(capacity.getHealth(machine).getQuarantinedSlotsCount(), 0, 0));
    }

    /** Reports what {@link #selectMachine} can give a submission. */
    public LoadReport.Builder describeRoom() {
        LoadReport.Builder report = LoadReport.newBuilder()
                .setFreeUplinkMbps(Math.max(0, capacity.getFree().uplinkMbps()));
        for (int machine = 0; machine < context.getSite().machines().size(); machine++) {
            boolean trial = quarantines.acceptsTrial(machine);
            if (workers.isAvailable(machine)
                    && !capacity.isDraining(machine)
                    && !isAtTaskLimit(machine)
                    && (trial || !capacity.getHealth(machine).getQuarantined())) {
                Resources room = trial ? capacity.getFreeOnMachine(machine) : getHealthyRoom(machine);
                report.addFreeSlots(Math.clamp(room.acceleratorSlots(), 0, workers.getMaxSlotsPerExecution(machine)));
                report.addFreeMemoryMib((int) Math.max(0, room.memoryMib()));
            }
        }
        return report;
    }

    public boolean isAtTaskLimit(int machine) {
        return capacity.isAtTaskLimit(machine) || workers.isAtExecutionLimit(machine);
    }

    private boolean hasHealthyRoom(int machine, TaskSpec spec) {
        MachineHealth health = capacity.getHealth(machine);
        return !health.getQuarantined()
                && (health.getQuarantinedSlotsCount() == 0
                        || spec.getAcceleratorSlots()
                                <= Math.max(0, getHealthyRoom(machine).acceleratorSlots()));
    }

    private boolean hasFailedOn(int machine, AnnouncementOrBuilder terms) {
        return terms.hasFailures()
                && FailureHistories.findLocation(terms.getFailures(), context.getSiteId(), machine) != null;
    }

    private boolean fits(Resources demand, IntPredicate isEligible) {
        return capacity.admit(demand, isEligible) instanceof Admission.Admitted;
    }
}
