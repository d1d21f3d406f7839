package io.edgebid.core.origin;

import io.edgebid.core.leader.LeaderContext;
import io.edgebid.core.lease.SiteLeaseGrantor;
import io.edgebid.core.lease.WorkerLeases;
import io.edgebid.core.ledger.ReservationTable;
import io.edgebid.core.ledger.TaskTable;
import io.edgebid.core.model.Checkpoints;
import io.edgebid.core.model.Cutovers;
import io.edgebid.core.model.ExecutionDigests;
import io.edgebid.core.model.Timing;
import io.edgebid.core.move.Goal;
import io.edgebid.core.move.Input;
import io.edgebid.core.move.Input.Active;
import io.edgebid.core.move.Input.Gone;
import io.edgebid.core.move.Preconditions;
import io.edgebid.core.move.Progress;
import io.edgebid.core.move.Search;
import io.edgebid.core.move.Search.Overrun;
import io.edgebid.core.move.Search.Restriction;
import io.edgebid.core.move.Task.Request;
import io.edgebid.core.move.TaskReconciler;
import io.edgebid.core.negotiation.CapacityPolicy;
import io.edgebid.core.negotiation.Demand;
import io.edgebid.core.negotiation.Manager;
import io.edgebid.core.peer.PeerTable;
import io.edgebid.core.proto.FailedPreemption;
import io.edgebid.core.proto.LeaseRequest;
import io.edgebid.core.proto.MoveCause;
import io.edgebid.core.proto.MoveTarget;
import io.edgebid.core.proto.OpenRequest;
import io.edgebid.core.proto.Placement;
import io.edgebid.core.proto.PlacementPhase;
import io.edgebid.core.proto.PlacementStatus;
import io.edgebid.core.proto.RefusalReason;
import io.edgebid.core.proto.Reservation;
import io.edgebid.core.proto.SubmitTask;
import io.edgebid.core.proto.TaskProgress;
import io.edgebid.core.proto.TaskRecord;
import io.edgebid.core.proto.TaskSpec;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Turns the requests, statuses and lease events of this site's own tasks into inputs of {@link TaskReconciler}. */
public final class Origin implements SiteLeaseGrantor.Listener {
    private final LeaderContext context;
    private final SiteLeaseGrantor leases;
    private final Manager manager;
    private final EventRecorder events;
    private final TaskTable tasks;
    private final TaskCodec codec;
    private final TaskWriter writer;
    private final ResultRecorder results;
    private final StateFetches stateFetches;
    private final SiteFinder finder;
    private final ReconcilerDriver driver;

    public Origin(
            LeaderContext context,
            PeerTable peers,
            SiteLeaseGrantor leases,
            WorkerLeases workers,
            Manager manager,
            CapacityPolicy capacity,
            RequestTable requests,
            EventRecorder events) {
        this.context = context;
        this.leases = leases;
        this.manager = manager;
        this.events = events;
        this.tasks = context.getLedger().getTasks();
        ForwardingUplink forwarding = new ForwardingUplink(context);
        this.codec = new TaskCodec(context, leases);
        this.writer = new TaskWriter(context, events, forwarding);
        this.results = new ResultRecorder(context, writer);
        this.stateFetches = new StateFetches(context, writer);
        this.finder = new SiteFinder(context, manager, capacity, workers, requests.getAdmission(), forwarding);
        this.driver = new ReconcilerDriver(
                context,
                codec,
                new HostCodec(context, peers, workers, leases),
                row -> new OriginFacts(context, peers, leases, workers, manager, forwarding, stateFetches, row),
                writer,
                stateFetches,
                requests,
                events,
                finder);
        // Not left to start(), since a worker's report can complete a handover before that.
        for (TaskRecord task : List.copyOf(tasks.viewAll())) {
            manager.recordTask(task.getSpec());
            if (task.hasUndecidedMove()
                    && (context.getLedger().mayLackEntries() || !task.hasPlacement() || task.hasRequest())) {
                // Lost entries may have refused the request.
                task = writer.saveTask(task.toBuilder().clearUndecidedMove());
                context.endTransaction();
            }
            Request request = codec.decodeTask(task, Progress.NONE).request();
            if (request != null) {
                requests.reopen(TaskCodec.encodeRequest(request));
            }
        }
        removeOrphanedHolds();
    }

    /** An earlier leader may have begun to stop their tasks, so the repeated requests must not be refused for them. */
    private void removeOrphanedHolds() {
        for (Reservation hold : context.getLedger().getReservations().listHolds()) {
            TaskRecord task = tasks.findById(hold.getSpec().getId());
            if (context.isLocal(hold.getOrigin())
                    && (task == null
                            || !Placements.isNamedBy(task, hold.getOrigin(), ReservationTable.toAttempt(hold)))) {
                context.removeReservation(hold);
                context.endTransaction();
            }
        }
    }

