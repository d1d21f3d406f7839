package io.edgebid.lab.simulation;

import io.edgebid.core.model.Timing;
import io.edgebid.core.proto.Assignment;
import io.edgebid.core.proto.ModelDeviceNeeds;
import io.edgebid.core.proto.ModelServerLimits;
import io.edgebid.core.proto.TaskSpec;
import io.edgebid.core.state.StateFile;
import io.edgebid.core.worker.LoadSample;
import io.edgebid.core.worker.ModelStore;
import io.edgebid.core.worker.PreparedExecution;
import io.edgebid.core.worker.TaskExecutor;
import io.edgebid.core.worker.TaskExecutor.Execution;
import io.edgebid.core.worker.TaskExecutor.Progress;
import io.edgebid.node.executor.FaultInjector;
import io.edgebid.node.executor.FaultInjector.Fault;
import io.edgebid.node.executor.SimulatedExecutor;
import io.edgebid.node.executor.SimulatedStates;
import io.edgebid.node.platform.EventLoop;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Makes a node's simulated executions behave as real processes: slow to stop, limited, and liable to fail. */
public final class ProcessModel {
    /** A killed process saves nothing, but may take a while to free its devices. */
    private static final long MAX_KILL_NANOS = Timing.fromMillis(800);

    private final Map<String, Long> stopNanosByTask = new HashMap<>();
    private long minStopNanos;
    private long maxStopNanos;
    private long killMarginNanos;
    private List<String> models = List.of();
    private List<ModelServerLimits> modelServers = List.of();
    private Function<ModelStore, List<LoadSample>> loadSampler = _ -> List.of();
    private boolean runsProcesses;
    private FaultInjector faults = (_, _) -> Fault.NONE;
    private ToLongFunction<Assignment> preparationFailureDelays = _ -> Fault.NEVER;
    private Predicate<TaskSpec> isSourceOffline = _ -> false;
    private SimulatedStates.Sizer sizer = SimulatedStates.Sizer.FINAL_ONLY;
    private BiFunction<Assignment, Execution, Execution> observer = (_, execution) -> execution;
    private Set<TrackedPreparation> openPreparations = Set.of();
    private LongSupplier preparationStallNanos = () -> 0;
    private int maxExecutionCount;
    private int maxAdmittedCount;
    private int launchConcurrency;
    private List<ModelDeviceNeeds> deviceNeeds = List.of();
    private int maxSlotsPerExecution;
    private boolean sparseStates;
    private @Nullable SimulatedExecutor currentExecutor;

    /** See {@link SimulatedExecutor#setSparseStates}. */
    void enableSparseStates() {
        sparseStates = true;
        if (currentExecutor != null) {
            currentExecutor.setSparseStates(true);
        }
    }

    /** Each stop takes a random time below {@code maxStopNanos}. Call it before the execution starts. */
    public void setMaxStopNanos(long maxStopNanos) {
        this.minStopNanos = 0;
        this.maxStopNanos = maxStopNanos;
    }

    /** Each stop takes {@code stopNanos}. */
    public void setStopNanos(long stopNanos) {
        this.minStopNanos = stopNanos;
        this.maxStopNanos = stopNanos + 1;
    }

    /** Applies from the node's next restart. */
    public void setKillMarginNanos(long killMarginNanos) {
        this.killMarginNanos = killMarginNanos;
    }

    long getMaxStopNanos() {
        return maxStopNanos;
    }

    /** Returns the longest stop that was drawn for each task. */
    Map<String, Long> getStopNanosByTask() {
        return stopNanosByTask;
    }

    public void setModels(List<String> models) {
        this.models = models;
    }

    /** Makes the node report these models as servers, which concerns only admission. */
    public void setModelServers(List<ModelServerLimits> modelServers) {
        this.modelServers = modelServers;
    }

    /** {@code loadSampler} measures the node's models at each step of its worker. */
    public void setLoadSampler(Function<ModelStore, List<LoadSample>> loadSampler) {
        this.loadSampler = loadSampler;
    }

    public void setDeviceNeeds(List<ModelDeviceNeeds> deviceNeeds) {
        this.deviceNeeds = deviceNeeds;
    }

    /** Makes the node report a process executor, whose one-task commands can be prepared only with a launch concurrency. */
    public void setRunsProcesses(boolean runsProcesses) {
        this.runsProcesses = runsProcesses;
    }

    boolean runsProcesses() {
        return runsProcesses;
    }

    /** Applies to each execution that starts from now on. */
    public void setFaults(FaultInjector faults) {
        this.faults = faults;
    }

    /** Each preparation from now on fails that many nanoseconds after its creation, unless it is {@link Fault#NEVER}. */
    public void setPreparationFailures(ToLongFunction<Assignment> preparationFailureDelays) {
        this.preparationFailureDelays = preparationFailureDelays;
    }

    /** Each preparation from now on takes at least that many nanoseconds. */
    public void setPreparationStalls(LongSupplier preparationStallNanos) {
        this.preparationStallNanos = preparationStallNanos;
    }

    /** Every execution, running or new, fails while the source of its task, such as a camera, is offline. */
    public void setSourceOutage(Predicate<TaskSpec> isSourceOffline) {
        this.isSourceOffline = isSourceOffline;
    }

    /** Sets the limits that the node reports. 0 is no limit. */
    public void setLimits(int maxExecutionCount, int maxSlotsPerExecution) {
        this.maxExecutionCount = maxExecutionCount;
        this.maxSlotsPerExecution = maxSlotsPerExecution;
    }

    public void setLaunchConcurrency(int launchConcurrency) {
        this.launchConcurrency = launchConcurrency;
    }

