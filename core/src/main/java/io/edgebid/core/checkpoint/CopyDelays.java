package io.edgebid.core.checkpoint;

import io.edgebid.core.leader.LeaderContext;
import io.edgebid.core.model.Checkpoints;
import io.edgebid.core.model.Timing;
import io.edgebid.core.proto.Attempt;
import io.edgebid.core.proto.PlacementStatus;
import io.edgebid.core.proto.TaskRecord;
import java.util.LinkedHashMap;
import java.util.SequencedMap;

/** Gives a task a checkpoint error while its large states reach its origin too slowly for a crash to lose only 10 s. */
final class CopyDelays {
    /** @param sinceNanos the origin has had every state that its host reported before this */
    private record Delay(long sinceNanos, long reportNanos) {}

    /** The delay of a task's previous placement says nothing about its next one. */
    private record PlacementKey(Attempt attempt, long epoch) {
        static PlacementKey of(PlacementStatus status) {
            return new PlacementKey(status.getAttempt(), status.getEpoch());
        }
    }

    private final LeaderContext context;
    /** In the order of their last reports. */
    private final SequencedMap<PlacementKey, Delay> delaysByPlacement = new LinkedHashMap<>();

    CopyDelays(LeaderContext context) {
        this.context = context;
    }

    /** Returns the current host's status with the error set or cleared. {@code waiting} says that its blob is not stored. */
    PlacementStatus markStatus(TaskRecord task, PlacementStatus status, boolean waiting) {
        long nowNanos = context.getNowNanos();
        while (!delaysByPlacement.isEmpty()
                && nowNanos - delaysByPlacement.firstEntry().getValue().reportNanos() > Timing.LINK_TIMEOUT) {
            delaysByPlacement.pollFirstEntry();
        }
        PlacementKey key = PlacementKey.of(status);
        boolean shown = task.getCheckpointError().equals(Checkpoints.COPY_DELAY_ERROR);
        Delay delay = delaysByPlacement.get(key);
        if (waiting) {
            // An earlier leader's error stands until a copy has arrived.
            long sinceNanos = delay != null ? delay.sinceNanos() : shown ? Timing.NEVER : nowNanos;
            delay = new Delay(sinceNanos, nowNanos);
            delaysByPlacement.putLast(key, delay);
        } else if (Checkpoints.hasState(status.getCheckpoint())) {
            delaysByPlacement.remove(key);
            delay = null;
        }
        // The host judges the delay of any other state, which its statuses omit.
        boolean mayAwaitBlob = task.getCheckpoint().hasBlob() || !Checkpoints.hasState(task.getCheckpoint());
        boolean delayed = delay == null
                ? shown && mayAwaitBlob && !Checkpoints.hasState(status.getCheckpoint())
                : nowNanos - delay.sinceNanos() > Checkpoints.MAX_COPY_DELAY;
        return status.getCheckpointError().isEmpty() && (delayed || shown)
                ? status.toBuilder()
                        .setCheckpointError(delayed ? Checkpoints.COPY_DELAY_ERROR : "")
                        .build()
                : status;
    }

    /** The origin has stored the state of a status that arrived at {@code reportNanos}. */
    void recordCopy(PlacementStatus status, long reportNanos) {
        delaysByPlacement.computeIfPresent(
                PlacementKey.of(status),
                (_, delay) -> new Delay(Math.max(delay.sinceNanos(), reportNanos), delay.reportNanos()));
    }
}
