package io.edgebid.core.model;

import io.edgebid.core.proto.DeviceTypeCost;
import io.edgebid.core.proto.ModelDeviceNeeds;
import io.edgebid.core.proto.TaskSpec;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What one task needs of a machine's devices, together with its model.
 *
 * @param slotCount on a device of any type, and the least on any of {@code slotCountsByType}
 * @param serverMemoryMib what the model's server needs once for all of its tasks
 * @param slotCountsByType null if every type will do
 */
public record DeviceNeeds(
        String model,
        int slotCount,
        int memoryMib,
        int serverMemoryMib,
        @Nullable Map<String, Integer> slotCountsByType) {
    /** The slot count on a device of another type. */
    public static final int UNUSABLE = Integer.MAX_VALUE;

    /** A type must suit both the task and its model, and then has the higher of their costs. */
    public static DeviceNeeds of(TaskSpec spec, @Nullable ModelDeviceNeeds model, boolean isServer) {
        Map<String, Integer> slotCountsByType = restrictTypes(null, spec.getDeviceTypesList());
        if (model == null) {
            return new DeviceNeeds(
                    spec.getModel(), spec.getAcceleratorSlots(), spec.getDeviceMemoryMib(), 0, slotCountsByType);
        }
        return new DeviceNeeds(
                spec.getModel(),
                Math.max(1, spec.getAcceleratorSlots()),
                spec.getDeviceMemoryMib() + (isServer ? 0 : model.getMemoryMib()),
                isServer ? model.getMemoryMib() : 0,
                restrictTypes(slotCountsByType, model.getDeviceTypesList()));
    }

    public static boolean areDeclared(TaskSpec spec) {
        return spec.getDeviceMemoryMib() > 0 || spec.getDeviceTypesCount() > 0;
    }

    /** Returns whether it needs more than slots, which a machine without a list of devices cannot give. */
    public boolean isSpecific() {
        return memoryMib > 0 || serverMemoryMib > 0 || slotCountsByType != null;
    }

    public int getSlotCount(String deviceType) {
        return slotCountsByType == null
                ? slotCount
                : Math.max(slotCount, slotCountsByType.getOrDefault(deviceType, UNUSABLE));
    }

    public DeviceNeeds withoutMemory() {
        return new DeviceNeeds(model, slotCount, 0, 0, slotCountsByType);
    }

    private static @Nullable Map<String, Integer> restrictTypes(
            @Nullable Map<String, Integer> allowed, List<DeviceTypeCost> costs) {
        if (costs.isEmpty()) {
            return allowed;
        }
        Map<String, Integer> restricted = new HashMap<>();
        for (DeviceTypeCost cost : costs) {
            Integer slotCount = allowed == null ? Integer.valueOf(0) : allowed.get(cost.getDeviceType());
            if (slotCount != null) {
                restricted.put(cost.getDeviceType(), Math.max(slotCount, cost.getSlotCount()));
            }
        }
        return restricted;
    }
}
