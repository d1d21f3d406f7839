package io.edgebid.core.origin;

import io.edgebid.core.leader.LeaderContext;
import io.edgebid.core.lease.ShutdownMonitor;
import io.edgebid.core.lease.SiteLeaseGrantor;
import io.edgebid.core.ledger.ReservationTable;
import io.edgebid.core.ledger.TaskTable;
import io.edgebid.core.model.Checkpoints;
import io.edgebid.core.model.Timing;
import io.edgebid.core.origin.TaskWriter.Start;
import io.edgebid.core.peer.PeerTable;
import io.edgebid.core.proto.Attempt;
import io.edgebid.core.proto.Checkpoint;
import io.edgebid.core.proto.FailedRoomPlan;
import io.edgebid.core.proto.LeaseRequest;
import io.edgebid.core.proto.OpenRequest;
import io.edgebid.core.proto.Placement;
import io.edgebid.core.proto.PlacementPhase;
import io.edgebid.core.proto.PlacementStatus;
import io.edgebid.core.proto.RefusalReason;
import io.edgebid.core.proto.Reservation;
import io.edgebid.core.proto.TaskRecord;
import io.edgebid.core.proto.TaskSpec;
import io.edgebid.core.proto.TaskState;
import io.edgebid.core.proto.TaskView;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The origin's side of the handover, from the decision on: it turns statuses and lease events into changes of {@link MoveState}.
 *
 * <p>The epoch advances only when the task is known not to run under the current one: its host has reported it
 * suspended, returned or gone, or that host's lease is over. This is what keeps a task at one site.
 */
public final class Origin implements SiteLeaseGrantor.Listener {
    private final LeaderContext context;
    private final SiteLeaseGrantor leases;
    private final HostInstructor hosts;
    private final ForwardingUplink forwarding;
    private final TaskWriter writer;
    private final Preparations preparations;
    private final PreparationDriver driver;
    private final TaskTable tasks;
    private final EventRecorder events;
    private final ResultRecorder results;
    private final StateFetches stateFetches;
    private final Map<String, PlacementStatus> progressByTaskId = new HashMap<>();

    public Origin(
            LeaderContext context,
            PeerTable peers,
            SiteLeaseGrantor leases,
            ShutdownMonitor shutdowns,
            RequestTable requests,
            EventRecorder events) {
        this.context = context;
        this.leases = leases;
        this.events = events;
        this.forwarding = new ForwardingUplink(context);
        this.writer = new TaskWriter(context, requests, events, forwarding);
        this.results = new ResultRecorder(context, writer);
        this.stateFetches = new StateFetches(context, writer);
        this.hosts = new HostInstructor(context, peers, leases, stateFetches);
        this.preparations = new Preparations(context, leases, shutdowns, hosts, forwarding, writer, events);
        this.driver = new PreparationDriver(context, hosts, preparations);
        this.tasks = context.getLedger().getTasks();
        for (TaskRecord task :
                tasks.viewAll().stream().filter(TaskRecord::hasUndecidedMove).toList()) {
            preparations.commitUndecidedMove(task);
            context.endTransaction();
        }
        // Not left to start(), since a worker's report can complete a handover before that.
        tasks.viewAll().stream()
                .filter(task -> task.hasRequest() || task.getPreparation().hasRequest())
                .forEach(task -> requests.reopen(Placements.getOpenRequest(task)));
        removeOrphanedHolds();
    }

    /** An earlier leader may have begun to stop their tasks, so the repeated requests must not be refused for them. */
    private void removeOrphanedHolds() {
        for (Reservation hold : context.getLedger().getReservations().listHolds()) {
            if (context.isLocal(hold.getOrigin()) && !isNamedByItsTask(hold)) {
                context.removeReservation(hold);
                context.endTransaction();
            }
        }
    }

    private boolean isNamedByItsTask(Reservation hold) {
        TaskRecord task = tasks.findById(hold.getSpec().getId());
        Attempt attempt = ReservationTable.toAttempt(hold);
        return task != null
                && (Placements.matches(task.getPlacement(), hold.getOrigin(), attempt)
                        || Placements.matches(task.getPreparation().getWinner(), hold.getOrigin(), attempt));
    }

    /** Resumes the handovers that the previous leader had decided. */
    public void start() {
        List.copyOf(tasks.listHosts()).forEach(this::onOriginLeaseOver);
        tasks.viewAll().forEach(hosts::instructHost);
    }

