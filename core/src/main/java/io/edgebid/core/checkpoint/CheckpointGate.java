package io.edgebid.core.checkpoint;

import io.edgebid.core.checkpoint.BlobReplicator.RequestKey;
import io.edgebid.core.checkpoint.BlobReplicator.Source;
import io.edgebid.core.host.ExecutionSupervisor;
import io.edgebid.core.host.Host;
import io.edgebid.core.leader.LeaderContext;
import io.edgebid.core.ledger.TaskTable;
import io.edgebid.core.model.Checkpoints;
import io.edgebid.core.origin.Origin;
import io.edgebid.core.origin.Placements;
import io.edgebid.core.peer.PeerTable;
import io.edgebid.core.proto.Attempt;
import io.edgebid.core.proto.Checkpoint;
import io.edgebid.core.proto.Confirm;
import io.edgebid.core.proto.ExecutionPhase;
import io.edgebid.core.proto.ExecutionStatus;
import io.edgebid.core.proto.PlacementStatus;
import io.edgebid.core.proto.Prepare;
import io.edgebid.core.proto.Reservation;
import io.edgebid.core.proto.ReservationState;
import io.edgebid.core.proto.TaskRecord;
import io.edgebid.core.proto.WorkerReport;
import java.util.List;

/**
 * Passes on each message that can contain a checkpoint, but none that names a blob which this site has not stored. The
 * report of a stop and a confirm wait for their blob. The status of a running task passes at once, and its blob follows.
 */
public final class CheckpointGate {
    private final LeaderContext context;
    private final PeerTable peers;
    private final BlobReplicator replicator;
    private final StoreDelays storeDelays = new StoreDelays();
    private final ExecutionSupervisor supervisor;
    private final Host host;
    private final Origin origin;
    private final CopyDelays delays;

    public CheckpointGate(
            LeaderContext context,
            PeerTable peers,
            BlobReplicator replicator,
            ExecutionSupervisor supervisor,
            Host host,
            Origin origin) {
        this.context = context;
        this.peers = peers;
        this.replicator = replicator;
        this.supervisor = supervisor;
        this.host = host;
        this.origin = origin;
        this.delays = new CopyDelays(context);
    }

    public void handleWorkerReport(int node, WorkerReport report) {
        replicator.setDiskSlow(node, report.getDiskSlow());
        report.getSavedExecutionsList().forEach(status -> passSavedExecution(node, report.getIncarnation(), status));
        for (ExecutionStatus status : report.getExecutionsList()) {
            if (lacksBlob(status.getCheckpoint())) {
                WorkerReport.Builder passed = report.toBuilder().clearExecutions();
                report.getExecutionsList().forEach(each -> passExecutionStatus(node, each, passed));
                supervisor.handleWorkerReport(node, passed.build());
                return;
            }
        }
        supervisor.handleWorkerReport(node, report);
    }

    public void handleStatus(String site, PlacementStatus reported, boolean stale) {
        if (context.isLocal(site)) {
            origin.handleStatus(site, reported, stale);
            return;
        }
        TaskRecord task =
                context.getLedger().getTasks().findById(reported.getAttempt().getTaskId());
        boolean current = task != null
                && !TaskTable.hasEnded(task)
                && Placements.matches(task.getPlacement(), site, reported.getAttempt());
        if (task != null
                && current
                && Checkpoints.isStopped(reported)
                && Checkpoints.hasNewerLateState(task.getCheckpoint(), reported.getCheckpoint())) {
            // The host's disks were rolled back.
            handleStatus(
                    site,
                    reported.toBuilder().setCheckpoint(task.getCheckpoint()).build(),
                    stale);
            return;
        }
        // A completion waits for its blob only if an update continues from it.
        boolean ending = task != null && Placements.isEndedBy(task, site, reported);
        boolean stopped = !ending && Checkpoints.isStopped(reported);
        boolean lacking = lacksBlob(reported.getCheckpoint());
        boolean needed = lacking
                && ((current && stopped) || (!ending && origin.getResults().needsState(reported)));
        PlacementStatus status =
                task != null && current && !stale ? delays.markStatus(task, reported, needed) : reported;
        if (needed) {
            long reportNanos = context.getNowNanos();
            Attempt attempt = status.getAttempt();
            if (!current) {
                origin.getStateFetches().recordRequest(site, reported);
            }
            replicator.storeBlob(
                    new RequestKey(site, "status " + attempt.getId() + " " + attempt.getHoldId(), stopped),
                    status.getCheckpoint().getBlob(),
                    findSource(site),
                    () -> {
                        delays.recordCopy(reported, reportNanos);
                        origin.getStateFetches().recordArrival(reported);
                        origin.handleStatus(site, reported, /* stale= */ true);
                    });
        }
        if (needed && (stopped || !current)) {
            origin.recordHistory(site, status, stale);
        } else if (needed) {
            origin.handleStatus(
                    site,
                    Checkpoints.removeBlob(status).toBuilder()
                            .clearCheckpointRequestId()
                            .build(),
                    stale);
        } else {
            origin.handleStatus(site, lacking ? Checkpoints.removeBlob(status) : status, stale);
        }
    }

