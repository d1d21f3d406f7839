package io.edgebid.node.executor.resource;

import io.edgebid.core.proto.Assignment;
import io.edgebid.core.proto.DeviceSlots;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** Gives each execution accelerator slots that no other execution on its machine has. */
public final class SlotAllocator {
    /** Every status lists its execution's slots. */
    public static final int MAX_SLOTS_PER_EXECUTION = 1024;

    private final Map<Integer, BitSet> usedSlotsByMachine = new HashMap<>();
    /** A slot stays with its device even if a changed list gives that device other indexes. */
    private final Map<Integer, Map<Integer, String>> deviceIdsByMachineAndSlot = new HashMap<>();

    /** Returns the lowest free indexes, of its devices if it has any. It takes excluded ones last, as the leader cannot foresee concurrent starts. */
    public List<Integer> allocate(Assignment assignment) throws StartException {
        int slotCount = assignment.getSpec().getAcceleratorSlots();
        if (slotCount > MAX_SLOTS_PER_EXECUTION) {
            throw new StartException(
                    "it needs %d accelerator slots, and the limit is %d".formatted(slotCount, MAX_SLOTS_PER_EXECUTION));
        }
        BitSet usedSlots = getUsedSlots(assignment.getMachine());
        Map<Integer, String> deviceIdsBySlot = chooseDeviceSlots(assignment, usedSlots);
        List<Integer> slots = assignment.getDevicesCount() == 0
                ? chooseSlots(assignment, usedSlots)
                : List.copyOf(deviceIdsBySlot.keySet());
        if (slots.size() < slotCount) {
            // The leader frees capacity when a lease is over, but a killed process can be stuck in a device driver.
            throw new StartException(
                    "it needs %d accelerator slots, and %d are free".formatted(slotCount, slots.size()));
        }
        slots.forEach(usedSlots::set);
        getDeviceIds(assignment.getMachine()).putAll(deviceIdsBySlot);
        return slots;
    }

    public void release(int machine, List<Integer> slots) {
        slots.forEach(getUsedSlots(machine)::clear);
        slots.forEach(getDeviceIds(machine)::remove);
    }

    private static List<Integer> chooseSlots(Assignment assignment, BitSet usedSlots) {
        List<Integer> excluded = assignment.getExcludedSlotsList();
        int machineSlotCount = assignment.getMachineSlotCount();
        return IntStream.concat(
                        IntStream.range(0, machineSlotCount).filter(slot -> !excluded.contains(slot)),
                        excluded.stream()
                                .mapToInt(Integer::intValue)
                                .filter(slot -> slot >= 0 && slot < machineSlotCount)
                                .distinct())
                .filter(slot -> !usedSlots.get(slot))
                .limit(assignment.getSpec().getAcceleratorSlots())
                .sorted()
                .boxed()
                .toList();
    }

    /** An index is outside its device's range only while executions from before a change of the list fill that range. */
    private Map<Integer, String> chooseDeviceSlots(Assignment assignment, BitSet usedSlots) {
        Map<Integer, String> chosen = new TreeMap<>();
        for (DeviceSlots device : assignment.getDevicesList()) {
            int freeCount = device.getSlotCount()
                    - Collections.frequency(
                            getDeviceIds(assignment.getMachine()).values(), device.getId());
            IntStream.concat(
                            IntStream.range(device.getFirstSlot(), assignment.getMachineSlotCount()),
                            IntStream.range(0, device.getFirstSlot()))
                    .filter(slot -> !usedSlots.get(slot) && !chosen.containsKey(slot))
                    .limit(Math.clamp(freeCount, 0, assignment.getSpec().getAcceleratorSlots() - chosen.size()))
                    .forEachOrdered(slot -> chosen.put(slot, device.getId()));
        }
        return chosen;
    }

    private Map<Integer, String> getDeviceIds(int machine) {
        return deviceIdsByMachineAndSlot.computeIfAbsent(machine, _ -> new HashMap<>());
    }

    private BitSet getUsedSlots(int machine) {
        return usedSlotsByMachine.computeIfAbsent(machine, _ -> new BitSet());
    }
}
