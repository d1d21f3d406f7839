package io.edgebid.core.origin;

import io.edgebid.core.leader.LeaderContext;
import io.edgebid.core.model.Checkpoints;
import io.edgebid.core.model.StateReferences;
import io.edgebid.core.proto.LedgerRecord;
import io.edgebid.core.proto.Placement;
import io.edgebid.core.proto.TaskRecord;

/** The only writer of task records. Their events and forwarding uplink commit together with them. */
final class TaskWriter {
    private final LeaderContext context;
    private final EventRecorder events;
    private final ForwardingUplink forwarding;

    TaskWriter(LeaderContext context, EventRecorder events, ForwardingUplink forwarding) {
        this.context = context;
        this.events = events;
        this.forwarding = forwarding;
    }

    /** Stores a row in which only the checkpoint or the running time is new, which causes no event. */
    void saveProgress(TaskRecord task) {
        context.write(LedgerRecord.newBuilder().setPutTask(task));
    }

    TaskRecord saveTask(TaskRecord.Builder builder) {
        forwarding.update(builder);
        if (builder.hasPlacement() && builder.getCheckpoint().hasStored()) {
            Placement placement = builder.getPlacement();
            builder.setCheckpoint(StateReferences.addHolder(
                    builder.getCheckpoint(),
                    context.getDirectory().getSiteOrAbsent(placement.getSite()),
                    placement.getMachine()));
        }
        TaskRecord previous =
                context.getLedger().getTasks().findById(builder.getSpec().getId());
        if (previous != null
                && builder.getVersionCompleted()
                && previous.getCheckpointError().equals(Checkpoints.LATE_STATE_ERROR)) {
            // The last checkpoints of the rerun that is being stopped must not hide the loss of the completion's state.
            builder.setCheckpointError(Checkpoints.LATE_STATE_ERROR);
        }
        TaskRecord task = builder.build();
        if (previous != null && previous.getFirstEpoch() == task.getFirstEpoch()) {
            if (!previous.getSpec().equals(task.getSpec())) {
                // Lost entries may have placed an earlier version under any epoch up to the minimum.
                long epoch = Math.max(
                        previous.getEpoch(), context.getLedger().getTasks().getMinimumEpoch());
                task = builder.setSpecEpoch(epoch + 1).build();
            }
            events.recordUpdate(previous, task);
        }
        context.write(LedgerRecord.newBuilder().setPutTask(task));
        return task;
    }
}
