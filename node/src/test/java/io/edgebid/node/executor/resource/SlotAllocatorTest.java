package io.edgebid.node.executor.resource;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.edgebid.core.model.Device;
import io.edgebid.core.model.Machine;
import io.edgebid.core.proto.Assignment;
import io.edgebid.core.proto.TaskSpec;
import java.util.List;
import org.junit.jupiter.api.Test;

class SlotAllocatorTest {
    private final SlotAllocator allocator = new SlotAllocator();
    private List<Device> devices = List.of(new Device("a", 2), new Device("b", 2));

    @Test
    void takesTheIndexesOfTheAssignedDevices() throws StartException {
        List<Integer> slots = allocate(1, "b");
        assertThat(slots).containsExactly(2);

        allocator.release(0, slots);

        assertThat(allocate(3, "a", "b")).containsExactly(0, 1, 2);
    }

    @Test
    void refusesADeviceThatAnEarlierProcessStillFills() throws StartException {
        allocate(2, "a");

        assertThatThrownBy(() -> allocate(1, "a")).hasMessageContaining("needs 1 accelerator slots, and 0 are free");
    }

    @Test
    void indexesStayUniqueAfterTheListIsReordered() throws StartException {
        assertThat(allocate(2, "a")).containsExactly(0, 1);

        devices = devices.reversed();

        assertThatThrownBy(() -> allocate(1, "a")).isInstanceOf(StartException.class);
        assertThat(allocate(2, "b")).containsExactly(2, 3);
    }

    private List<Integer> allocate(int slotCount, String... deviceIds) throws StartException {
        return allocator.allocate(Assignment.newBuilder()
                .setSpec(TaskSpec.newBuilder().setAcceleratorSlots(slotCount))
                .setMachineSlotCount(4)
                .addAllDevices(new Machine(0, 4, 0, null, devices).describeDevices(List.of(deviceIds)))
                .build());
    }
}
