package io.edgebid.core.health;

import io.edgebid.core.leader.LeaderContext;
import io.edgebid.core.ledger.Capacity;
import io.edgebid.core.ledger.DeviceUsage;
import io.edgebid.core.ledger.ReservationTable;
import io.edgebid.core.model.Device;
import io.edgebid.core.model.DeviceNeeds;
import io.edgebid.core.model.Machine;
import io.edgebid.core.model.Resources;
import io.edgebid.core.proto.TaskSpec;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/** Lists where on a machine a task could run once others have left. Slots that are freed on another device do not help it. */
record RoomOptions(LeaderContext context, DeviceSelector selector) {
    List<RoomOption> listOptions(int machine, TaskSpec spec) {
        Capacity capacity = context.getLedger().getCapacity();
        Machine declared = context.getSite().machines().get(machine);
        Resources free = capacity.getFreeOnMachine(machine);
        DeviceNeeds needs = selector.findNeeds(machine, spec);
        int slotCount = needs.slotCount();
        List<RoomOption> options = new ArrayList<>();
        for (List<String> ids : listDeviceSets(machine, slotCount)) {
            if (!capacity.getDeviceUsage(machine).isLargeEnough(needs, ids)) {
                continue;
            }
            int weightsMib = selector.computeAddedWeightsMib(machine, spec, ids);
            if ((weightsMib == 0 || (long) weightsMib + spec.getMemoryMib() <= declared.memoryMib())
                    && selector.fitsLoad(machine, spec, ids)) {
                long freeSlotCount =
                        ids.isEmpty() ? free.acceleratorSlots() : computeFreeSlots(machine, ids, slotCount);
                options.add(new RoomOption(
                        machine,
                        freeSlotCount < slotCount ? ids : List.of(),
                        new Resources(
                                Math.min(freeSlotCount, free.acceleratorSlots()), free.memoryMib() - weightsMib, 0),
                        weightsMib,
                        new RoomOption.Server(spec.getModel(), ids),
                        selector.isServerFull(machine, spec, ids)));
            }
        }
        return options;
    }

    /** Lists each device that is large enough, and the least used whole devices that are so only together. */
    private List<List<String>> listDeviceSets(int machine, int slotCount) {
        List<Device> devices = context.getSite().machines().get(machine).listDevices();
        if (devices.isEmpty() || slotCount == 0) {
            return List.of(List.of());
        }
        DeviceUsage usage = context.getLedger().getCapacity().getDeviceUsage(machine);
        List<List<String>> sets = new ArrayList<>();
        List<String> wholeIds = new ArrayList<>();
        long missingCount = slotCount;
        for (Device device : IntStream.range(0, devices.size())
                .boxed()
                .sorted(Comparator.comparingLong(index -> devices.get(index).slots() - usage.getFreeSlotCount(index)))
                .map(devices::get)
                .toList()) {
            if (device.slots() >= slotCount) {
                sets.add(List.of(device.id()));
            } else if (missingCount > 0) {
                wholeIds.add(device.id());
                missingCount -= device.slots();
            }
        }
        if (missingCount <= 0) {
            sets.add(wholeIds);
        }
        return sets;
    }

    /** Of whole devices, the task lacks every slot that another task has there. */
    private long computeFreeSlots(int machine, List<String> ids, int slotCount) {
        if (ids.size() == 1) {
            DeviceUsage usage = context.getLedger().getCapacity().getDeviceUsage(machine);
            return usage.getFreeSlotCount(usage.findIndex(ids.getFirst()));
        }
        return slotCount
                - context.getLedger().getReservations().listHostedOnMachine(machine).stream()
                        .filter(hosted -> ReservationTable.isCommitment(hosted)
                                && !Collections.disjoint(hosted.getDeviceIdsList(), ids))
                        .mapToLong(Resources::getSlotCount)
                        .sum();
    }
}
