package io.edgebid.gateway.adapter;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.LongSupplier;

/**
 * Measures how fast a server prefills text. Concurrent prefills delay each other, so a sample is a whole period in which
 * at least one was open. Confined to the adapter's loop.
 */
final class PrefillMeter {
    /** The time to the first token of a shorter text is mostly overhead. */
    private static final int MIN_MEASURED_BYTES = 1024;

    /** Their median ignores a few hits in the server's cache, and a few waits in its queue. */
    private static final int MAX_SAMPLE_COUNT = 9;

    private final LongSupplier nanoClock;
    private final Deque<Double> nanosPerByteSamples = new ArrayDeque<>();
    private int openCount;
    private long periodStartNanos;
    private long periodBytes;
    private boolean periodInterrupted;

    PrefillMeter(LongSupplier nanoClock) {
        this.nanoClock = nanoClock;
    }

    /** Notes a request with {@code newBytes} of text that the server has not seen. */
    Prefill startPrefill(long newBytes) {
        boolean measured = newBytes >= MIN_MEASURED_BYTES;
        if (measured && openCount++ == 0) {
            periodStartNanos = nanoClock.getAsLong();
            periodBytes = 0;
            periodInterrupted = false;
        }
        periodBytes += measured ? newBytes : 0;
        return new Prefill(measured);
    }

    /** Returns how long an idle server takes to prefill {@code sizeBytes}, or 0 before the first sample. */
    long estimatePrefillMs(long sizeBytes) {
        double nanosPerByte = nanosPerByteSamples.stream()
                .sorted()
                .skip(Math.max(0, nanosPerByteSamples.size() - 1) / 2)
                .findFirst()
                .orElse(0.0);
        return Math.round(sizeBytes * nanosPerByte / 1e6);
    }

    /** One request until its first token. */
    final class Prefill {
        private boolean open;

        private Prefill(boolean open) {
            this.open = open;
        }

        /** Only the first call counts. Unless {@code completed}, the server did an unknown part of the work. */
        void endPrefill(boolean completed) {
            if (!open) {
                return;
            }
            open = false;
            periodInterrupted |= !completed;
            if (--openCount == 0 && !periodInterrupted) {
                nanosPerByteSamples.addLast((double) (nanoClock.getAsLong() - periodStartNanos) / periodBytes);
                if (nanosPerByteSamples.size() > MAX_SAMPLE_COUNT) {
                    nanosPerByteSamples.removeFirst();
                }
            }
        }
    }
}
