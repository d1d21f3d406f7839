package io.edgebid.core.origin;

import static java.util.Objects.requireNonNull;

import io.edgebid.core.leader.LeaderContext;
import io.edgebid.core.lease.SiteLeaseGrantor;
import io.edgebid.core.lease.WorkerLeases;
import io.edgebid.core.ledger.TaskTable;
import io.edgebid.core.model.Cutovers;
import io.edgebid.core.model.Formats;
import io.edgebid.core.model.NotReadyReasons;
import io.edgebid.core.model.RequestClasses;
import io.edgebid.core.move.Allocation;
import io.edgebid.core.move.Command;
import io.edgebid.core.move.Input;
import io.edgebid.core.move.Input.Active;
import io.edgebid.core.move.Input.Completed;
import io.edgebid.core.move.Input.Gone;
import io.edgebid.core.move.Input.Observation;
import io.edgebid.core.move.Input.PreparationFailure;
import io.edgebid.core.move.Input.Returned;
import io.edgebid.core.move.Input.Service;
import io.edgebid.core.move.Input.Suspended;
import io.edgebid.core.peer.PeerTable;
import io.edgebid.core.proto.Attempt;
import io.edgebid.core.proto.Checkpoint;
import io.edgebid.core.proto.CheckpointRequest;
import io.edgebid.core.proto.Confirm;
import io.edgebid.core.proto.LeaseGrant;
import io.edgebid.core.proto.MoveNotice;
import io.edgebid.core.proto.Placement;
import io.edgebid.core.proto.PlacementPhase;
import io.edgebid.core.proto.PlacementStatus;
import io.edgebid.core.proto.PreparationStatus;
import io.edgebid.core.proto.Prepare;
import io.edgebid.core.proto.RelayedRelease;
import io.edgebid.core.proto.Release;
import io.edgebid.core.proto.SiteMessage;
import io.edgebid.core.proto.Suspend;
import io.edgebid.core.proto.TaskRecord;

/** Translates a host's statuses into inputs of the reconciler, and its commands into messages. */
record HostCodec(LeaderContext context, PeerTable peers, WorkerLeases workers, SiteLeaseGrantor leases) {
    static Input.Status decodeStatus(String site, PlacementStatus status, boolean stale) {
        long runningTimeMs = status.getCheckpoint().getElapsedMs();
        PreparationStatus preparation = status.getPreparation();
        String failure = preparation.getFailure();
        Observation observation = switch (status.getPhase()) {
            case PLACEMENT_PHASE_GONE -> new Gone();
            case PLACEMENT_PHASE_RETURNED -> new Returned();
            case PLACEMENT_PHASE_COMPLETED -> new Completed(runningTimeMs);
            case PLACEMENT_PHASE_SUSPENDED ->
                new Suspended(
                        status.getEpochObsolete(),
                        preparation.getAcceptedRevision(),
                        preparation.getPreparedRevision(),
                        preparation.getCatchUpRequired(),
                        failure.isEmpty()
                                ? null
                                : new PreparationFailure(failure.equals(Cutovers.MACHINE_LOST_FAILURE), failure));
            case PLACEMENT_PHASE_CONFIRMED, PLACEMENT_PHASE_STARTED, PLACEMENT_PHASE_READY, UNRECOGNIZED ->
                new Active(
                        decodeService(status),
                        runningTimeMs,
                        status.getCheckpointRequestId(),
                        status.getDecisionRequired());
        };
        Attempt attempt = status.getAttempt();
        return new Input.Status(
                new Allocation.Id(site, attempt.getId(), attempt.getHoldId()), status.getEpoch(), stale, observation);
    }

    private static Service decodeService(PlacementStatus status) {
        String reason = status.getNotReadyReason();
        if (status.getPhase() == PlacementPhase.PLACEMENT_PHASE_READY || status.getProgressUnknown()) {
            return Service.POSSIBLE;
        }
        // A stop that the origin has not asked for is a move within the host's site, which continues the task.
        if (status.getMayProduceResults() || reason.equals(NotReadyReasons.MOVING)) {
            return reason.isEmpty() ? Service.POSSIBLE : Service.INTERRUPTED;
        }
        // Without an execution, the task is about to restart, unless its host returns it.
        return reason.isEmpty() || status.getPhase() == PlacementPhase.PLACEMENT_PHASE_CONFIRMED
                ? Service.STARTING
                : Service.DOWN;
    }

