package io.edgebid.core.model;

import io.edgebid.core.proto.DeclineReason;
import io.edgebid.core.proto.DeviceRoom;
import io.edgebid.core.proto.LoadReport;
import io.edgebid.core.proto.TaskSpec;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What a load report says about the devices that a task declares. Only the site itself knows what the task's model needs. */
public final class DeviceRooms {
    private DeviceRooms() {}

    /** Returns what the site's devices lack for the task, or null. */
    public static @Nullable DeclineReason findShortage(LoadReport report, TaskSpec spec) {
        if (!DeviceNeeds.areDeclared(spec)) {
            return null;
        }
        DeviceNeeds needs = DeviceNeeds.of(spec, null, /* isServer= */ false);
        if (spec.getDeviceTypesCount() > 0) {
            if (report.getDeviceRoomsList().stream()
                    .allMatch(room -> needs.getSlotCount(room.getDeviceType()) == DeviceNeeds.UNUSABLE)) {
                return DeclineReason.DECLINE_REASON_DEVICE_TYPE;
            }
            if (streamRoomsWithSlots(report, needs).findAny().isEmpty()) {
                return DeclineReason.DECLINE_REASON_ACCELERATOR_SLOTS;
            }
        }
        return findMaxMemoryMib(report, spec) < spec.getDeviceMemoryMib()
                ? DeclineReason.DECLINE_REASON_DEVICE_MEMORY
                : null;
    }

    /** Returns the most device memory that the task could get beside its slots. */
    public static int findMaxMemoryMib(LoadReport report, TaskSpec spec) {
        return streamRoomsWithSlots(report, DeviceNeeds.of(spec, null, /* isServer= */ false))
                .mapToInt(DeviceRoom::getMemoryMib)
                .max()
                .orElse(0);
    }

    private static Stream<DeviceRoom> streamRoomsWithSlots(LoadReport report, DeviceNeeds needs) {
        return report.getDeviceRoomsList().stream()
                .filter(room -> room.getSlotCount() >= needs.getSlotCount(room.getDeviceType()));
    }
}
