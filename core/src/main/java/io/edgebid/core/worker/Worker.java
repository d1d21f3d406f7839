package io.edgebid.core.worker;

import static java.util.Objects.requireNonNullElse;

import com.google.protobuf.ByteString;
import io.edgebid.core.ledger.Ledger;
import io.edgebid.core.model.FrameLimits;
import io.edgebid.core.model.Timing;
import io.edgebid.core.proto.Assignment;
import io.edgebid.core.proto.BlobReference;
import io.edgebid.core.proto.ExecutionPhase;
import io.edgebid.core.proto.ExecutionStatus;
import io.edgebid.core.proto.LeaseId;
import io.edgebid.core.proto.SiteLeaseDuration;
import io.edgebid.core.proto.StopReason;
import io.edgebid.core.proto.WorkerCommand;
import io.edgebid.core.proto.WorkerReport;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Runs the executions that the site's leader assigns to this node, and stops each when a lease that covers it ends. */
public final class Worker {
    public static final long STEP_INTERVAL = Timing.TICK_INTERVAL;

    /** A killed process keeps its slots until it is gone. A start waits for that rather than fail for lack of them: 2 s, in steps, so that a pause does not count. */
    private static final int KILL_TIMEOUT_STEP_COUNT = 20;

    private final long incarnation;
    private final TaskExecutor executor;
    private final BlobStore blobs;
    private final ExecutionListener listener;
    private final Consumer<WorkerReport> reportSender;
    private final Map<Long, RunningExecution> running = new LinkedHashMap<>();
    /** Kept until the leader has recorded them, so that a repeated start cannot run one again. */
    private final Map<Long, ExecutionStatus> stopped = new LinkedHashMap<>();

    /** The starts that wait for their state, by execution id. */
    private final Map<Long, DeferredStart> deferredStarts = new HashMap<>();

    private final Map<LeaseId, SiteLease> siteLeases = new HashMap<>();
    private final List<ExecutionStatus> changes = new ArrayList<>();
    private long leaseExpiryNanos = Timing.NEVER;
    /** No running execution's lease expires before this time, since a renewal only extends a lease. */
    private long earliestExpiryNanos = Long.MAX_VALUE;

    private long heartbeatNanos = Timing.NEVER;
    private long commandNanos = Timing.NEVER;
    private int remainingKillStepCount;
    private long term;
    private long sequenceNumber;
    private long leaseExpiryCount;
    private boolean blobsAccepted;
    private boolean shuttingDown;
    private @Nullable Runnable releaseCallback;

    /** @param expiryNanos the end of its leases so far. After that the leader may have restarted the task elsewhere */
    private record DeferredStart(Assignment assignment, long expiryNanos) {}

    static final class SiteLease {
        long expiryNanos = Timing.NEVER;
    }

    /** {@code incarnation} identifies this process lifetime, and so its clock. */
    public Worker(
            long incarnation,
            TaskExecutor executor,
            BlobStore blobs,
            ExecutionListener listener,
            Consumer<WorkerReport> reportSender) {
        this.incarnation = incarnation;
        this.executor = executor;
        this.blobs = blobs;
        this.listener = listener;
        this.reportSender = reportSender;
        executor.getModelStore().setListener(listener::onModelChanged);
    }

    public boolean hasLease(long nowNanos) {
        return !shuttingDown && nowNanos < leaseExpiryNanos;
    }

    /** A worker that shuts down keeps its lease for as long as it has tasks or checkpoints to hand over. */
    public long getLeaseExpiryNanos() {
        return leaseExpiryNanos;
    }

    public List<Assignment> listRunningAssignments() {
        return running.values().stream()
                .filter(execution -> !execution.isKilled())
                .map(execution -> execution.assignment)
                .toList();
    }

    /** Lists the blobs that this worker may still report. */
    public List<BlobReference> listBlobs() {
        return Stream.concat(
                        running.values().stream().flatMap(execution -> Stream.ofNullable(execution.getBlob())),
                        stopped.values().stream()
                                .filter(status -> status.getCheckpoint().hasBlob())
                                .map(status -> status.getCheckpoint().getBlob()))
                .toList();
    }

    /** Returns how many executions were killed because a lease ended. */
    public long getLeaseExpiryCount() {
        return leaseExpiryCount;
    }