    /** Continues whatever the previous leader had stored. */
    public void start() {
        List.copyOf(tasks.listHosts()).forEach(this::onOriginLeaseOver);
        reconcileEach(List.copyOf(tasks.viewAll()), new Input.Tick());
    }

    /** Places a new task here if it fits, and otherwise elsewhere, unless it is pinned to a site or a machine. */
    public void submitTask(SubmitTask submission, OpenRequest open, long firstSentNanos) {
        TaskSpec spec = submission.getSpec();
        manager.recordTask(spec);
        // An ended task may have had this id.
        TaskRecord ended = tasks.findById(spec.getId());
        long epoch = Math.max(tasks.getEpochFloor(), ended == null ? 0 : ended.getEpoch());
        TaskRecord draft = TaskRecord.newBuilder()
                .setSpec(spec)
                .setEpoch(epoch)
                .setFirstEpoch(epoch + 1)
                .setDefaultOriginLeaseRequired(context.getSite().policy().requiresOriginLease())
                .build();
        Goal goal = codec.decodeGoal(
                MoveCause.MOVE_CAUSE_SUBMISSION, null, "", Demand.findTarget(submission, context.getHomeSiteId()));
        Request request = TaskCodec.decodeRequest(open, goal);
        // Not a conflict, since the earlier submission may still be refused, and an ended task is about to stop.
        boolean busy = driver.isSearching(spec.getId()) || tasks.containsLive(spec.getId());
        if (busy || tasks.isFull()) {
            driver.publishRefusal(
                    draft,
                    new Search(goal, spec, Restriction.NONE, request, firstSentNanos, firstSentNanos, Overrun.FORCE),
                    null,
                    busy ? RefusalReason.REFUSAL_REASON_TASK_BUSY : RefusalReason.REFUSAL_REASON_OVERLOADED);
        } else {
            driver.submitTask(draft, new Input.Requested(request, firstSentNanos, firstSentNanos, Overrun.FORCE));
        }
    }

    /** Moves a task off the site where it runs: to any other for an offload, and to this one for a recall. */
    public void moveTask(
            TaskRecord task,
            MoveCause cause,
            OpenRequest open,
            long firstSentNanos,
            long cutoverNanos,
            Overrun overrun) {
        Goal goal = codec.decodeGoal(cause, null, task.getPlacement().getSite(), null);
        driver.reconcile(
                task, new Input.Requested(TaskCodec.decodeRequest(open, goal), firstSentNanos, cutoverNanos, overrun));
    }

    /** Changes a task to {@code spec}, by a move that may stay at its site. {@code target} is null if any site will do. */
    public void updateTask(
            TaskRecord task, TaskSpec spec, @Nullable MoveTarget target, OpenRequest open, long firstSentNanos) {
        Goal goal = codec.decodeGoal(MoveCause.MOVE_CAUSE_UPDATE, spec, "", target);
        long cutoverNanos = firstSentNanos + Cutovers.getDefaultMaxPreparation(goal.cause());
        driver.reconcile(
                task,
                new Input.Requested(TaskCodec.decodeRequest(open, goal), firstSentNanos, cutoverNanos, Overrun.FORCE));
    }

    /** Call it for each further copy of an open request: after a failover, a younger copy may have opened it. */
    public void repeatRequest(String taskId, String idempotencyKey, long firstSentNanos) {
        driver.reconcile(taskId, new Input.RequestRepeated(idempotencyKey, firstSentNanos));
    }

    public void cancelTask(TaskRecord task) {
        driver.reconcile(task, new Input.Cancelled());
    }

    /** Passes a policy's input. {@code onRefused} runs if that starts a search which finds no site. */
    public void applyPolicy(TaskRecord task, Input input, Consumer<RefusalReason> onRefused) {
        driver.reconcile(task, null, input, onRefused);
    }

    public Preconditions getPreconditions(TaskRecord task) {
        return driver.getPreconditions(task);
    }

    public boolean isSearching(String taskId) {
        return driver.isSearching(taskId);
    }

