package io.edgebid.lab.check;

import io.edgebid.core.model.Device;
import io.edgebid.core.model.Site;
import io.edgebid.lab.recorder.LedgerLine;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The device memory that one site's reservations claim. One with several devices has them for itself, so no two lists overlap. */
final class DeviceMemoryUsage {
    private record DeviceSet(int machine, List<String> ids) {}

    private record Server(DeviceSet devices, String model, int memoryMib) {}

    private final Site site;
    private final Map<DeviceSet, Long> usedMibByDevices = new HashMap<>();
    private final Map<Server, Integer> reservationCounts = new HashMap<>();

    DeviceMemoryUsage(Site site) {
        this.site = site;
    }

    /** Adds the line's reservation if {@code sign} is 1, and removes it if it is -1. Returns the MiB that this takes or frees. */
    long accountLine(LedgerLine line, int sign) {
        LedgerLine.DeviceMemory memory = line.deviceMemory();
        if (memory == null || line.machine() == null) {
            return 0;
        }
        DeviceSet devices = new DeviceSet(line.machine(), line.listDevices());
        int count =
                reservationCounts.merge(new Server(devices, memory.model(), memory.serverMib()), sign, Integer::sum);
        long amountMib = (long) memory.taskMib() + (count == Math.max(0, sign) ? memory.serverMib() : 0);
        usedMibByDevices.merge(devices, sign * amountMib, Long::sum);
        return amountMib;
    }

    /** Negative after an overcommit. */
    long getFreeMib(int machine, List<String> deviceIds) {
        return site.machines().get(machine).listDevices().stream()
                        .filter(device -> deviceIds.contains(device.id()))
                        .mapToLong(Device::getUsableMemoryMib)
                        .sum()
                - usedMibByDevices.getOrDefault(new DeviceSet(machine, deviceIds), 0L);
    }
}
