package io.edgebid.core.model;

import static java.util.Objects.requireNonNullElse;

import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * One accelerator of a machine, or one partition of it.
 *
 * @param id what its driver calls it, such as an index or a MIG UUID
 * @param type what tasks call its kind, in lower case; null if it has none
 * @param memoryMib null if no task that needs device memory may use it
 */
public record Device(
        String id,
        int slots,
        @Nullable String type,
        @Nullable Integer memoryMib) {
    /** Eight GPUs with seven MIG instances each fit. */
    public static final int MAX_COUNT_PER_MACHINE = 64;

    /** A machine's listing names each slot of a quarantined device. */
    private static final int MAX_SLOT_COUNT = 1024;

    /** The sum over a machine's devices fits a frame's amounts. */
    private static final int MAX_MEMORY_MIB = 10_000_000;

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
        type = type == null ? null : type.strip().toLowerCase(Locale.ROOT);
        if (type != null && !type.matches(ID_PATTERN)) {
            throw new IllegalArgumentException(
                    "type must have 1 to 64 ASCII letters, digits and, after the first, _./:-");
        }
        if (memoryMib != null && (memoryMib < 1 || memoryMib > MAX_MEMORY_MIB)) {
            throw new IllegalArgumentException(
                    "memory_mib must be from 1 to %d, got %d".formatted(MAX_MEMORY_MIB, memoryMib));
        }
    }

    public Device(String id, int slots) {
        this(id, slots, null, null);
    }

    /** Returns an empty text if it has no type. */
    public String getTypeName() {
        return requireNonNullElse(type, "");
    }

    public int getUsableMemoryMib() {
        return requireNonNullElse(memoryMib, 0);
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
