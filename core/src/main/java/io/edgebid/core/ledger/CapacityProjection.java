package io.edgebid.core.ledger;

import io.edgebid.core.model.Resources;
import io.edgebid.core.proto.Reservation;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * A site's capacity as it would be without some reservations, and with planned ones. It uses the ledger's own accounting,
 * so no planner has rules of its own for devices, servers or weights. The ledger must not change while it is in use.
 */
public final class CapacityProjection {
    private final Capacity capacity;
    private final Map<Integer, DeviceUsage> devicesByMachine = new HashMap<>();
    private final Map<Integer, Resources> freedByMachine = new HashMap<>();
    private final Set<Long> removedHoldIds = new HashSet<>();
    private Resources freed = Resources.ZERO;
    private long freedWeightsMib;

    public CapacityProjection(Capacity capacity) {
        this.capacity = capacity;
    }

    /** Returns what the site gains, with the weights of each server that has no task left. */
    public Resources getFreed() {
        return freed;
    }

    public long getFreedWeightsMib() {
        return freedWeightsMib;
    }

    public Resources getFreeOnMachine(int machine) {
        return capacity.getFreeOnMachine(machine).plus(freedByMachine.getOrDefault(machine, Resources.ZERO));
    }

    public DeviceUsage getDeviceUsage(int machine) {
        return devicesByMachine.getOrDefault(machine, capacity.getDeviceUsage(machine));
    }

    /** Ignores a reservation that is removed already, or takes no capacity. */
    public void remove(Reservation stored) {
        if ((ReservationTable.isHold(stored) || ReservationTable.isCommitment(stored))
                && removedHoldIds.add(stored.getHoldId())) {
            account(stored, -1);
        }
    }

    public CapacityProjection removeAll(Collection<Reservation> stored) {
        stored.forEach(this::remove);
        return this;
    }

    /** Undoes {@link #remove}. */
    public void restore(Reservation stored) {
        if (removedHoldIds.remove(stored.getHoldId())) {
            account(stored, 1);
        }
    }

    public void addPlanned(Reservation planned) {
        account(planned, 1);
    }

    /** Returns what {@code planned} would take, with the weights of a server that it would start. */
    public Resources computeDemand(Reservation planned) {
        Resources before = freed;
        account(planned, 1);
        Resources demand = before.minus(freed);
        account(planned, -1);
        return demand;
    }

    /**
     * Removes the first of {@code candidates} until {@code fits} holds, and restores those that later ones have made
     * unnecessary. Returns the removed ones. Returns null, and changes nothing, if not even all suffice.
     */
    public @Nullable List<Reservation> removeUntil(List<Reservation> candidates, BooleanSupplier fits) {
        List<Reservation> removed = new ArrayList<>();
        while (!fits.getAsBoolean()) {
            if (removed.size() == candidates.size()) {
                removed.forEach(this::restore);
                return null;
            }
            removed.add(candidates.get(removed.size()));
            remove(removed.getLast());
        }
        for (int index = removed.size() - 2; index >= 0; index--) {
            restore(removed.get(index));
            if (fits.getAsBoolean()) {
                removed.remove(index);
            } else {
                remove(removed.get(index));
            }
        }
        return removed;
    }

    private void account(Reservation reservation, int sign) {
        int machine = reservation.getMachine();
        DeviceUsage devices = devicesByMachine.computeIfAbsent(
                machine, _ -> capacity.getDeviceUsage(machine).copy());
        long previousWeightsMib = devices.getWeightsMib();
        devices.account(reservation, sign);
        long weightsMib = previousWeightsMib - devices.getWeightsMib();
        Resources weights = new Resources(0, weightsMib, 0);
        Resources change =
                sign < 0 ? weights.plus(Resources.of(reservation)) : weights.minus(Resources.of(reservation));
        freedWeightsMib += weightsMib;
        freed = freed.plus(change);
        freedByMachine.merge(machine, change.withoutUplink(), Resources::plus);
    }
}