    /** {@code stale} means that the status may no longer be true, so only its lasting facts count. */
    public void handleStatus(String site, PlacementStatus status, boolean stale) {
        recordHistory(site, status, stale);
        TaskRecord task = tasks.findById(status.getAttempt().getTaskId());
        Input.Status input = HostCodec.decodeStatus(site, status, stale);
        if (task != null && Placements.matches(task.getPlacement(), site, status.getAttempt())) {
            if (input.observation() instanceof Active
                    && status.getEpoch() == task.getEpoch()
                    && !TaskTable.hasEnded(task)) {
                leases.recordStatus(site);
            }
            driver.reconcile(task, observeStatus(task, site, status, stale), input, _ -> {});
        } else if (task != null && Placements.isNamedBy(task, site, status.getAttempt())) {
            if (status.getPhase() == PlacementPhase.PLACEMENT_PHASE_SUSPENDED && !task.hasSource()) {
                leases.recordStatus(site);
            }
            driver.reconcile(task, input);
        } else if (input.observation() instanceof Gone) {
            driver.reconcile(status.getAttempt().getTaskId(), input);
        } else {
            handleObsoleteStatus(task, site, status);
        }
    }

    /** Stores a guest's periodic state and running time. No move depends on them, except one that is being prepared. */
    public void handleProgress(String host, TaskProgress progress) {
        TaskRecord task = tasks.findLive(progress.getTaskId());
        if (task == null
                || TaskTable.hasEnded(task)
                || task.getEpoch() != progress.getEpoch()
                || task.getPlacement().getHoldId() != progress.getHoldId()
                || !task.getPlacement().getSite().equals(host)
                || progress.getCheckpoint().hasBlob()) {
            return;
        }
        TaskRecord merged = ReportedStatus.mergeProgress(task, progress);
        if (merged != null) {
            writer.saveProgress(merged);
        }
        driver.recordRunningTime(
                progress.getTaskId(),
                Math.max(progress.getRunningTimeMs(), progress.getCheckpoint().getElapsedMs()));
        if (task.hasPreparation()) {
            driver.reconcile(progress.getTaskId(), new Input.Tick());
        }
        leases.acknowledgeProgress(host, progress.getId());
    }

    /** Returns the row with what the status of its placement reports, or null if that is nothing new. */
    private @Nullable TaskRecord observeStatus(TaskRecord task, String site, PlacementStatus status, boolean stale) {
        if (TaskTable.hasEnded(task)) {
            return null;
        }
        return switch (status.getPhase()) {
            case PLACEMENT_PHASE_COMPLETED -> {
                TaskRecord.Builder completed = task.toBuilder();
                if (!Placements.isEndedBy(task, site, status)
                        && !stateFetches.isFetching(task.getSpec().getId())) {
                    ResultRecorder.checkCompletion(completed, status);
                }
                // If the report of its start was lost, an open request is answered from this one.
                completed
                        .getPlacementBuilder()
                        .setMachine(status.getMachine())
                        .setFencingToken(status.getFencingToken());
                yield ReportedStatus.mergeLastState(completed, status);
            }
            case PLACEMENT_PHASE_RETURNED -> ReportedStatus.mergeLastState(task.toBuilder(), status);
            case PLACEMENT_PHASE_SUSPENDED ->
                status.getEpoch() == task.getEpoch() ? ReportedStatus.mergeLastState(task.toBuilder(), status) : null;
            case PLACEMENT_PHASE_CONFIRMED, PLACEMENT_PHASE_STARTED, PLACEMENT_PHASE_READY ->
                status.getEpoch() == task.getEpoch()
                        ? ReportedStatus.mergeExecution(
                                task, status, !stale && leases.isInContact(site), context.isLocal(site))
                        : null;
            case PLACEMENT_PHASE_GONE, UNRECOGNIZED -> null;
        };
    }

