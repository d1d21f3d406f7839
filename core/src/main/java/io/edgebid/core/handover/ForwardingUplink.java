package io.edgebid.core.handover;

import io.edgebid.core.leader.LeaderContext;
import io.edgebid.core.proto.Placement;
import io.edgebid.core.proto.Reservation;
import io.edgebid.core.proto.ReservationState;
import io.edgebid.core.proto.TaskRecord;
import io.edgebid.core.proto.TaskRecordOrBuilder;
import io.edgebid.core.proto.TaskSpec;
import org.jspecify.annotations.Nullable;

/** Commits the uplink that an origin needs to forward the stream of a task that is away. */
final class ForwardingUplink {
    private final LeaderContext context;

    ForwardingUplink(LeaderContext context) {
        this.context = context;
    }

    /** Returns whether the origin has the uplink that the task needs in the given state. */
    boolean fits(TaskRecordOrBuilder task) {
        Reservation reserved = findReservation(task);
        long additionalMbps = computeRequiredMbps(task)
                - (reserved == null ? 0L : reserved.getSpec().getUplinkMbps());
        return additionalMbps <= 0 || context.getLedger().getCapacity().hasUplink(additionalMbps);
    }

    /** Makes the reservation match the task's state. A local source must have been released first. */
    void update(TaskRecord.Builder task) {
        Reservation reserved = findReservation(task);
        int requiredMbps = computeRequiredMbps(task);
        if (requiredMbps == (reserved == null ? 0 : reserved.getSpec().getUplinkMbps())) {
            return;
        }
        if (reserved != null) {
            context.removeReservation(reserved);
            task.clearForwardingHoldId();
        }
        if (requiredMbps > 0) {
            TaskSpec uplink = TaskSpec.newBuilder()
                    .setId(task.getSpec().getId())
                    .setUplinkMbps(requiredMbps)
                    .build();
            task.setForwardingHoldId(context.writeReservation(
                            context.createReservation(uplink, ReservationState.RESERVATION_STATE_FORWARDING))
                    .getHoldId());
        }
    }

    private int computeRequiredMbps(TaskRecordOrBuilder task) {
        TaskSpec spec = task.getSpec();
        if (!isRemote(task.getPlacement()) && !isRemote(task.getSource())) {
            return 0;
        }
        // The task's own uplink at the origin passes to its forwarding, so a site short of uplink can still shed.
        return context.isLocal(task.getSource().getSite())
                ? Math.max(0, spec.getForwardingMbps() - spec.getUplinkMbps())
                : spec.getForwardingMbps();
    }

    private boolean isRemote(Placement placement) {
        return !placement.getSite().isEmpty() && !context.isLocal(placement.getSite());
    }

    private @Nullable Reservation findReservation(TaskRecordOrBuilder task) {
        return context.getLedger().getReservations().findByHoldId(task.getForwardingHoldId());
    }
}