    /**
     * Marks every task as not ready if this site has had no running leader for too long, since any may have ended meanwhile.
     * Returns whether it did.
     *
     * @param activeNanos when a leader was last known to run, or {@link Timing#NEVER}
     */
    public boolean expireReadiness(long activeNanos) {
        if (context.getAge(activeNanos) < Timing.READINESS_TIMEOUT) {
            return false;
        }
        tasks.listHosts().forEach(host -> updatePlacements(host, ReportedStatus::markUnobserved));
        return true;
    }

    /** Repeats what the host's previous leader left unanswered. */
    public void handleLeaderChange(String host) {
        tasks.listPlacedAt(host).forEach(hosts::instructHost);
        tasks.listPreparingAt(host).forEach(hosts::instructHost);
        driver.handleLeaderChange(host);
    }

    /** Stores the failures and the checkpoint error in a status, before the status has any other effect. */
    public void recordHistory(String site, PlacementStatus status, boolean stale) {
        if (!status.hasFailures() && !status.hasCheckpointError()) {
            return;
        }
        TaskRecord task = tasks.findById(status.getAttempt().getTaskId());
        if (task != null
                && !TaskTable.hasEnded(task)
                && Placements.matches(task.getPlacement(), site, status.getAttempt())) {
            TaskRecord merged = ReportedStatus.mergeHistory(task, status, stale);
            if (!merged.equals(task)) {
                writer.saveTask(merged.toBuilder());
            }
        }
    }

    /** {@code stale} means that the status may no longer be true, so only its lasting facts count. */
    public void handleStatus(String site, PlacementStatus status, boolean stale) {
        TaskRecord task = tasks.findById(status.getAttempt().getTaskId());
        if (task != null && Placements.matches(task.getPreparation().getWinner(), site, status.getAttempt())) {
            preparations.handleWinnerStatus(task, status);
            driver.handleWinnerStatus(status, stale);
            return;
        }
        if (task == null || !Placements.matches(task.getPlacement(), site, status.getAttempt())) {
            handleObsoleteStatus(task, site, status);
            return;
        }
        boolean current = status.getEpoch() == task.getEpoch() && !TaskTable.hasEnded(task);
        switch (status.getPhase()) {
            case PLACEMENT_PHASE_GONE -> handleGone(task);
            case PLACEMENT_PHASE_COMPLETED -> handleCompletion(task, status);
            case PLACEMENT_PHASE_RETURNED -> takeBack(task, status);
            case PLACEMENT_PHASE_SUSPENDED -> {
                if (current && hosts.mustStop(task)) {
                    takeBack(task, status);
                } else if (current) {
                    TaskRecord.Builder suspended = writer.answerPlaced(task.toBuilder(), Start.FAULT)
                            .setCheckpoint(Checkpoints.merge(task.getCheckpoint(), status.getCheckpoint()));
                    if (!cutOver(suspended)) {
                        // No move is waiting for this suspension any more.
                        resume(status.getEpochObsolete() ? suspended : countFailedMove(suspended), task.getPlacement());
                    }
                } else if (MoveState.of(task) instanceof MoveState.Starting(Placement winner)
                        && !winner.getCommitted()) {
                    writer.saveTask(
                            task.toBuilder().setPlacement(winner.toBuilder().setCommitted(true)));
                } else if (status.getEpochObsolete()
                        && !stale
                        && task.getPlacement().getConfirmed()) {
                    // The host was rolled back to an earlier epoch. It takes the current one as suspended, and reports
                    // that.
                    context.send(site, Placements.createSuspend(status.getAttempt(), task.getEpoch()));
                }
            }
            case PLACEMENT_PHASE_CONFIRMED, PLACEMENT_PHASE_STARTED, PLACEMENT_PHASE_READY -> {
                if (current) {
                    leases.recordStatus(site);
                    recordProgress(task, status, stale);
                    driver.handleSourceStatus(status, stale);
                }
            }
            case UNRECOGNIZED -> {}
        }
    }

    /** Takes the lasting facts of a status that has come through a witness, and so is no contact with its host. */
    public void handleRelayedStatus(String host, PlacementStatus status) {
        TaskRecord task = tasks.findById(status.getAttempt().getTaskId());
        boolean placed = task != null && Placements.matches(task.getPlacement(), host, status.getAttempt());
        if (status.getPhase() == PlacementPhase.PLACEMENT_PHASE_COMPLETED || (status.getCompleted() && !placed)) {
            handleStatus(host, status, /* stale= */ true);
        } else {
            results.recordResults(status);
        }
    }

