package io.edgebid.install;

import static io.edgebid.api.ApiLimits.MAX_RESOURCE_AMOUNT;
import static io.edgebid.api.ApiLimits.checkRange;

import io.edgebid.core.model.Device;
import io.edgebid.core.model.Machine;
import io.edgebid.node.config.ProcessExecutorConfig;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The keys of an inventory that depend on a machine's hardware. A null component is not set. */
public record MachineType(
        @Nullable Integer acceleratorSlots,
        @Nullable List<Device> devices,
        @Nullable Integer memoryMib,
        @Nullable ProcessExecutorConfig processExecutor) {
    static final MachineType NONE = new MachineType(null, null, null, null);

    public MachineType {
        if (acceleratorSlots != null) {
            checkRange("accelerator_slots", acceleratorSlots, 0, MAX_RESOURCE_AMOUNT);
        }
        if (memoryMib != null) {
            checkRange("memory_mib", memoryMib, 0, MAX_RESOURCE_AMOUNT);
        }
        if (devices != null) {
            devices = List.copyOf(devices);
            acceleratorSlots = acceleratorSlots == null ? Device.sumSlots(devices) : acceleratorSlots;
            Device.checkList(devices, acceleratorSlots);
        }
    }

    /** Takes each key that is not set from {@code type}. Slots and devices count as one key. */
    MachineType inheritFrom(MachineType type) {
        MachineType accelerators = acceleratorSlots == null ? type : this;
        return new MachineType(
                accelerators.acceleratorSlots,
                accelerators.devices,
                memoryMib == null ? type.memoryMib : memoryMib,
                processExecutor == null ? type.processExecutor : processExecutor);
    }

    Machine toMachine(int index) {
        if (acceleratorSlots == null || memoryMib == null) {
            throw new IllegalArgumentException((acceleratorSlots == null ? "accelerator_slots" : "memory_mib")
                    + ": required key is missing: set it here or in the machine's type");
        }
        return new Machine(index, acceleratorSlots, memoryMib, null, devices);
    }
}
