package io.edgebid.core.origin;

import io.edgebid.core.leader.LeaderContext;
import io.edgebid.core.lease.ShutdownMonitor;
import io.edgebid.core.lease.SiteLeaseGrantor;
import io.edgebid.core.model.Checkpoints;
import io.edgebid.core.model.Cutovers;
import io.edgebid.core.model.Timing;
import io.edgebid.core.origin.TaskWriter.Start;
import io.edgebid.core.proto.CutoverDeadline;
import io.edgebid.core.proto.MoveCause;
import io.edgebid.core.proto.OpenRequest;
import io.edgebid.core.proto.Placement;
import io.edgebid.core.proto.PlacementStatus;
import io.edgebid.core.proto.Preparation;
import io.edgebid.core.proto.TaskRecord;
import io.edgebid.core.proto.TaskRecordOrBuilder;
import org.jspecify.annotations.Nullable;

/**
 * The moves that are {@link MoveState.Preparing} or {@link MoveState.CuttingOver}.
 *
 * <p>A winner has no epoch, so it can be dropped at any moment without a reply. Its capacity cannot leak: the record
 * commits before the winner hears of it, the winner lists the reservation in each lease renewal, and the origin
 * releases whatever its records do not name.
 */
final class Preparations {
    private final LeaderContext context;
    private final SiteLeaseGrantor leases;
    private final HostInstructor hosts;
    private final ForwardingUplink forwarding;
    private final TaskWriter writer;
    private final EventRecorder events;
    private final FailedWinners failedWinners;
    private final LostWinners lostWinners;
    private final ShutdownMonitor shutdowns;

    Preparations(
            LeaderContext context,
            SiteLeaseGrantor leases,
            ShutdownMonitor shutdowns,
            HostInstructor hosts,
            ForwardingUplink forwarding,
            TaskWriter writer,
            EventRecorder events) {
        this.context = context;
        this.leases = leases;
        this.shutdowns = shutdowns;
        this.hosts = hosts;
        this.forwarding = forwarding;
        this.writer = writer;
        this.events = events;
        this.failedWinners = new FailedWinners(context);
        this.lostWinners = new LostWinners(context, hosts);
    }

    boolean isHostSilent(TaskRecord task) {
        return hosts.isSilent(task.getPlacement().getSite());
    }

    /** Commits the decision for a task that is still stopping. {@link RequestTimer} answers an {@code early} one. */
    void commitWinner(TaskRecord task, Placement winner, @Nullable OpenRequest request, boolean early) {
        hosts.instructHost(writer.saveTask(
                task.toBuilder().setPreparation(openPreparation(winner, request).setEarly(early))));
    }

    /** Commits together with the stop, so that no later leader refuses a request that has stopped its task. */
    void saveUndecidedMove(TaskRecord task, Placement winner, OpenRequest request) {
        writer.saveTask(task.toBuilder()
                .setUndecidedMove(Preparation.newBuilder().setWinner(winner).setRequest(request)));
    }

    void clearUndecidedMove(TaskRecord task) {
        if (task.hasUndecidedMove()) {
            writer.saveTask(task.toBuilder().clearUndecidedMove());
        }
    }

    /** Decides the move for which an earlier leader has begun to stop the task. It continues as after a slow stop. */
    void commitUndecidedMove(TaskRecord task) {
        Placement winner = task.getUndecidedMove().getWinner();
        OpenRequest request = task.getUndecidedMove().getRequest();
        // Lost entries may have refused the request.
        if (context.getLedger().mayLackEntries() || !task.hasPlacement() || task.hasRequest()) {
            clearUndecidedMove(task);
            return;
        }
        TaskRecord moved =
                task.toBuilder().setSpec(Placements.getSpecAt(task, winner)).build();
        events.recordPlacement(
                new MoveDecision(moved, winner.getCause(), /* requested= */ true, context.getStartNanos(), null),
                winner,
                /* preparing= */ true);
        writer.saveTask(
                task.toBuilder().setPreparation(openPreparation(winner, request).setEarly(true)));
    }

    /** Notes that the source stops the task only for a request that will not be refused. */
    void markStopIrreversible(TaskRecord task) {
        Preparation preparation = task.getPreparation();
        if (preparation.hasRequest()
                && !preparation.getRequest().getStopIrreversible()
                && preparation.getWinner().getCause() != MoveCause.MOVE_CAUSE_UPDATE) {
            TaskRecord.Builder marked = task.toBuilder();
            marked.getPreparationBuilder().getRequestBuilder().setStopIrreversible(true);
            suspendIfIrrevocable(writer.saveTask(marked));
        }
    }

