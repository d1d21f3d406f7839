package io.edgebid.core.worker;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.edgebid.core.model.Checkpoints;
import io.edgebid.core.proto.Assignment;
import io.edgebid.core.proto.BlobReference;
import io.edgebid.core.proto.Checkpoint;
import io.edgebid.core.proto.ExecutionPhase;
import io.edgebid.core.proto.ExecutionStatus;
import io.edgebid.core.proto.LeaseId;
import io.edgebid.core.proto.StopReason;
import io.edgebid.core.proto.TakeCheckpoint;
import io.edgebid.core.worker.HeldLeases.SiteLease;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Runs a worker's executions, stops each when a lease that covers it ends, and collects their statuses. */
final class ExecutionRunner {
    /** A killed process keeps its slots until it is gone. A start waits for that rather than fail for lack of them: 2 s, in steps, so that a pause does not count. */
    private static final int KILL_TIMEOUT_STEP_COUNT = 20;

    /** A node with this many executions lists them even if they are unchanged, which keeps their running times fresh. */
    private static final int MAX_ALWAYS_LISTED_COUNT = 8;

    /** @param expiryNanos the end of its leases so far. After that the leader may have restarted the task elsewhere */
    private record DeferredStart(
            Assignment assignment,
            long expiryNanos,
            @Nullable StateRestore restore) {}

    private final TaskExecutor executor;
    private final ModelCache models;
    private final HeldLeases leases;
    private final PreparationRunner preparations;
    private final BlobStore blobs;
    private final @Nullable TaskStateStore states;
    private final SavedExecutions saved;
    private final ExecutionListener listener;
    private final LongConsumer onChanged;
    private final Map<Long, RunningExecution> running = new LinkedHashMap<>();
    private final TaskTotals totals = new TaskTotals();
    /** Kept until the leader has recorded them, so that a repeated start cannot run one again. */
    private final Map<Long, ExecutionStatus> stopped = new LinkedHashMap<>();

    /** The starts that wait for their state, by execution id. */
    private final Map<Long, DeferredStart> deferredStarts = new HashMap<>();

    private List<ExecutionStatus> changes = new ArrayList<>();
    /** No running execution's lease expires before this time, since a renewal only extends a lease. */
    private long earliestExpiryNanos = Long.MAX_VALUE;

    private int remainingKillStepCount;
    private long leaseExpiryCount;
    private boolean shuttingDown;

    /** {@code onChanged} gets the time whenever there may be changes that no call of the worker has caused. */
    ExecutionRunner(
            TaskExecutor executor,
            ModelCache models,
            HeldLeases leases,
            PreparationRunner preparations,
            BlobStore blobs,
            @Nullable TaskStateStore states,
            SavedExecutions saved,
            ExecutionListener listener,
            LongConsumer onChanged) {
        this.executor = executor;
        this.models = models;
        this.leases = leases;
        this.preparations = preparations;
        this.blobs = blobs;
        this.states = states;
        this.saved = saved;
        this.listener = listener;
        this.onChanged = onChanged;
    }

    boolean isIdle() {
        return running.isEmpty();
    }

    boolean hasExecutionUnder(LeaseId lease) {
        return running.values().stream()
                .anyMatch(execution -> execution.assignment.getLease().equals(lease));
    }

    boolean hasDeferredStarts() {
        return !deferredStarts.isEmpty();
    }

    boolean hasChanges() {
        return !changes.isEmpty();
    }

    List<ExecutionStatus> takeChanges() {
        List<ExecutionStatus> taken = changes;
        changes = new ArrayList<>();
        return taken;
    }

    /**
     * Returns the statuses for a heartbeat, which replace the changes.
     *
     * @param digestMatched the leader had every status at the last heartbeat that it answered
     */
    List<ExecutionStatus> describeForHeartbeat(boolean digestMatched, long nowNanos) {
        changes.clear();
        List<ExecutionStatus> statuses = new ArrayList<>(stopped.values());
        boolean hasLeader = nowNanos < leases.getExpiryNanos(null);
        boolean required = running.size() <= MAX_ALWAYS_LISTED_COUNT;
        for (RunningExecution execution : running.values()) {
            ExecutionStatus status = hasLeader
                    ? execution.describeForHeartbeat(running.size(), digestMatched, required, nowNanos)
                    : execution.describeProgress(/* withState= */ false);
            if (status != null) {
                statuses.add(status);
            }
        }

        return statuses;
    }

    long computeDigest() {
        return running.values().stream()
                .mapToLong(RunningExecution::getReportedHash)
                .sum();
    }