    /** Does one unit of work for every task. Called every {@link #STEP_INTERVAL}. */
    public void step(long nowNanos) {
        remainingKillStepCount = Math.max(0, remainingKillStepCount - 1);
        stopExpired(nowNanos);
        if (!running.isEmpty()) {
            running.values().forEach(execution -> execution.advance(nowNanos, getExpiryNanos(execution.siteLease)));
            listener.onStep(nowNanos);
            for (RunningExecution execution : List.copyOf(running.values())) {
                if (execution.isComplete() && execution.stopReason == null) {
                    stopExecution(execution.assignment.getExecutionId(), StopReason.STOP_REASON_COMPLETED, nowNanos);
                } else if (execution.hasChanged()) {
                    queueStatus(execution, nowNanos);
                }
            }
        }
        if (nowNanos - heartbeatNanos > Timing.WORKER_HEARTBEAT_INTERVAL - STEP_INTERVAL / 2) {
            siteLeases.values().removeIf(lease -> lease.expiryNanos <= nowNanos);
            sendHeartbeat(nowNanos);
        } else {
            reportChanges(nowNanos);
        }
    }

    public void sendHeartbeat(long nowNanos) {
        heartbeatNanos = nowNanos;
        changes.clear();
        List<ExecutionStatus> statuses = new ArrayList<>(stopped.values());
        running.values().forEach(execution -> statuses.add(execution.describeForHeartbeat(nowNanos)));
        List<List<ExecutionStatus>> parts = FrameLimits.splitList(statuses, FrameLimits.MAX_LIST_BYTES);
        // A release must not overtake a final checkpoint. The list shrinks to one part as the leader records them.
        WorkerReport.Builder heartbeat =
                createReport(nowNanos).setHeartbeat(true).setLeaseReleased(isReleased() && parts.size() <= 1);
        if (parts.isEmpty()) {
            reportSender.accept(heartbeat.build());
        }
        sendReports(heartbeat, parts);
    }

    private void sendReports(WorkerReport.Builder header, List<List<ExecutionStatus>> parts) {
        parts.forEach(part ->
                reportSender.accept(header.clone().addAllExecutions(part).build()));
    }

