package io.edgebid.core.ledger;

import io.edgebid.core.model.Device;
import io.edgebid.core.model.DeviceNeeds;
import io.edgebid.core.model.Resources;
import io.edgebid.core.proto.DeviceRoom;
import io.edgebid.core.proto.ModelServerLimits;
import io.edgebid.core.proto.Reservation;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import java.util.function.IntPredicate;

/** What the reservations on one machine use of its devices and its model servers. A device's index is that in its list. */
public final class DeviceUsage {
    /** With the weights, so that each reservation releases what it took even if the model's configuration has changed. */
    private record ServerKey(String model, List<String> deviceIds, int weightsMib) {
        static ServerKey of(Reservation reservation) {
            return new ServerKey(
                    reservation.getSpec().getModel(),
                    List.copyOf(reservation.getDeviceIdsList()),
                    reservation.getWeightsMib());
        }
    }

    private record ServerMemory(String model, List<String> deviceIds, int memoryMib) {}

    private final List<Device> devices;
    private final long[] usedSlotCounts;
    private final long[] usedMemoryMib;
    private final Map<ServerMemory, Integer> taskCountsByServerMemory = new HashMap<>();
    private final Map<ServerKey, Integer> taskCountsByServer = new HashMap<>();
    /** Of the executions that started under another list. They may be on any device, so they count against each. */
    private long unlistedSlotCount;

    private long unlistedMemoryMib;

    private long weightsMib;

    DeviceUsage(List<Device> devices) {
        this.devices = devices;
        this.usedSlotCounts = new long[devices.size()];
        this.usedMemoryMib = new long[devices.size()];
    }

    /** Returns the weights of the servers that have tasks. */
    public long getWeightsMib() {
        return weightsMib;
    }

    /** Negative after the device's declared slots were lowered. */
    public long getFreeSlotCount(int index) {
        return devices.get(index).slots() - usedSlotCounts[index] - unlistedSlotCount;
    }

    /** Negative after the device's declared memory was lowered. */
    public long getFreeMemoryMib(int index) {
        return devices.get(index).getUsableMemoryMib() - usedMemoryMib[index] - unlistedMemoryMib;
    }

    /** Raises each type's room to what one task can get on this machine. */
    public void collectRooms(Map<String, DeviceRoom> roomsByType) {
        Map<String, DeviceRoom> unusedByType = new HashMap<>();
        for (int index = 0; index < devices.size(); index++) {
            String type = devices.get(index).getTypeName();
            DeviceRoom room = DeviceRoom.newBuilder()
                    .setDeviceType(type)
                    .setSlotCount((int) Math.max(0, getFreeSlotCount(index)))
                    .setMemoryMib(getFreeSlotCount(index) > 0 ? (int) Math.max(0, getFreeMemoryMib(index)) : 0)
                    .build();
            DeviceRoom best = isUnused(index)
                    ? unusedByType.merge(type, room, (first, second) -> mergeRooms(first, second, Integer::sum))
                    : room;
            roomsByType.merge(type, best, (first, second) -> mergeRooms(first, second, Math::max));
        }
    }