    /** Asks again about each task that the host should have listed and did not, as after it lost data. */
    public void auditHost(String host, LeaseRequest request) {
        Set<Long> listedAttemptIds = new HashSet<>();
        request.getStatusesList()
                .forEach(status -> listedAttemptIds.add(status.getAttempt().getId()));
        for (TaskRecord task : tasks.listPlacedAt(host)) {
            long attemptId = task.getPlacement().getAttemptId();
            boolean inRange = attemptId > request.getAfterAttemptId()
                    && (!request.hasLastAttemptId() || attemptId <= request.getLastAttemptId());
            if (inRange
                    && (hosts.isSettled(task) || hosts.isRunningForMove(task))
                    && !listedAttemptIds.contains(attemptId)) {
                hosts.sendConfirm(task);
            }
        }
    }

    /** Ends the task as completed or cancelled, unless it has ended already. */
    public void end(TaskRecord task, TaskState state) {
        if (!TaskTable.hasEnded(task)) {
            progressByTaskId.remove(task.getSpec().getId());
            TaskRecord.Builder ended = writer.answerPlaced(
                    task.toBuilder(), state == TaskState.TASK_STATE_COMPLETED ? Start.STARTED : Start.FAULT);
            preparations.dropWinner(ended, AbortCause.TASK_ENDED);
            hosts.instructHost(writer.saveTask(releaseSource(ended)
                    .setState(state)
                    .clearPreviousSpec()
                    .clearCheckpoint()
                    .clearOwedMove()));
        }
    }

    /** Forgets a state that no longer exists. A host that still has one reports it again. */
    public void dropCheckpoint(TaskRecord task, String error) {
        writer.saveTask(task.toBuilder()
                .setCheckpoint(task.getCheckpoint().toBuilder().clearBlob())
                .setCheckpointError(error));
    }

    void saveFailedRoomPlan(TaskRecord task, FailedRoomPlan plan) {
        writer.saveTask(task.toBuilder().setFailedRoomPlan(plan));
    }

    public TaskView describe(TaskRecord task) {
        return TaskViews.describeTask(task);
    }

    @Override
    public void onHostSilent(String host, long silenceNanos) {
        preparations.handleSilentSite(host);
        long sinceUnixMillis = events.getUnixMillis() - (long) Timing.toMillis(silenceNanos);
        updatePlacements(
                host, placement -> ReportedStatus.markUnreachable(placement, sinceUnixMillis, leases.isRevoked(host)));
    }

    private void updatePlacements(String host, UnaryOperator<Placement> change) {
        for (TaskRecord task : tasks.listPlacedAt(host)) {
            Placement placement = change.apply(task.getPlacement());
            if (!placement.equals(task.getPlacement())) {
                writer.saveTask(task.toBuilder().setPlacement(placement));
                context.endTransaction();
            }
        }
    }

    @Override
    public void onLeaseRevoked(String host) {
        tasks.listPlacedAt(host).forEach(hosts::instructHost);
    }

    @Override
    public void onLeaseOver(String host) {
        abandonPlacements(host, _ -> true);
    }

    @Override
    public void onOriginLeaseOver(String host) {
        abandonPlacements(host, leases::hasLostOriginLease);
    }

    private void abandonPlacements(String host, Predicate<Placement> hasLostLease) {
        for (TaskRecord listed : tasks.listPlacedAt(host)) {
            if (hasLostLease.test(listed.getPlacement())) {
                if (listed.getPlacement().getCompleted() && !TaskTable.hasEnded(listed)) {
                    handleCompletion(
                            listed,
                            Placements.describeCompletion(listed).toBuilder()
                                    .setExitUnknown(true)
                                    .build());
                }
                TaskRecord task = tasks.findById(listed.getSpec().getId());
                if (task != null && task.getEpoch() == listed.getEpoch() && task.hasPlacement()) {
                    abandonPlacement(writer.answerPlaced(task.toBuilder(), Start.FAULT));
                }
                context.endTransaction();
            }
        }
    }

    public PreparationDriver getDriver() {
        return driver;
    }

