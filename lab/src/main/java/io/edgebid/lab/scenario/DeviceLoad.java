package io.edgebid.lab.scenario;

import io.edgebid.core.model.Device;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** The slots in use on the devices of one machine. It shares no code with the ledger, so that it can check the ledger. */
public final class DeviceLoad {
    private final List<Device> devices;
    private final Map<String, Long> freeSlotsById = new LinkedHashMap<>();
    /** Of reservations that were made under another list, and so may be on any device. */
    private long unlistedSlotCount;

    public DeviceLoad(List<Device> devices) {
        this.devices = devices;
        devices.forEach(device -> freeSlotsById.put(device.id(), (long) device.slots()));
    }

    public DeviceLoad copy() {
        DeviceLoad copy = new DeviceLoad(devices);
        copy.freeSlotsById.putAll(freeSlotsById);
        copy.unlistedSlotCount = unlistedSlotCount;
        return copy;
    }

    /** Adds a reservation, or removes it if {@code slotCount} is negative. It has several devices for itself. */
    public void addSlots(List<String> ids, long slotCount) {
        if (ids.isEmpty() || !freeSlotsById.keySet().containsAll(ids)) {
            unlistedSlotCount += slotCount;
        }
        for (Device device : listDevices(ids)) {
            freeSlotsById.merge(
                    device.id(),
                    ids.size() > 1 ? -Long.signum(slotCount) * (long) device.slots() : -slotCount,
                    Long::sum);
        }
    }

    public boolean hasRoom(long slotCount) {
        return devices.isEmpty() || slotCount <= 0 || !chooseDevices(slotCount).isEmpty();
    }

    /** Returns whether a new reservation of {@code slotCount} may take exactly these devices. */
    public boolean canTake(List<String> ids, long slotCount) {
        if (devices.isEmpty() || slotCount == 0) {
            return ids.isEmpty();
        }
        List<Device> named = listDevices(ids);
        return named.size() == ids.size()
                && named.stream().mapToLong(this::getFreeSlots).sum() >= slotCount
                && (ids.size() == 1 || named.stream().allMatch(device -> getFreeSlots(device) == device.slots()));
    }

    /** Returns the device that a site fills with the task, else whole devices, else none. */
    List<String> chooseDevices(long slotCount) {
        List<Device> unused = new ArrayList<>(devices.stream()
                .filter(device -> getFreeSlots(device) - unlistedSlotCount == device.slots())
                .toList());
        List<Device> candidates = devices;
        List<String> ids = new ArrayList<>();
        for (long missingCount = slotCount; ; candidates = unused) {
            long requiredCount = missingCount + unlistedSlotCount;
            Device last = candidates.stream()
                    .filter(device -> getFreeSlots(device) >= requiredCount)
                    .min(Comparator.comparingLong(this::getFreeSlots))
                    .orElse(null);
            if (last != null) {
                ids.add(last.id());
                return ids;
            }
            Device largest =
                    unused.stream().max(Comparator.comparingInt(Device::slots)).orElse(null);
            if (largest == null) {
                return List.of();
            }
            unused.remove(largest);
            ids.add(largest.id());
            missingCount -= largest.slots();
        }
    }

    private long getFreeSlots(Device device) {
        return freeSlotsById.getOrDefault(device.id(), 0L);
    }

    private List<Device> listDevices(List<String> ids) {
        return devices.stream().filter(device -> ids.contains(device.id())).toList();
    }
}
