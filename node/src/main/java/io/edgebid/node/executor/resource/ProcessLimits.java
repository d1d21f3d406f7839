package io.edgebid.node.executor.resource;

import io.edgebid.core.proto.TaskSpec;

/** What a process may use: its memory, with the files in its private directories, and a share of the processor by its slots. */
public record ProcessLimits(long memoryMib, long slotCount) {
    /** Leaves room for an interpreter and the temporary files of a task that declares little memory. */
    private static final long MIN_MEMORY_MIB = 64;

    public static ProcessLimits of(TaskSpec spec) {
        return new ProcessLimits(spec.getMemoryMib(), Math.max(1, spec.getAcceleratorSlots()));
    }

    public long getEnforcedMemoryMib() {
        return Math.max(MIN_MEMORY_MIB, memoryMib);
    }

    public ProcessLimits plus(ProcessLimits other) {
        return new ProcessLimits(memoryMib + other.memoryMib, slotCount + other.slotCount);
    }
}
