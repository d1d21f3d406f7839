package io.edgebid.core.origin;

import io.edgebid.core.leader.LeaderContext;
import io.edgebid.core.ledger.ReservationTable;
import io.edgebid.core.proto.Placement;
import io.edgebid.core.proto.Reservation;
import io.edgebid.core.proto.ReservationState;
import io.edgebid.core.proto.TaskRecord;
import io.edgebid.core.proto.TaskRecordOrBuilder;
import io.edgebid.core.proto.TaskSpec;
import org.jspecify.annotations.Nullable;

/** Commits the uplink that an origin needs to forward the stream of a task that is away or about to leave. */
final class ForwardingUplink {
    private final LeaderContext context;

    ForwardingUplink(LeaderContext context) {
        this.context = context;
    }

    /** Returns whether the origin has the uplink that the task needs in the given state. */
    boolean fits(TaskRecordOrBuilder task) {
        return !isRequired(task) || isAvailable(task);
    }

    /** The same for any other site, before there is a winner. */
    boolean canLeave(TaskRecord task) {
        return task.getSpec().getForwardingMbps() == 0
                || isAvailable(task.hasPlacement() ? task.toBuilder().setSource(task.getPlacement()) : task);
    }

    private boolean isAvailable(TaskRecordOrBuilder task) {
        return hasUplink(computeMissingMbps(task) - computeLendableMbps(task, task.getSource()));
    }

    /** Makes the reservation match the task's state. */
    void update(TaskRecord.Builder task) {
        Reservation reserved = findReservation(task.getForwardingHoldId());
        if (isRequired(task)) {
            int missingMbps = computeMissingMbps(task);
            Placement source = task.getSource();
            if (!hasUplink(missingMbps) && context.isLocal(source.getSite())) {
                resizeUplink(source.getHoldId(), getUplinkMbps(source.getHoldId()) - computeLendableMbps(task, source));
            }
            addUplink(task, missingMbps);
        } else if (isLeaving(task)) {
            int missingMbps = computeMissingMbps(task) - computeLendableMbps(task, task.getPlacement());
            // A preparation that began under an earlier format may lack the uplink, and is then aborted at its cutover.
            if (hasUplink(missingMbps)) {
                addUplink(task, missingMbps);
            }
        } else if (reserved != null) {
            context.removeReservation(reserved);
            task.clearForwardingHoldId();
            resizeUplink(task.getPlacement().getHoldId(), task.getSpec().getUplinkMbps());
        }
    }

    private void addUplink(TaskRecord.Builder task, int addedMbps) {
        if (addedMbps <= 0) {
            return;
        }
        int reservedMbps = getUplinkMbps(task.getForwardingHoldId());
        if (reservedMbps > 0) {
            resizeUplink(task.getForwardingHoldId(), reservedMbps + addedMbps);
            return;
        }
        TaskSpec uplink = TaskSpec.newBuilder()
                .setId(task.getSpec().getId())
                .setUplinkMbps(addedMbps)
                .build();
        task.setForwardingHoldId(context.writeReservation(
                        context.createReservation(uplink, ReservationState.RESERVATION_STATE_FORWARDING))
                .getHoldId());
    }

    private int computeMissingMbps(TaskRecordOrBuilder task) {
        return task.getSpec().getForwardingMbps() - getUplinkMbps(task.getForwardingHoldId());
    }

    /** A task suspended at its origin can lend its own uplink to its forwarding, so a full site can still shed. */
    private int computeLendableMbps(TaskRecordOrBuilder task, Placement source) {
        return context.isLocal(source.getSite())
                ? Math.min(getUplinkMbps(source.getHoldId()), computeMissingMbps(task))
                : 0;
    }

    /** A reservation id names fixed amounts, so a new amount takes a new id. */
    private void resizeUplink(long holdId, int uplinkMbps) {
        Reservation reservation = findReservation(holdId);
        if (reservation != null && reservation.getSpec().getUplinkMbps() != uplinkMbps) {
            context.writeReservation(reservation.toBuilder()
                    .setId(context.generateId())
                    .setSpec(reservation.getSpec().toBuilder().setUplinkMbps(uplinkMbps)));
        }
    }

    private boolean hasUplink(int uplinkMbps) {
        return uplinkMbps <= 0 || context.getLedger().getCapacity().hasUplink(uplinkMbps);
    }

    private boolean isRequired(TaskRecordOrBuilder task) {
        return task.getSpec().getForwardingMbps() > 0 && (isRemote(task.getPlacement()) || isRemote(task.getSource()));
    }

    /**
     * Returns whether a remote winner waits for a task at its origin. The move may have been acknowledged, so the uplink that
     * the task cannot lend is committed now.
     */
    private boolean isLeaving(TaskRecordOrBuilder task) {
        return task.getSpec().getForwardingMbps() > 0
                && isRemote(task.getPreparation().getWinner());
    }

    private boolean isRemote(Placement placement) {
        return !placement.getSite().isEmpty() && !context.isLocal(placement.getSite());
    }

    /** Returns 0 unless this site has a commitment with that hold id. */
    private int getUplinkMbps(long holdId) {
        Reservation reservation = findReservation(holdId);
        return reservation != null && ReservationTable.isCommitment(reservation)
                ? reservation.getSpec().getUplinkMbps()
                : 0;
    }

    private @Nullable Reservation findReservation(long holdId) {
        return context.getLedger().getReservations().findByHoldId(holdId);
    }
}
