package io.edgebid.core.lease;

import io.edgebid.core.leader.LeaderContext;
import io.edgebid.core.model.Quorum;
import io.edgebid.core.model.Timing;
import java.util.HashMap;
import java.util.Map;

/** How far behind the log each voter's disk is, in time. A voter whose disk has stalled still sends heartbeats. */
final class VoterProgress {
    /** A quorum that needs a voter this far behind commits too slowly to renew a worker lease. */
    private static final long STALL_TIMEOUT = Timing.WORKER_LEASE - 2 * Timing.WORKER_HEARTBEAT_INTERVAL;

    /**
     * @param index the last index of the log at {@code nanos}, which the voter has yet to store
     * @param storedNanos the voter has stored every entry up to this time
     */
    private record Sample(long index, long nanos, long storedNanos) {}

    private final LeaderContext context;
    private final Quorum quorum;
    private final Map<Integer, Sample> samplesByNode = new HashMap<>();

    VoterProgress(LeaderContext context, Quorum quorum) {
        this.context = context;
        this.quorum = quorum;
    }

    void tick() {
        samplesByNode.keySet().retainAll(quorum.getVoters());
        for (int node : quorum.getVoters()) {
            Sample sample = samplesByNode.get(node);
            if (sample == null || quorum.getStoredIndex(node) >= sample.index()) {
                long storedNanos = sample == null ? Timing.NEVER : sample.nanos();
                samplesByNode.put(node, new Sample(quorum.getLastIndex(), context.getNowNanos(), storedNanos));
            }
        }
    }

    boolean isStalled(int node) {
        Sample sample = samplesByNode.get(node);
        return sample != null && context.getObservedAge(sample.nanos()) > STALL_TIMEOUT;
    }

    boolean hasStoredEntriesUntil(int node, long nanos) {
        Sample sample = samplesByNode.get(node);
        return sample != null && sample.storedNanos() > nanos;
    }
}