    public ResultRecorder getResults() {
        return results;
    }

    public StateFetches getStateFetches() {
        return stateFetches;
    }

    Preparations getPreparations() {
        return preparations;
    }

    /** Answers the open request of a move that is decided but has not started. */
    void answerUnstarted(TaskRecord task, Start start) {
        writer.saveTask(preparations.answerPlaced(writer.answerPlaced(task.toBuilder(), start), start));
    }

    void releaseHold(String taskId, Placement winner) {
        hosts.sendRelease(taskId, winner);
    }

    /** See {@link HostInstructor#isSettled}. */
    boolean isSettled(TaskRecord task) {
        return hosts.isSettled(task);
    }

    /** See {@link HostInstructor#isRunningForMove}. */
    boolean isRunningForMove(TaskRecord task) {
        return hosts.isRunningForMove(task);
    }

    long getResendDelay(String site) {
        return hosts.getResendDelay(site);
    }

    /** Returns whether the origin has the uplink to forward the task's stream to {@code winner}. */
    boolean canForward(TaskRecord task, Placement winner) {
        return forwarding.fits(Placements.replacePlacement(task.toBuilder(), winner));
    }

    /** The same for any other site, before there is a winner. */
    boolean canLeave(TaskRecord task) {
        return forwarding.isAvailable(Placements.replacePlacement(task.toBuilder(), Placement.getDefaultInstance()));
    }

    /** Commits the decision. The task runs nowhere: it is new, pending, or suspended at its placement. */
    void place(TaskRecord.Builder task, Placement winner) {
        task.clearPreviousSpec().clearFailedRoomPlan();
        if (winner.hasSpec()) {
            // The failures may have been those of the previous model or parameters.
            task.setPreviousSpec(task.getSpec()).setSpec(winner.getSpec()).clearFailures();
            winner = winner.toBuilder().clearSpec().build();
        }
        if (!context.isLocal(winner.getSite())) {
            leases.openGeneration(winner.getSite());
            if (task.getSpec().getOriginLeaseRequired()) {
                winner = winner.toBuilder()
                        .setOriginLeaseId(leases.openOriginLease(winner.getSite()))
                        .build();
            }
        }
        progressByTaskId.remove(task.getSpec().getId());
        hosts.instructHost(writer.saveTask(Placements.replacePlacement(task, winner)
                .setState(TaskState.TASK_STATE_RUNNING)
                .setEpoch(Math.max(task.getEpoch(), tasks.getMinimumEpoch()) + 1)));
    }

    /** Answers a request to move a task to the site where it already runs, which replaces a move that is still owed. */
    void answerInPlace(TaskRecord task, OpenRequest request) {
        TaskRecord.Builder answered =
                writer.answerPlaced(task.toBuilder(), request, task.getPlacement(), Start.STARTED);
        if (task.hasOwedMove()) {
            writer.saveTask(answered);
        }
    }

    /** The owed update keeps its winner, but any site may replace that. */
    void unpinUpdate(TaskRecord task) {
        writer.saveTask(
                task.toBuilder().setOwedMove(task.getOwedMove().toBuilder().clearTarget()));
    }

    /** Places a task that no longer runs at the winner that was waiting for that, and returns whether there is one. */
    private boolean cutOver(TaskRecord.Builder task) {
        Placement winner = preparations.takeWinner(task);
        if (winner != null) {
            events.recordHandover(task.getSpec(), winner);
            place(task, winner);
        }
        return winner != null;
    }

    private static TaskRecord.Builder countFailedMove(TaskRecord.Builder task) {
        return task.setFailedMoveCount(task.getFailedMoveCount() + 1);
    }

    private void resume(TaskRecord.Builder task, Placement suspended) {
        events.recordResumption(task.build(), suspended);
        place(
                task.clearPlacement(),
                suspended.toBuilder()
                        .setConfirmed(false)
                        .clearEndpoint()
                        .clearReady()
                        .clearNotReadyReason()
                        .build());
    }

