package io.edgebid.core.ledger;

import io.edgebid.core.proto.ModelServerLimits;
import io.edgebid.core.proto.Reservation;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Sums the model weights that a set of reservations frees when it ends: those of each server that has no other task. */
public final class FreedWeights {
    private record Server(int machine, String model, List<String> deviceIds, int weightsMib) {}

    private final Capacity capacity;
    private final Map<Server, Set<Long>> holdIdsByServer = new HashMap<>();
    private long totalMib;

    public FreedWeights(Capacity capacity) {
        this.capacity = capacity;
    }

    /** Returns the reservation's even share of its server's weights, rounded up. */
    public static long computeShareMib(Capacity capacity, Reservation reservation) {
        return reservation.hasWeightsMib()
                ? Math.ceilDiv(reservation.getWeightsMib(), Math.max(1, countServerTasks(capacity, reservation)))
                : 0;
    }

    public long getTotalMib() {
        return totalMib;
    }

    public void add(Reservation reservation) {
        if (reservation.hasWeightsMib()) {
            Set<Long> holdIds = getHoldIds(reservation);
            if (holdIds.add(reservation.getHoldId()) && holdIds.size() == countServerTasks(capacity, reservation)) {
                totalMib += reservation.getWeightsMib();
            }
        }
    }

    public void remove(Reservation reservation) {
        if (reservation.hasWeightsMib()) {
            Set<Long> holdIds = getHoldIds(reservation);
            if (holdIds.remove(reservation.getHoldId())
                    && holdIds.size() + 1 == countServerTasks(capacity, reservation)) {
                totalMib -= reservation.getWeightsMib();
            }
        }
    }

    private Set<Long> getHoldIds(Reservation reservation) {
        return holdIdsByServer.computeIfAbsent(
                new Server(
                        reservation.getMachine(),
                        reservation.getSpec().getModel(),
                        reservation.getDeviceIdsList(),
                        reservation.getWeightsMib()),
                _ -> new HashSet<>());
    }

    private static int countServerTasks(Capacity capacity, Reservation reservation) {
        return capacity.getDeviceUsage(reservation.getMachine())
                .countServerTasks(
                        ModelServerLimits.newBuilder()
                                .setModel(reservation.getSpec().getModel())
                                .setWeightsMib(reservation.getWeightsMib())
                                .build(),
                        reservation.getDeviceIdsList());
    }
}
