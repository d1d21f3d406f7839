package io.edgebid.core.host;

import io.edgebid.core.leader.LeaderContext;
import io.edgebid.core.lease.SiteLeaseHolder;
import io.edgebid.core.lease.WorkerLeases;
import io.edgebid.core.model.FencingToken;
import io.edgebid.core.model.Machine;
import io.edgebid.core.proto.Assignment;
import io.edgebid.core.proto.MoveCause;
import io.edgebid.core.proto.Reservation;
import io.edgebid.core.proto.TaskKind;
import io.edgebid.core.proto.TaskSpec;

/** What a worker is told about a reservation. */
record Assignments(LeaderContext context, WorkerLeases workers, SiteLeaseHolder siteLeases, TaskHealthTracker health) {
    Assignment createStart(Reservation reservation) {
        Assignment.Builder assignment = describeTask(reservation)
                .setExecutionId(reservation.getExecutionId())
                .setFirstEpoch(reservation.getFirstEpoch())
                .setStateStore(reservation.getCheckpoint().hasStored()
                        || (reservation.getStateStore() && workers.hasStateStores()))
                .setFencingToken(FencingToken.of(reservation.getEpoch(), reservation.getStartCount()));
        if (!context.isLocal(reservation.getOrigin())) {
            assignment.setLease(siteLeases.getLeaseId(reservation));
        }
        return assignment.build();
    }

    /** {@code target} is the reservation that has the capacity, which for a move between two machines is not the task's. */
    Assignment createPreparation(Reservation reservation, Reservation target, long revision) {
        Reservation.Builder moved = reservation.toBuilder()
                .setMachine(target.getMachine())
                .clearDeviceIds()
                .addAllDeviceIds(target.getDeviceIdsList())
                .clearDeviceClaim();
        if (target.hasDeviceClaim()) {
            moved.setDeviceClaim(target.getDeviceClaim());
        }
        return describeTask(moved.build())
                .setRevision(revision)
                .setRestoreMs(target.getRestoreMs())
                .setStateOptional(target.getRestoreMs() == 0
                        && reservation.getSpec().getKind() != TaskKind.TASK_KIND_CHAT
                        && target.getCause() != MoveCause.MOVE_CAUSE_UPDATE)
                .build();
    }

    private Assignment.Builder describeTask(Reservation reservation) {
        Machine machine = context.getSite().machines().get(reservation.getMachine());
        return Assignment.newBuilder()
                .setHoldId(reservation.getHoldId())
                .setOrigin(reservation.getOrigin())
                .setSpec(applyDeviceClaim(reservation))
                .setWeightsCommitted(true)
                .setMachine(reservation.getMachine())
                .setMachineSlotCount(machine.acceleratorSlots())
                .addAllDevices(machine.describeDevices(reservation.getDeviceIdsList()))
                .setCheckpoint(reservation.getCheckpoint())
                .addAllExcludedSlots(health.listAvoidedSlots(reservation));
    }

    private static TaskSpec applyDeviceClaim(Reservation reservation) {
        return reservation.hasDeviceClaim()
                ? reservation.getSpec().toBuilder()
                        .setAcceleratorSlots(reservation.getDeviceClaim().getSlotCount())
                        .setDeviceMemoryMib(reservation.getDeviceClaim().getMemoryMib())
                        .build()
                : reservation.getSpec();
    }
}
