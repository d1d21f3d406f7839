package io.edgebid.core.cache;

import io.edgebid.core.proto.ModelStatus;
import io.edgebid.core.proto.ServerLoad;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One model in the memory of one machine, as the leader knows it.
 *
 * @param process whether it is a server process. A simulated copy without devices serves its whole machine
 * @param memoryMib what it occupies while no task uses it
 * @param loadedNanos when its load is expected to end
 * @param load null unless it is measured
 */
record ModelCopy(
        String model,
        List<String> deviceIds,
        boolean process,
        int memoryMib,
        boolean loaded,
        long loadedNanos,
        @Nullable ServerLoad load) {
    /** Returns whether a task of {@code taskModel} on {@code taskDeviceIds} would use it. */
    boolean serves(String taskModel, List<String> taskDeviceIds) {
        return model.equals(taskModel) && servesDevices(taskDeviceIds);
    }

    boolean servesDevices(List<String> taskDeviceIds) {
        return (!process && deviceIds.isEmpty()) || deviceIds.equals(taskDeviceIds);
    }

    /** Returns whether it rules out a new copy of {@code otherModel} on {@code otherDeviceIds}. */
    boolean excludes(String otherModel, List<String> otherDeviceIds) {
        return model.equals(otherModel)
                && (servesDevices(otherDeviceIds) || !Collections.disjoint(deviceIds, otherDeviceIds));
    }

    boolean isOverloaded() {
        return load != null && load.getOverloaded();
    }

    /** Returns the most tasks that its measured load allows. */
    int getTaskLimit() {
        return load == null || load.getTaskLimit() == 0 ? Integer.MAX_VALUE : load.getTaskLimit();
    }

    static ModelCopy of(ModelStatus status, boolean process, long nowNanos) {
        return new ModelCopy(
                status.getModel(),
                status.getDeviceIdsList(),
                process,
                status.getMemoryMib(),
                status.getRemainingNanos() == 0,
                nowNanos + status.getRemainingNanos(),
                status.hasLoad() ? status.getLoad() : null);
    }
}
