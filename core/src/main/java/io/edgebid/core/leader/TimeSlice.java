package io.edgebid.core.leader;

import io.edgebid.core.model.WorkLimits;
import java.util.function.LongSupplier;

/** Bounds a loop by elapsed time. A bound on its count would depend on the processor, and on the cost of each step. */
public final class TimeSlice {
    private final LongSupplier clock;
    private final long endNanos;

    TimeSlice(LongSupplier clock) {
        this.clock = clock;
        this.endNanos = clock.getAsLong() + WorkLimits.TIME_SLICE;
    }

    /** Callers ask after each step, so that every slice makes progress. */
    public boolean isOver() {
        return clock.getAsLong() >= endNanos;
    }
}
