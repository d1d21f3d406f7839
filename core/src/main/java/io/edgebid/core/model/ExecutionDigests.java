package io.edgebid.core.model;

import io.edgebid.core.proto.Checkpoint;
import io.edgebid.core.proto.ExecutionStatus;

/**
 * Lets a worker and its leader, or a host and an origin, find out that they agree on the running executions without listing them. The digest is the
 * sum of the hashes of their latest statuses, so each side updates it for one execution at a time.
 */
public final class ExecutionDigests {
    /** 2^64 divided by the golden ratio, as in Fibonacci hashing. */
    private static final long MULTIPLIER = 0x9E3779B97F4A7C15L;

    private ExecutionDigests() {}

    /**
     * Covers what the leader must not miss: each revision, and each running time and state that it stores.
     *
     * @param stateHash from {@link #computeStateHash}
     */
    public static long computeHash(ExecutionStatus status, long stateHash) {
        long period =
                Checkpoints.countRunningTimeIntervals(status.getCheckpoint().getElapsedMs());
        return mixBits(mixBits(mixBits(status.getExecutionId()) + status.getRevision()) + period + stateHash);
    }

    /** Identifies an execution's latest state, which is that of {@code previousHash} if {@code status} has none. */
    public static long computeStateHash(ExecutionStatus status, long previousHash) {
        Checkpoint checkpoint = status.getCheckpoint();
        return checkpoint.getVersionsCount() == 0
                ? previousHash
                : mixBits(mixBits(Checkpoints.getVersion(checkpoint).getElapsedMs())
                        + checkpoint.getStored().getState().getSequenceNumber());
    }

    /** Covers what an origin stores of a ready execution at another site, apart from its state and running time. */
    public static long computeHash(long attemptId, long fencingToken, String endpoint, long firstStateBytes) {
        return mixBits(mixBits(mixBits(mixBits(attemptId) + fencingToken) + endpoint.hashCode()) + firstStateBytes);
    }

    private static long mixBits(long value) {
        long product = value * MULTIPLIER;
        return product ^ (product >>> Integer.SIZE);
    }
}
