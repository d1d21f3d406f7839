package io.edgebid.core.origin;

import io.edgebid.core.leader.LeaderContext;
import io.edgebid.core.ledger.TaskTable;
import io.edgebid.core.model.CatchUp;
import io.edgebid.core.model.Checkpoints;
import io.edgebid.core.model.Cutovers;
import io.edgebid.core.model.NotReadyReasons;
import io.edgebid.core.model.Timing;
import io.edgebid.core.origin.MoveState.Preparing;
import io.edgebid.core.origin.TaskWriter.Start;
import io.edgebid.core.proto.Attempt;
import io.edgebid.core.proto.Checkpoint;
import io.edgebid.core.proto.CheckpointRequest;
import io.edgebid.core.proto.MoveNotice;
import io.edgebid.core.proto.OpenRequest;
import io.edgebid.core.proto.Placement;
import io.edgebid.core.proto.PlacementPhase;
import io.edgebid.core.proto.PlacementStatus;
import io.edgebid.core.proto.PreparationStatus;
import io.edgebid.core.proto.Prepare;
import io.edgebid.core.proto.SiteMessage;
import io.edgebid.core.proto.TaskRecord;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Takes each move from {@link Preparing} to its cutover: it passes checkpoints from the source to the winner until the
 * winner has {@linkplain CatchUp caught up}. Only the deadline is durable, and a new leader starts the rounds again.
 */
public final class PreparationDriver {
    /** The source forgets a move after {@link Timing#READINESS_TIMEOUT}, so it tolerates two lost notices. */
    private static final long NOTICE_INTERVAL = Timing.READINESS_TIMEOUT / 4;

    /** A replica that restarts counts a stored timeout from then, so it overestimates the time left by at most this. */
    private static final long DEADLINE_SAVE_INTERVAL = Timing.fromMillis(2000);

    /** Covers the age of the running time in a status, a tick, and the suspend's way to the worker. */
    private static final long COMPLETION_MARGIN = Timing.fromMillis(1000);

    /** A source that starts on another machine of its site may be ready at once, which only the next renewal reports. */
    private static final long SOURCE_START_TIMEOUT = Timing.SITE_LEASE_RENEWAL_INTERVAL + Timing.LEADER_CHANGE_TIMEOUT;

    private record UnreadyReport(long epoch, boolean mayServe) {}

    /** The progress of one winner. */
    private static final class Transfer {
        final long attemptId;
        final CatchUp catchUp = new CatchUp();
        long revision;
        /** The first revision of this round. Any later one only repeats it with a newer blob, which may never catch up. */
        long roundRevision;
        /** The checkpoint of {@link #revision}. */
        Checkpoint checkpoint = Checkpoint.getDefaultInstance();
        /** 0 unless the source owes a checkpoint. */
        long requestId;

        long prepareDueNanos;
        /** The winner has been asked for a reply just before the cutover deadline. */
        boolean winnerQueried;

        long requestDueNanos;
        long noticeDueNanos = Timing.NEVER;
        /** When the source reaches a duration that the winner's spec extends. */
        long completionNanos = Long.MAX_VALUE;
        /** When to stop waiting for the winner, since the source produces no results that waiting would spare. */
        long outageCutoverNanos = Long.MAX_VALUE;

        Transfer(long attemptId) {
            this.attemptId = attemptId;
        }

        /** A stop that this origin has not asked for is a move within the host's site, which continues the task. */
        void recordReadiness(PlacementStatus status, long nowNanos) {
            if (mayServe(status) || status.getNotReadyReason().equals(NotReadyReasons.MOVING)) {
                outageCutoverNanos = Long.MAX_VALUE;
            } else {
                // Without an execution, the task is about to restart, unless its host returns it.
                boolean starting = status.getNotReadyReason().isEmpty()
                        || status.getPhase() == PlacementPhase.PLACEMENT_PHASE_CONFIRMED;
                outageCutoverNanos = Math.min(outageCutoverNanos, nowNanos + (starting ? SOURCE_START_TIMEOUT : 0));
            }
        }
    }

