package io.edgebid.node.platform;

import java.lang.management.CompilationMXBean;
import java.lang.management.ManagementFactory;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;

/**
 * Repeats a workload until the JVM has compiled it. The JVM raises its thresholds while its compiler has a backlog, so
 * a warm-up that does not wait for the compiler leaves a third of its methods to the first burst (journal/node-cpu.md).
 */
public final class JitWarmUp {
    /** Sets {@link #ROUND_COUNT}. */
    public static final String ROUND_COUNT_PROPERTY = "edgebid.warmUpRounds";

    /** How many bursts follow the rounds. Only C2 gains from them. */
    public static final String BURST_COUNT_PROPERTY = "edgebid.warmUpBursts";

    /** With a node's JVM options, a method is compiled at its 24th call, or at a later multiple of 8. */
    public static final int ROUND_COUNT = Integer.getInteger(ROUND_COUNT_PROPERTY, 48);

    private static final int ROUNDS_PER_WAIT = 4;
    /** Other threads may keep the compiler busy. */
    private static final int MAX_POLL_COUNT = 20;

    /** When a host's nodes all start at once, rounds take a minute, and the host would idle for half of that afterwards. */
    private static final long MAX_POLL_INTERVAL_NANOS = 1_000_000_000;

    private JitWarmUp() {}

    /** Calls {@code round} with each index below {@link #ROUND_COUNT}. Each call should take every path once. */
    public static void repeatRounds(IntConsumer round) {
        CompilationMXBean compiler = ManagementFactory.getCompilationMXBean();
        for (int first = 0; first < ROUND_COUNT; first += ROUNDS_PER_WAIT) {
            long startNanos = System.nanoTime();
            IntStream.range(first, Math.min(first + ROUNDS_PER_WAIT, ROUND_COUNT))
                    .forEach(round);
            if (compiler != null) {
                // Slow rounds show a busy host, on which the compiler may be waiting for a core.
                waitUntilIdle(compiler, Math.min((System.nanoTime() - startNanos) / 2, MAX_POLL_INTERVAL_NANOS));
            }
        }
    }

    private static void waitUntilIdle(CompilationMXBean compiler, long pollIntervalNanos) {
        for (int count = 0; count < MAX_POLL_COUNT; count++) {
            long previousMillis = compiler.getTotalCompilationTime();
            LockSupport.parkNanos(pollIntervalNanos);
            if (compiler.getTotalCompilationTime() == previousMillis) {
                return;
            }
        }
    }
}
