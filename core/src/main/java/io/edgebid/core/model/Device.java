package io.edgebid.core.model;

import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;

/**
 * One accelerator of a machine, or one partition of it.
 *
 * @param id what its driver calls it, such as an index or a MIG UUID
 */
public record Device(String id, int slots) {
    /** Eight GPUs with seven MIG instances each fit. */
    public static final int MAX_COUNT_PER_MACHINE = 64;

    /** A machine's listing names each slot of a quarantined device. */
    private static final int MAX_SLOT_COUNT = 1024;

    /** Excludes the comma that separates ids, and everything that a shell would interpret. */
    private static final String ID_PATTERN = "\\w[\\w./:-]{0,63}";

    public Device {
        if (!id.matches(ID_PATTERN)) {
            throw new IllegalArgumentException(
                    "id must have 1 to 64 ASCII letters, digits and, after the first, _./:-");
        }
        if (slots < 1 || slots > MAX_SLOT_COUNT) {
            throw new IllegalArgumentException("slots must be from 1 to %d, got %d".formatted(MAX_SLOT_COUNT, slots));
        }
    }

    public static int sumSlots(List<Device> devices) {
        return devices.stream().mapToInt(Device::slots).sum();
    }

    /** Throws {@link IllegalArgumentException} unless a machine with {@code acceleratorSlots} can have these devices. */
    public static void checkList(List<Device> devices, int acceleratorSlots) {
        if (devices.isEmpty() || devices.size() > MAX_COUNT_PER_MACHINE) {
            throw new IllegalArgumentException(
                    "devices must have 1 to %d entries, got %d".formatted(MAX_COUNT_PER_MACHINE, devices.size()));
        }
        Set<String> ids = new HashSet<>();
        for (Device device : devices) {
            if (!ids.add(device.id.toLowerCase(Locale.ROOT))) {
                throw new IllegalArgumentException("devices: duplicate id " + device.id);
            }
        }
        if (sumSlots(devices) != acceleratorSlots) {
            throw new IllegalArgumentException("accelerator_slots must be %d, the sum of the slots of devices, got %d"
                    .formatted(sumSlots(devices), acceleratorSlots));
        }
    }
}
