package io.edgebid.core.checkpoint;

import io.edgebid.core.model.Timing;
import io.edgebid.core.proto.ExecutionStatus;
import java.util.LinkedHashMap;
import java.util.SequencedMap;

/** Gives a running execution a checkpoint error while its own site's voters fail to store its large states in time. */
final class StoreDelays {
    private static final String DELAY_ERROR = "its site has not stored its latest checkpoints, so a crash may lose more"
            + " than 10 s: the voters' disks are slow, or they cannot fetch from its machine";

    /** What is left of the 10 s after the interval between a task's blobs. */
    private static final long MAX_DELAY = Timing.fromMillis(6000);

    /** @param sinceNanos no state that was reported before this is missing */
    private record Delay(long sinceNanos, long reportNanos) {}

    /** In the order of their last reports. */
    private final SequencedMap<Long, Delay> delaysByExecutionId = new LinkedHashMap<>();

    /** Returns the checkpoint error for a status whose blob is not stored. A status with a stored one clears it. */
    String recordWait(ExecutionStatus status, long nowNanos) {
        while (!delaysByExecutionId.isEmpty()
                && nowNanos - delaysByExecutionId.firstEntry().getValue().reportNanos() > Timing.OUTAGE_TIMEOUT) {
            delaysByExecutionId.pollFirstEntry();
        }
        Delay previous = delaysByExecutionId.get(status.getExecutionId());
        long sinceNanos = previous == null ? nowNanos : previous.sinceNanos();
        delaysByExecutionId.putLast(status.getExecutionId(), new Delay(sinceNanos, nowNanos));
        return status.getCheckpointError().isEmpty() && nowNanos - sinceNanos > MAX_DELAY
                ? DELAY_ERROR
                : status.getCheckpointError();
    }

    /** The state of a status that arrived at {@code reportNanos} is stored. */
    void recordStored(long executionId, long reportNanos) {
        delaysByExecutionId.computeIfPresent(executionId, (_, delay) -> new Delay(reportNanos, delay.reportNanos()));
    }
}
