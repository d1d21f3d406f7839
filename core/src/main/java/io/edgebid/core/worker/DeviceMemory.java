package io.edgebid.core.worker;

import io.edgebid.core.model.Device;
import io.edgebid.core.model.Machine;
import io.edgebid.core.proto.Assignment;
import io.edgebid.core.proto.ModelDeviceNeeds;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Finds the idle model servers that a device has no memory for. The leader commits only what tasks and their servers need. */
final class DeviceMemory {
    private final Machine machine;
    private final Map<String, Integer> serverMibByModel = new HashMap<>();

    DeviceMemory(TaskExecutor executor, Machine machine) {
        this.machine = machine;
        for (ModelDeviceNeeds needs : executor.listDeviceNeeds()) {
            if (executor.listModelServers().stream()
                    .anyMatch(server -> server.getModel().equals(needs.getModel()))) {
                serverMibByModel.put(needs.getModel(), needs.getMemoryMib());
            }
        }
    }

    /** Returns those of {@code servers} that have no task and do not fit beside {@code tasks}. Large ones stay first. */
    List<ModelStore.Key> listExcess(List<Assignment> tasks, List<ModelStore.Key> servers) {
        List<ModelStore.Key> excess = new ArrayList<>();
        Set<ModelStore.Key> usedKeys = new HashSet<>();
        tasks.forEach(task -> usedKeys.add(ModelStore.Key.of(task)));
        for (Device device : machine.listDevices()) {
            long spareMib = device.getUsableMemoryMib();
            for (Assignment task : tasks) {
                spareMib -= computeShareMib(
                        device, ModelStore.Key.of(task), task.getSpec().getDeviceMemoryMib());
            }
            for (ModelStore.Key key : usedKeys) {
                spareMib -= computeServerMib(device, key);
            }
            for (ModelStore.Key key : servers.stream()
                    .filter(key ->
                            !usedKeys.contains(key) && !excess.contains(key) && computeServerMib(device, key) > 0)
                    .sorted(Comparator.comparingLong(key -> -computeServerMib(device, key)))
                    .toList()) {
                if (computeServerMib(device, key) <= spareMib) {
                    spareMib -= computeServerMib(device, key);
                } else {
                    excess.add(key);
                }
            }
        }
        return excess;
    }

    private long computeServerMib(Device device, ModelStore.Key key) {
        return computeShareMib(device, key, serverMibByModel.getOrDefault(key.model(), 0));
    }

    /** A process on several devices may have its memory on any of them. */
    private static long computeShareMib(Device device, ModelStore.Key key, int memoryMib) {
        return key.listDeviceIds().contains(device.id()) ? Math.min(memoryMib, device.getUsableMemoryMib()) : 0;
    }
}
