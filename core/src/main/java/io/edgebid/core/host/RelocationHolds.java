package io.edgebid.core.host;

import io.edgebid.core.leader.LeaderContext;
import io.edgebid.core.model.Timing;
import io.edgebid.core.proto.MoveCause;
import io.edgebid.core.proto.Reservation;
import io.edgebid.core.proto.ReservationOrBuilder;
import io.edgebid.core.proto.ReservationState;
import io.edgebid.core.proto.TaskSpec;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Secures capacity for tasks that move between this site's machines. Each is an ordinary hold, which is committed if
 * the task is prepared, or slow to stop. No task's record names it, so a later leader releases it like any obsolete attempt.
 */
final class RelocationHolds {
    private final LeaderContext context;
    private final Map<Long, Long> holdIdsByExecutionId = new HashMap<>();
    private final Set<Long> stoppingExecutionIds = new HashSet<>();

    RelocationHolds(LeaderContext context) {
        this.context = context;
    }

    /** Returns what the task needs on another machine. Its reservation already has the uplink. */
    static TaskSpec toMachineDemand(ReservationOrBuilder reservation) {
        return reservation.getSpec().toBuilder().clearUplinkMbps().build();
    }

    Reservation createHold(Reservation running, UnaryOperator<Reservation.Builder> assignMachine) {
        Reservation hold = context.writeReservation(assignMachine
                .apply(context.createReservation(toMachineDemand(running), ReservationState.RESERVATION_STATE_HELD))
                .setCause(MoveCause.MOVE_CAUSE_DRAIN));
        holdIdsByExecutionId.put(running.getExecutionId(), hold.getHoldId());
        stoppingExecutionIds.remove(running.getExecutionId());
        context.schedule(Timing.PREPARATION_DEADLINE, () -> {
            if (hold.equals(findHold(hold.getHoldId()))) {
                commitHold(hold);
            }
        });
        return hold;
    }

    Reservation commitHold(Reservation hold) {
        return context.writeReservation(hold.toBuilder().setState(ReservationState.RESERVATION_STATE_SUSPENDED));
    }

    @Nullable
    Reservation findHold(Reservation running) {
        return findHold(holdIdsByExecutionId.get(running.getExecutionId()));
    }

    List<Reservation> listSources() {
        return holdIdsByExecutionId.keySet().stream()
                .flatMap(executionId ->
                        Stream.ofNullable(context.getLedger().getReservations().findByExecutionId(executionId)))
                .filter(source -> findHold(source) != null)
                .toList();
    }

    void markStopping(Reservation running) {
        stoppingExecutionIds.add(running.getExecutionId());
    }

    boolean isStopping(Reservation running) {
        return stoppingExecutionIds.contains(running.getExecutionId()) && findHold(running) != null;
    }

    void removeHold(Reservation running) {
        takeHold(running.getExecutionId());
    }

    /** Frees the hold of an execution that has ended, and gives that capacity to the task if it is to run again. */
    void consumeHold(long executionId, Reservation.Builder ended) {
        Reservation hold = takeHold(executionId);
        if (hold != null && ended.getState() == ReservationState.RESERVATION_STATE_CONFIRMED) {
            ended.setId(context.generateId())
                    .setMachine(hold.getMachine())
                    .clearDeviceIds()
                    .addAllDeviceIds(hold.getDeviceIdsList())
                    .clearDeviceClaim()
                    .clearWeightsMib();
            if (hold.hasDeviceClaim()) {
                ended.setDeviceClaim(hold.getDeviceClaim());
            }
            if (hold.hasWeightsMib()) {
                ended.setWeightsMib(hold.getWeightsMib());
            }
        }
    }

    private @Nullable Reservation takeHold(long executionId) {
        stoppingExecutionIds.remove(executionId);
        Reservation hold = findHold(holdIdsByExecutionId.remove(executionId));
        if (hold != null) {
            context.removeReservation(hold);
        }
        return hold;
    }

    private @Nullable Reservation findHold(@Nullable Long holdId) {
        return holdId == null ? null : context.getLedger().getReservations().findByHoldId(holdId);
    }
}