    private void recordProgress(TaskRecord task, PlacementStatus status, boolean stale) {
        String host = task.getPlacement().getSite();
        // A blob that the record does not name may be deleted.
        progressByTaskId.put(task.getSpec().getId(), Checkpoints.removeBlob(status));
        Placement placement = ReportedStatus.mergeStart(task.getPlacement(), status);
        if (!stale && leases.isInContact(host)) {
            placement = ReportedStatus.mergeReadiness(placement, status);
        } else if (task.getFailures().getFencingToken() >= placement.getFencingToken()) {
            // A failure is a lasting fact, like a start.
            placement = placement.toBuilder()
                    .setAwaitingExecution(true)
                    .setReady(false)
                    .build();
        }
        boolean stateChanged = Checkpoints.hasNewerState(status.getCheckpoint(), task.getCheckpoint());
        if (!context.isLocal(host)) {
            placement = ReportedStatus.mergeProgress(
                    placement, status, stateChanged ? status.getCheckpoint() : task.getCheckpoint());
        }
        if (!stateChanged && placement.equals(task.getPlacement())) {
            return;
        }
        TaskRecord.Builder changed = releaseSource(task.toBuilder()).setPlacement(placement);
        if (task.hasSource()) {
            changed.clearFailedMoveCount();
        }
        if (stateChanged) {
            changed.setCheckpoint(status.getCheckpoint());
        }
        if (placement.getFencingToken() > task.getPlacement().getFencingToken()) {
            ResultRecorder.checkStart(changed, status);
            writer.answerPlaced(changed.clearPreviousSpec(), Start.STARTED);
            if (changed.hasOwedMove() && Placements.completesOwedMove(changed, context.getSiteId())) {
                changed.clearOwedMove();
            }
        }
        writer.saveTask(changed);
    }

    /** A completion ends one version of a task. An acknowledged later one continues from its checkpoint. */
    private void handleCompletion(TaskRecord task, PlacementStatus status) {
        if (Placements.continuesAfterCompletion(task, status)) {
            TaskRecord.Builder continued = task.toBuilder();
            if (!stateFetches.isFetching(task.getSpec().getId())) {
                ResultRecorder.checkCompletion(continued, status);
            }
            takeBack(continued.setVersionCompleted(true).build(), status);
            return;
        }
        // If the report of its start was lost, an open request is answered from this one.
        Placement.Builder completed = task.getPlacement().toBuilder()
                .setMachine(status.getMachine())
                .setFencingToken(status.getFencingToken());
        end(
                task.toBuilder()
                        .setSpec(getFinalSpec(task))
                        .setPlacement(completed)
                        .build(),
                TaskState.TASK_STATE_COMPLETED);
    }

    private void handleObsoleteStatus(@Nullable TaskRecord task, String site, PlacementStatus status) {
        if (status.getPhase() == PlacementPhase.PLACEMENT_PHASE_GONE
                || (task != null && Placements.matches(task.getSource(), site, status.getAttempt()))) {
            return;
        }
        // A host that was cut off may have completed the task before its lease ended.
        if (task != null && Placements.isEndedByLateStatus(task, status)) {
            end(
                    writer.answerPlaced(task.toBuilder(), Start.FAULT)
                            .setCompletedElsewhere(true)
                            .build(),
                    TaskState.TASK_STATE_COMPLETED);
        }
        results.recordResults(status);
        applyOwedUpdateIfCompleted(status);
        // The release also acknowledges a late completion. A deposed leader would not know its successor's attempts.
        context.requireLeadership();
        if (task == null || TaskTable.hasEnded(task) || Placements.isCompletion(status)) {
            context.send(site, Placements.createRelease(status.getAttempt()));
        } else if (!stateFetches.isFetching(task.getSpec().getId())) {
            context.send(site, Placements.createActiveRelease(status.getAttempt()));
        }
    }

    /** A task keeps its old version until the new one is prepared, but not once the old one has completed. */
    private void applyOwedUpdateIfCompleted(PlacementStatus status) {
        TaskRecord task = tasks.findById(status.getAttempt().getTaskId());
        if (task == null
                || TaskTable.hasEnded(task)
                || task.getVersionCompleted()
                || !Placements.completesCurrentVersion(task, status)) {
            return;
        }
        TaskRecord.Builder updated = task.toBuilder().setSpec(getFinalSpec(task));
        if (!Placements.continuesAfterCompletion(task, status)) {
            end(
                    writer.answerPlaced(updated, Start.FAULT)
                            .setCompletedElsewhere(task.hasPlacement())
                            .build(),
                    TaskState.TASK_STATE_COMPLETED);
        } else if (!task.hasPlacement()) {
            updated.getOwedMoveBuilder().clearPreparationFailed();
            writer.saveTask(updated);
        } else {
            hosts.instructHost(writer.saveTask(task.toBuilder().setVersionCompleted(true)));
        }
    }

