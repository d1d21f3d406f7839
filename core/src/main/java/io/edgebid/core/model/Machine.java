package io.edgebid.core.model;

import io.edgebid.core.proto.DeviceSlots;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The declared capacity of one machine.
 *
 * @param node the {@link NodeId#index} of the process that runs its tasks
 * @param absent true if the index is unused: its machine was removed, or is only in a newer directory
 * @param devices null if its slots are interchangeable. The slot indexes follow the order of the list
 * @param rack its failure domain within the site, in lower case; null if it shares one with no other machine
 */
public record Machine(
        int node,
        int acceleratorSlots,
        int memoryMib,
        @Nullable Boolean absent,
        @Nullable List<Device> devices,
        @Nullable String rack) {
    public Machine {
        rack = normalizeRack(rack);
        if (devices != null) {
            devices = List.copyOf(devices);
            Device.checkList(devices, acceleratorSlots);
        }
    }

    public Machine(int node, int acceleratorSlots, int memoryMib) {
        this(node, acceleratorSlots, memoryMib, null, null);
    }

    public Machine(
            int node, int acceleratorSlots, int memoryMib, @Nullable Boolean absent, @Nullable List<Device> devices) {
        this(node, acceleratorSlots, memoryMib, absent, devices, null);
    }

    /** Two spellings of one rack would otherwise count as independent failure domains. */
    public static @Nullable String normalizeRack(@Nullable String rack) {
        String normalized = rack == null ? null : rack.strip().toLowerCase(Locale.ROOT);
        if (normalized != null && !normalized.matches("\\P{Cntrl}{1,64}")) {
            throw new IllegalArgumentException("rack must have 1 to 64 characters, and no control character");
        }
        return normalized;
    }

    public Machine withRack(@Nullable String newRack) {
        return new Machine(node, acceleratorSlots, memoryMib, absent, devices, newRack);
    }

    /** To the leader it is a machine that never reports, so any lease that it has ends as after a crash. */
    public static Machine createAbsent(int index) {
        return new Machine(index, 0, 0, true, null);
    }

    public boolean isPresent() {
        return !Boolean.TRUE.equals(absent);
    }

    public List<Device> listDevices() {
        return devices == null ? List.of() : devices;
    }

    /** Returns those of its devices that have one of the {@code ids}, each with its slot indexes. */
    public List<DeviceSlots> describeDevices(List<String> ids) {
        List<DeviceSlots> described = new ArrayList<>();
        int firstSlot = 0;
        for (Device device : listDevices()) {
            if (ids.contains(device.id())) {
                described.add(DeviceSlots.newBuilder()
                        .setId(device.id())
                        .setFirstSlot(firstSlot)
                        .setSlotCount(device.slots())
                        .build());
            }
            firstSlot += device.slots();
        }
        return described;
    }

    /** Returns whether the device at {@code deviceIndex} has one of these slot indexes. */
    public boolean hasAnySlot(int deviceIndex, List<Integer> slots) {
        if (slots.isEmpty()) {
            return false;
        }
        int firstSlot = Device.sumSlots(listDevices().subList(0, deviceIndex));
        int slotCount = listDevices().get(deviceIndex).slots();
        return slots.stream().anyMatch(slot -> slot >= firstSlot && slot < firstSlot + slotCount);
    }

    /** Returns these slot indexes, and all others of their devices. */
    public List<Integer> widenToDevices(List<Integer> slots) {
        if (devices == null) {
            return slots;
        }
        List<Integer> widened = new ArrayList<>();
        int firstSlot = 0;
        for (int index = 0; index < devices.size(); index++) {
            int endSlot = firstSlot + devices.get(index).slots();
            if (hasAnySlot(index, slots)) {
                IntStream.range(firstSlot, endSlot).forEach(widened::add);
            }
            firstSlot = endSlot;
        }
        return widened;
    }

    public Resources toResources() {
        return new Resources(acceleratorSlots, memoryMib, 0);
    }
}
