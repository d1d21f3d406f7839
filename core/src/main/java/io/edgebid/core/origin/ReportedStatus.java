package io.edgebid.core.origin;

import io.edgebid.core.model.Checkpoints;
import io.edgebid.core.model.NotReadyReasons;
import io.edgebid.core.proto.Checkpoint;
import io.edgebid.core.proto.Placement;
import io.edgebid.core.proto.PlacementPhase;
import io.edgebid.core.proto.PlacementStatus;
import io.edgebid.core.proto.TaskProgress;
import io.edgebid.core.proto.TaskRecord;
import org.jspecify.annotations.Nullable;

/** Copies what a host reports about a task into the origin's record. Each method returns the same record if nothing is new. */
final class ReportedStatus {
    private ReportedStatus() {}

    /** Takes the failures and the checkpoint error, which stay with the task when it moves. */
    static TaskRecord mergeHistory(TaskRecord task, PlacementStatus status, boolean stale) {
        TaskRecord merged = task;
        long reportedToken = status.getFailures().getFencingToken();
        long storedToken = task.getFailures().getFencingToken();
        if (status.hasFailures()
                && (reportedToken > storedToken
                        || (reportedToken == storedToken
                                && !stale
                                && !status.getFailures().equals(task.getFailures())))) {
            merged = merged.toBuilder().setFailures(status.getFailures()).build();
        }
        if (status.hasCheckpointError()
                && !stale
                && !status.getCheckpointError().equals(task.getCheckpointError())) {
            merged = merged.toBuilder()
                    .setCheckpointError(status.getCheckpointError())
                    .build();
        }
        return merged;
    }

    /** The host's last state is its newest, even if a restart there has set the running time back. */
    static TaskRecord mergeLastState(TaskRecord.Builder task, PlacementStatus status) {
        return task.setCheckpoint(Checkpoints.merge(task.getCheckpoint(), status.getCheckpoint()))
                .build();
    }

    /**
     * Takes the status of a task that is confirmed under its current epoch. Returns null if nothing is new.
     *
     * @param current it is the newest status of a host that the origin reaches
     */
    static @Nullable TaskRecord mergeExecution(
            TaskRecord task, PlacementStatus status, boolean current, boolean local) {
        Placement placement = mergeStart(task.getPlacement(), status);
        if (current) {
            placement = mergeReadiness(placement, status);
        } else if (task.getFailures().getFencingToken() >= placement.getFencingToken()) {
            // A failure is a lasting fact, like a start.
            placement = placement.toBuilder()
                    .setAwaitingExecution(true)
                    .setReady(false)
                    .build();
        }
        boolean stateChanged = Checkpoints.hasNewerState(status.getCheckpoint(), task.getCheckpoint());
        if (!local) {
            placement = mergeProgress(placement, status, stateChanged ? status.getCheckpoint() : task.getCheckpoint());
        }
        if (!stateChanged && placement.equals(task.getPlacement())) {
            return null;
        }
        TaskRecord.Builder changed = task.toBuilder().setPlacement(placement);
        if (stateChanged) {
            changed.setCheckpoint(status.getCheckpoint());
        }
        if (placement.getFencingToken() > task.getPlacement().getFencingToken()) {
            ResultRecorder.checkStart(changed, status);
        }
        return changed.build();
    }

    /** Takes the facts that a later status cannot undo: the confirm, and the start of an execution. */
    static Placement mergeStart(Placement placement, PlacementStatus status) {
        boolean started = status.getFencingToken() > placement.getFencingToken();
        // An execution can replace its endpoint when it becomes ready.
        boolean endpointChanged = status.getPhase() == PlacementPhase.PLACEMENT_PHASE_READY
                && status.getFencingToken() == placement.getFencingToken()
                && !status.getEndpoint().equals(placement.getEndpoint());
        if (!started && !endpointChanged && placement.getConfirmed()) {
            return placement;
        }
        Placement.Builder changed = placement.toBuilder().setConfirmed(true).setMachine(status.getMachine());
        if (!started && !endpointChanged) {
            return changed.setAwaitingExecution(true).build();
        }
        return changed.setFencingToken(status.getFencingToken())
                .setEndpoint(status.getEndpoint())
                .clearDeviceIds()
                .addAllDeviceIds(status.getDeviceIdsList())
                .setAwaitingExecution(false)
                .setReady(!started && placement.getReady())
                .build();
    }

