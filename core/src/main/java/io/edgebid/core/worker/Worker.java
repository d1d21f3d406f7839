package io.edgebid.core.worker;

import io.edgebid.core.ledger.Ledger;
import io.edgebid.core.model.FrameLimits;
import io.edgebid.core.model.Machine;
import io.edgebid.core.model.Timing;
import io.edgebid.core.proto.Assignment;
import io.edgebid.core.proto.BlobReference;
import io.edgebid.core.proto.CatalogStatus;
import io.edgebid.core.proto.ExecutionStatus;
import io.edgebid.core.proto.LeaseExtension;
import io.edgebid.core.proto.SiteLeaseDuration;
import io.edgebid.core.proto.StopExecution;
import io.edgebid.core.proto.WorkerCommand;
import io.edgebid.core.proto.WorkerReport;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A node's side of the exchange with its site's leader: applies the commands in order, and sends the reports. */
public final class Worker {

    /** A renewal is this overdue only if the site has no leader, and the rest of the lease is then needed to stop. */
    private static final long MIN_EVACUATION_LEASE = Timing.WORKER_LEASE / 2;

    private record Evacuation(long startNanos, long deadlineNanos) {}

    private final long incarnation;
    private final TaskExecutor executor;
    private final Consumer<WorkerReport> reportSender;
    private final BlobStore blobs;
    private final @Nullable TaskStateStore states;
    private final ModelCache models;
    private final HeldLeases leases;
    private final PreparationRunner preparations;
    private final ExecutionRunner executions;
    private final SavedExecutions saved;
    private long heartbeatNanos = Timing.NEVER;
    private long commandNanos = Timing.NEVER;
    private long term;
    private long sequenceNumber;
    private long reportedMoveBytesPerSecond;
    private boolean digestMatched;
    private boolean shuttingDown;
    private @Nullable Evacuation evacuation;
    private @Nullable Runnable releaseCallback;

    /** {@code incarnation} identifies this process lifetime, and so its clock. {@code states} is null without a state store. */
    public Worker(
            long incarnation,
            TaskExecutor executor,
            BlobStore blobs,
            @Nullable TaskStateStore states,
            ExecutionStore store,
            ExecutionListener listener,
            Consumer<WorkerReport> reportSender) {
        this.incarnation = incarnation;
        this.executor = executor;
        this.blobs = blobs;
        this.states = states;
        this.reportSender = reportSender;
        this.models = new ModelCache(executor, listener, this::listTasks);
        this.leases = new HeldLeases(executor.getKillMarginNanos());
        this.preparations = new PreparationRunner(executor, models, blobs, states, this::reportChanges);
        this.saved = new SavedExecutions(store, blobs);
        this.executions = new ExecutionRunner(
                executor, models, leases, preparations, blobs, states, saved, listener, this::reportChanges);
    }

    /** Takes what an earlier process of this node has left in the {@link ExecutionStore}. Called before the first step. */
    public void recoverExecutions(List<ExecutionStatus> statuses, long nowNanos) {
        saved.recoverExecutions(statuses, nowNanos);
        if (states != null) {
            statuses.forEach(states::resumeCopies);
        }
    }

    public boolean isIdle() {
        return executions.isIdle();
    }

    /** Returns whether the disk has each result that no leader has recorded. */
    public boolean isFlushed() {
        return saved.isFlushed() && (states == null || states.isFlushed());
    }

    /** Sets the site's machines, of which this worker has those of {@code node}. Until then it keeps no idle model. */
    public void setMachines(List<Machine> machines, int node) {
        models.setMachines(machines, node);
    }

    public void handleLeaderChange(long nowNanos) {
        models.repeatAll();
        digestMatched = false;
        sendHeartbeat(nowNanos);
    }

    public boolean hasLease(long nowNanos) {
        return !shuttingDown && nowNanos < getLeaseExpiryNanos();
    }

    /** A worker that shuts down keeps its lease for as long as it has tasks or checkpoints to hand over. */
    public long getLeaseExpiryNanos() {
        return leases.getExpiryNanos(null);
    }