    /** {@code task} is the row that the command commits with. */
    void sendCommand(Command command, TaskRecord task) {
        String host = command.id().site();
        Attempt attempt = Attempt.newBuilder()
                .setTaskId(task.getSpec().getId())
                .setId(command.id().attemptId())
                .setHoldId(command.id().holdId())
                .build();
        SiteMessage.Builder message = SiteMessage.newBuilder();
        switch (command) {
            case Command.Prepare(Allocation.Id _, long revision, boolean withLargeState) -> {
                Prepare.Builder prepare =
                        Prepare.newBuilder().setAttempt(attempt).setRevision(revision);
                if (revision != 0) {
                    Placement winner = task.getPreparation().getWinner();
                    Checkpoint latest = Placements.findLatestCheckpoint(context, task);
                    prepare.setParameters((winner.hasSpec() ? winner.getSpec() : task.getSpec()).getParameters())
                            .setCheckpoint(
                                    withLargeState
                                            ? latest
                                            : latest.toBuilder().clearBlob().build());
                }
                LeaseGrant grant = leases.createGrant(host);
                if (grant == null && !context.isLocal(host)) {
                    return;
                }
                message.setPrepare(grant == null ? prepare : prepare.setLease(grant));
            }
            case Command.RequestCheckpoint(Allocation.Id _, long requestId) ->
                message.setCheckpointRequest(
                        CheckpointRequest.newBuilder().setAttempt(attempt).setId(requestId));
            case Command.NotifySource(Allocation.Id _, long cutoverNanos) ->
                message.setMoveNotice(MoveNotice.newBuilder()
                        .setAttempt(attempt)
                        .setRemainingNanos(Math.max(0, cutoverNanos - context.getNowNanos())));
            case Command.WithdrawNotice _ -> {
                if (!context.isLocal(host) && !peers.getPeer(host).hasFormat(Formats.RELEASE_0_6)) {
                    return;
                }
                message.setMoveNotice(
                        MoveNotice.newBuilder().setAttempt(attempt).setWithdrawn(true));
            }
            case Command.Suspend(Allocation.Id _, long epoch, boolean unlessIrreversible, boolean unlessReady) ->
                message.setSuspend(Suspend.newBuilder()
                        .setAttempt(attempt)
                        .setEpoch(epoch)
                        .setRefusable(unlessIrreversible)
                        .setUnlessReady(unlessReady)
                        .setTurnTimeoutNanos(computeTurnTimeoutNanos(task)));
            case Command.Confirm(Allocation.Id _, long epoch) -> {
                Confirm.Builder confirm = Confirm.newBuilder()
                        .setAttempt(attempt)
                        .setEpoch(epoch)
                        .setFirstEpoch(task.getFirstEpoch())
                        .setStateStore(workers.hasStateStores() && peers.hasStateStores())
                        .setOriginLeaseId(task.getPlacement().getOriginLeaseId())
                        .setParameters(task.getSpec().getParameters())
                        .setCheckpoint(task.getCheckpoint());
                if (context.isTable() && RequestClasses.isMove(task.getRequest())) {
                    confirm.getRequestBuilder()
                            .setRequest(task.getRequest())
                            .setCause(task.getPlacement().getCause())
                            .setRttMs(task.getPlacement().getRttMs());
                }
                if (task.hasFailures()) {
                    confirm.setFailures(task.getFailures());
                }
                if (!context.isLocal(host)) {
                    if (leases.isRevoked(host) && leases.hasTaskLease(task.getPlacement())) {
                        return;
                    }
                    confirm.setLease(requireNonNull(leases.createGrant(host), "a placed task has no site lease"));
                }
                message.setConfirm(confirm);
            }
            case Command.Release(Allocation.Id _, boolean acknowledgementRequired) -> {
                message.setRelease(
                        Release.newBuilder().setAttempt(attempt).setAcknowledgementRequired(acknowledgementRequired));
                if (acknowledgementRequired && TaskTable.hasEnded(task)) {
                    relayRelease(host, attempt);
                }
            }
        }
        context.send(host, message);
    }

    /** A task whose winner has its stored state may keep working until the deadline, while the link is busy. */
    private long computeTurnTimeoutNanos(TaskRecord task) {
        return task.hasPreparation()
                        && !task.getPreparation().getForced()
                        && !task.getVersionCompleted()
                        && !leases.isRevoked(task.getPlacement().getSite())
                        && Placements.findLatestCheckpoint(context, task).hasStored()
                ? Math.max(0, context.getLedger().getTasks().getCutoverNanos(task) - context.getNowNanos())
                : 0;
    }

    /** The witnesses keep a task running while the link to its host is down, so they must also be able to stop it. */
    private void relayRelease(String host, Attempt attempt) {
        if (!context.isLocal(host) && peers.isSilent(peers.getPeer(host))) {
            RelayedRelease.Builder release = RelayedRelease.newBuilder()
                    .setOrigin(context.getSiteId())
                    .setHost(host)
                    .setAttempt(attempt);
            leases.listWitnesses(host)
                    .forEach(witness ->
                            context.send(witness, SiteMessage.newBuilder().setRelayedRelease(release)));
        }
    }
}