    private final LeaderContext context;
    private final HostInstructor hosts;
    private final Preparations preparations;
    private final TaskTable tasks;
    private final Map<String, Transfer> transfersByTaskId = new HashMap<>();
    /** The tasks whose latest status is not ready. A new leader knows of none until their hosts have reported. */
    private final Map<String, UnreadyReport> reportsByTaskId = new HashMap<>();

    PreparationDriver(LeaderContext context, HostInstructor hosts, Preparations preparations) {
        this.context = context;
        this.hosts = hosts;
        this.preparations = preparations;
        this.tasks = context.getLedger().getTasks();
    }

    /** Forces the cutovers that are due and repeats lost messages. Runs {@code afterEach} after each task. */
    public void tick(Runnable afterEach) {
        transfersByTaskId.keySet().removeIf(taskId -> findPreparing(taskId) == null);
        reportsByTaskId.entrySet().removeIf(entry -> {
            TaskRecord task = tasks.findById(entry.getKey());
            return task == null
                    || !task.hasPlacement()
                    || task.getEpoch() != entry.getValue().epoch();
        });
        for (TaskRecord listed : tasks.listPreparing()) {
            TaskRecord task = findPreparing(listed.getSpec().getId());
            if (task != null) {
                reviewTask(task);
                afterEach.run();
            }
        }
    }

    /** Returns whether a winner is preparing the task, and if so has its source stop by {@code cutoverNanos}. */
    public boolean advanceDeadline(TaskRecord task, long cutoverNanos) {
        if (!(MoveState.of(task) instanceof Preparing)) {
            return false;
        }
        if (cutoverNanos < tasks.getCutoverNanos(task)) {
            preparations.saveDeadline(task.toBuilder(), cutoverNanos);
        }
        sendNotice(task, getTransfer(task));
        return true;
    }

    /**
     * Returns whether a stop could interrupt the task's results, so that a winner should prepare it first.
     *
     * @param startExpected an offload or recall waits for the start, which without a fault only a ready task may delay
     */
    boolean mayServe(TaskRecord task, boolean startExpected) {
        Placement source = task.getPlacement();
        if (source.getReady() || source.getNotReadyReason().equals(NotReadyReasons.UNOBSERVED)) {
            return true;
        }
        UnreadyReport report = reportsByTaskId.get(task.getSpec().getId());
        if (report == null || report.epoch() != task.getEpoch()) {
            return !startExpected;
        }
        return report.mayServe()
                && !(startExpected && source.getNotReadyReason().isEmpty());
    }

    private static boolean mayServe(PlacementStatus status) {
        return status.getPhase() == PlacementPhase.PLACEMENT_PHASE_READY
                || status.getMayServe()
                || status.getProgressUnknown();
    }

    /** Commits the decision, and asks the winner to prepare. */
    void start(TaskRecord task, Placement winner, @Nullable OpenRequest request, long cutoverNanos) {
        TaskRecord preparing = preparations.startPreparation(task, winner, request, cutoverNanos);
        sendNotice(preparing, getTransfer(preparing));
    }

    /** Continues the task's preparation for {@code request}, whose cause {@code winner} has, under a new deadline. */
    void adoptWinner(TaskRecord task, Placement winner, OpenRequest request, long cutoverNanos) {
        TaskRecord.Builder adopted = task.toBuilder();
        adopted.getPreparationBuilder().setWinner(winner).setRequest(request);
        if (cutoverNanos <= context.getNowNanos()) {
            // The start answers the request, as for any move without a preparation.
            preparations.startCutover(preparations.saveDeadline(adopted, cutoverNanos), /* forced= */ true);
        } else {
            TaskRecord preparing =
                    preparations.saveDeadline(preparations.answerPlaced(adopted, Start.PREPARING), cutoverNanos);
            sendNotice(preparing, getTransfer(preparing));
        }
    }

    /** Repeats what the winner's previous leader may have lost. */
    void handleLeaderChange(String site) {
        for (TaskRecord task : tasks.listPreparingAt(site)) {
            if (MoveState.of(task) instanceof Preparing) {
                sendPrepare(task, getTransfer(task));
            }
        }
    }

