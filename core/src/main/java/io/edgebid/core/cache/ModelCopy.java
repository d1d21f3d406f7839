package io.edgebid.core.cache;

import io.edgebid.core.proto.ModelStatus;
import java.util.List;

/**
 * One model in the memory of one machine, as the leader knows it.
 *
 * @param deviceIds empty if it serves the whole machine
 * @param memoryMib what it occupies while no task uses it
 * @param loadedNanos when its load is expected to end
 */
record ModelCopy(String model, List<String> deviceIds, int memoryMib, boolean loaded, long loadedNanos) {
    /** Returns whether a task of {@code taskModel} on {@code taskDeviceIds} would use it. */
    boolean serves(String taskModel, List<String> taskDeviceIds) {
        return model.equals(taskModel) && (deviceIds.isEmpty() || deviceIds.equals(taskDeviceIds));
    }

    static ModelCopy of(ModelStatus status, long nowNanos) {
        return new ModelCopy(
                status.getModel(),
                status.getDeviceIdsList(),
                status.getMemoryMib(),
                status.getRemainingNanos() == 0,
                nowNanos + status.getRemainingNanos());
    }
}
