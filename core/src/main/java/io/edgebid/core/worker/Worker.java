package io.edgebid.core.worker;

import com.google.protobuf.ByteString;
import io.edgebid.core.model.Timing;
import io.edgebid.core.proto.Assignment;
import io.edgebid.core.proto.Checkpoint;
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
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Runs the executions that the site's leader assigns to this node, and stops each when a lease that covers it ends. */
public final class Worker {
    public static final long STEP_INTERVAL = Timing.fromMillis(100);

    /** A longer gap between steps was a pause, during which no work was done. */
    private static final long MAX_STEP_DURATION = 2 * STEP_INTERVAL;

    private final long incarnation;
    private final TaskExecutor executor;
    private final ExecutionListener listener;
    private final Consumer<WorkerReport> reportSender;
    private final Map<Long, RunningExecution> running = new LinkedHashMap<>();
    /** Kept until the leader has recorded them, so that a repeated start cannot run one again. */
    private final Map<Long, ExecutionStatus> stopped = new LinkedHashMap<>();

    private final Map<LeaseId, SiteLease> siteLeases = new HashMap<>();
    private final List<ExecutionStatus> changes = new ArrayList<>();
    private long leaseExpiryNanos = Timing.NEVER;
    /** No running execution's lease expires before this time, since a renewal only extends a lease. */
    private long earliestExpiryNanos = Long.MAX_VALUE;

    private long heartbeatNanos = Timing.NEVER;
    private long term;
    private long sequenceNumber;

    private static final class SiteLease {
        long expiryNanos = Timing.NEVER;
    }

    private static final class RunningExecution {
        final Assignment assignment;
        final TaskExecutor.Execution execution;
        final @Nullable SiteLease siteLease;
        long elapsedNanos;
        long stepNanos;

        RunningExecution(
                Assignment assignment, TaskExecutor.Execution execution, @Nullable SiteLease siteLease, long nowNanos) {
            this.assignment = assignment;
            this.execution = execution;
            this.siteLease = siteLease;
            this.stepNanos = nowNanos;
        }

        void advance(long nowNanos) {
            elapsedNanos += Math.min(nowNanos - stepNanos, MAX_STEP_DURATION);
            stepNanos = nowNanos;
            execution.advance(nowNanos);
        }

        long getElapsedMs() {
            return assignment.getCheckpoint().getElapsedMs() + elapsedNanos / 1_000_000;
        }

        boolean isComplete() {
            return getElapsedMs() >= assignment.getSpec().getDurationMs();
        }

        ExecutionStatus describe(ExecutionPhase phase, ByteString state) {
            ExecutionStatus.Builder status = ExecutionStatus.newBuilder()
                    .setExecutionId(assignment.getExecutionId())
                    .setPhase(phase)
                    .setCheckpoint(
                            Checkpoint.newBuilder().setElapsedMs(getElapsedMs()).setState(state));
            if (phase == ExecutionPhase.EXECUTION_PHASE_COMPLETED) {
                status.setAssignment(assignment);
            }
            return status.build();
        }

        ExecutionStatus describeProgress() {
            return describe(
                    execution.isReady() ? ExecutionPhase.EXECUTION_PHASE_READY : ExecutionPhase.EXECUTION_PHASE_STARTED,
                    ByteString.EMPTY);
        }
    }

    /** {@code incarnation} identifies this process lifetime, and so its clock. */
    public Worker(
            long incarnation, TaskExecutor executor, ExecutionListener listener, Consumer<WorkerReport> reportSender) {
        this.incarnation = incarnation;
        this.executor = executor;
        this.listener = listener;
        this.reportSender = reportSender;
    }

    public boolean hasLease(long nowNanos) {
        return nowNanos < leaseExpiryNanos;
    }