    /** Takes what the origin must know if it loses the host: the running time, and a completion before the exit. */
    static Placement mergeProgress(Placement placement, PlacementStatus status, Checkpoint stored) {
        boolean runningTimeDue =
                Checkpoints.isRunningTimeDue(status.getCheckpoint(), stored, placement.getRunningTimeMs());
        if (!runningTimeDue && (placement.getCompleted() || !status.getCompleted())) {
            return placement;
        }
        return placement.toBuilder()
                .setRunningTimeMs(Math.max(
                        placement.getRunningTimeMs(), status.getCheckpoint().getElapsedMs()))
                .setCompleted(placement.getCompleted() || status.getCompleted())
                .build();
    }

    /** Returns null if nothing is new. */
    static @Nullable TaskRecord mergeProgress(TaskRecord task, TaskProgress progress) {
        boolean stateChanged = Checkpoints.hasNewerState(progress.getCheckpoint(), task.getCheckpoint());
        Checkpoint checkpoint = stateChanged ? progress.getCheckpoint() : task.getCheckpoint();
        boolean runningTimeChanged = progress.getRunningTimeMs()
                > Math.max(checkpoint.getElapsedMs(), task.getPlacement().getRunningTimeMs());
        if (!stateChanged && !runningTimeChanged) {
            return null;
        }
        TaskRecord.Builder changed = task.toBuilder();
        if (runningTimeChanged) {
            changed.setPlacement(task.getPlacement().toBuilder().setRunningTimeMs(progress.getRunningTimeMs()));
        }
        return (stateChanged ? changed.setCheckpoint(checkpoint) : changed).build();
    }

    /** Takes what the task is doing now, from the newest status of a host that the origin reaches. */
    static Placement mergeReadiness(Placement placement, PlacementStatus status) {
        boolean awaitingExecution = status.getPhase() == PlacementPhase.PLACEMENT_PHASE_CONFIRMED;
        boolean ready = status.getPhase() == PlacementPhase.PLACEMENT_PHASE_READY;
        if (status.getProgressUnknown()
                || (!awaitingExecution && status.getFencingToken() < placement.getFencingToken())
                || (awaitingExecution == placement.getAwaitingExecution()
                        && ready == placement.getReady()
                        && status.getFirstStateBytes() == placement.getFirstStateBytes()
                        && status.getNotReadyReason().equals(placement.getNotReadyReason())
                        && placement.getUnreachableSinceUnixMillis() == 0)) {
            return placement;
        }
        return placement.toBuilder()
                .setAwaitingExecution(awaitingExecution)
                .setReady(ready)
                .setFirstStateBytes(status.getFirstStateBytes())
                .setNotReadyReason(status.getNotReadyReason())
                .clearUnreachableSinceUnixMillis()
                .build();
    }

    /** Withdraws the readiness of a task until its worker or host reports again. The silence was the origin's own. */
    static Placement markUnobserved(Placement placement) {
        return placement.getFencingToken() != 0 && placement.getUnreachableSinceUnixMillis() == 0
                ? placement.toBuilder()
                        .setReady(false)
                        .setNotReadyReason(NotReadyReasons.UNOBSERVED)
                        .build()
                : placement;
    }

    /** Notes that the host is silent. Once its lease is revoked, the task is certain to need another execution. */
    static Placement markUnreachable(Placement placement, long sinceUnixMillis, boolean revoked) {
        boolean marked = placement.getUnreachableSinceUnixMillis() != 0;
        if (marked && (!revoked || placement.getAwaitingExecution())) {
            return placement;
        }
        return placement.toBuilder()
                .setReady(false)
                .setAwaitingExecution(revoked || placement.getAwaitingExecution())
                .setNotReadyReason(revoked ? "its host's lease is revoked" : "its host is unreachable")
                // 0 means reachable, and a simulated clock starts there.
                .setUnreachableSinceUnixMillis(
                        marked ? placement.getUnreachableSinceUnixMillis() : Math.max(1, sinceUnixMillis))
                .build();
    }
}
