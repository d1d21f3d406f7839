package io.edgebid.node.executor;

import static io.edgebid.core.proto.ExecutionPhase.EXECUTION_PHASE_READY;
import static io.edgebid.core.proto.ExecutionPhase.EXECUTION_PHASE_STARTED;
import static io.edgebid.core.proto.ExecutionPhase.EXECUTION_PHASE_STOPPED;

import com.google.protobuf.ByteString;
import io.edgebid.core.proto.Assignment;
import io.edgebid.core.proto.TaskSpec;
import io.edgebid.core.worker.ModelStore;
import io.edgebid.core.worker.TaskExecutor;
import io.edgebid.node.executor.FaultInjector.Fault;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.LongConsumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Simulates inference by computing, from a {@link WorkProfile}, how many results are due. Tasks on one machine share
 * a model for as long as any of them runs.
 */
public final class SimulatedExecutor implements TaskExecutor {
    private static final Logger LOG = LoggerFactory.getLogger(SimulatedExecutor.class);

    private final SimulatedModels models = new SimulatedModels();
    private final SlotAllocator slotAllocator = new SlotAllocator();
    private final FaultInjector faults;
    private final SimulatedStates.Sizer sizer;

    public SimulatedExecutor() {
        this((_, _) -> Fault.NONE);
    }

    public SimulatedExecutor(FaultInjector faults) {
        this(faults, SimulatedStates.Sizer.FINAL_ONLY);
    }

    public SimulatedExecutor(FaultInjector faults, SimulatedStates.Sizer sizer) {
        this.faults = faults;
        this.sizer = sizer;
    }

    @Override
    public Execution start(Assignment assignment, long nowNanos, long expiryNanos, LongConsumer onEnded) {
        // A simulation needs no device, so a task with too many slots to list runs without indexes.
        if (assignment.getSpec().getAcceleratorSlots() > SlotAllocator.MAX_SLOTS_PER_EXECUTION) {
            return new SimulatedExecution(assignment, List.of(), nowNanos);
        }
        try {
            return new SimulatedExecution(assignment, slotAllocator.allocate(assignment), nowNanos);
        } catch (StartException e) {
            return e.toExecution();
        }
    }

    @Override
    public ModelStore getModelStore() {
        return models;
    }

    private static long readResultCount(Assignment assignment) {
        ByteString state = assignment.getCheckpoint().getState();
        OptionalLong resultCount = SimulatedStates.readResultCount(state);
        if (resultCount.isEmpty() && !state.isEmpty()) {
            // Results can be recomputed, whereas an exception would stop every machine that gets this task.
            LOG.warn(
                    "Execution {} starts from the beginning: its checkpoint of {} bytes is not that of a simulated task",
                    assignment.getExecutionId(),
                    state.size());
        }
        return resultCount.orElse(0);
    }

    private final class SimulatedExecution implements Execution {
        private final TaskSpec spec;
        private final WorkProfile profile;
        private final int machine;
        private final SimulatedModels.Model model;
        private final List<Integer> slots;
        private final Fault fault;
        private final long initialResultCount;
        private final long startNanos;
        private final long workStartNanos;
        private long advancedNanos;
        private long emittedResultCount;
        private Progress progress;

        SimulatedExecution(Assignment assignment, List<Integer> slots, long nowNanos) {
            this.slots = slots;
            spec = assignment.getSpec();
            profile = WorkProfile.of(spec);
            machine = assignment.getMachine();
            model = models.acquireModel(assignment, nowNanos);
            fault = faults.chooseFault(assignment, slots);
            initialResultCount = readResultCount(assignment);
            startNanos = nowNanos;
            workStartNanos =
                    Math.max(nowNanos, model.getLoadedNanos()) + profile.computeResumeNanos(initialResultCount);
            advancedNanos = nowNanos;
            progress = new Progress(EXECUTION_PHASE_STARTED, slots, ByteString.EMPTY);
            updateReadiness();
        }

        @Override
        public void advance(long nowNanos, long expiryNanos) {
            advancedNanos = nowNanos;
            if (nowNanos - startNanos >= fault.failureDelayNanos() || faults.isSourceOffline(spec)) {
                end("a simulated fault ended it");
            } else {
                updateReadiness();
                updateState();
            }
        }

        @Override
        public Progress getProgress() {
            return progress;
        }

        @Override
        public void stop() {
            end("");
        }

        private void updateReadiness() {
            boolean ready = model.isLoaded(advancedNanos) && advancedNanos - startNanos < fault.notReadyDelayNanos();
            if (ready && progress.phase() == EXECUTION_PHASE_STARTED) {
                progress = new Progress(EXECUTION_PHASE_READY, slots, progress.state());
            } else if (!ready && progress.phase() == EXECUTION_PHASE_READY) {
                progress = new Progress(
                        EXECUTION_PHASE_STARTED, slots, progress.state(), "", "a simulated fault stalled it", "", "");
            }
        }

        /** Emits a periodic checkpoint. */
        private void updateState() {
            if (progress.phase() != EXECUTION_PHASE_READY) {
                return;
            }
            long resultCount = countResults();
            int size = sizer.chooseSize(spec, resultCount);
            if (size > 0 && resultCount != emittedResultCount) {
                emittedResultCount = resultCount;
                progress = new Progress(
                        EXECUTION_PHASE_READY, slots, SimulatedStates.createState(spec, resultCount, size));
            }
        }

        private long countResults() {
            long workEndNanos = startNanos + Math.min(advancedNanos - startNanos, fault.notReadyDelayNanos());
            return profile.countResults(
                    profile.computeWorkNanos(initialResultCount) + Math.max(0, workEndNanos - workStartNanos));
        }

        private void end(String failure) {
            if (progress.hasEnded()) {
                return;
            }
            model.release(advancedNanos);
            slotAllocator.release(machine, slots);
            long resultCount = countResults();
            ByteString state = SimulatedStates.createState(spec, resultCount, sizer.chooseSize(spec, resultCount));
            progress = new Progress(EXECUTION_PHASE_STOPPED, slots, state, "", "", "", failure);
        }
    }
}