    public void handleCommand(WorkerCommand command, long nowNanos) {
        // Before any renewal: the leader may already have restarted these tasks elsewhere.
        stopExpired(nowNanos);
        if (nowNanos - commandNanos > Timing.WORKER_LEASE) {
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
        if (command.getReleaseAcknowledged() && releaseCallback != null) {
            Runnable callback = releaseCallback;
            releaseCallback = null;
            callback.run();
            return;
        }
        // A stop is safe in any order.
        command.getStopsList().forEach(stop -> stopExecution(stop.getExecutionId(), stop.getReason(), nowNanos));
        if (command.getTerm() > term || command.getSequenceNumber() > sequenceNumber) {
            applyOrderedCommand(command, nowNanos);
        }
        reportChanges(nowNanos);
    }

    private void applyOrderedCommand(WorkerCommand command, long nowNanos) {
        commandNanos = nowNanos;
        term = command.getTerm();
        sequenceNumber = command.getSequenceNumber();
        if (command.getWorkerLeaseNanos() > 0) {
            blobsAccepted = command.getBlobsAccepted();
            leaseExpiryNanos = Math.max(leaseExpiryNanos, command.getLeaseStartNanos() + command.getWorkerLeaseNanos());
        }
        for (SiteLeaseDuration grant : command.getSiteLeasesList()) {
            SiteLease lease = getSiteLease(grant.getLease());
            lease.expiryNanos = Math.max(lease.expiryNanos, command.getLeaseStartNanos() + grant.getDurationNanos());
        }

        command.getStartsList().forEach(assignment -> startExecution(assignment, null, nowNanos));
        if (command.getStartsCount() > 0 && changes.isEmpty() && !deferredStarts.isEmpty()) {
            // Or the leader would take this worker for silent.
            reportSender.accept(createReport(nowNanos).build());
        }
        for (long executionId : command.getForgetExecutionIdsList()) {
            RunningExecution execution = running.get(executionId);
            if (execution != null && execution.stopReason == null) {
                stopExecution(executionId, StopReason.STOP_REASON_CANCELLED, nowNanos);
            }
            stopped.remove(executionId);
            deferredStarts.remove(executionId);
        }
    }

    /**
     * Stops every task, reports the checkpoints and gives up the lease, so that the leader need not wait for it to end.
     * {@code onReleased} runs once the leader has committed that. Until then the caller keeps delivering steps and commands.
     */
    public void shutDown(long nowNanos, Runnable onReleased) {
        stopExpired(nowNanos);
        shuttingDown = true;
        releaseCallback = onReleased;
        List.copyOf(running.keySet()).forEach(id -> stopExecution(id, StopReason.STOP_REASON_SHUTDOWN, nowNanos));
        sendHeartbeat(nowNanos);
    }

    /** {@code loadedState} is the content of the assignment's blob, if that has been loaded. */
    private void startExecution(Assignment assignment, @Nullable ByteString loadedState, long nowNanos) {
        long executionId = assignment.getExecutionId();
        RunningExecution execution = running.get(executionId);
        if (execution == null) {
            SiteLease siteLease = assignment.hasLease() ? getSiteLease(assignment.getLease()) : null;
            if (shuttingDown || stopped.containsKey(executionId) || !isCovered(siteLease, nowNanos)) {
                stopExecution(executionId, StopReason.STOP_REASON_LEASE_EXPIRED, nowNanos);
                return;
            }
            if (remainingKillStepCount > 0
                    && running.values().stream()
                            .anyMatch(other ->
                                    other.isKilled() && other.assignment.getMachine() == assignment.getMachine())) {
                // The leader repeats the start.
                return;
            }
            Assignment resolved = assignment;
            if (loadedState != null) {
                resolved = assignment.toBuilder()
                        .setCheckpoint(assignment.getCheckpoint().toBuilder()
                                .clearBlob()
                                .setState(loadedState))
                        .build();
            } else if (assignment.getCheckpoint().hasBlob()) {
                deferStart(assignment, getExpiryNanos(siteLease));
                return;
            }
            deferredStarts.remove(executionId);
            TaskExecutor.Execution started = executor.start(
                    resolved, nowNanos, getExpiryNanos(siteLease), endNanos -> handleEnd(executionId, endNanos));
            CheckpointWriter checkpoints =
                    new CheckpointWriter(blobs, () -> blobsAccepted, endNanos -> handleWrite(executionId, endNanos));
            execution = new RunningExecution(assignment, started, siteLease, checkpoints, nowNanos);
            running.put(executionId, execution);
            trackExpiry(execution);
            listener.onExecutionStarted(assignment, nowNanos);
        }
        queueStatus(execution, nowNanos);
    }

    /** The leader repeats a start until it has run, which also repeats a load that failed. */
    private void deferStart(Assignment assignment, long expiryNanos) {
        long executionId = assignment.getExecutionId();
        BlobReference blob = assignment.getCheckpoint().getBlob();
        if (deferredStarts.put(executionId, new DeferredStart(assignment, expiryNanos)) != null) {
            return;
        }
        blobs.loadState(blob, (state, nowNanos) -> {
            DeferredStart start = deferredStarts.remove(executionId);
            if (start != null
                    && state != null
                    && nowNanos < start.expiryNanos()
                    && start.assignment().getCheckpoint().getBlob().equals(blob)) {
                stopExpired(nowNanos);
                startExecution(start.assignment(), state, nowNanos);
                reportChanges(nowNanos);
            }
        });
    }

    /** Asks the execution to stop if it runs, and in any case makes sure that it never starts. */
    private void stopExecution(long executionId, StopReason reason, long nowNanos) {
        RunningExecution execution = running.get(executionId);
        if (execution == null) {
            changes.add(stopped.computeIfAbsent(
                    executionId,
                    _ -> ExecutionStatus.newBuilder()
                            .setExecutionId(executionId)
                            .setPhase(ExecutionPhase.EXECUTION_PHASE_STOPPED)
                            .build()));
            return;
        }
        execution.cancelled |= reason == StopReason.STOP_REASON_CANCELLED;
        if (execution.stopReason == null) {
            execution.advance(nowNanos, getExpiryNanos(execution.siteLease));
            execution.stopReason = reason;
            execution.execution.stop();
        }
        // Even during a slow stop, or the leader would take this worker for silent.
        queueStatus(execution, nowNanos);
    }

    private void queueStatus(RunningExecution execution, long nowNanos) {
        if (!removeIfEnded(execution, nowNanos)) {
            changes.add(execution.describeProgress(/* withState= */ false));
        }
    }

    private void handleEnd(long executionId, long nowNanos) {
        stopExpired(nowNanos);
        RunningExecution execution = running.get(executionId);
        if (execution != null) {
            removeIfEnded(execution, nowNanos);
        }
        reportChanges(nowNanos);
    }

    private void handleWrite(long executionId, long nowNanos) {
        stopExpired(nowNanos);
        RunningExecution execution = running.get(executionId);
        if (execution != null && !removeIfEnded(execution, nowNanos)) {
            changes.add(execution.describeProgress(/* withState= */ true));
        }
        reportChanges(nowNanos);
    }

    private boolean removeIfEnded(RunningExecution execution, long nowNanos) {
        ExecutionStatus status = execution.describeEnd(nowNanos);
        if (status == null) {
            return false;
        }
        running.remove(status.getExecutionId());
        stopped.put(status.getExecutionId(), status);
        changes.add(status);
        if (!execution.isKilled()) {
            StopReason reason = status.getPhase() == ExecutionPhase.EXECUTION_PHASE_COMPLETED
                    ? StopReason.STOP_REASON_COMPLETED
                    : requireNonNullElse(execution.stopReason, StopReason.STOP_REASON_SHUTDOWN);
            listener.onExecutionStopped(execution.assignment, reason, nowNanos);
        }
        return true;
    }

    private void stopExpired(long nowNanos) {
        if (nowNanos + executor.getKillMarginNanos() < earliestExpiryNanos) {
            return;
        }
        earliestExpiryNanos = Long.MAX_VALUE;
        for (RunningExecution execution : List.copyOf(running.values())) {
            if (isCovered(execution.siteLease, nowNanos)) {
                trackExpiry(execution);
            } else if (!execution.isKilled()) {
                execution.stopReason = StopReason.STOP_REASON_LEASE_EXPIRED;
                execution.execution.kill();
                leaseExpiryCount++;
                remainingKillStepCount = KILL_TIMEOUT_STEP_COUNT;
                listener.onExecutionStopped(execution.assignment, StopReason.STOP_REASON_LEASE_EXPIRED, nowNanos);
                removeIfEnded(execution, nowNanos);
            }
        }
    }

    private void trackExpiry(RunningExecution execution) {
        earliestExpiryNanos = Math.min(earliestExpiryNanos, getExpiryNanos(execution.siteLease));
    }

    private boolean isCovered(@Nullable SiteLease siteLease, long nowNanos) {
        return nowNanos + executor.getKillMarginNanos() < getExpiryNanos(siteLease);
    }

    private boolean isReleased() {
        return shuttingDown && running.isEmpty();
    }

    private long getExpiryNanos(@Nullable SiteLease siteLease) {
        return siteLease == null ? leaseExpiryNanos : Math.min(leaseExpiryNanos, siteLease.expiryNanos);
    }

    private SiteLease getSiteLease(LeaseId id) {
        return siteLeases.computeIfAbsent(id, _ -> new SiteLease());
    }

    private void reportChanges(long nowNanos) {
        if (changes.isEmpty()) {
            return;
        }
        if (isReleased()) {
            sendHeartbeat(nowNanos);
        } else {
            sendReports(createReport(nowNanos), FrameLimits.splitList(changes, FrameLimits.MAX_LIST_BYTES));
            changes.clear();
        }
    }

    private WorkerReport.Builder createReport(long nowNanos) {
        return WorkerReport.newBuilder()
                .setIncarnation(incarnation)
                .setSentNanos(nowNanos)
                .setFormatVersion(Ledger.FORMAT_VERSION)
                .setShuttingDown(shuttingDown)
                .setRunsProcesses(executor.runsProcesses())
                .setMaxExecutionCount(executor.getMaxExecutionCount())
                .setMaxSlotsPerExecution(executor.getMaxSlotsPerExecution())
                .addAllModelServers(executor.listModelServers())
                .addAllModels(executor.listModels());
    }
}
