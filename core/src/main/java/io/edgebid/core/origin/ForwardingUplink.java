package io.edgebid.core.origin;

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
        return !isRequired(task) || isAvailable(task);
    }

    boolean isAvailable(TaskRecordOrBuilder task) {
        return findReservation(task) != null
                || hasUplink(task.getSpec().getForwardingMbps() - computeLendableMbps(task));
    }

    /** Makes the reservation match the task's state. */
    void update(TaskRecord.Builder task) {
        TaskSpec spec = task.getSpec();
        Reservation reserved = findReservation(task);
        if (reserved != null && !isRequired(task)) {
            context.removeReservation(reserved);
            task.clearForwardingHoldId();
            resizeUplink(task.getPlacement(), spec.getUplinkMbps());
        } else if (reserved == null && isRequired(task)) {
            if (!hasUplink(spec.getForwardingMbps())) {
                resizeUplink(task.getSource(), getSourceSpec(task).getUplinkMbps() - computeLendableMbps(task));
            }
            TaskSpec uplink = TaskSpec.newBuilder()
                    .setId(spec.getId())
                    .setUplinkMbps(spec.getForwardingMbps())
                    .build();
            task.setForwardingHoldId(context.writeReservation(
                            context.createReservation(uplink, ReservationState.RESERVATION_STATE_FORWARDING))
                    .getHoldId());
        }
    }

    /** A task suspended at its origin can lend its own uplink to its forwarding, so a full site can still shed. */
    private int computeLendableMbps(TaskRecordOrBuilder task) {
        TaskSpec spec = getSourceSpec(task);
        return context.isLocal(task.getSource().getSite())
                ? Math.min(spec.getUplinkMbps(), spec.getForwardingMbps())
                : 0;
    }

    private static TaskSpec getSourceSpec(TaskRecordOrBuilder task) {
        return task.hasPreviousSpec() ? task.getPreviousSpec() : task.getSpec();
    }

    /** {@code placement} is local or absent. A reservation id names fixed amounts, so a new amount takes a new id. */
    private void resizeUplink(Placement placement, int uplinkMbps) {
        Reservation reservation = context.getLedger().getReservations().findByHoldId(placement.getHoldId());
        if (reservation != null && reservation.getSpec().getUplinkMbps() != uplinkMbps) {
            context.writeReservation(reservation.toBuilder()
                    .setId(context.generateId())
                    .setSpec(reservation.getSpec().toBuilder().setUplinkMbps(uplinkMbps)));
        }
    }

    private boolean hasUplink(int uplinkMbps) {
        return uplinkMbps == 0 || context.getLedger().getCapacity().hasUplink(uplinkMbps);
    }

    private boolean isRequired(TaskRecordOrBuilder task) {
        return task.getSpec().getForwardingMbps() > 0 && (isRemote(task.getPlacement()) || isRemote(task.getSource()));
    }

    private boolean isRemote(Placement placement) {
        return !placement.getSite().isEmpty() && !context.isLocal(placement.getSite());
    }

    private @Nullable Reservation findReservation(TaskRecordOrBuilder task) {
        return context.getLedger().getReservations().findByHoldId(task.getForwardingHoldId());
    }
}