    /** Does one unit of work for every task. Called every {@link #STEP_INTERVAL}. */
    public void step(long nowNanos) {
        stopExpired(nowNanos);
        if (!running.isEmpty()) {
            running.values().forEach(execution -> execution.advance(nowNanos));
            listener.onStep(nowNanos);
            stopMatching(RunningExecution::isComplete, StopReason.STOP_REASON_COMPLETED, nowNanos);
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
        WorkerReport.Builder report = createReport(nowNanos).setHeartbeat(true).addAllExecutions(stopped.values());
        running.values().forEach(execution -> report.addExecutions(execution.describeProgress()));
        reportSender.accept(report.build());
    }

    public void handleCommand(WorkerCommand command, long nowNanos) {
        // Before any renewal: the leader may already have restarted these tasks elsewhere.
        stopExpired(nowNanos);
        if (command.getIncarnation() != incarnation || command.getTerm() < term) {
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
        term = command.getTerm();
        sequenceNumber = command.getSequenceNumber();
        if (command.getWorkerLeaseNanos() > 0) {
            leaseExpiryNanos = Math.max(leaseExpiryNanos, command.getLeaseStartNanos() + command.getWorkerLeaseNanos());
        }
        for (SiteLeaseDuration grant : command.getSiteLeasesList()) {
            SiteLease lease = getSiteLease(grant.getLease());
            lease.expiryNanos = Math.max(lease.expiryNanos, command.getLeaseStartNanos() + grant.getDurationNanos());
        }

        command.getStartsList().forEach(assignment -> startExecution(assignment, nowNanos));
        for (long executionId : command.getForgetExecutionIdsList()) {
            if (running.containsKey(executionId)) {
                stopExecution(executionId, StopReason.STOP_REASON_CANCELLED, nowNanos);
            }
            stopped.remove(executionId);
        }
    }

    /** Stops every task. The caller delivers no command afterwards. */
    public void shutDown(long nowNanos) {
        stopExpired(nowNanos);
        stopMatching(_ -> true, StopReason.STOP_REASON_SHUTDOWN, nowNanos);
        leaseExpiryNanos = Timing.NEVER;
    }

    private void startExecution(Assignment assignment, long nowNanos) {
        long executionId = assignment.getExecutionId();
        RunningExecution execution = running.get(executionId);
        if (execution == null) {
            SiteLease siteLease = assignment.hasLease() ? getSiteLease(assignment.getLease()) : null;
            if (stopped.containsKey(executionId) || !isCovered(siteLease, nowNanos)) {
                stopExecution(executionId, StopReason.STOP_REASON_LEASE_EXPIRED, nowNanos);
                return;
            }
            execution = new RunningExecution(assignment, executor.start(assignment, nowNanos), siteLease, nowNanos);
            running.put(executionId, execution);
            trackExpiry(execution);
            listener.onExecutionStarted(assignment, nowNanos);
        }
        changes.add(execution.describeProgress());
    }

    /** Stops the execution if it runs, and in any case makes sure that it never starts. */
    private void stopExecution(long executionId, StopReason reason, long nowNanos) {
        RunningExecution execution = running.remove(executionId);
        if (execution != null) {
            if (reason != StopReason.STOP_REASON_LEASE_EXPIRED) {
                execution.advance(nowNanos);
            }
            ExecutionPhase phase = reason == StopReason.STOP_REASON_COMPLETED
                    ? ExecutionPhase.EXECUTION_PHASE_COMPLETED
                    : ExecutionPhase.EXECUTION_PHASE_STOPPED;
            stopped.put(executionId, execution.describe(phase, execution.execution.stop()));
            listener.onExecutionStopped(execution.assignment, reason, nowNanos);
        }
        changes.add(stopped.computeIfAbsent(
                executionId,
                _ -> ExecutionStatus.newBuilder()
                        .setExecutionId(executionId)
                        .setPhase(ExecutionPhase.EXECUTION_PHASE_STOPPED)
                        .build()));
    }

    private void stopExpired(long nowNanos) {
        if (nowNanos < earliestExpiryNanos) {
            return;
        }
        stopMatching(
                execution -> !isCovered(execution.siteLease, nowNanos), StopReason.STOP_REASON_LEASE_EXPIRED, nowNanos);
        earliestExpiryNanos = Long.MAX_VALUE;
        running.values().forEach(this::trackExpiry);
    }

    private void trackExpiry(RunningExecution execution) {
        earliestExpiryNanos = Math.min(earliestExpiryNanos, getExpiryNanos(execution.siteLease));
    }

    private void stopMatching(Predicate<RunningExecution> condition, StopReason reason, long nowNanos) {
        for (RunningExecution execution : List.copyOf(running.values())) {
            if (condition.test(execution)) {
                stopExecution(execution.assignment.getExecutionId(), reason, nowNanos);
            }
        }
    }

    private boolean isCovered(@Nullable SiteLease siteLease, long nowNanos) {
        return nowNanos < getExpiryNanos(siteLease);
    }

    private long getExpiryNanos(@Nullable SiteLease siteLease) {
        return siteLease == null ? leaseExpiryNanos : Math.min(leaseExpiryNanos, siteLease.expiryNanos);
    }

    private SiteLease getSiteLease(LeaseId id) {
        return siteLeases.computeIfAbsent(id, _ -> new SiteLease());
    }

    private void reportChanges(long nowNanos) {
        if (!changes.isEmpty()) {
            reportSender.accept(createReport(nowNanos).addAllExecutions(changes).build());
            changes.clear();
        }
    }

    private WorkerReport.Builder createReport(long nowNanos) {
        return WorkerReport.newBuilder().setIncarnation(incarnation).setSentNanos(nowNanos);
    }
}
