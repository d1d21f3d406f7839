package io.edgebid.node.executor;

import static io.edgebid.core.proto.ExecutionPhase.EXECUTION_PHASE_READY;
import static io.edgebid.core.proto.ExecutionPhase.EXECUTION_PHASE_STARTED;
import static io.edgebid.core.proto.ExecutionPhase.EXECUTION_PHASE_STOPPED;

import com.google.protobuf.ByteString;
import io.edgebid.core.model.Checkpoints;
import io.edgebid.core.model.Cutovers;
import io.edgebid.core.model.Timing;
import io.edgebid.core.proto.Assignment;
import io.edgebid.core.proto.TaskSpec;
import io.edgebid.core.state.ByteRange;
import io.edgebid.core.worker.TaskExecutor.AnnouncedState;
import io.edgebid.core.worker.TaskExecutor.Execution;
import io.edgebid.core.worker.TaskExecutor.Progress;
import io.edgebid.node.executor.FaultInjector.Fault;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** Computes, from a {@link WorkProfile}, how many results a task has produced. */
final class SimulatedExecution implements Execution {
    /** A declared state is reported once a second, and also on request and at the end. */
    private static final long SNAPSHOT_INTERVAL_MS = 1000;

    /** A state file is announced as often as a worker would store a large state that is reported in lines. */
    private static final long FILE_INTERVAL_MS = 3500;

    private final Assignment assignment;
    private final TaskSpec spec;
    private final SimulatedInstance instance;
    private final FaultInjector faults;
    private final SimulatedStates.Sizer sizer;
    private final StateListener listener;
    private final Fault fault;
    private final long startNanos;
    private long advancedNanos;
    private long emittedResultCount;
    private long emittedVersion;
    private Progress progress;
    /** The declared state as of its latest announcement, if the task has a state file. */
    private final @Nullable SyntheticState fileState;
    /** Null while the store has no state of which these are the changes. */
    private @Nullable List<ByteRange> changedRanges;

    private boolean announced;

    /** {@code instance} has been given the assignment's state. */
    SimulatedExecution(
            Assignment assignment,
            SimulatedInstance instance,
            FaultInjector faults,
            SimulatedStates.Sizer sizer,
            StateListener listener,
            long nowNanos) {
        this.assignment = assignment;
        this.listener = listener;
        this.emittedVersion = instance.getVersion();
        this.spec = assignment.getSpec();
        this.instance = instance;
        this.faults = faults;
        this.sizer = sizer;
        this.fault = faults.chooseFault(assignment, instance.getSlots());
        this.startNanos = nowNanos;
        SyntheticState restored = instance.findFileState();
        this.changedRanges = restored == null ? null : new ArrayList<>();
        this.fileState = assignment.getStateStore() && instance.getWork().stateBytes() > Checkpoints.MAX_INLINE_BYTES
                ? Objects.requireNonNullElseGet(restored, () -> new SyntheticState(spec.getId(), instance.getWork()))
                : null;
        this.advancedNanos = nowNanos;
        this.progress = new Progress(EXECUTION_PHASE_STARTED, instance.getSlots(), ByteString.EMPTY);
        updateReadiness();
    }

    @Override
    public void advance(long nowNanos, long expiryNanos) {
        advancedNanos = nowNanos;
        if (nowNanos - startNanos >= fault.failureDelayNanos() || faults.isSourceOffline(spec)) {
            end("a simulated fault ended it");
        } else {
            updateReadiness();
            emitState(/* requested= */ false);
        }
    }

    @Override
    public Progress getProgress() {
        return progress;
    }

    @Override
    public int getRestoreMs() {
        long restoreNanos = Math.min(instance.estimateRestoreNanos(countResults()), Cutovers.MAX_PREPARATION);
        return (int) Math.ceil(Timing.toMillis(restoreNanos));
    }

    @Override
    public @Nullable AnnouncedState takeAnnouncedState() {
        if (!announced || fileState == null) {
            return null;
        }
        announced = false;
        AnnouncedState state =
                new AnnouncedState(fileState.createCopy(), fileState.getLength(), changedRanges, () -> {});
        changedRanges = new ArrayList<>();
        return state;
    }

    @Override
    public boolean isWorking() {
        return advancedNanos >= instance.getReadyNanos();
    }

    @Override
    public void requestCheckpoint(long nowNanos, LongConsumer onTaken) {
        emitState(/* requested= */ true);
        onTaken.accept(nowNanos);
    }

    @Override
    public void stop() {
        end("");
    }

    private void updateReadiness() {
        boolean ready = instance.isReady(advancedNanos) && advancedNanos - startNanos < fault.notReadyDelayNanos();
        if (ready && progress.phase() == EXECUTION_PHASE_STARTED) {
            progress = new Progress(EXECUTION_PHASE_READY, progress.slots(), progress.state());
        } else if (!ready && progress.phase() == EXECUTION_PHASE_READY) {
            progress = new Progress(
                    EXECUTION_PHASE_STARTED,
                    progress.slots(),
                    progress.state(),
                    "",
                    "a simulated fault stalled it",
                    "",
                    "");
        }
    }

    private void emitState(boolean requested) {
        if (progress.phase() != EXECUTION_PHASE_READY) {
            return;
        }
        if (instance.declaresState()) {
            long intervalMs = fileState == null || changedRanges == null ? SNAPSHOT_INTERVAL_MS : FILE_INTERVAL_MS;
            if (requested || computeVersion() - emittedVersion >= intervalMs) {
                progress = new Progress(EXECUTION_PHASE_READY, progress.slots(), takeSnapshot());
            }
            return;
        }
        long resultCount = countResults();
        int size = sizer.chooseSize(spec, resultCount);
        if ((size > 0 || requested) && resultCount != emittedResultCount) {
            emittedResultCount = resultCount;
            progress = new Progress(
                    EXECUTION_PHASE_READY, progress.slots(), SimulatedStates.createState(spec, resultCount, size));
        }
    }

    /** Returns no bytes if the state is announced as a file. */
    private ByteString takeSnapshot() {
        emittedVersion = computeVersion();
        if (fileState == null) {
            return instance.getImage().takeSnapshot(emittedVersion, countResults());
        }
        fileState.advanceTo(emittedVersion, countResults(), (start, end) -> {
            if (changedRanges != null) {
                changedRanges.add(new ByteRange(start, end - start));
            }
        });
        announced = true;
        return ByteString.EMPTY;
    }

    private long computeVersion() {
        return instance.getVersion() + TimeUnit.NANOSECONDS.toMillis(computeWorkNanos());
    }

    private long countResults() {
        WorkProfile profile = instance.getProfile();
        return profile.countResults(profile.computeWorkNanos(instance.getResultCount()) + computeWorkNanos());
    }

    private long computeWorkNanos() {
        long workEndNanos = startNanos + Math.min(advancedNanos - startNanos, fault.notReadyDelayNanos());
        return Math.max(0, workEndNanos - instance.getReadyNanos());
    }

    private void end(String failure) {
        if (progress.hasEnded()) {
            return;
        }
        ByteString state = createFinalState();
        instance.release();
        progress = new Progress(EXECUTION_PHASE_STOPPED, progress.slots(), state, "", "", "", failure);
    }

    private ByteString createFinalState() {
        if (!instance.declaresState()) {
            long resultCount = countResults();
            return SimulatedStates.createState(spec, resultCount, sizer.chooseSize(spec, resultCount));
        }
        listener.onFinalState(assignment, computeVersion());
        return takeSnapshot();
    }
}
