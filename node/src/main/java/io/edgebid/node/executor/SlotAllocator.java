package io.edgebid.node.executor;

import io.edgebid.core.proto.Assignment;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** Gives each execution accelerator slots that no other execution on its machine has. */
final class SlotAllocator {
    /** Every status lists its execution's slots. */
    static final int MAX_SLOTS_PER_EXECUTION = 1024;

    private final Map<Integer, BitSet> usedSlotsByMachine = new HashMap<>();

    /** Returns the lowest free indexes. It takes excluded ones last, as the leader cannot foresee concurrent starts. */
    List<Integer> allocate(Assignment assignment) throws StartException {
        int slotCount = assignment.getSpec().getAcceleratorSlots();
        if (slotCount > MAX_SLOTS_PER_EXECUTION) {
            throw new StartException(
                    "it needs %d accelerator slots, and the limit is %d".formatted(slotCount, MAX_SLOTS_PER_EXECUTION));
        }
        BitSet usedSlots = getUsedSlots(assignment.getMachine());
        List<Integer> excluded = assignment.getExcludedSlotsList();
        int machineSlotCount = assignment.getMachineSlotCount();
        List<Integer> slots = IntStream.concat(
                        IntStream.range(0, machineSlotCount).filter(slot -> !excluded.contains(slot)),
                        excluded.stream()
                                .mapToInt(Integer::intValue)
                                .filter(slot -> slot >= 0 && slot < machineSlotCount)
                                .distinct())
                .filter(slot -> !usedSlots.get(slot))
                .limit(slotCount)
                .sorted()
                .boxed()
                .toList();
        if (slots.size() < slotCount) {
            // The leader frees capacity when a lease is over, but a killed process can be stuck in a device driver.
            throw new StartException(
                    "it needs %d accelerator slots, and %d are free".formatted(slotCount, slots.size()));
        }
        slots.forEach(usedSlots::set);
        return slots;
    }

    void release(int machine, List<Integer> slots) {
        slots.forEach(getUsedSlots(machine)::clear);
    }

    private BitSet getUsedSlots(int machine) {
        return usedSlotsByMachine.computeIfAbsent(machine, _ -> new BitSet());
    }
}