    /** Returns whether the worker lease has missed a renewal. */
    public boolean isRenewalOverdue(long nowNanos) {
        return leases.isRenewalOverdue(nowNanos);
    }

    /** Returns null unless tasks depend on a lease that has missed a renewal, and has not ended. */
    public @Nullable LeaseExtension createExtensionRequest(long nowNanos) {
        // Only a grant shows that the leader stores this worker's states, and that its commands arrive. So extensions
        // add at most one lease.
        if (executions.isIdle() || nowNanos >= leases.getGrantedExpiryNanos()) {
            return null;
        }
        List<SiteLeaseDuration> siteLeases = leases.listOverdueSiteLeases(nowNanos).stream()
                .filter(executions::hasExecutionUnder)
                .map(lease -> SiteLeaseDuration.newBuilder().setLease(lease).build())
                .toList();
        return siteLeases.isEmpty() && !isRenewalOverdue(nowNanos)
                ? null
                : LeaseExtension.newBuilder()
                        .setIncarnation(incarnation)
                        .setStartNanos(nowNanos)
                        .addAllSiteLeases(siteLeases)
                        .build();
    }

    public void handleExtension(LeaseExtension extension, long nowNanos) {
        executions.stopExpired(nowNanos);
        // A reading of this worker's clock cannot be in the future, and would grant a lease without end.
        if (extension.getIncarnation() == incarnation && extension.getStartNanos() <= nowNanos) {
            leases.applyExtension(extension, nowNanos);
        }
        reportChanges(nowNanos);
    }

    public List<Assignment> listRunningAssignments() {
        return executions.listRunningAssignments();
    }

    /** Lists the blobs that this worker may still report. */
    public List<BlobReference> listBlobs() {
        return Stream.concat(executions.listBlobs().stream(), saved.streamBlobs())
                .toList();
    }

    /** Returns how many executions were killed because a lease ended. */
    public long getLeaseExpiryCount() {
        return executions.getLeaseExpiryCount();
    }

    /** Does one unit of work for every task. Called every {@link Timing#TICK_INTERVAL}. */
    public void step(long nowNanos) {
        models.step(nowNanos);
        executions.step(nowNanos);
        preparations.step(nowNanos);
        if (states != null) {
            states.getWatchdog().step();
        }
        markLateResults(nowNanos);
        saved.step(nowNanos);
        if (evacuation != null && !mayEvacuate(evacuation, nowNanos)) {
            stopExecutions(nowNanos);
        }
        if (!hasLease(nowNanos)) {
            // No leader may be left to cancel them.
            preparations.retainPreparations(List.of());
        }
        if (Timing.isDueAtTick(nowNanos - heartbeatNanos, Timing.WORKER_HEARTBEAT_INTERVAL)) {
            leases.removeExpired(nowNanos);
            sendHeartbeat(nowNanos);
        } else {
            reportChanges(nowNanos);
            if (getMoveBytesPerSecond() != reportedMoveBytesPerSecond) {
                reportSender.accept(createReport(nowNanos).build());
            }
        }
    }

    public void sendHeartbeat(long nowNanos) {
        heartbeatNanos = nowNanos;
        markLateResults(nowNanos);
        if (saved.hasLateResults()) {
            reportSender.accept(createReport(nowNanos)
                    .addAllSavedExecutions(saved.listReports())
                    .build());
        }
        List<ExecutionStatus> statuses = executions.describeForHeartbeat(digestMatched, nowNanos);
        List<List<ExecutionStatus>> parts = FrameLimits.splitList(statuses, FrameLimits.MAX_LIST_BYTES);
        // A release must not overtake a final checkpoint. The list shrinks to one part as the leader records them.
        WorkerReport.Builder heartbeat = createReport(nowNanos)
                .addAllMachineModels(models.takeChanges(nowNanos))
                .setHeartbeat(true)
                .setLeaseReleased(isReleased() && parts.size() <= 1);
        List<ExecutionStatus> lastPart = parts.isEmpty() ? List.of() : parts.getLast();
        sendReports(heartbeat, parts.subList(0, Math.max(0, parts.size() - 1)));
        reportSender.accept(heartbeat
                .addAllExecutions(lastPart)
                .addAllIdleCopies(states == null ? List.of() : states.reviewCopies(nowNanos))
                .setExecutionDigest(executions.computeDigest())
                .build());
    }