    void step(long nowNanos) {
        remainingKillStepCount = Math.max(0, remainingKillStepCount - 1);
        if (!deferredStarts.isEmpty()) {
            // No leader repeats these any more.
            deferredStarts.values().stream()
                    .filter(start -> nowNanos >= start.expiryNanos())
                    .toList()
                    .forEach(start -> removeDeferredStart(start.assignment().getExecutionId()));
        }
        stopExpired(nowNanos);
        if (!running.isEmpty()) {
            // One pass, since reading each execution from memory is most of a step's cost.
            List<RunningExecution> changed = new ArrayList<>();
            for (RunningExecution execution : running.values()) {
                execution.advance(nowNanos, leases.getExpiryNanos(execution.siteLease));
                if (execution.isComplete() || execution.hasEnded() || execution.hasChanged()) {
                    changed.add(execution);
                }
            }
            listener.onStep(nowNanos);
            for (RunningExecution execution : changed) {
                if (execution.isComplete() && execution.stopReason == null) {
                    stopExecution(execution.assignment.getExecutionId(), StopReason.STOP_REASON_COMPLETED, nowNanos);
                } else if (execution.hasChanged()) {
                    queueStatus(execution, nowNanos);
                } else if (execution.hasEnded()) {
                    // The store may have stalled.
                    removeIfEnded(execution, nowNanos);
                }
            }
        }
    }

    void startExecution(Assignment assignment, long nowNanos) {
        startExecution(assignment, null, nowNanos);
    }

    void takeCheckpoint(TakeCheckpoint request, long nowNanos) {
        RunningExecution execution = running.get(request.getExecutionId());
        if (execution != null && execution.stopReason == null) {
            execution.advance(nowNanos, leases.getExpiryNanos(execution.siteLease));
            execution.requestCheckpoint(
                    request.getId(), nowNanos, takenNanos -> handleCheckpoint(request.getExecutionId(), takenNanos));
        }
    }

    void forgetExecution(long executionId, long nowNanos) {
        RunningExecution execution = running.get(executionId);
        if (execution != null && !execution.isKilled() && execution.stopReason != StopReason.STOP_REASON_COMPLETED) {
            // Its task may already run elsewhere, as after a pause that this machine's clock did not count.
            execution.cancelled = true;
            killExecution(execution, nowNanos);
        }
        stopped.remove(executionId);
        saved.forgetExecution(executionId);
        removeDeferredStart(executionId);
    }

    /** Stops every execution, and starts no more. */
    void shutDown(long nowNanos) {
        shuttingDown = true;
        List.copyOf(running.keySet()).forEach(id -> stopExecution(id, StopReason.STOP_REASON_SHUTDOWN, nowNanos));
    }

    List<Assignment> listRunningAssignments() {
        return running.values().stream()
                .filter(execution -> !execution.isKilled())
                .map(execution -> execution.assignment)
                .toList();
    }

    /** See {@link TaskTotals#collectTotals}. */
    void collectAssignments(int machine, List<Assignment> assignments) {
        totals.collectTotals(machine, assignments);
    }

    List<BlobReference> listBlobs() {
        return Stream.concat(
                        running.values().stream().flatMap(execution -> Stream.ofNullable(execution.getBlob())),
                        stopped.values().stream()
                                .filter(status -> status.getCheckpoint().hasBlob())
                                .map(status -> status.getCheckpoint().getBlob()))
                .toList();
    }

    /** Returns whether a killed execution may soon free slots and memory that the leader already counts as free. */
    boolean isAwaitingKill(int machine) {
        return remainingKillStepCount > 0
                && running.values().stream()
                        .anyMatch(execution -> execution.isKilled() && execution.assignment.getMachine() == machine);
    }

    long getLeaseExpiryCount() {
        return leaseExpiryCount;
    }