    /** Call it once the record has the effects of the status. */
    void handleWinnerStatus(PlacementStatus status, boolean stale) {
        TaskRecord task = findPreparing(status.getAttempt().getTaskId());
        if (task == null || stale) {
            return;
        }
        Transfer transfer = getTransfer(task);
        PreparationStatus preparation = status.getPreparation();
        if (preparation.getAcceptedRevision() < transfer.roundRevision) {
            return;
        }
        transfer.prepareDueNanos = context.getNowNanos() + Timing.READINESS_TIMEOUT;
        if (preparation.getPreparedRevision() < transfer.roundRevision || transfer.requestId != 0) {
            return;
        }
        long rttNanos = hosts.getRttNanos(task.getPlacement().getSite())
                + hosts.getRttNanos(task.getPreparation().getWinner().getSite());
        if (!preparation.getCatchUpRequired() || transfer.catchUp.isComplete(context.getNowNanos(), rttNanos)) {
            preparations.startCutover(task, /* forced= */ false);
        } else {
            transfer.catchUp.startRound(context.getNowNanos());
            transfer.requestId = context.generateId();
            sendCheckpointRequest(task, transfer);
        }
    }

    /** Call it once the record has the checkpoint of the status. */
    void handleSourceStatus(PlacementStatus status, boolean stale) {
        if (!stale && status.getPhase() != PlacementPhase.PLACEMENT_PHASE_READY) {
            reportsByTaskId.put(
                    status.getAttempt().getTaskId(), new UnreadyReport(status.getEpoch(), mayServe(status)));
        } else if (!stale) {
            reportsByTaskId.remove(status.getAttempt().getTaskId());
        }
        TaskRecord task = findPreparing(status.getAttempt().getTaskId());
        if (task == null) {
            return;
        }
        Transfer transfer = getTransfer(task);
        if (extendsDuration(task)) {
            // A host of release 0.4.0 drops the final state of a completion if that is a blob.
            long remainingNanos = Timing.fromMillis((double) task.getSpec().getDurationMs()
                    - status.getCheckpoint().getElapsedMs());
            transfer.completionNanos = context.getNowNanos() + Math.min(remainingNanos, 2 * Cutovers.MAX_PREPARATION);
        }
        if (!stale && !status.getProgressUnknown()) {
            transfer.recordReadiness(status, context.getNowNanos());
        }
        if (transfer.requestId != 0 && status.getCheckpointRequestId() == transfer.requestId) {
            transfer.requestId = 0;
            if (Checkpoints.hasSameState(task.getCheckpoint(), transfer.checkpoint)) {
                preparations.startCutover(task, /* forced= */ false);
            } else {
                sendRevision(task, transfer, task.getCheckpoint());
            }
        }
    }

    private void reviewTask(TaskRecord task) {
        long nowNanos = context.getNowNanos();
        if (preparations.isBeyondLatencyLimit(task)) {
            preparations.abortPreparation(task, AbortCause.LATENCY_LIMIT);
            return;
        }
        // A source that stopped for a lost winner would only restart in place.
        if (nowNanos >= tasks.getCutoverNanos(task)
                && !hosts.isSilent(task.getPreparation().getWinner().getSite())) {
            preparations.startUnpreparedCutover(task, /* forced= */ true);
            return;
        }
        Transfer transfer = getTransfer(task);
        if (nowNanos >= transfer.completionNanos - COMPLETION_MARGIN) {
            preparations.startCutover(task, /* forced= */ true);
            return;
        }
        if (nowNanos >= transfer.outageCutoverNanos && !Preparations.isRetryingUpdate(task)) {
            preparations.startCutover(task, /* forced= */ false);
            return;
        }
        long cutoverNanos = tasks.getCutoverNanos(task);
        if (task.getCutoverDeadline().getTimeoutNanos() - (cutoverNanos - nowNanos) >= DEADLINE_SAVE_INTERVAL) {
            preparations.saveDeadline(task.toBuilder(), cutoverNanos);
        }
        boolean queryDue = !transfer.winnerQueried && nowNanos >= cutoverNanos - Timing.LEADER_CHANGE_TIMEOUT;
        transfer.winnerQueried |= queryDue;
        if (queryDue || nowNanos >= transfer.prepareDueNanos) {
            sendPrepare(task, transfer);
        }
        if (transfer.requestId != 0 && nowNanos >= transfer.requestDueNanos) {
            sendCheckpointRequest(task, transfer);
        }
        if (nowNanos >= transfer.noticeDueNanos) {
            sendNotice(task, transfer);
        }
    }

