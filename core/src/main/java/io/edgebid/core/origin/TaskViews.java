package io.edgebid.core.origin;

import io.edgebid.core.ledger.Ledger;
import io.edgebid.core.ledger.TaskCounts;
import io.edgebid.core.ledger.TaskTable;
import io.edgebid.core.proto.Placement;
import io.edgebid.core.proto.Preparation;
import io.edgebid.core.proto.TaskRecord;
import io.edgebid.core.proto.TaskSpec;
import io.edgebid.core.proto.TaskState;
import io.edgebid.core.proto.TaskView;

/** A task's status. It depends on the record alone, so a failover does not change it and each change has an event. */
public final class TaskViews {
    private TaskViews() {}

    public static TaskView describeTask(Ledger ledger, TaskRecord task) {
        Placement placement = task.getPlacement();
        TaskState state = TaskCounts.getVisibleState(task);
        boolean running = state == TaskState.TASK_STATE_RUNNING;
        // Parameters may hold a camera's password.
        TaskSpec spec = task.getSpec().getParameters().isEmpty()
                ? task.getSpec()
                : task.getSpec().toBuilder().clearParameters().build();
        TaskView.Builder view = TaskView.newBuilder()
                .setSpec(spec)
                .setState(state)
                .setSite(placement.getSite())
                .setMachine(placement.getMachine())
                .setFencingToken(placement.getFencingToken())
                .setEndpoint(running ? placement.getEndpoint() : "")
                .setReady(running && placement.getReady())
                .setNotReadyReason(TaskTable.hasEnded(task) ? "" : placement.getNotReadyReason())
                .setUnreachableSinceUnixMillis(
                        state == TaskState.TASK_STATE_COMPLETED ? 0 : placement.getUnreachableSinceUnixMillis())
                .setFailureCount(task.getFailures().getFailureCount())
                .setLastFailure(task.getFailures().getLastFailure())
                .setCheckpointError(task.getCheckpointError());
        TaskVersions.findVersion(ledger, task).ifPresent(view::setVersion);
        if (running) {
            view.addAllDeviceIds(placement.getDeviceIdsList());
        }
        if (task.hasPendingMove()) {
            view.setDelayedMove(task.getPendingMove().getCause()).setPreparing(TaskCounts.isPreparing(task));
        }
        if (task.hasPreparation()) {
            Preparation preparation = task.getPreparation();
            view.getMoveBuilder()
                    .setSite(preparation.getWinner().getSite())
                    .setMachine(preparation.getWinner().getMachine())
                    .setCause(preparation.getWinner().getCause())
                    .setSourceRunning(preparation.getSourceRunning())
                    .setForced(preparation.getForced());
        }
        return view.build();
    }
}