    private void sendReports(WorkerReport.Builder header, List<List<ExecutionStatus>> parts) {
        parts.forEach(part ->
                reportSender.accept(header.clone().addAllExecutions(part).build()));
    }

    public void handleCommand(WorkerCommand command, long nowNanos) {
        // Before any renewal: the leader may already have restarted these tasks elsewhere.
        executions.stopExpired(nowNanos);
        markLateResults(nowNanos);
        if (nowNanos - commandNanos > Timing.WORKER_LEASE && nowNanos >= getLeaseExpiryNanos()) {
            // An overtaken command can no longer start anything, and one wrong number must not hide every later one.
            term = 0;
            sequenceNumber = 0;
        }
        if (command.getIncarnation() != incarnation || command.getTerm() < term) {
            return;
        }
        // A reading of this worker's clock cannot be in the future, and would grant a lease without end.
        if (command.getWorkerLeaseNanos() > 0 && command.getLeaseStartNanos() > nowNanos) {
            return;
        }
        if (states != null) {
            states.handleCommand(command);
        }
        if (command.getRecordedExecutionIdsCount() > 0 && saved.hasLateResults()) {
            command.getRecordedExecutionIdsList().forEach(saved::removeExecution);
            if (!saved.hasLateResults()) {
                // The leader is waiting for this before it grants a lease.
                sendHeartbeat(nowNanos);
            }
        }
        if (command.getReleaseAcknowledged() && releaseCallback != null) {
            saved.forgetAll();
            Runnable callback = releaseCallback;
            releaseCallback = null;
            callback.run();
            return;
        }
        // A stop is safe in any order.
        for (StopExecution stop : command.getStopsList()) {
            if (stop.getAwaitsTurn()) {
                executions.stopExecutionInTurn(stop.getExecutionId(), nowNanos);
            } else {
                executions.stopExecution(stop.getExecutionId(), stop.getReason(), nowNanos);
            }
        }
        if (command.getTerm() > term || command.getSequenceNumber() > sequenceNumber) {
            applyOrderedCommand(command, nowNanos);
        }
        command.getCheckpointRequestsList().forEach(request -> executions.takeCheckpoint(request, nowNanos));
        reportChanges(nowNanos);
    }

    private void applyOrderedCommand(WorkerCommand command, long nowNanos) {
        commandNanos = nowNanos;
        term = command.getTerm();
        sequenceNumber = command.getSequenceNumber();
        leases.applyGrant(command);
        if (command.hasCatalog()) {
            executor.replaceCatalog(command.getCatalog());
        }
        if (command.getWorkerLeaseNanos() > 0) {
            digestMatched = command.getDigestMatched();
        }
        if (evacuation != null
                && command.getWorkerLeaseNanos() > 0
                && command.getLeaseStartNanos() >= evacuation.startNanos()
                && !command.getEvacuationContinues()) {
            stopExecutions(nowNanos);
        }
        // Before the starts, which may need the slots of a released reservation.
        preparations.retainPreparations(command.getPreparedHoldIdsList());
        if (!shuttingDown) {
            command.getModelInstructionsList().forEach(instruction -> models.applyInstruction(instruction, nowNanos));
        }
        command.getStartsList().forEach(assignment -> executions.startExecution(assignment, nowNanos));
        if (command.getStartsCount() > 0 && !executions.hasChanges() && executions.hasDeferredStarts()) {
            // Or the leader would take this worker for silent.
            reportSender.accept(createReport(nowNanos).build());
        }
        for (Assignment assignment : command.getPreparationsList()) {
            // The leader repeats a preparation until it is accepted. It may also have released or started one before
            // this command left.
            if (hasLease(nowNanos)
                    && !executions.isAwaitingKill(assignment.getMachine())
                    && command.getPreparedHoldIdsList().contains(assignment.getHoldId())
                    && command.getStartsList().stream()
                            .noneMatch(start -> start.getHoldId() == assignment.getHoldId())) {
                preparations.prepareExecution(assignment, nowNanos);
            }
        }
        command.getForgetExecutionIdsList().forEach(executionId -> executions.forgetExecution(executionId, nowNanos));
    }

