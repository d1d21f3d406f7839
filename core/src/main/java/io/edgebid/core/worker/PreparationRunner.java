package io.edgebid.core.worker;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.google.protobuf.ByteString;
import io.edgebid.core.proto.Assignment;
import io.edgebid.core.proto.PreparationStatus;
import io.edgebid.core.proto.WorkerPreparation;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** A worker's preparations, by hold id. Each lasts until its task starts, or a command no longer lists it. */
final class PreparationRunner {
    private static final class Preparation {
        final Assignment assignment;
        final PreparationStatus.Builder status = PreparationStatus.newBuilder();
        /** Null if the model cannot be prepared, or once the preparation has failed. */
        @Nullable
        PreparedExecution execution;

        ByteString state;
        boolean loadingState;
        /** Keeps the state coming from its source, until the start takes it over. */
        @Nullable
        StateRestore restore;

        Preparation(Assignment assignment) {
            this.assignment = assignment;
            this.state = assignment.getCheckpoint().getState();
        }

        void closeRestore() {
            if (restore != null) {
                restore.close();
                restore = null;
            }
        }

        void cancel() {
            if (execution != null) {
                execution.cancel();
                execution = null;
            }
            closeRestore();
        }
    }

    private final RestoreScheduler restores;
    private final TaskExecutor executor;
    private final ModelCache models;
    private final BlobStore blobs;
    private final @Nullable TaskStateStore states;
    private final LongConsumer onChanged;
    private final Map<Long, Preparation> preparations = new LinkedHashMap<>();
    private boolean changed;

    /** {@code onChanged} gets the time whenever there may be changes that no call of the worker has caused. */
    PreparationRunner(
            TaskExecutor executor,
            ModelCache models,
            BlobStore blobs,
            @Nullable TaskStateStore states,
            LongConsumer onChanged) {
        this.executor = executor;
        this.models = models;
        this.restores = new RestoreScheduler(executor);
        this.blobs = blobs;
        this.states = states;
        this.onChanged = onChanged;
    }

    /** Passes on the turns of preparations that were cancelled or are overdue. */
    void step(long nowNanos) {
        restores.startTurns(nowNanos);
        preparations.values().forEach(this::updateStatus);
    }

    boolean hasChanges() {
        return changed;
    }

    /** Describes every preparation for a report. */
    List<WorkerPreparation> takeStatuses() {
        changed = false;
        List<WorkerPreparation> statuses = new ArrayList<>(preparations.size());
        preparations.forEach((holdId, preparation) -> statuses.add(WorkerPreparation.newBuilder()
                .setHoldId(holdId)
                .setStatus(preparation.status.build())
                .build()));
        return statuses;
    }

    /** The leader repeats the assignment until its revision is accepted, which also repeats a failed load of its blob. */
    void prepareExecution(Assignment assignment, long nowNanos) {
        Preparation existing = findPreparation(assignment);
        Preparation preparation = existing == null ? createPreparation(assignment, nowNanos) : existing;
        changed = true;
        if (assignment.getRevision() <= preparation.status.getAcceptedRevision()) {
            return;
        }
        if (assignment.getCheckpoint().hasStored()
                && preparation.status.getFailure().isEmpty()) {
            restoreStoredState(preparation, assignment);
        } else if (preparation.execution == null || !assignment.getCheckpoint().hasBlob()) {
            restoreState(
                    preparation,
                    assignment.getRevision(),
                    assignment.getCheckpoint().getState(),
                    nowNanos);
        } else if (!preparation.loadingState) {
            preparation.loadingState = true;
            blobs.loadState(assignment.getCheckpoint().getBlob(), (state, loadedNanos) -> {
                preparation.loadingState = false;
                if (state != null
                        && isCurrent(preparation)
                        && assignment.getRevision() > preparation.status.getAcceptedRevision()) {
                    restoreState(preparation, assignment.getRevision(), state, loadedNanos);
                    onChanged.accept(loadedNanos);
                }
            });
        }
    }

    /** Returns what gets the stored state for an execution's start, and continues the transfer of its preparation. */
    StateRestore takeRestore(Assignment assignment) {
        Preparation preparation = findPreparation(assignment);
        if (preparation == null || preparation.restore == null) {
            return createRestore(assignment);
        }
        StateRestore restore = preparation.restore;
        preparation.restore = null;
        // No later revision may replace the start's request.
        preparation.loadingState = true;
        return restore;
    }

