package io.edgebid.node.executor;

import static io.edgebid.core.proto.ExecutionPhase.EXECUTION_PHASE_READY;
import static io.edgebid.core.proto.ExecutionPhase.EXECUTION_PHASE_STARTED;
import static io.edgebid.core.proto.ExecutionPhase.EXECUTION_PHASE_STOPPED;

import com.google.protobuf.ByteString;
import io.edgebid.core.model.Cutovers;
import io.edgebid.core.model.Timing;
import io.edgebid.core.proto.Assignment;
import io.edgebid.core.proto.TaskSpec;
import io.edgebid.core.worker.TaskExecutor.Execution;
import io.edgebid.core.worker.TaskExecutor.Progress;
import io.edgebid.node.executor.FaultInjector.Fault;
import java.util.concurrent.TimeUnit;
import java.util.function.LongConsumer;

/** Computes, from a {@link WorkProfile}, how many results a task has produced. */
final class SimulatedExecution implements Execution {
    /** A declared state is reported once a second, and also on request and at the end. */
    private static final long SNAPSHOT_INTERVAL_MS = 1000;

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
        StateImage image = instance.getImage();
        if (image != null) {
            if (requested || computeVersion() - emittedVersion >= SNAPSHOT_INTERVAL_MS) {
                progress = new Progress(EXECUTION_PHASE_READY, progress.slots(), takeSnapshot(image));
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

    private ByteString takeSnapshot(StateImage image) {
        emittedVersion = computeVersion();
        return image.takeSnapshot(emittedVersion, countResults());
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
        StateImage image = instance.getImage();
        if (image == null) {
            long resultCount = countResults();
            return SimulatedStates.createState(spec, resultCount, sizer.chooseSize(spec, resultCount));
        }
        listener.onFinalState(assignment, computeVersion());
        return takeSnapshot(image);
    }
}
