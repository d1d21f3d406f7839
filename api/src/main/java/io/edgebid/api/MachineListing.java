package io.edgebid.api;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A site's machines in order of index. */
public record MachineListing(List<Machine> machines) {
    /**
     * One machine. The free amounts are neither held nor committed, and can be negative after its capacity was lowered.
     *
     * @param node the lowest machine index of its process
     * @param available its worker holds a lease
     * @param quarantined the whole machine takes a new task only as a last resort, since executions fail on it
     * @param quarantinedSlots null if no single slot is quarantined
     * @param models null if it has none
     */
    public record Machine(
            int index,
            int node,
            boolean available,
            boolean draining,
            int acceleratorSlots,
            int memoryMib,
            long freeAcceleratorSlots,
            long freeMemoryMib,
            @JsonProperty(defaultValue = "false") boolean quarantined,
            @Nullable List<Integer> quarantinedSlots,
            @Nullable String quarantineReason,
            @Nullable List<Device> devices,
            @Nullable List<Model> models) {}

    /**
     * A model in a machine's memory, whether or not a task uses it.
     *
     * @param memoryMib what it occupies while no task uses it
     * @param loaded false while it loads
     * @param devices null if it serves the whole machine
     * @param load null unless it is measured
     */
    public record Model(
            String model,
            int memoryMib,
            boolean loaded,
            @Nullable List<String> devices,
            @Nullable Load load) {}

    /**
     * A model server's measured load.
     *
     * @param overloaded its devices take no task
     * @param taskLimit null unless an overload has limited its tasks
     */
    public record Load(
            double value, boolean overloaded, @Nullable Integer taskLimit) {}

    /** One device of a machine that lists them. A task on several devices leaves no slot of them free. */
    public record Device(
            String id,
            int slots,
            long freeSlots,
            boolean quarantined,
            @Nullable String type,
            @Nullable Integer memoryMib,
            @Nullable Long freeMemoryMib) {}
}