    private static DeviceRoom mergeRooms(DeviceRoom first, DeviceRoom second, BinaryOperator<Integer> operator) {
        return first.toBuilder()
                .setSlotCount(operator.apply(first.getSlotCount(), second.getSlotCount()))
                .setMemoryMib(operator.apply(first.getMemoryMib(), second.getMemoryMib()))
                .build();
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
    public List<List<String>> listChoices(DeviceNeeds needs, IntPredicate isUsable) {
        if (devices.isEmpty() || needs.slotCount() == 0) {
            return needs.isSpecific() ? List.of() : List.of(List.of());
        }
        List<Integer> fitting = new ArrayList<>();
        Map<String, List<Integer>> unusedByType = new TreeMap<>();
        for (int index = 0; index < devices.size(); index++) {
            Device device = devices.get(index);
            if (!isUsable.test(index)) {
                continue;
            }
            if (getFreeSlotCount(index) >= needs.getSlotCount(device.getTypeName())) {
                if (hasMemory(needs, List.of(device.id()))) {
                    fitting.add(index);
                }
            } else if (isUnused(index)) {
                unusedByType
                        .computeIfAbsent(device.getTypeName(), _ -> new ArrayList<>())
                        .add(index);
            }
        }
        if (fitting.isEmpty()) {
            return unusedByType.entrySet().stream()
                    .flatMap(unused ->
                            chooseWholeDevices(needs.getSlotCount(unused.getKey()), unused.getValue()).stream())
                    .filter(ids -> hasMemory(needs, ids))
                    .toList();
        }
        fitting.sort(Comparator.comparingLong(this::getFreeSlotCount));
        return fitting.stream().map(index -> List.of(devices.get(index).id())).toList();
    }

    /** Returns whether these devices are declared, and have room for the task beside this usage. */
    public boolean hasRoomFor(DeviceNeeds needs, List<String> deviceIds) {
        if (devices.isEmpty() || needs.slotCount() == 0 || deviceIds.isEmpty()) {
            return deviceIds.isEmpty() && !needs.isSpecific() && (devices.isEmpty() || needs.slotCount() == 0);
        }
        long freeSlotCount = 0;
        for (String id : deviceIds) {
            int index = findIndex(id);
            if (index < 0 || (deviceIds.size() > 1 && usedSlotCounts[index] > 0)) {
                return false;
            }
            freeSlotCount += devices.get(index).slots() - usedSlotCounts[index];
        }
        return freeSlotCount >= computeSlotCount(needs, deviceIds) && hasMemory(needs, deviceIds);
    }

    /** Returns the slots that the task takes on these declared devices. */
    public int computeSlotCount(DeviceNeeds needs, List<String> deviceIds) {
        int slotCount = needs.slotCount();
        for (String id : deviceIds) {
            slotCount = Math.max(
                    slotCount, needs.getSlotCount(devices.get(findIndex(id)).getTypeName()));
        }
        return slotCount;
    }

    private boolean hasMemory(DeviceNeeds needs, List<String> deviceIds) {
        long missingMib = needs.memoryMib();
        if (needs.serverMemoryMib() > 0
                && !taskCountsByServerMemory.containsKey(
                        new ServerMemory(needs.model(), deviceIds, needs.serverMemoryMib()))) {
            missingMib += needs.serverMemoryMib();
        }
        for (String id : deviceIds) {
            missingMib -= Math.max(0, getFreeMemoryMib(findIndex(id)));
        }
        return missingMib <= 0;
    }

    public int countServerTasks(ModelServerLimits server, List<String> deviceIds) {
        return taskCountsByServer.getOrDefault(new ServerKey(server.getModel(), deviceIds, server.getWeightsMib()), 0);
    }

    /** Returns the reservation's even share of its server's weights, rounded up. */
    public long computeWeightsShareMib(Reservation reservation) {
        return reservation.hasWeightsMib()
                ? Math.ceilDiv(
                        reservation.getWeightsMib(), taskCountsByServer.getOrDefault(ServerKey.of(reservation), 1))
                : 0;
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
        DeviceUsage copy = copy();
        copy.account(reservation, -1);
        return copy;
    }

    DeviceUsage copy() {
        DeviceUsage copy = new DeviceUsage(devices);
        Arrays.setAll(copy.usedSlotCounts, index -> usedSlotCounts[index]);
        copy.taskCountsByServer.putAll(taskCountsByServer);
        copy.unlistedSlotCount = unlistedSlotCount;
        copy.unlistedMemoryMib = unlistedMemoryMib;
        Arrays.setAll(copy.usedMemoryMib, index -> usedMemoryMib[index]);
        copy.taskCountsByServerMemory.putAll(taskCountsByServerMemory);
        copy.weightsMib = weightsMib;
        return copy;
    }

    /** Adds the reservation if {@code sign} is 1, and subtracts it if it is -1. */
    void account(Reservation reservation, int sign) {
        if (!devices.isEmpty()) {
            accountDevices(reservation, sign);
        }
        if (reservation.hasWeightsMib()) {
            ServerKey key = ServerKey.of(reservation);
            int previousCount = taskCountsByServer.getOrDefault(key, 0);
            taskCountsByServer.compute(key, (_, _) -> previousCount + sign == 0 ? null : previousCount + sign);
            if (previousCount == 0 || previousCount + sign == 0) {
                weightsMib += (long) sign * key.weightsMib();
            }
        }
    }

    private void accountDevices(Reservation reservation, int sign) {
        long slotCount = Resources.getSlotCount(reservation);
        long memoryMib = reservation.getDeviceClaim().getMemoryMib() + accountServerMemory(reservation, sign);
        boolean listed = reservation.getDeviceIdsCount() > 0;
        for (String id : reservation.getDeviceIdsList()) {
            int index = findIndex(id);
            listed &= index >= 0;
            if (index >= 0) {
                usedSlotCounts[index] += sign
                        * (reservation.getDeviceIdsCount() > 1
                                ? devices.get(index).slots()
                                : slotCount);
                usedMemoryMib[index] += sign
                        * (reservation.getDeviceIdsCount() > 1
                                ? devices.get(index).getUsableMemoryMib()
                                : memoryMib);
            }
        }
        // Without an execution, it gets listed devices before it starts.
        if (!listed && reservation.getExecutionId() != 0) {
            unlistedSlotCount += sign * slotCount;
            unlistedMemoryMib += sign * memoryMib;
        }
    }

    /** Returns the memory of the reservation's server if it is that server's first or last task, and otherwise 0. */
    private long accountServerMemory(Reservation reservation, int sign) {
        int memoryMib = reservation.getDeviceClaim().getServerMemoryMib();
        if (memoryMib == 0) {
            return 0;
        }
        ServerMemory key = new ServerMemory(
                reservation.getSpec().getModel(), List.copyOf(reservation.getDeviceIdsList()), memoryMib);
        Integer count =
                taskCountsByServerMemory.merge(key, sign, (sum, change) -> sum + change == 0 ? null : sum + change);
        return count == null || count == sign ? memoryMib : 0;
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
