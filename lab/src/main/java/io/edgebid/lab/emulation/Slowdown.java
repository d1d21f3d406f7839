package io.edgebid.lab.emulation;

import static io.edgebid.api.ApiLimits.checkDecimalRange;

import io.edgebid.core.model.NodeId;

/**
 * A slow disk or processor of one process.
 *
 * @param syncMs the least time of a sync
 * @param processorFraction the part of each {@link #PERIOD_NANOS} in which the process runs
 */
public record Slowdown(NodeId node, double syncMs, double processorFraction) {
    public static final long PERIOD_NANOS = 100_000_000;
    public static final double MIN_PROCESSOR_FRACTION = 0.01;

    public Slowdown {
        checkDecimalRange("sync_ms", syncMs, 0, DiskSpec.MAX_SYNC_MS);
        checkDecimalRange("processor_fraction", processorFraction, MIN_PROCESSOR_FRACTION, 1);
    }

    public static Slowdown createNone(NodeId node) {
        return new Slowdown(node, 0, 1);
    }

    /** Returns for how long the process is stopped in each period. */
    public long computeStoppedNanos() {
        return Math.round((1 - processorFraction) * PERIOD_NANOS);
    }
}