    /** Returns whether the open request can only be answered as placed, unless its task ends. */
    static boolean isIrrevocable(OpenRequest request, Placement winner) {
        return request.getStopIrreversible() && winner.getCommitted();
    }

    static boolean isIrrevocable(Preparation preparation) {
        return isIrrevocable(preparation.getRequest(), preparation.getWinner());
    }

    private void suspendIfIrrevocable(TaskRecord task) {
        if (isIrrevocable(task.getPreparation())) {
            hosts.instructHost(task);
        }
    }

    /** Returns whether the winner that prepares the task could be the answer to a request. Another site would need a fresh sample. */
    boolean canAdoptWinner(TaskRecord task) {
        Placement winner = task.getPreparation().getWinner();
        return winner.getCommitted()
                && !winner.hasSpec()
                && context.isLocal(winner.getSite())
                && findAbortCause(task.toBuilder()) == null;
    }

    /** Commits the decision for a task that keeps running until the winner is prepared, or until {@code cutoverNanos}. */
    TaskRecord startPreparation(TaskRecord task, Placement winner, @Nullable OpenRequest request, long cutoverNanos) {
        return saveDeadline(
                task.toBuilder().setPreparation(openPreparation(winner, request).setSourceRunning(true)), cutoverNanos);
    }

    TaskRecord saveDeadline(TaskRecord.Builder task, long cutoverNanos) {
        return writer.saveTask(task.setCutoverDeadline(CutoverDeadline.newBuilder()
                .setId(context.generateId())
                .setTimeoutNanos(Math.max(0, cutoverNanos - context.getNowNanos()))));
    }

    /** Asks the source to stop, unless the winner could not take the task afterwards. */
    void startCutover(TaskRecord task, boolean forced) {
        AbortCause cause = Checkpoints.isTooLarge(task.getCheckpointError())
                ? AbortCause.CHECKPOINT_TOO_LARGE
                : findAbortCause(task.toBuilder());
        if (cause != null) {
            abortPreparation(task, cause);
            return;
        }
        TaskRecord.Builder stopping = task.toBuilder();
        stopping.getPreparationBuilder().setSourceRunning(false).setForced(forced);
        hosts.instructHost(writer.saveTask(stopping));
    }

    /** The same for a winner that is not prepared. An update that has failed before is dropped instead, and stays owed. */
    void startUnpreparedCutover(TaskRecord task, boolean forced) {
        if (isRetryingUpdate(task)) {
            abortPreparation(task, AbortCause.UPDATE_UNPREPARED);
        } else {
            startCutover(task, forced);
        }
    }

    /** Returns whether the winner is still preparing an update that a winner has failed to prepare. */
    static boolean isRetryingUpdate(TaskRecordOrBuilder task) {
        return task.getPreparation().getSourceRunning()
                && Placements.isForFailedUpdate(task, task.getPreparation().getWinner());
    }

    /** Drops the winner and stores the record. */
    TaskRecord abortPreparation(TaskRecord task, AbortCause cause) {
        return writer.saveTask(dropWinner(task.toBuilder(), cause));
    }

    void handleWinnerStatus(TaskRecord task, PlacementStatus status) {
        Placement winner = task.getPreparation().getWinner();
        switch (status.getPhase()) {
            case PLACEMENT_PHASE_SUSPENDED -> {
                leases.recordStatus(winner.getSite());
                String failure = status.getPreparation().getFailure();
                if (!failure.isEmpty()) {
                    failedWinners.add(task, winner);
                    // The winner did commit the capacity, so the request is placed and the origin owes the move.
                    TaskRecord.Builder failed = answerPlaced(task.toBuilder(), Start.PREPARING);
                    // The loss of the winner's machine says nothing about the version.
                    if (Placements.isOwedNewSpec(failed)
                            && !failure.equals(Cutovers.MACHINE_LOST_FAILURE)
                            && failed.getOwedMove().getSpec().equals(winner.getSpec())) {
                        failed.getOwedMoveBuilder().setPreparationFailed(true);
                    }
                    abortPreparation(failed.build(), AbortCause.ofFailure(failure));
                } else if (!winner.getCommitted()) {
                    TaskRecord.Builder committed = task.toBuilder();
                    committed.getPreparationBuilder().getWinnerBuilder().setCommitted(true);
                    suspendIfIrrevocable(writer.saveTask(
                            task.getPreparation().getEarly() ? committed : answerPlaced(committed, Start.PREPARING)));
                }
            }
            case PLACEMENT_PHASE_GONE, PLACEMENT_PHASE_RETURNED, PLACEMENT_PHASE_COMPLETED ->
                abortPreparation(task, AbortCause.CAPACITY_LOST);
            case PLACEMENT_PHASE_CONFIRMED, PLACEMENT_PHASE_STARTED, PLACEMENT_PHASE_READY, UNRECOGNIZED -> {}
        }
    }