    /** The capacity is committed at once, since the blob may take longer than the hold lasts. */
    public void handlePrepare(String origin, Prepare prepare) {
        if (context.isLocal(origin) || !lacksBlob(prepare.getCheckpoint())) {
            host.handlePrepare(origin, prepare);
            return;
        }
        host.handlePrepare(
                origin, prepare.toBuilder().clearRevision().clearCheckpoint().build());
        if (context.getLedger().getReservations().findByAttempt(origin, prepare.getAttempt()) != null) {
            replicator.storeBlob(
                    new RequestKey(origin, "prepare " + prepare.getAttempt().getId(), /* urgent= */ false),
                    prepare.getCheckpoint().getBlob(),
                    findSource(origin),
                    () -> host.handlePrepare(origin, prepare));
        }
    }

    public void handleConfirm(String origin, Confirm confirm) {
        if (context.isLocal(origin) || !lacksBlob(confirm.getCheckpoint()) || !host.isNewConfirm(origin, confirm)) {
            host.handleConfirm(origin, confirm);
        } else {
            replicator.storeBlob(
                    new RequestKey(origin, "confirm " + confirm.getAttempt().getId(), /* urgent= */ true),
                    confirm.getCheckpoint().getBlob(),
                    findSource(origin),
                    () -> host.handleConfirm(origin, confirm));
        }
    }

    private void passSavedExecution(int node, long incarnation, ExecutionStatus status) {
        if (!lacksBlob(status.getCheckpoint())) {
            supervisor.handleSavedExecution(node, incarnation, status);
            context.endTransaction();
            return;
        }
        if (status.getCompleted()) {
            supervisor.handleSavedCompletion(status);
            context.endTransaction();
        }
        replicator.storeBlob(
                new RequestKey(context.getSiteId(), "saved " + status.getExecutionId(), /* urgent= */ true),
                status.getCheckpoint().getBlob(),
                new Source(context.getSiteId(), List.of(node)),
                () -> supervisor.handleSavedExecution(node, incarnation, status));
    }

    private void passExecutionStatus(int node, ExecutionStatus status, WorkerReport.Builder report) {
        Checkpoint checkpoint = status.getCheckpoint();
        if (!lacksBlob(checkpoint)) {
            report.addExecutions(status);
            return;
        }
        String error = status.getCheckpointError();
        Reservation reservation = context.getLedger().getReservations().findByExecutionId(status.getExecutionId());
        if (reservation != null && reservation.getState() == ReservationState.RESERVATION_STATE_CONFIRMED) {
            long reportNanos = context.getNowNanos();
            boolean running = status.getPhase() == ExecutionPhase.EXECUTION_PHASE_STARTED
                    || status.getPhase() == ExecutionPhase.EXECUTION_PHASE_READY;
            replicator.storeBlob(
                    new RequestKey(context.getSiteId(), "execution " + status.getExecutionId(), !running),
                    checkpoint.getBlob(),
                    new Source(context.getSiteId(), List.of(node)),
                    () -> {
                        storeDelays.recordStored(status.getExecutionId(), reportNanos);
                        supervisor.handleStoredStatus(status, running);
                    });
            if (!running) {
                // The worker must stay until its blob is stored, and then says so again.
                report.clearLeaseReleased();
                return;
            }
            error = storeDelays.recordWait(status, reportNanos);
        }
        report.addExecutions(status.toBuilder()
                .setCheckpointError(error)
                .clearCheckpointRequestId()
                .setCheckpoint(checkpoint.toBuilder().clearBlob()));
    }

    /** A blob that a row names is stored, and stays so for as long as any does. */
    private boolean lacksBlob(Checkpoint checkpoint) {
        return checkpoint.hasBlob() && !context.getLedger().viewBlobs().contains(checkpoint.getBlob());
    }

    private Source findSource(String site) {
        return new Source(site, peers.getPeer(site).getVoters());
    }
}