    /** The answer to an open request replaces the move that is owed. */
    private static TaskSpec getFinalSpec(TaskRecord task) {
        return task.hasRequest() ? task.getSpec() : Placements.getDeclaredSpec(task);
    }

    /** The host has released the task, or its hold expired before the confirm arrived. */
    private void handleGone(TaskRecord task) {
        TaskRecord.Builder changed = task.toBuilder();
        if (task.getRequest().getSubmission()
                || Preparations.isIrrevocable(task.getRequest(), task.getPlacement())
                || task.hasSource()) {
            // Reads and events have shown the task, or it has stopped at its source, so it is no longer refused.
            writer.answerPlaced(changed, Start.FAULT);
        } else if (task.hasRequest()) {
            writer.refuseDecided(
                    changed, task.getRequest(), task.getPlacement(), RefusalReason.REFUSAL_REASON_DEADLINE_EXCEEDED);
        }
        abandonPlacement(changed.clearRequest());
    }

    private void takeBack(TaskRecord task, PlacementStatus status) {
        progressByTaskId.remove(task.getSpec().getId());
        // The host's last state is its newest, even if a restart there has set the running time back.
        Checkpoint last = Checkpoints.raiseElapsed(
                Checkpoints.merge(task.getCheckpoint(), status.getCheckpoint()),
                task.getCheckpoint().getElapsedMs());
        abandonPlacement(writer.answerPlaced(task.toBuilder().setCheckpoint(last), Start.FAULT));
        context.send(task.getPlacement().getSite(), Placements.createRelease(status.getAttempt()));
    }

    /**
     * Drops a placement that can no longer run. The task goes to a prepared winner or resumes at its source, if it has
     * either, or becomes pending. A move that it is owed stays in its record, and is negotiated again from there.
     */
    private void abandonPlacement(TaskRecord.Builder task) {
        PlacementStatus progress = progressByTaskId.remove(task.getSpec().getId());
        if (progress != null
                && progress.getCheckpoint().getElapsedMs()
                        >= task.getCheckpoint().getElapsedMs()) {
            task.setCheckpoint(Checkpoints.merge(task.getCheckpoint(), progress.getCheckpoint()));
        }
        if (task.getPlacement().getRunningTimeMs() > task.getCheckpoint().getElapsedMs()) {
            task.getCheckpointBuilder().setElapsedMs(task.getPlacement().getRunningTimeMs());
        }
        if (task.getVersionCompleted() && task.getOwedMove().hasSpec()) {
            discardCompletedVersion(task);
        }
        boolean fetching = stateFetches.isFetching(task.getSpec().getId());
        stateFetches.markAwaited(task);
        if (fetching) {
            preparations.dropWinner(task, AbortCause.ofFailure("the task waits for its last state from a witness"));
        }
        if (cutOver(task.clearPlacement())) {
            return;
        }
        if (task.hasPreviousSpec()) {
            task.setSpec(task.getPreviousSpec()).clearPreviousSpec();
        }
        TaskWriter.markFault(task);
        Placement source = task.getSource();
        if (task.hasSource() && !fetching && !leases.isRevoked(source.getSite())) {
            resume(countFailedMove(task.clearSource()), source);
            return;
        }
        if (task.getState() == TaskState.TASK_STATE_RUNNING) {
            task.setState(TaskState.TASK_STATE_PENDING);
        }
        writer.saveTask(releaseSource(task));
    }

    /** Gives the task its owed spec, so that no recovery falls back to the version that has completed. */
    private void discardCompletedVersion(TaskRecord.Builder task) {
        if (Placements.getSpecAt(task, task.getPreparation().getWinner()).equals(task.getSpec())) {
            preparations.dropWinner(task, AbortCause.ofFailure("the version that it prepared has completed"));
        }
        releaseSource(task)
                .setSpec(task.getOwedMove().getSpec())
                .clearPreviousSpec()
                .clearVersionCompleted()
                .getOwedMoveBuilder()
                .clearPreparationFailed();
    }

    private TaskRecord.Builder releaseSource(TaskRecord.Builder task) {
        if (task.hasSource()) {
            hosts.sendRelease(task.getSpec().getId(), task.getSource());
        }
        return task.clearSource();
    }
}