    /** A confirm to a silent winner would keep the task down until that winner's lease is over. */
    void handleSilentSite(String site) {
        for (TaskRecord task : context.getLedger().getTasks().listPreparingAt(site)) {
            abortPreparation(task, AbortCause.WINNER_UNREACHABLE);
            context.endTransaction();
        }
    }

    /** Answers the request of the task's preparation, if that is open. */
    TaskRecord.Builder answerPlaced(TaskRecord.Builder task, Start start) {
        Preparation preparation = task.getPreparation();
        if (preparation.hasRequest()) {
            writer.answerPlaced(task, preparation.getRequest(), preparation.getWinner(), start)
                    .getPreparationBuilder()
                    .clearRequest();
        }
        return task;
    }

    /**
     * Ends the preparation of a task that no longer runs. Returns the winner, at which the caller must place the task, or
     * null if there is none that can take it.
     */
    @Nullable
    Placement takeWinner(TaskRecord.Builder task) {
        if (!task.hasPreparation()) {
            return null;
        }
        Preparation preparation = task.getPreparation();
        AbortCause cause = isRetryingUpdate(task) ? AbortCause.UPDATE_UNPREPARED : findAbortCause(task);
        if (cause != null) {
            dropWinner(task, cause);
            return null;
        }
        if (preparation.hasRequest()) {
            task.setRequest(preparation.getRequest());
        }
        task.clearPreparation();
        return preparation.getWinner();
    }

    /** Releases the winner, if the task has one, and refuses its request if that is still open. */
    TaskRecord.Builder dropWinner(TaskRecord.Builder task, AbortCause cause) {
        if (!task.hasPreparation()) {
            return task;
        }
        Preparation preparation = task.getPreparation();
        lostWinners.recordAbort(task, cause);
        if (cause.equals(AbortCause.REPLACED)) {
            hosts.sendAcknowledgedRelease(task.getSpec().getId(), preparation.getWinner());
        } else {
            hosts.sendRelease(task.getSpec().getId(), preparation.getWinner());
        }
        events.recordAbort(task.getSpec(), preparation.getWinner(), cause.detail());
        if (isIrrevocable(preparation) && !cause.equals(AbortCause.TASK_ENDED)) {
            answerPlaced(task, Start.PREPARING);
        } else if (cause.isFault() && !preparation.getSourceRunning()) {
            // The task may have stopped, so a refusal could be false.
            answerPlaced(task, Start.FAULT);
        } else if (preparation.hasRequest()) {
            writer.refuseDecided(task, preparation.getRequest(), preparation.getWinner(), cause.reason());
        }
        return TaskWriter.markFault(task).clearPreparation();
    }

    LostWinners getLostWinners() {
        return lostWinners;
    }

    FailedWinners getFailedWinners() {
        return failedWinners;
    }

    private Preparation.Builder openPreparation(Placement winner, @Nullable OpenRequest request) {
        if (!context.isLocal(winner.getSite())) {
            leases.openGeneration(winner.getSite());
        }
        Preparation.Builder preparation = Preparation.newBuilder().setWinner(winner);
        return request == null ? preparation : preparation.setRequest(request);
    }

    /** Uses the bound by which a placed task is moved away, so that jitter drops no winner. */
    boolean isBeyondLatencyLimit(TaskRecordOrBuilder task) {
        Placement winner = task.getPreparation().getWinner();
        return Timing.toMillis(hosts.getMinRttNanos(winner.getSite()))
                > Placements.getSpecAt(task, winner).getLatencyLimitMs();
    }

    /** Returns whether the winner would kill the task once this site has shut down. */
    boolean isLeaseLossImminent(TaskRecordOrBuilder task, Placement winner) {
        return !context.isLocal(winner.getSite())
                && shutdowns.isShutdownEndingRemoteLease(Placements.getSpecAt(task, winner));
    }

    /** Returns why the winner cannot take the task, or null if it can. */
    private @Nullable AbortCause findAbortCause(TaskRecord.Builder task) {
        Placement winner = task.getPreparation().getWinner();
        if (leases.isRevoked(winner.getSite())) {
            return AbortCause.WINNER_UNREACHABLE;
        }
        if (isBeyondLatencyLimit(task)) {
            return AbortCause.LATENCY_LIMIT;
        }

        if (isLeaseLossImminent(task, winner)) {
            return AbortCause.ORIGIN_SHUTDOWN;
        }
        return forwarding.fits(Placements.replacePlacement(task.clone(), winner))
                ? null
                : AbortCause.NO_FORWARDING_UPLINK;
    }
}