    /**
     * Keeps the tasks running while the leader moves them, for at most {@code evacuationNanos}. Then stops the rest,
     * reports their checkpoints and gives up the lease, so that the leader need not wait for it to end. {@code onReleased}
     * runs once the leader has committed that. Until then the caller keeps delivering steps and commands.
     */
    public void shutDown(long nowNanos, long evacuationNanos, Runnable onReleased) {
        executions.stopExpired(nowNanos);
        releaseCallback = onReleased;
        evacuation = new Evacuation(nowNanos, nowNanos + evacuationNanos);
        if (mayEvacuate(evacuation, nowNanos)) {
            sendHeartbeat(nowNanos);
        } else {
            stopExecutions(nowNanos);
        }
    }

    private boolean mayEvacuate(Evacuation current, long nowNanos) {
        return !executions.isIdle()
                && nowNanos < current.deadlineNanos()
                && getLeaseExpiryNanos() - nowNanos > MIN_EVACUATION_LEASE;
    }

    private void stopExecutions(long nowNanos) {
        evacuation = null;
        shuttingDown = true;
        executions.shutDown(nowNanos);
        sendHeartbeat(nowNanos);
    }

    private List<Assignment> listTasks(int machine) {
        List<Assignment> tasks = new ArrayList<>();
        executions.collectAssignments(machine, tasks);
        preparations.collectAssignments(machine, tasks);
        return tasks;
    }

    private void markLateResults(long nowNanos) {
        if (!leases.isCovered(null, nowNanos)) {
            saved.markResultsLate(nowNanos);
        }
    }

    private boolean isReleased() {
        return shuttingDown && executions.isIdle();
    }

    private void reportChanges(long nowNanos) {
        if (models.hasUrgentChanges()) {
            reportSender.accept(createReport(nowNanos)
                    .addAllMachineModels(models.takeChanges(nowNanos))
                    .build());
        }
        if (!executions.hasChanges() && !preparations.hasChanges()) {
            return;
        }
        if (isReleased()) {
            sendHeartbeat(nowNanos);
        } else if (!executions.hasChanges()) {
            reportSender.accept(createReport(nowNanos).build());
        } else {
            sendReports(
                    createReport(nowNanos),
                    FrameLimits.splitList(executions.takeChanges(), FrameLimits.MAX_LIST_BYTES));
        }
    }

    private long getMoveBytesPerSecond() {
        return states == null ? 0 : states.getStore().getMoveBytesPerSecond();
    }

    private WorkerReport.Builder createReport(long nowNanos) {
        reportedMoveBytesPerSecond = getMoveBytesPerSecond();
        WorkerReport.Builder report = WorkerReport.newBuilder().addAllModelFetches(executor.listModelFetches());
        CatalogStatus catalogStatus = executor.getCatalogStatus();
        if (catalogStatus != null) {
            report.setCatalogStatus(catalogStatus);
        }
        return report.setIncarnation(incarnation)
                .setSentNanos(nowNanos)
                .setFormatVersion(Ledger.FORMAT_VERSION)
                .setEvacuating(evacuation != null)
                .setShuttingDown(shuttingDown)
                .setDiskSlow(blobs.isDiskSlow())
                .setLacksStateStore(states == null)
                .setMoveBytesPerS(reportedMoveBytesPerSecond)
                .setHasSavedExecutions(saved.hasLateResults())
                .addAllPreparations(preparations.takeStatuses())
                .setRunsProcesses(executor.runsProcesses())
                .setMaxExecutionCount(executor.getMaxExecutionCount())
                .addAllDeviceNeeds(executor.listDeviceNeeds())
                .setLaunchConcurrency(executor.getLaunchConcurrency())
                .setMaxAdmittedCount(executor.getMaxAdmittedCount())
                .setMaxSlotsPerExecution(executor.getMaxSlotsPerExecution())
                .addAllModelServers(executor.listModelServers())
                .addAllModels(executor.listModels());
    }
}