    /** Releases an allocation that no row names, so that a lost release leaks nothing. */
    private void handleObsoleteStatus(@Nullable TaskRecord task, String site, PlacementStatus status) {
        String taskId = status.getAttempt().getTaskId();
        if (task == null || !Placements.isEndedBy(task, site, status)) {
            results.recordResults(status);
        }
        // A host that was cut off may have completed the task before its lease ended.
        if (task != null && !TaskTable.hasEnded(task) && Placements.completesCurrentVersion(task, status)) {
            driver.reconcile(
                    taskId, new Input.CompletedElsewhere(status.getCheckpoint().getElapsedMs()));
        }
        // The release also acknowledges a late completion. A deposed leader would not know its successor's attempts.
        context.requireLeadership();
        if (task == null || TaskTable.hasEnded(task) || Placements.isCompletion(status)) {
            context.send(site, Placements.createRelease(status.getAttempt()));
        } else if (!stateFetches.isFetching(taskId)) {
            context.send(site, Placements.createActiveRelease(status.getAttempt()));
        }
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

    /** Repeats what the host's previous leader left unanswered. */
    public void handleLeaderChange(String host) {
        reconcileEach(tasks.listPlacedAt(host), new Input.LeaderChanged(host));
        reconcileEach(tasks.listPreparingAt(host), new Input.LeaderChanged(host));
    }

    /** Asks again about each task that the host should have listed and did not, as after it lost data. */
    public void auditHost(String host, LeaseRequest request) {
        Set<Long> listedAttemptIds = new HashSet<>();
        request.getStatusesList()
                .forEach(status -> listedAttemptIds.add(status.getAttempt().getId()));
        if (request.hasOmittedDigest()) {
            // A new leader needs one whole list, for what its ledger does not store.
            leases.setDigestMatched(
                    host,
                    leases.isDigestMatched(host) && matchesDigest(host, listedAttemptIds, request.getOmittedDigest()));
            return;
        }
        if (!listedAttemptIds.isEmpty()) {
            leases.setDigestMatched(host, true);
        }
        for (TaskRecord task : tasks.listPlacedAt(host)) {
            long attemptId = task.getPlacement().getAttemptId();
            boolean inRange = attemptId > request.getAfterAttemptId()
                    && (!request.hasLastAttemptId() || attemptId <= request.getLastAttemptId());
            if (inRange && task.getPlacement().getConfirmed() && !listedAttemptIds.contains(attemptId)) {
                driver.reconcile(task, new Input.Unlisted());
            }
        }
    }

    /** Returns whether the confirmed tasks that a renewal omits are all ready, and are those that its host has omitted. */
    private boolean matchesDigest(String host, Set<Long> listedAttemptIds, long omittedDigest) {
        long digest = 0;
        for (TaskRecord task : tasks.listPlacedAt(host)) {
            Placement placement = task.getPlacement();
            if (placement.getConfirmed() && !listedAttemptIds.contains(placement.getAttemptId())) {
                // Only a status clears an error, which the execution's first checkpoint does.
                boolean errorObsolete = !task.getCheckpointError().isEmpty()
                        && Checkpoints.getVersion(task.getCheckpoint()).getFencingToken()
                                == placement.getFencingToken();
                if (!placement.getReady() || errorObsolete) {
                    return false;
                }
                digest += ExecutionDigests.computeHash(
                        placement.getAttemptId(),
                        placement.getFencingToken(),
                        placement.getEndpoint(),
                        placement.getFirstStateBytes());
            }
        }
        return digest == omittedDigest;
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

    @Override
    public void onHostSilent(String host, long silenceNanos) {
        // A confirm to a silent winner would keep the task down until that winner's lease is over.
        reconcileEach(tasks.listPreparingAt(host), new Input.WinnerUnreachable());
        long sinceUnixMillis = events.getUnixMillis() - (long) Timing.toMillis(silenceNanos);
        updatePlacements(
                host,
                placement -> ReportedStatus.markUnreachable(placement, sinceUnixMillis, leases.isRevoked(placement)));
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
        reconcileEach(tasks.listPlacedAt(host), new Input.Tick());
    }

    @Override
    public void onLeaseOver(String host) {
        // Its revocation ends with this call, and nothing would keep a task from moving there afterwards.
        reconcileEach(tasks.listPreparingAt(host), new Input.WinnerUnreachable());
        endLeases(host, placement -> !leases.hasTaskLease(placement));
    }

    @Override
    public void onOriginLeaseOver(String host) {
        endLeases(host, leases::hasLostOriginLease);
    }

    private void endLeases(String host, Predicate<Placement> hasLostLease) {
        for (TaskRecord listed : tasks.listPlacedAt(host)) {
            if (hasLostLease.test(listed.getPlacement())) {
                if (listed.getPlacement().getCompleted() && !TaskTable.hasEnded(listed)) {
                    handleStatus(
                            host,
                            Placements.describeCompletion(listed).toBuilder()
                                    .setExitUnknown(true)
                                    .build(),
                            /* stale= */ true);
                }
                driver.reconcile(listed.getSpec().getId(), new Input.LeaseEnded(listed.getEpoch()));
                context.endTransaction();
            }
        }
    }

    private void reconcileEach(List<TaskRecord> listed, Input input) {
        for (TaskRecord task : listed) {
            driver.reconcile(task.getSpec().getId(), input);
            context.endTransaction();
        }
    }

    /** Forgets a state that no longer exists. A host that still has one reports it again. */
    public void dropCheckpoint(TaskRecord task, String error) {
        writer.saveTask(task.toBuilder()
                .setCheckpoint(task.getCheckpoint().toBuilder().clearBlob())
                .setCheckpointError(error));
    }

    /** Stores the plan in the pending task's row, for later leaders. */
    public void saveFailedPreemption(TaskRecord task, FailedPreemption plan) {
        writer.saveTask(task.toBuilder().setFailedPreemption(plan));
    }

    public TaskTable getTasks() {
        return tasks;
    }

    public SiteFinder getSiteFinder() {
        return finder;
    }

    public ResultRecorder getResults() {
        return results;
    }

    public StateFetches getStateFetches() {
        return stateFetches;
    }
}
