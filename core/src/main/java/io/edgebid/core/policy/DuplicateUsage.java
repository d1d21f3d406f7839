package io.edgebid.core.policy;

import io.edgebid.core.host.ExecutionSupervisor;
import io.edgebid.core.leader.LeaderContext;
import io.edgebid.core.ledger.CapacityProjection;
import io.edgebid.core.ledger.ReservationTable;
import io.edgebid.core.model.Resources;
import io.edgebid.core.proto.Reservation;
import io.edgebid.core.proto.ReservationState;
import io.edgebid.core.proto.TaskRecord;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * What tasks take twice at this site during an update, a change of machine or a return. It is freed at their cutover, so
 * it is no reason to shed.
 *
 * @param sources the reservations that another one at this site will replace
 */
record DuplicateUsage(List<Reservation> sources, Resources total) {
    private record TaskKey(String origin, String taskId) {
        static TaskKey of(Reservation reservation) {
            return new TaskKey(reservation.getOrigin(), reservation.getSpec().getId());
        }
    }

    static DuplicateUsage measure(LeaderContext context, ExecutionSupervisor supervisor) {
        ReservationTable reservations = context.getLedger().getReservations();
        List<Reservation> reserved = Stream.concat(
                        reservations.listHolds().stream(),
                        reservations.streamHosted(_ -> true).filter(ReservationTable::isCommitment))
                .toList();
        Map<TaskKey, Reservation> sourcesByTask = new HashMap<>();
        Set<TaskKey> seenTasks = new HashSet<>();
        Set<TaskKey> duplicatedTasks = new HashSet<>();
        Resources total = Resources.ZERO;
        for (Reservation reservation : reserved) {
            TaskKey key = TaskKey.of(reservation);
            if (!seenTasks.add(key) || supervisor.isRelocating(reservation)) {
                duplicatedTasks.add(key);
            }
            // A winner has no epoch until the cutover, and then a higher one.
            if (reservation.getEpoch() != 0) {
                sourcesByTask.merge(key, reservation, (one, other) -> one.getEpoch() < other.getEpoch() ? one : other);
            }
            total = total.plus(new Resources(0, 0, computeReturningUplinkMbps(context, reservation)));
        }
        List<Reservation> sources = reserved.stream()
                .filter(reservation -> duplicatedTasks.contains(TaskKey.of(reservation))
                        && reservation.equals(sourcesByTask.get(TaskKey.of(reservation))))
                .toList();
        // The hold on another machine has no uplink.
        long keptMbps = sources.stream()
                .filter(supervisor::isRelocating)
                .mapToLong(source -> source.getSpec().getUplinkMbps())
                .sum();
        Resources freed = new CapacityProjection(context.getLedger().getCapacity())
                .removeAll(sources)
                .getFreed();
        return new DuplicateUsage(sources, total.plus(freed).minus(new Resources(0, 0, keptMbps)));
    }

    /** Returns the part of a returning task's uplink that the end of its forwarding will make up for. */
    private static int computeReturningUplinkMbps(LeaderContext context, Reservation reservation) {
        TaskRecord task = context.isLocal(reservation.getOrigin())
                        && reservation.getState() != ReservationState.RESERVATION_STATE_CONFIRMED
                ? context.getLedger().getTasks().findById(reservation.getSpec().getId())
                : null;
        return task != null
                        && task.hasPlacement()
                        && !context.isLocal(task.getPlacement().getSite())
                ? Math.min(reservation.getSpec().getUplinkMbps(), task.getSpec().getForwardingMbps())
                : 0;
    }
}