    private StateRestore createRestore(Assignment assignment) {
        return new StateRestore(
                requireNonNull(states, "the node has no state store"), executor, assignment.getHoldId());
    }

    /** A task whose model cannot be prepared still gets its state into its file, so that its start has only the last changes to wait for. */
    private void restoreStoredState(Preparation preparation, Assignment assignment) {
        if (preparation.loadingState) {
            return;
        }
        preparation.loadingState = true;
        if (preparation.restore == null) {
            preparation.restore = createRestore(assignment);
        }
        preparation.restore.restoreState(assignment, (result, nowNanos) -> {
            preparation.loadingState = false;
            if (!result.failure().isEmpty()) {
                preparation.status.setFailure(result.failure());
                preparation.cancel();
            } else if (result.content() == null && result.checkpoint().hasStored() && preparation.execution != null) {
                preparation.execution.updateFromFile(nowNanos);
            }
            restoreState(
                    preparation,
                    assignment.getRevision(),
                    requireNonNullElse(result.content(), preparation.state),
                    nowNanos);
            onChanged.accept(nowNanos);
        });
    }

    /** Removes the preparation of an execution that is about to start, and returns it if it can be started. */
    @Nullable
    PreparedExecution takePreparation(Assignment assignment) {
        Preparation preparation = findPreparation(assignment);
        if (preparation == null) {
            return null;
        }
        updateStatus(preparation);
        preparation.closeRestore();
        preparations.remove(assignment.getHoldId());
        return preparation.execution;
    }

    /** Adds the preparations that have memory on the machine. */
    void collectAssignments(int machine, List<Assignment> assignments) {
        for (Preparation preparation : preparations.values()) {
            if (preparation.execution != null && preparation.assignment.getMachine() == machine) {
                assignments.add(preparation.assignment);
            }
        }
    }

    /** Cancels every preparation but those of {@code holdIds}. */
    void retainPreparations(List<Long> holdIds) {
        if (preparations.isEmpty()) {
            return;
        }
        Map<Long, Preparation> obsolete = new LinkedHashMap<>(preparations);
        holdIds.forEach(obsolete::remove);
        obsolete.forEach((holdId, preparation) -> {
            preparations.remove(holdId);
            preparation.cancel();
        });
    }

    /** One with other devices than the assignment's is of no use, and is cancelled. */
    private @Nullable Preparation findPreparation(Assignment assignment) {
        Preparation preparation = preparations.get(assignment.getHoldId());
        if (preparation == null
                || (preparation.assignment.getMachine() == assignment.getMachine()
                        && preparation.assignment.getDevicesList().equals(assignment.getDevicesList()))) {
            return preparation;
        }
        preparations.remove(assignment.getHoldId());
        preparation.cancel();
        return null;
    }

    /** The model starts to load at once, also if the state is a blob. */
    private Preparation createPreparation(Assignment assignment, long nowNanos) {
        Preparation preparation = new Preparation(assignment);
        preparations.put(assignment.getHoldId(), preparation);
        models.makeRoom(assignment, nowNanos);
        preparation.execution = restores.prepare(
                assignment.toBuilder()
                        .setCheckpoint(assignment.getCheckpoint().toBuilder()
                                .clearBlob()
                                .clearStored())
                        .build(),
                nowNanos,
                changeNanos -> {
                    if (isCurrent(preparation)) {
                        updateStatus(preparation);
                        onChanged.accept(changeNanos);
                    }
                });
        return preparation;
    }

    private void restoreState(Preparation preparation, long revision, ByteString state, long nowNanos) {
        if (preparation.execution != null && !state.equals(preparation.state)) {
            preparation.state = state;
            preparation.execution.update(state, nowNanos);
        }
        preparation.status.setAcceptedRevision(revision);
        changed = true;
        updateStatus(preparation);
    }

    private void updateStatus(Preparation preparation) {
        PreparedExecution execution = preparation.execution;
        PreparationStatus.Builder status = preparation.status;
        if (execution != null && !execution.getFailure().isEmpty()) {
            status.setFailure(execution.getFailure());
            preparation.cancel();
            changed = true;
        } else if (status.getPreparedRevision() < status.getAcceptedRevision()
                && (execution == null ? status.getFailure().isEmpty() : execution.isPrepared())) {
            status.setPreparedRevision(status.getAcceptedRevision())
                    .setCatchUpRequired(execution != null && execution.requiresCatchUp());
            changed = true;
        }
    }

    private boolean isCurrent(Preparation preparation) {
        return preparation.equals(preparations.get(preparation.assignment.getHoldId()));
    }
}