    /** {@code restored} is set once a large state has been loaded. */
    private void startExecution(Assignment requested, StateRestore.@Nullable Result restored, long nowNanos) {
        Assignment assignment = restored == null
                ? requested
                : requested.toBuilder().setCheckpoint(restored.checkpoint()).build();
        long executionId = assignment.getExecutionId();
        RunningExecution execution = running.get(executionId);
        if (execution == null) {
            SiteLease siteLease = leases.findSiteLease(assignment);
            if (shuttingDown || stopped.containsKey(executionId) || !leases.isCovered(siteLease, nowNanos)) {
                stopExecution(executionId, StopReason.STOP_REASON_LEASE_EXPIRED, nowNanos);
                return;
            }
            if (isAwaitingKill(assignment.getMachine())) {
                // The leader repeats the start.
                return;
            }
            Assignment resolved = assignment;
            if (restored == null
                    && (assignment.getCheckpoint().hasBlob()
                            || assignment.getCheckpoint().hasStored())) {
                deferStart(assignment, leases.getExpiryNanos(siteLease));
                return;
            }
            if (restored != null && restored.content() != null) {
                resolved = assignment.toBuilder()
                        .setCheckpoint(Checkpoints.clearState(assignment.getCheckpoint().toBuilder())
                                .setState(restored.content()))
                        .build();
            }
            PreparedExecution prepared = preparations.takePreparation(assignment);
            boolean almostReady = prepared != null && prepared.isPrepared();
            long expiryNanos = leases.getExpiryNanos(siteLease);
            LongConsumer onExecutionChanged = changeNanos -> handleChange(executionId, changeNanos);
            TaskExecutor.Execution started = prepared == null
                    ? startUnprepared(resolved, nowNanos, expiryNanos, onExecutionChanged)
                    : prepared.start(resolved, nowNanos, expiryNanos, onExecutionChanged);
            RunningTime runningTime = new RunningTime(assignment.getCheckpoint(), assignment.getFencingToken());
            CheckpointWriter checkpoints = new CheckpointWriter(
                    blobs, states, assignment, runningTime, endNanos -> handleCheckpoint(executionId, endNanos));
            execution = new RunningExecution(
                    assignment,
                    started,
                    siteLease,
                    runningTime,
                    checkpoints,
                    restored == null ? "" : restored.loss(),
                    nowNanos);
            running.put(executionId, execution);
            totals.addTask(assignment);
            trackExpiry(execution);
            listener.onExecutionStarted(assignment, nowNanos);
            if (almostReady && started.getProgress().phase() == ExecutionPhase.EXECUTION_PHASE_STARTED) {
                // Its first status waits for its readiness, or for the next step, so that the origin hears of both at
                // once.
                return;
            }
        }
        queueStatus(execution, nowNanos);
    }

    private TaskExecutor.Execution startUnprepared(
            Assignment assignment, long nowNanos, long expiryNanos, LongConsumer onExecutionChanged) {

        models.makeRoom(assignment, nowNanos);
        return executor.start(assignment, nowNanos, expiryNanos, onExecutionChanged);
    }

    /** The leader repeats a start until it has run, which also repeats a load that failed. */
    private void deferStart(Assignment assignment, long expiryNanos) {
        long executionId = assignment.getExecutionId();
        DeferredStart open = deferredStarts.get(executionId);
        if (open != null && Checkpoints.hasSameState(open.assignment().getCheckpoint(), assignment.getCheckpoint())) {
            deferredStarts.put(executionId, new DeferredStart(assignment, expiryNanos, open.restore()));
            return;
        }
        removeDeferredStart(executionId);
        Checkpoint checkpoint = assignment.getCheckpoint();
        if (checkpoint.hasStored()) {
            StateRestore restore = preparations.takeRestore(assignment);
            deferredStarts.put(executionId, new DeferredStart(assignment, expiryNanos, restore));
            restore.restoreState(assignment, (result, nowNanos) -> continueStart(assignment, result, nowNanos));

        } else {
            deferredStarts.put(executionId, new DeferredStart(assignment, expiryNanos, null));
            blobs.loadState(
                    checkpoint.getBlob(),
                    (state, nowNanos) -> continueStart(
                            assignment,
                            state == null ? null : new StateRestore.Result(checkpoint, state, "", ""),
                            nowNanos));
        }
    }

    /** {@code restored} is null if a blob's load has failed. */
    private void continueStart(Assignment requested, StateRestore.@Nullable Result restored, long nowNanos) {
        long executionId = requested.getExecutionId();
        DeferredStart start = deferredStarts.get(executionId);
        if (start == null || !Checkpoints.hasSameState(start.assignment().getCheckpoint(), requested.getCheckpoint())) {
            return;
        }
        if (restored != null && !restored.failure().isEmpty()) {
            ExecutionStatus failed = ExecutionStatus.newBuilder()
                    .setExecutionId(executionId)
                    .setPhase(ExecutionPhase.EXECUTION_PHASE_FAILED)
                    .setFailure(restored.failure())
                    .build();
            stopped.put(executionId, failed);
            changes.add(failed);
        } else if (restored != null && nowNanos < start.expiryNanos()) {
            stopExpired(nowNanos);
            startExecution(start.assignment(), restored, nowNanos);
        }
        removeDeferredStart(executionId);
        onChanged.accept(nowNanos);
    }

    private void removeDeferredStart(long executionId) {
        DeferredStart start = deferredStarts.remove(executionId);
        if (start != null && start.restore() != null) {
            start.restore().close();
        }
    }

    /** Suspends the execution once the rest of its state can be sent to its winner at once. */
    void stopExecutionInTurn(long executionId, long nowNanos) {
        RunningExecution execution = running.get(executionId);
        if (execution != null
                && states != null
                && execution.awaitTurn(states::getNowNanos, () -> handleTurn(executionId))) {
            // Or the leader would take this worker for silent.
            if (running.containsKey(executionId)) {
                queueStatus(execution, nowNanos);
            }
        } else {
            stopExecution(executionId, StopReason.STOP_REASON_SUSPENDED, nowNanos);
        }
    }

