package io.edgebid.core.ledger;

import io.edgebid.core.model.Device;
import io.edgebid.core.proto.ModelServerLimits;
import io.edgebid.core.proto.Reservation;
import io.edgebid.core.proto.ReservationOrBuilder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;

/** What the reservations on one machine use of its devices and its model servers. A device's index is that in its list. */
public final class DeviceUsage {
    /** With the weights, so that each reservation releases what it took even if the model's configuration has changed. */
    private record ServerKey(String model, List<String> deviceIds, int weightsMib) {}

    private final List<Device> devices;
    private final long[] usedSlotCounts;
    private final Map<ServerKey, Integer> taskCountsByServer = new HashMap<>();
    /** Of the executions that started under another list. They may be on any device, so they count against each. */
    private long unlistedSlotCount;

    private long weightsMib;

    DeviceUsage(List<Device> devices) {
        this.devices = devices;
        this.usedSlotCounts = new long[devices.size()];
    }

    /** Returns the weights of the servers that have tasks. */
    public long getWeightsMib() {
        return weightsMib;
    }

    /** Negative after the device's declared slots were lowered. */
    public long getFreeSlotCount(int index) {
        return devices.get(index).slots() - usedSlotCounts[index] - unlistedSlotCount;
    }

    /** Returns the most slots that one task can get. */
    public long computeMaxTaskSlots() {
        long maxOnOneDevice = 0;
        long sumOfUnusedDevices = 0;
        for (int index = 0; index < devices.size(); index++) {
            maxOnOneDevice = Math.max(maxOnOneDevice, getFreeSlotCount(index));
            sumOfUnusedDevices += isUnused(index) ? devices.get(index).slots() : 0;
        }
        return Math.max(maxOnOneDevice, sumOfUnusedDevices);
    }

    /**
     * Lists the ids of the devices that a task can get among the usable ones, the tightest fit first. It gets several
     * only if no single one has room. A task that needs no device has one choice, the empty list.
     */
    public List<List<String>> listChoices(int slotCount, IntPredicate isUsable) {
        if (devices.isEmpty() || slotCount == 0) {
            return List.of(List.of());
        }
        List<Integer> fitting = new ArrayList<>();
        List<Integer> unused = new ArrayList<>();
        for (int index = 0; index < devices.size(); index++) {
            if (isUsable.test(index) && getFreeSlotCount(index) >= slotCount) {
                fitting.add(index);
            } else if (isUsable.test(index) && isUnused(index)) {
                unused.add(index);
            }
        }
        if (fitting.isEmpty()) {
            return chooseWholeDevices(slotCount, unused);
        }
        fitting.sort(Comparator.comparingLong(this::getFreeSlotCount));
        return fitting.stream().map(index -> List.of(devices.get(index).id())).toList();
    }

    /** Returns whether the devices that the reservation names are declared, and have room for it beside this usage. */
    public boolean hasRoomFor(ReservationOrBuilder reservation) {
        int slotCount = reservation.getSpec().getAcceleratorSlots();
        if (devices.isEmpty() || slotCount == 0) {
            return reservation.getDeviceIdsCount() == 0;
        }
        long freeSlotCount = 0;
        for (String id : reservation.getDeviceIdsList()) {
            int index = findIndex(id);
            if (index < 0 || (reservation.getDeviceIdsCount() > 1 && usedSlotCounts[index] > 0)) {
                return false;
            }
            freeSlotCount += devices.get(index).slots() - usedSlotCounts[index];
        }
        return freeSlotCount >= slotCount;
    }

    public int countServerTasks(ModelServerLimits server, List<String> deviceIds) {
        return taskCountsByServer.getOrDefault(new ServerKey(server.getModel(), deviceIds, server.getWeightsMib()), 0);
    }

    /** Returns -1 for an id that is not in the list. */
    public int findIndex(String id) {
        for (int index = 0; index < devices.size(); index++) {
            if (devices.get(index).id().equals(id)) {
                return index;
            }
        }
        return -1;
    }

    /** Returns a copy without {@code reservation}, which this usage includes. */
    public DeviceUsage subtractReservation(Reservation reservation) {
        DeviceUsage copy = new DeviceUsage(devices);
        Arrays.setAll(copy.usedSlotCounts, index -> usedSlotCounts[index]);
        copy.taskCountsByServer.putAll(taskCountsByServer);
        copy.unlistedSlotCount = unlistedSlotCount;
        copy.weightsMib = weightsMib;
        copy.account(reservation, -1);
        return copy;
    }

    /** Adds the reservation if {@code sign} is 1, and subtracts it if it is -1. */
    void account(Reservation reservation, int sign) {
        if (!devices.isEmpty()) {
            accountSlots(reservation, sign);
        }
        if (reservation.hasWeightsMib()) {
            ServerKey key = new ServerKey(
                    reservation.getSpec().getModel(),
                    List.copyOf(reservation.getDeviceIdsList()),
                    reservation.getWeightsMib());
            int previousCount = taskCountsByServer.getOrDefault(key, 0);
            taskCountsByServer.compute(key, (_, _) -> previousCount + sign == 0 ? null : previousCount + sign);
            if (previousCount == 0 || previousCount + sign == 0) {
                weightsMib += (long) sign * key.weightsMib();
            }
        }
    }

    private void accountSlots(Reservation reservation, int sign) {
        long slotCount = reservation.getSpec().getAcceleratorSlots();
        boolean listed = reservation.getDeviceIdsCount() > 0;
        for (String id : reservation.getDeviceIdsList()) {
            int index = findIndex(id);
            listed &= index >= 0;
            if (index >= 0) {
                usedSlotCounts[index] += sign
                        * (reservation.getDeviceIdsCount() > 1
                                ? devices.get(index).slots()
                                : slotCount);
            }
        }
        // Without an execution, it gets listed devices before it starts.
        if (!listed && reservation.getExecutionId() != 0) {
            unlistedSlotCount += sign * slotCount;
        }
    }

    private boolean isUnused(int index) {
        return getFreeSlotCount(index) == devices.get(index).slots();
    }

    /** Takes the largest devices, and last the smallest that suffices. Returns no choice if they are too few. */
    private List<List<String>> chooseWholeDevices(int slotCount, List<Integer> unused) {
        unused.sort(Comparator.comparingLong(this::getFreeSlotCount).reversed());
        List<Integer> chosen = new ArrayList<>();
        long missingCount = slotCount;
        while (missingCount > 0 && !unused.isEmpty()) {
            Integer next = unused.getFirst();
            for (Integer index : unused) {
                if (getFreeSlotCount(index) >= missingCount && getFreeSlotCount(index) < getFreeSlotCount(next)) {
                    next = index;
                }
            }
            unused.remove(/* element */ next);
            chosen.add(next);
            missingCount -= getFreeSlotCount(next);
        }
        return missingCount > 0
                ? List.of()
                : List.of(chosen.stream()
                        .sorted()
                        .map(index -> devices.get(index).id())
                        .toList());
    }
}
