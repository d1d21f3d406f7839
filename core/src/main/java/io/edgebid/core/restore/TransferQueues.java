package io.edgebid.core.restore;

import io.edgebid.core.leader.LeaderContext;
import io.edgebid.core.model.Checkpoints;
import io.edgebid.core.model.Cutovers;
import io.edgebid.core.model.Readiness;
import io.edgebid.core.model.Site;
import io.edgebid.core.model.Timing;
import io.edgebid.core.proto.Checkpoint;
import io.edgebid.core.proto.TaskRecord;
import io.edgebid.core.state.CongestionWindow;
import java.util.HashMap;
import java.util.Map;

/** The stored states that this origin's open moves take out of each site. They share that site's uplink. */
public final class TransferQueues {
    /** Only a transfer shows how much of its declared rate an uplink has left. */
    private static final int MAX_SLOWDOWN = 64;

    private static final class Queue {
        final Map<String, Long> sizeBytesByTaskId = new HashMap<>();
        long totalBytes;
        long prunedNanos = Timing.NEVER;
    }

    private final LeaderContext context;
    private final Map<String, Queue> queuesBySite = new HashMap<>();

    public TransferQueues(LeaderContext context) {
        this.context = context;
    }

    /** Returns how long the state of {@code checkpoint} takes to leave {@code site} alone, at its declared uplink. */
    public static long estimateTransferNanos(Site site, Checkpoint checkpoint) {
        return computeSendNanos(site, checkpoint.getStored().getState().getSizeBytes());
    }

    /**
     * Adds the transfer of a stored state from {@code site} to a winner's {@code readiness}. Its bound also holds for a
     * machine that is so short of processor time that it sends only two chunks in each round trip.
     *
     * @param searchCount of the moves that are being negotiated, whose states may overtake this one
     * @param bytesPerSecond the rate of that site's moves, or 0 if only its declared uplink is known
     */
    public Readiness includeTransfer(
            Readiness readiness, String site, long sizeBytes, double rttMs, int searchCount, long bytesPerSecond) {
        if (sizeBytes == 0 || !context.getDirectory().containsSite(site)) {
            return readiness;
        }
        Site source = context.getDirectory().getSite(site);
        long queuedBytes = getPrunedQueue(site).totalBytes + sizeBytes;
        long transferNanos = bytesPerSecond == 0
                ? computeSendNanos(source, queuedBytes)
                : computeSendNanos(queuedBytes, bytesPerSecond);
        long congestedNanos = MAX_SLOWDOWN * computeSendNanos(source, queuedBytes + searchCount * sizeBytes);
        long starvedNanos = sizeBytes
                / (2 * Checkpoints.MAX_INLINE_BYTES)
                * (Timing.fromMillis(rttMs) + CongestionWindow.TARGET_DELAY);
        return readiness.withTransfer(transferNanos, Math.max(congestedNanos, starvedNanos));
    }

    /**
     * Returns whether a further state can leave this site in a shed's time with no better measurement than {@code
     * bytesPerSecond}, which may be 0. The first one does, since only its transfer can measure the uplink.
     */
    public boolean hasAmpleRate(long sizeBytes, long bytesPerSecond) {
        long earlierBytes = getPrunedQueue(context.getSiteId()).totalBytes;
        long queuedBytes = earlierBytes + sizeBytes;
        return earlierBytes == 0
                || !Cutovers.isSlow(MAX_SLOWDOWN * computeSendNanos(context.getSite(), queuedBytes))
                // The first samples are noisy.
                || (bytesPerSecond > 0 && !Cutovers.isSlow(2 * computeSendNanos(queuedBytes, bytesPerSecond)));
    }

    /** Queues the state of a task until it has no handover from {@code site}. */
    public void addTransfer(String site, String taskId, long sizeBytes) {
        if (sizeBytes > 0) {
            Queue queue = getPrunedQueue(site);
            Long replacedBytes = queue.sizeBytesByTaskId.put(taskId, sizeBytes);
            queue.totalBytes += sizeBytes - (replacedBytes == null ? 0 : replacedBytes);
        }
    }

    private Queue getPrunedQueue(String site) {
        Queue queue = queuesBySite.computeIfAbsent(site, _ -> new Queue());
        if (context.getAge(queue.prunedNanos) >= Timing.TICK_INTERVAL) {
            queue.prunedNanos = context.getNowNanos();
            queue.sizeBytesByTaskId.keySet().removeIf(taskId -> {
                TaskRecord task = context.getLedger().getTasks().findLive(taskId);
                return task == null
                        || !task.hasPreparation()
                        || !task.getPlacement().getSite().equals(site);
            });
            queue.totalBytes = queue.sizeBytesByTaskId.values().stream()
                    .mapToLong(Long::longValue)
                    .sum();
        }
        return queue;
    }

    /** A megabit a second is a bit a microsecond. */
    private static long computeSendNanos(Site site, long sizeBytes) {
        long sendMicros = Byte.SIZE * sizeBytes / Math.max(1, site.uplinkMbps());
        return Timing.fromMicros(Math.min(sendMicros, Timing.toMicros(Cutovers.MAX_PREPARATION)));
    }

    private static long computeSendNanos(long sizeBytes, long bytesPerSecond) {
        return Math.min(Timing.fromSeconds((double) sizeBytes / bytesPerSecond), Cutovers.MAX_PREPARATION);
    }
}