    private void handleTurn(long executionId) {
        long nowNanos = requireNonNull(states).getNowNanos();
        stopExpired(nowNanos);
        if (running.containsKey(executionId)) {
            stopExecution(executionId, StopReason.STOP_REASON_SUSPENDED, nowNanos);
        }
        onChanged.accept(nowNanos);
    }

    /** Asks the execution to stop if it runs, and in any case makes sure that it never starts. */
    void stopExecution(long executionId, StopReason reason, long nowNanos) {
        RunningExecution execution = running.get(executionId);
        if (execution == null) {
            removeDeferredStart(executionId);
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
            execution.advance(nowNanos, leases.getExpiryNanos(execution.siteLease));
            execution.stopReason = reason;
            execution.execution.stop();
        }
        // Even during a slow stop, or the leader would take this worker for silent.
        queueStatus(execution, nowNanos);
    }

    private void queueStatus(RunningExecution execution, long nowNanos) {
        if (!removeIfEnded(execution, nowNanos)) {
            if (execution.takeFirstReadiness()) {
                listener.onExecutionReady(execution.assignment, nowNanos);
            }
            recordCompletion(execution, nowNanos);
            changes.add(execution.describeProgress(/* withState= */ false));
        }
    }

    private void recordCompletion(RunningExecution execution, long nowNanos) {
        if (execution.takeCompletion()) {
            listener.onExecutionCompleted(execution.assignment, nowNanos);
            saved.putResult(execution.describeForDisk(), nowNanos);
        }
    }

    private void handleChange(long executionId, long nowNanos) {
        stopExpired(nowNanos);
        RunningExecution execution = running.get(executionId);
        if (execution != null && !removeIfEnded(execution, nowNanos)) {
            execution.advance(nowNanos, leases.getExpiryNanos(execution.siteLease));
            if (execution.hasChanged()) {
                queueStatus(execution, nowNanos);
            }
        }
        onChanged.accept(nowNanos);
    }

    private void handleCheckpoint(long executionId, long nowNanos) {
        stopExpired(nowNanos);
        RunningExecution execution = running.get(executionId);
        if (execution != null && !removeIfEnded(execution, nowNanos)) {
            changes.add(execution.describeCheckpoint(nowNanos));
        }
        onChanged.accept(nowNanos);
    }

    private boolean removeIfEnded(RunningExecution execution, long nowNanos) {
        ExecutionStatus status = execution.describeEnd(nowNanos);
        if (status == null) {
            if (execution.takeUncopiedEnd()) {
                // This node may be cut off, and its process may end before it knows that.
                saved.putResult(execution.describeForDisk(), nowNanos);
            }
            return false;
        }
        running.remove(status.getExecutionId());
        totals.removeTask(execution.assignment);
        stopped.put(status.getExecutionId(), status);
        changes.add(status);
        ExecutionStatus result = execution.describeForDisk();
        if (result.getCompleted() || !execution.cancelled) {
            saved.putResult(result, nowNanos);
        }
        if (!execution.isKilled()) {
            StopReason reason = status.getPhase() == ExecutionPhase.EXECUTION_PHASE_COMPLETED
                    ? StopReason.STOP_REASON_COMPLETED
                    : requireNonNullElse(execution.stopReason, StopReason.STOP_REASON_SHUTDOWN);
            listener.onExecutionStopped(execution.assignment, reason, nowNanos);
        }
        models.evictFromOverfullMachines(nowNanos);
        return true;
    }

    void stopExpired(long nowNanos) {
        if (!leases.isKillDue(earliestExpiryNanos, nowNanos)) {
            return;
        }
        earliestExpiryNanos = Long.MAX_VALUE;
        for (RunningExecution execution : List.copyOf(running.values())) {
            if (!leases.isKillDue(leases.getExpiryNanos(execution.siteLease), nowNanos)) {
                trackExpiry(execution);
            } else if (!execution.isKilled()) {
                leaseExpiryCount++;
                killExecution(execution, nowNanos);
            }
        }
    }

    private void killExecution(RunningExecution execution, long nowNanos) {
        execution.kill();
        recordCompletion(execution, nowNanos);
        remainingKillStepCount = KILL_TIMEOUT_STEP_COUNT;
        listener.onExecutionStopped(execution.assignment, StopReason.STOP_REASON_LEASE_EXPIRED, nowNanos);
        removeIfEnded(execution, nowNanos);
    }

    private void trackExpiry(RunningExecution execution) {
        earliestExpiryNanos = Math.min(earliestExpiryNanos, leases.getExpiryNanos(execution.siteLease));
    }
}
