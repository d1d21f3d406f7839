package io.edgebid.core.host;

import static java.util.Objects.requireNonNull;

import io.edgebid.core.health.MachineSelector;
import io.edgebid.core.health.Uptime;
import io.edgebid.core.leader.LeaderContext;
import io.edgebid.core.lease.WorkerLeases;
import io.edgebid.core.ledger.Admission;
import io.edgebid.core.ledger.Capacity;
import io.edgebid.core.model.Checkpoints;
import io.edgebid.core.model.SavedState;
import io.edgebid.core.model.Timing;
import io.edgebid.core.move.Precopy;
import io.edgebid.core.proto.MoveCause;
import io.edgebid.core.proto.PreparationStatus;
import io.edgebid.core.proto.Reservation;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Moves executions to other machines of this site: holds capacity there, prepares the task, and only then stops it. Its
 * end gives the task that capacity. A later leader frees the hold and begins again.
 */
final class Relocator {
    /** A move whose source still runs. */
    private static final class Relocation {
        final MoveCause cause;
        final long cutoverNanos;
        Precopy precopy;
        long requestNanos;

        Relocation(MoveCause cause, long cutoverNanos, Precopy precopy) {
            this.cause = cause;
            this.precopy = precopy;
            this.cutoverNanos = cutoverNanos;
        }
    }

    private record Failure(long executionId, int machine) {}

    private final LeaderContext context;
    private final WorkerLeases workers;
    private final MachineSelector selector;
    private final RestartPlanner restarts;
    private final ExecutionTable executions;
    private final RelocationHolds holds;
    private final PreparationTable preparations;
    private final CheckpointRequests checkpoints;
    private final Consumer<Reservation> onCutover;
    private final Map<Long, Relocation> relocationsByExecutionId = new LinkedHashMap<>();
    private final Set<Failure> failures = new HashSet<>();

    /** {@code onCutover} gets the reservation of each execution that must now stop. */
    Relocator(
            LeaderContext context,
            WorkerLeases workers,
            MachineSelector selector,
            RestartPlanner restarts,
            ExecutionTable executions,
            RelocationHolds holds,
            PreparationTable preparations,
            CheckpointRequests checkpoints,
            Consumer<Reservation> onCutover) {
        this.context = context;
        this.workers = workers;
        this.selector = selector;
        this.restarts = restarts;
        this.executions = executions;
        this.holds = holds;
        this.preparations = preparations;
        this.checkpoints = checkpoints;
        this.onCutover = onCutover;
    }

    /** Returns false, and changes nothing, if no other machine fits. */
    boolean startMove(Reservation running, MoveCause cause, long cutoverNanos, IntPredicate isEligible) {
        if (!(restarts.admitElsewhere(
                        running,
                        machine -> isEligible.test(machine)
                                && !failures.contains(new Failure(running.getExecutionId(), machine)))
                instanceof Admission.Admitted(int machine))) {
            return false;
        }
        Reservation hold = holds.createHold(
                running,
                created -> selector.assignMachine(
                        created,
                        machine,
                        running.getFailures(),
                        selector.getRestores().getRestoreMs(running)));
        if (executions.mayProduceResults(running)
                && (running.getCheckpoint().hasStored()
                        || isFirstStatePending(running)
                        || selector.getRestores().estimateReadiness(hold).preparationRequired())) {
            Relocation relocation = new Relocation(
                    cause, cutoverNanos, Precopy.start(context.generateId(), SavedState.of(running.getCheckpoint())));
            relocationsByExecutionId.put(running.getExecutionId(), relocation);
            preparations.prepareTask(running, holds.commitHold(hold), relocation.precopy.revision());
        } else {
            cutOver(running);
        }
        return true;
    }

    /** {@code running} has a hold on another machine. */
    boolean stopsBy(Reservation running, long cutoverNanos) {
        Relocation relocation = findRelocation(running);
        return relocation == null || relocation.cutoverNanos <= cutoverNanos;
    }

