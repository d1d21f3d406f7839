package io.edgebid.core.health;

/** The running time of an execution since it was first ready, which decides whether its machine is healthy. */
public record Uptime(boolean ready, boolean completed, long durationMs) {
    /** A task that has run for this long without a failure is not crash looping. */
    public static final long STABLE_DURATION_MS = 60_000;
    /** A process often reports readiness before its first input makes it crash. */
    private static final long MIN_READY_DURATION_MS = 5000;
    /** The lifetimes of a task that fails everywhere vary. */
    private static final int SAFETY_FACTOR = 3;

    /** Returns whether the execution has clearly outlasted failures that came after at most {@code longestRunMs}. */
    public boolean provesHealth(long longestRunMs) {
        return durationMs >= Math.min(SAFETY_FACTOR * longestRunMs, STABLE_DURATION_MS)
                && (completed || (ready && durationMs >= MIN_READY_DURATION_MS));
    }
}