    /** Sets the limit that the node reports while launches wait. 0 is no limit. */
    public void setMaxAdmittedCount(int maxAdmittedCount) {
        this.maxAdmittedCount = maxAdmittedCount;
    }

    /** {@code observer} wraps each execution that starts from now on. */
    void setStates(SimulatedStates.Sizer sizer, BiFunction<Assignment, Execution, Execution> observer) {
        this.sizer = sizer;
        this.observer = observer;
    }

    /** Returns how many preparations the node's latest process has neither started nor cancelled. */
    public int getPreparationCount() {
        return openPreparations.size();
    }

    /** {@code configurer} gets the executor that the returned one wraps. */
    TaskExecutor createExecutor(EventLoop loop, RandomGenerator random, Consumer<SimulatedExecutor> configurer) {
        Set<TrackedPreparation> preparations = new HashSet<>();
        openPreparations = preparations;
        SimulatedExecutor executor = new SimulatedExecutor(
                loop,
                new FaultInjector() {
                    @Override
                    public long choosePreparationFailureDelayNanos(Assignment assignment) {
                        return preparationFailureDelays.applyAsLong(assignment);
                    }

                    @Override
                    public Fault chooseFault(Assignment assignment, List<Integer> slots) {
                        return faults.chooseFault(assignment, slots);
                    }

                    @Override
                    public boolean isSourceOffline(TaskSpec spec) {
                        return isSourceOffline.test(spec);
                    }
                },
                (spec, resultCount) -> sizer.chooseSize(spec, resultCount));
        executor.setSparseStates(sparseStates);
        currentExecutor = executor;
        configurer.accept(executor);
        return new TaskExecutor() {
            @Override
            public ModelStore getModelStore() {
                return executor.getModelStore();
            }

            @Override
            public @Nullable StateFile findStateFile(Assignment assignment, long sizeBytes) {
                return executor.findStateFile(assignment, sizeBytes);
            }

            @Override
            public void releaseStateFile(long holdId) {
                executor.releaseStateFile(holdId);
            }

            @Override
            public List<String> listModels() {
                return models;
            }

            @Override
            public List<ModelDeviceNeeds> listDeviceNeeds() {
                return deviceNeeds;
            }

            @Override
            public List<ModelServerLimits> listModelServers() {
                return modelServers;
            }

            @Override
            public List<LoadSample> takeLoadSamples() {
                return loadSampler.apply(executor.getModelStore());
            }

            @Override
            public boolean runsProcesses() {
                return runsProcesses;
            }

            @Override
            public long getKillMarginNanos() {
                return killMarginNanos;
            }

            @Override
            public int getMaxExecutionCount() {
                return maxExecutionCount;
            }

            @Override
            public int getLaunchConcurrency() {
                return launchConcurrency;
            }

            @Override
            public int getMaxAdmittedCount() {
                return maxAdmittedCount;
            }

            @Override
            public int getMaxSlotsPerExecution() {
                return maxSlotsPerExecution;
            }

            @Override
            public Execution start(Assignment assignment, long nowNanos, long expiryNanos, LongConsumer onChanged) {
                return wrapExecution(
                        assignment, executor.start(assignment, nowNanos, expiryNanos, onChanged), onChanged);
            }

            @Override
            public @Nullable PreparedExecution prepare(Assignment assignment, long nowNanos, LongConsumer onChanged) {
                if (runsProcesses && launchConcurrency == 0) {
                    return null;
                }
                TrackedPreparation preparation = new TrackedPreparation(
                        executor.prepare(assignment, nowNanos, onChanged), preparations, this::wrapExecution);
                long stallNanos = preparationStallNanos.getAsLong();
                if (stallNanos > 0) {
                    preparation.setStalled(true);
                    loop.schedule(stallNanos, () -> {
                        preparation.setStalled(false);
                        onChanged.accept(loop.nanoTime());
                    });
                }
                return preparation;
            }

            private Execution wrapExecution(Assignment assignment, Execution started, LongConsumer onChanged) {
                Execution execution = observer.apply(assignment, started);
                return maxStopNanos == 0
                        ? execution
                        : new SlowExecution(execution, loop, () -> drawStopNanos(assignment), onChanged);
            }

            private long drawStopNanos(Assignment assignment) {
                long stopNanos = random.nextLong(minStopNanos, maxStopNanos);
                stopNanosByTask.merge(assignment.getSpec().getId(), stopNanos, Math::max);
                return stopNanos;
            }
        };
    }

    private record SlowExecution(Execution execution, EventLoop loop, LongSupplier stopNanos, LongConsumer onEnded)
            implements Execution {
        @Override
        public void advance(long nowNanos, long expiryNanos) {
            execution.advance(nowNanos, expiryNanos);
        }

        @Override
        public Progress getProgress() {
            return execution.getProgress();
        }

        @Override
        public int getRestoreMs() {
            return execution.getRestoreMs();
        }

        @Override
        public TaskExecutor.@Nullable AnnouncedState takeAnnouncedState() {
            return execution.takeAnnouncedState();
        }

        @Override
        public boolean isWorking() {
            return execution.isWorking();
        }

        @Override
        public void requestCheckpoint(long nowNanos, LongConsumer onTaken) {
            execution.requestCheckpoint(nowNanos, onTaken);
        }

        @Override
        public void stop() {
            endAfter(stopNanos.getAsLong(), execution::stop);
        }

        @Override
        public void kill() {
            endAfter(Math.min(stopNanos.getAsLong(), MAX_KILL_NANOS), execution::kill);
        }

        private void endAfter(long delayNanos, Runnable end) {
            loop.schedule(delayNanos, () -> {
                if (!getProgress().hasEnded()) {
                    end.run();
                    onEnded.accept(loop.nanoTime());
                }
            });
        }
    }
}