    /** The destination has restored the latest checkpoint that it was sent, or has failed. */
    void handlePreparationResult(Reservation running) {
        Relocation relocation = findRelocation(running);
        PreparationStatus status = preparations.findStatus(running);
        if (relocation == null || status == null) {
            return;
        }
        if (!status.getFailure().isEmpty()) {
            Failure failure = new Failure(
                    running.getExecutionId(),
                    requireNonNull(holds.findHold(running)).getMachine());
            failures.add(failure);
            context.schedule(Timing.fromMillis(Uptime.STABLE_DURATION_MS), () -> failures.remove(failure));
            abandonMove(running);
        } else if (relocation.precopy.checkpointRequestId() == 0) {
            relocation.precopy = relocation.precopy.handleRestore(
                    status.getCatchUpRequired(), /* rttNanos= */ 0, context::generateId, context.getNowNanos());
            if (relocation.precopy.finished()) {
                finishPrecopy(running, relocation);
            } else {
                requestCheckpoint(running, relocation);
            }
        }
    }

    void tick() {
        executions.removeObsoleteRelocations();
        for (long executionId : List.copyOf(relocationsByExecutionId.keySet())) {
            Reservation running = context.getLedger().getReservations().findByExecutionId(executionId);
            Relocation relocation = running == null ? null : findRelocation(running);
            if (running == null || relocation == null) {
                relocationsByExecutionId.remove(executionId);
            } else if (!isUseful(running, relocation.cause)) {
                abandonMove(running);
            } else if (!executions.mayProduceResults(running) || context.getNowNanos() >= relocation.cutoverNanos) {
                cutOver(running);
            } else if (relocation.precopy.finished()) {
                finishPrecopy(running, relocation);
            } else if (relocation.precopy.checkpointRequestId() != 0
                    && context.getAge(relocation.requestNanos) >= Timing.REPLY_TIMEOUT) {
                requestCheckpoint(running, relocation);
            }
            context.endTransaction();
        }
    }

    /** Returns null unless the execution is being prepared for, and still has its hold. */
    private @Nullable Relocation findRelocation(Reservation running) {
        return holds.findHold(running) == null ? null : relocationsByExecutionId.get(running.getExecutionId());
    }

    private void requestCheckpoint(Reservation running, Relocation relocation) {
        relocation.requestNanos = context.getNowNanos();
        checkpoints.requestCheckpoint(running, relocation.precopy.checkpointRequestId(), stored -> {
            if (!relocation.equals(findRelocation(stored))) {
                return;
            }
            relocation.precopy =
                    relocation.precopy.handleCheckpoint(SavedState.of(stored.getCheckpoint()), context::generateId);
            if (relocation.precopy.finished()) {
                finishPrecopy(stored, relocation);
            } else {
                preparations.prepareTask(stored, requireNonNull(holds.findHold(stored)), relocation.precopy.revision());
            }
        });
    }

    /** A task's first large state may be stored only during the preparation, which then starts again. */
    private void finishPrecopy(Reservation running, Relocation relocation) {
        SavedState state = SavedState.of(running.getCheckpoint());
        if (state.stored() && !relocation.precopy.sentState().stored()) {
            relocation.precopy = Precopy.start(context.generateId(), state);
            preparations.prepareTask(running, requireNonNull(holds.findHold(running)), relocation.precopy.revision());
        } else if (!isFirstStatePending(running)) {
            cutOver(running);
        }
    }

    private boolean isFirstStatePending(Reservation running) {
        ExecutionProgress progress = executions.findProgress(running);
        return progress != null
                && progress.status().getFirstStateBytes() > 0
                && !running.getCheckpoint().hasStored();
    }

    private void cutOver(Reservation running) {
        if (Checkpoints.isTooLarge(running.getCheckpointError())) {
            // It has outgrown the limit during the preparation.
            abandonMove(running);
            return;
        }
        if (relocationsByExecutionId.remove(running.getExecutionId()) != null) {
            executions.recordPreparedRelocation(running);
        }
        holds.markStopping(running);
        onCutover.accept(running);
    }

    private void abandonMove(Reservation running) {
        relocationsByExecutionId.remove(running.getExecutionId());
        holds.removeHold(running);
    }

    /** An operator may have ended the drain of the source, or begun one of the destination. */
    private boolean isUseful(Reservation running, MoveCause cause) {
        Capacity capacity = context.getLedger().getCapacity();
        return (cause != MoveCause.MOVE_CAUSE_DRAIN
                        || capacity.isDraining(running.getMachine())
                        || workers.isLeaving(running.getMachine()))
                && !capacity.isDraining(requireNonNull(holds.findHold(running)).getMachine());
    }
}
