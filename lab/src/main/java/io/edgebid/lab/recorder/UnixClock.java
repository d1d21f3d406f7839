package io.edgebid.lab.recorder;

import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/** Converts monotonic readings to Unix time with a fixed offset, so that a wall clock step cannot reorder lines. */
public record UnixClock(long offsetNanos) {
    private static final int SAMPLE_COUNT = 100;

    /** Keeps the sample with the least time between two monotonic readings, since a thread can be preempted in any. */
    public static UnixClock calibrate(LongSupplier monotonicNanos) {
        long offsetNanos = 0;
        long minSpanNanos = Long.MAX_VALUE;
        for (int sample = 0; sample < SAMPLE_COUNT; sample++) {
            long beforeNanos = monotonicNanos.getAsLong();
            Instant now = Instant.now();
            long spanNanos = monotonicNanos.getAsLong() - beforeNanos;
            if (spanNanos < minSpanNanos) {
                minSpanNanos = spanNanos;
                offsetNanos = ChronoUnit.NANOS.between(Instant.EPOCH, now) - (beforeNanos + spanNanos / 2);
            }
        }
        return new UnixClock(offsetNanos);
    }

    public long toUnixMicros(long monotonicNanos) {
        return TimeUnit.NANOSECONDS.toMicros(monotonicNanos + offsetNanos);
    }
}
