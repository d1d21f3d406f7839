package io.edgebid.core.health;

import io.edgebid.core.leader.LeaderContext;
import io.edgebid.core.lease.WorkerLeases;
import io.edgebid.core.ledger.Admission;
import io.edgebid.core.ledger.Capacity;
import io.edgebid.core.model.Readiness;
import io.edgebid.core.model.Resources;
import io.edgebid.core.model.ResourcesByMachine;
import io.edgebid.core.proto.AnnouncementOrBuilder;
import io.edgebid.core.proto.DeclineReason;
import io.edgebid.core.proto.LoadReport;
import io.edgebid.core.proto.MachineHealth;
import io.edgebid.core.proto.TaskKind;
import io.edgebid.core.proto.TaskSpec;
import java.util.function.IntPredicate;

/** Finds a machine on which a task fits and can start, for admissions and for moves within the site alike. */
public final class MachineSelector {
    private final LeaderContext context;
    private final WorkerLeases workers;
    private final Capacity capacity;

    public MachineSelector(LeaderContext context, WorkerLeases workers) {
        this.context = context;
        this.workers = workers;
        this.capacity = context.getLedger().getCapacity();
    }

    /**
     * Only as a last resort does a task get a machine on which it has failed, and after that, if it runs nowhere, what
     * is quarantined.
     */
    public Admission selectMachine(AnnouncementOrBuilder terms, IntPredicate isEligible) {
        TaskSpec spec = terms.getSpec();
        Resources demand = Resources.of(spec);
        IntPredicate canStart = machine ->
                isEligible.test(machine) && workers.canStart(machine, spec) && !workers.isAtExecutionLimit(machine);
        Admission any = capacity.admit(demand, canStart);
        if (any instanceof Admission.Declined(DeclineReason reason)) {
            return reason != DeclineReason.DECLINE_REASON_HELD
                            && capacity.admit(demand, isEligible.and(machine -> workers.canStart(machine, spec)))
                                    instanceof Admission.Admitted
                    ? new Admission.Declined(DeclineReason.DECLINE_REASON_TASK_LIMIT)
                    : any;
        }
        if (!terms.hasFailures() && !capacity.hasQuarantines()) {
            return any;
        }
        IntPredicate isHealthy = canStart.and(machine -> hasHealthyRoom(machine, spec));
        if (capacity.admit(demand, isHealthy.and(machine -> !hasFailedOn(machine, terms)))
                instanceof Admission.Admitted preferred) {
            return preferred;
        }
        if (capacity.admit(demand, isHealthy) instanceof Admission.Admitted penalized) {
            return terms.getLastResort() ? penalized : new Admission.Declined(DeclineReason.DECLINE_REASON_FAILED);
        }
        return terms.getLastResort() && !terms.getRunning()
                ? any
                : new Admission.Declined(DeclineReason.DECLINE_REASON_QUARANTINED);
    }

    /** Estimates how soon the machine can serve a task that has not started there. */
    public Readiness estimateReadiness(int machine, TaskSpec spec) {
        boolean loaded = context.getLedger().getReservations().listHostedOnMachine(machine).stream()
                .anyMatch(hosted -> hosted.getExecutionId() != 0
                        && hosted.getSpec().getModel().equals(spec.getModel()));
        return new Readiness(!workers.runsProcesses() && (!loaded || spec.getKind() == TaskKind.TASK_KIND_CHAT), 0);
    }

    /** Returns whether it is worth freeing capacity on the machine for the task. */
    public boolean canRun(int machine, TaskSpec spec) {
        return workers.canStart(machine, spec)
                && !capacity.isDraining(machine)
                && !isAtTaskLimit(machine)
                && !capacity.getHealth(machine).getQuarantined();
    }

    /** Reports what {@link #selectMachine} can give a submission, as a last resort too, apart from {@code claimed}. */
    public LoadReport.Builder describeRoom(ResourcesByMachine claimed) {
        LoadReport.Builder report = LoadReport.newBuilder()
                .setFreeUplinkMbps(Math.max(0, capacity.getFree().uplinkMbps()));
        for (int machine = 0; machine < context.getSite().machines().size(); machine++) {
            if (workers.isAvailable(machine) && !capacity.isDraining(machine) && !isAtTaskLimit(machine)) {
                Resources room = capacity.getFreeOnMachine(machine).minus(claimed.getOnMachine(machine));
                report.addFreeSlots(Math.clamp(room.acceleratorSlots(), 0, workers.getMaxSlotsPerExecution(machine)));
                report.addFreeMemoryMib((int) Math.max(0, room.memoryMib()));
            }
        }
        return report;
    }

    private boolean isAtTaskLimit(int machine) {
        return capacity.isAtTaskLimit(machine) || workers.isAtExecutionLimit(machine);
    }

    private boolean hasHealthyRoom(int machine, TaskSpec spec) {
        MachineHealth health = capacity.getHealth(machine);
        long slotCount = capacity.getFreeOnMachine(machine).acceleratorSlots() - health.getQuarantinedSlotsCount();
        return !health.getQuarantined() && spec.getAcceleratorSlots() <= Math.max(0, slotCount);
    }

    private boolean hasFailedOn(int machine, AnnouncementOrBuilder terms) {
        return FailureHistories.findLocation(terms.getFailures(), context.getSiteId(), machine) != null;
    }
}
