package io.edgebid.node.transport;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.LongSupplier;

/**
 * A monotonic clock that also counts system suspends, as leases require and {@link System#nanoTime} does not.
 *
 * <p>A suspend moves the wall clock against the monotonic one. So does setting the time, and the uptime, which is too slow
 * to read on every call, tells them apart. See journal/audit.md.
 */
final class BootClock {
    private static final Path UPTIME_FILE = Path.of("/proc/uptime");
    private static final long UPTIME_RESOLUTION = MILLISECONDS.toNanos(10);

    private final LongSupplier monotonicNanos;
    private final LongSupplier wallMillis;
    private final LongSupplier uptimeNanos;
    private final long startUptimeNanos;
    private volatile long offsetNanos;
    private volatile long wallOffsetNanos;

    BootClock(LongSupplier monotonicNanos, LongSupplier wallMillis, LongSupplier uptimeNanos) {
        this.monotonicNanos = monotonicNanos;
        this.wallMillis = wallMillis;
        this.uptimeNanos = uptimeNanos;
        // In this order and rounded up, so that neither a pause between readings nor rounding is taken for a suspend.
        offsetNanos = -monotonicNanos.getAsLong();
        startUptimeNanos = uptimeNanos.getAsLong() + UPTIME_RESOLUTION;
    }

    /** Without Linux's uptime file, the result is the plain monotonic clock. */
    static BootClock createSystemClock() {
        return new BootClock(
                System::nanoTime,
                System::currentTimeMillis,
                Files.isReadable(UPTIME_FILE) ? BootClock::readUptimeNanos : () -> 0);
    }

    /** Returns the time since this clock was created. */
    long readNanos() {
        long nowNanos = monotonicNanos.getAsLong();
        long driftNanos = MILLISECONDS.toNanos(wallMillis.getAsLong()) - nowNanos - wallOffsetNanos;
        return Math.abs(driftNanos) > UPTIME_RESOLUTION ? readAfterJump() : nowNanos + offsetNanos;
    }

    private synchronized long readAfterJump() {
        long nowNanos = monotonicNanos.getAsLong();
        long newWallOffsetNanos = MILLISECONDS.toNanos(wallMillis.getAsLong()) - nowNanos;
        if (Math.abs(newWallOffsetNanos - wallOffsetNanos) > UPTIME_RESOLUTION) {
            long elapsedNanos = uptimeNanos.getAsLong() - startUptimeNanos;
            nowNanos = monotonicNanos.getAsLong();
            offsetNanos = Math.max(offsetNanos, elapsedNanos - nowNanos);
            // Last, so that no other thread takes the old offset for current.
            wallOffsetNanos = newWallOffsetNanos;
        }
        return nowNanos + offsetNanos;
    }

    private static long readUptimeNanos() {
        try {
            String text = Files.readString(UPTIME_FILE);
            return (long) (1e9 * Double.parseDouble(text.substring(0, text.indexOf(' '))));
        } catch (IOException e) {
            throw new UncheckedIOException("cannot read " + UPTIME_FILE + ": " + e.getMessage(), e);
        }
    }
}
