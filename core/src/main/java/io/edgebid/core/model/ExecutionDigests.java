package io.edgebid.core.model;

import io.edgebid.core.proto.ExecutionStatus;

/**
 * Lets a worker and its leader, or a host and an origin, find out that they agree on the running executions without listing them. The digest is the
 * sum of the hashes of their latest statuses, so each side updates it for one execution at a time.
 */
public final class ExecutionDigests {
    /** 2^64 divided by the golden ratio, as in Fibonacci hashing. */
    private static final long MULTIPLIER = 0x9E3779B97F4A7C15L;

    private ExecutionDigests() {}

    /** Covers what the leader must not miss: each revision, and each running time that it stores. */
    public static long computeHash(ExecutionStatus status) {
        long period =
                Checkpoints.countRunningTimeIntervals(status.getCheckpoint().getElapsedMs());
        return mixBits(mixBits(mixBits(status.getExecutionId()) + status.getRevision()) + period);
    }

    /** Covers what an origin stores of a ready execution at another site. */
    public static long computeHash(long attemptId, long fencingToken, long runningTimeMs) {
        return mixBits(
                mixBits(mixBits(attemptId) + fencingToken) + Checkpoints.countRunningTimeIntervals(runningTimeMs));
    }

    private static long mixBits(long value) {
        long product = value * MULTIPLIER;
        return product ^ (product >>> Integer.SIZE);
    }
}
