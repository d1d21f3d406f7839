package io.edgebid.node.executor;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import io.edgebid.core.model.Checkpoints;
import io.edgebid.core.proto.Assignment;
import io.edgebid.core.proto.TaskSpec;
import io.edgebid.core.state.StateFile;
import io.edgebid.core.worker.ModelStore;
import io.edgebid.core.worker.PreparedExecution;
import io.edgebid.core.worker.TaskExecutor;
import io.edgebid.node.executor.FaultInjector.Fault;
import io.edgebid.node.executor.resource.SlotAllocator;
import io.edgebid.node.executor.resource.StartException;
import io.edgebid.node.platform.EventLoop;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Simulates inference by computing, from a {@link WorkProfile}, how many results are due. Tasks on one machine share
 * a model for as long as any of them runs.
 */
public final class SimulatedExecutor implements TaskExecutor {

    private final SimulatedModels models = new SimulatedModels();
    private final SlotAllocator slotAllocator = new SlotAllocator();
    private final EventLoop loop;
    private final FaultInjector faults;
    private final SimulatedStates.Sizer sizer;
    private final Map<Integer, PrefillScheduler> prefillSchedulersByMachine = new HashMap<>();
    private final Map<Long, SyntheticFile> filesByHoldId = new HashMap<>();
    private StateListener stateListener = StateListener.NONE;
    private boolean sparseStates;

    public SimulatedExecutor(EventLoop loop) {
        this(loop, (_, _) -> Fault.NONE, SimulatedStates.Sizer.FINAL_ONLY);
    }

    public SimulatedExecutor(EventLoop loop, FaultInjector faults, SimulatedStates.Sizer sizer) {
        this.loop = loop;
        this.faults = faults;
        this.sizer = sizer;
    }

    /** Makes all later restores on {@code machine} share this rate. Without it, each has that of its model. */
    public void setPrefillRate(int machine, double tokensPerS) {
        prefillSchedulersByMachine.put(machine, new PrefillScheduler(loop, tokensPerS));
    }

    /** See {@link SparseChunks}. All executors of a city need the same value, from before its first task. */
    public void setSparseStates(boolean sparseStates) {
        this.sparseStates = sparseStates;
    }

    public void setStateListener(StateListener stateListener) {
        this.stateListener = stateListener;
    }

    @Override
    public Execution start(Assignment assignment, long nowNanos, long expiryNanos, LongConsumer onChanged) {
        try {
            return startExecution(assignment, createInstance(assignment, nowNanos), nowNanos, onChanged);
        } catch (StartException e) {
            return e.toExecution();
        }
    }

    @Override
    public PreparedExecution prepare(Assignment assignment, long nowNanos, LongConsumer onChanged) {
        try {
            return new Preparation(assignment, createInstance(assignment, nowNanos), nowNanos, onChanged);
        } catch (StartException e) {
            return e.toExecution();
        }
    }

    /** A task that declares a large state gets it in a file. */
    @Override
    public @Nullable StateFile findStateFile(Assignment assignment, long sizeBytes) {
        try {
            DeclaredWork work = parseWork(assignment.getSpec());
            return work.stateBytes() <= Checkpoints.MAX_INLINE_BYTES && sizeBytes <= Checkpoints.MAX_STATE_BYTES
                    ? null
                    : filesByHoldId.computeIfAbsent(
                            assignment.getHoldId(),
                            _ -> new SyntheticFile(assignment.getSpec().getId(), work));
        } catch (StartException _) {
            // Its start reports that.
            return null;
        }
    }

    @Override
    public void releaseStateFile(long holdId) {
        filesByHoldId.remove(holdId);
    }

    @Override
    public ModelStore getModelStore() {
        return models;
    }

    private DeclaredWork parseWork(TaskSpec spec) throws StartException {
        return DeclaredWork.parseParameters(spec.getParameters()).withSparse(sparseStates);
    }

    private SimulatedInstance createInstance(Assignment assignment, long nowNanos) throws StartException {
        TaskSpec spec = assignment.getSpec();
        DeclaredWork work = parseWork(spec);
        // A simulation needs no device, so a task with too many slots to list runs without indexes.
        List<Integer> slots = spec.getAcceleratorSlots() > SlotAllocator.MAX_SLOTS_PER_EXECUTION
                ? List.of()
                : slotAllocator.allocate(assignment);
        SimulatedModels.Model model = models.acquireModel(assignment, nowNanos);
        PrefillScheduler scheduler = prefillSchedulersByMachine.get(assignment.getMachine());
        Prefill prefill = scheduler == null
                ? new PrivatePrefill(loop, WorkProfile.of(spec).prefillNanosPerToken(), model.getLoadedNanos())
                : scheduler.createPrefill(model.getLoadedNanos());
        return new SimulatedInstance(
                spec, work, model, prefill, slots, () -> slotAllocator.release(assignment.getMachine(), slots));
    }

    private Execution startExecution(
            Assignment assignment, SimulatedInstance instance, long nowNanos, LongConsumer onChanged) {
        Runnable onReady = () -> onChanged.accept(loop.nanoTime());
        if (assignment.getCheckpoint().hasStored()) {
            instance.restoreFile(requireNonNull(filesByHoldId.get(assignment.getHoldId())), nowNanos, onReady);
        } else {
            instance.restoreState(assignment.getCheckpoint().getState(), nowNanos, onReady);
        }
        if (instance.declaresState()) {
            stateListener.onStateRestored(assignment, instance.getVersion(), instance.isStateValid());
        }
        return new SimulatedExecution(assignment, instance, faults, sizer, stateListener, nowNanos);
    }

    private final class Preparation implements PreparedExecution {
        private final SimulatedInstance instance;
        private final LongConsumer onChanged;
        private final long holdId;
        private final long startNanos;
        private final long failureDelayNanos;

        Preparation(Assignment assignment, SimulatedInstance instance, long nowNanos, LongConsumer onChanged) {
            this.instance = instance;
            this.onChanged = onChanged;
            this.holdId = assignment.getHoldId();
            this.startNanos = nowNanos;
            this.failureDelayNanos = faults.choosePreparationFailureDelayNanos(assignment);
            if (failureDelayNanos != Fault.NEVER && failureDelayNanos > 0) {
                loop.schedule(failureDelayNanos, () -> onChanged.accept(loop.nanoTime()));
            }
            update(assignment.getCheckpoint().getState(), nowNanos);
        }

        @Override
        public void update(ByteString state, long nowNanos) {
            instance.prepareState(state, nowNanos, () -> onChanged.accept(loop.nanoTime()));
        }

        @Override
        public void updateFromFile(long nowNanos) {
            instance.restoreFile(
                    requireNonNull(filesByHoldId.get(holdId)), nowNanos, () -> onChanged.accept(loop.nanoTime()));
        }

        @Override
        public boolean isPrepared() {
            return instance.isReady(loop.nanoTime());
        }

        @Override
        public boolean requiresCatchUp() {
            return instance.getProfile().prefillNanosPerToken() > 0;
        }

        @Override
        public String getFailure() {
            return loop.nanoTime() - startNanos >= failureDelayNanos ? "a simulated fault ended its preparation" : "";
        }

        @Override
        public Execution start(
                Assignment assignment, long nowNanos, long expiryNanos, LongConsumer onExecutionChanged) {
            return startExecution(assignment, instance, nowNanos, onExecutionChanged);
        }

        @Override
        public void cancel() {
            instance.release();
        }
    }
}
