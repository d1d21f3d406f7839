package io.edgebid.core.health;

/**
 * How long an execution has worked, which decides whether its machine is healthy.
 *
 * @param durationMs running time since it was first ready, or since its start if it has not been
 */
public record Uptime(Kind kind, long durationMs) {
    /** A task that has run for this long without a failure is not crash looping, nor merely loading. */
    public static final long STABLE_DURATION_MS = 60_000;
    /** A process often reports readiness before its first input makes it crash. */
    private static final long MIN_READY_DURATION_MS = 5000;
    /** The lifetimes of a task that fails everywhere vary. */
    private static final int SAFETY_FACTOR = 3;

    public enum Kind {
        READY,
        /** It may be loading, or never report readiness. */
        NEVER_READY,
        NO_LONGER_READY,
        COMPLETED
    }

    /** Returns whether the execution has clearly outlasted failures that came after at most {@code longestRunMs}. */
    public boolean provesHealth(long longestRunMs) {
        return durationMs >= Math.min(SAFETY_FACTOR * longestRunMs, STABLE_DURATION_MS)
                && switch (kind) {
                    case READY -> durationMs >= MIN_READY_DURATION_MS;
                    case NEVER_READY -> durationMs >= STABLE_DURATION_MS;
                    case NO_LONGER_READY -> false;
                    case COMPLETED -> true;
                };
    }
}