    /** Sends the first revision if this leader has sent the winner none. */
    private Transfer getTransfer(TaskRecord task) {
        Placement winner = task.getPreparation().getWinner();
        Transfer transfer = transfersByTaskId.get(task.getSpec().getId());
        if (transfer == null || transfer.attemptId != winner.getAttemptId()) {
            transfer = new Transfer(winner.getAttemptId());
            transfersByTaskId.put(task.getSpec().getId(), transfer);
            // A revision waits for its blob, so the one that starts the model's load has none.
            Checkpoint stored = task.getCheckpoint();
            sendRevision(
                    task,
                    transfer,
                    winner.getCommitted()
                            ? stored
                            : stored.toBuilder().clearBlob().build());
            if (extendsDuration(task)) {
                // The reply has the running time, which a task at its origin does not report by itself.
                sendCheckpointRequest(task, context.generateId());
            }
        }
        return transfer;
    }

    private void sendRevision(TaskRecord task, Transfer transfer, Checkpoint checkpoint) {
        transfer.revision = context.generateId();
        transfer.roundRevision = transfer.revision;
        transfer.checkpoint = checkpoint;
        sendPrepare(task, transfer);
    }

    /** Once the capacity is committed, each lease renewal acknowledges the revision. */
    private void sendPrepare(TaskRecord task, Transfer transfer) {
        if (transfer.checkpoint.hasBlob() && !Checkpoints.hasSameState(transfer.checkpoint, task.getCheckpoint())) {
            // A blob that the record no longer names may be deleted.
            transfer.revision = context.generateId();
            transfer.checkpoint = task.getCheckpoint();
        }
        Placement winner = task.getPreparation().getWinner();
        transfer.prepareDueNanos = context.getNowNanos()
                + (winner.getCommitted() ? Timing.READINESS_TIMEOUT : hosts.getResendDelay(winner.getSite()));
        hosts.sendPrepare(
                task,
                winner,
                Prepare.newBuilder()
                        .setRevision(transfer.revision)
                        .setCheckpoint(transfer.checkpoint)
                        .setParameters(Placements.getSpecAt(task, winner).getParameters()));
    }

    private void sendCheckpointRequest(TaskRecord task, Transfer transfer) {
        transfer.requestDueNanos =
                context.getNowNanos() + hosts.getResendDelay(task.getPlacement().getSite());
        sendCheckpointRequest(task, transfer.requestId);
    }

    private void sendCheckpointRequest(TaskRecord task, long requestId) {
        context.send(
                task.getPlacement().getSite(),
                SiteMessage.newBuilder()
                        .setCheckpointRequest(CheckpointRequest.newBuilder()
                                .setAttempt(toSourceAttempt(task))
                                .setId(requestId)));
    }

    private void sendNotice(TaskRecord task, Transfer transfer) {
        transfer.noticeDueNanos = context.getNowNanos() + NOTICE_INTERVAL;
        context.send(
                task.getPlacement().getSite(),
                SiteMessage.newBuilder()
                        .setMoveNotice(MoveNotice.newBuilder()
                                .setAttempt(toSourceAttempt(task))
                                .setRemainingNanos(Math.max(0, tasks.getCutoverNanos(task) - context.getNowNanos()))));
    }

    private @Nullable TaskRecord findPreparing(String taskId) {
        TaskRecord task = tasks.findById(taskId);
        return task != null && MoveState.of(task) instanceof Preparing ? task : null;
    }

    private static boolean extendsDuration(TaskRecord task) {
        return task.getPreparation().getWinner().getSpec().getDurationMs()
                > task.getSpec().getDurationMs();
    }

    private static Attempt toSourceAttempt(TaskRecord task) {
        return Placements.toAttempt(task.getSpec().getId(), task.getPlacement());
    }
}
