package io.edgebid.core.model;

import io.edgebid.core.proto.TaskSpec;

/** An amount of each of the three resources. */
public record Resources(long acceleratorSlots, long memoryMib, long uplinkMbps) {
    public static final Resources ZERO = new Resources(0, 0, 0);

    public static Resources of(TaskSpec spec) {
        return new Resources(spec.getAcceleratorSlots(), spec.getMemoryMib(), spec.getUplinkMbps());
    }

    public Resources plus(Resources other) {
        return new Resources(
                acceleratorSlots + other.acceleratorSlots, memoryMib + other.memoryMib, uplinkMbps + other.uplinkMbps);
    }

    public Resources minus(Resources other) {
        return new Resources(
                acceleratorSlots - other.acceleratorSlots, memoryMib - other.memoryMib, uplinkMbps - other.uplinkMbps);
    }

    /** Returns the largest fraction of {@code total} that this amount takes in any resource. */
    public double getDominantShare(Resources total) {
        return Math.max(
                divide(acceleratorSlots, total.acceleratorSlots),
                Math.max(divide(memoryMib, total.memoryMib), divide(uplinkMbps, total.uplinkMbps)));
    }

    private static double divide(long part, long total) {
        return (double) part / Math.max(1, total);
    }
}
