package io.edgebid.lab.simulation;

import io.edgebid.core.proto.Assignment;
import io.edgebid.core.worker.TaskExecutor;
import io.edgebid.core.worker.TaskExecutor.Execution;
import io.edgebid.core.worker.TaskExecutor.Progress;
import io.edgebid.node.executor.FaultInjector;
import io.edgebid.node.executor.FaultInjector.Fault;
import io.edgebid.node.executor.SimulatedExecutor;
import io.edgebid.node.platform.EventLoop;
import java.util.List;
import java.util.function.LongConsumer;
import java.util.random.RandomGenerator;

/** Makes a node's simulated executions behave as real processes: slow to stop, limited, and liable to fail. */
public final class ProcessModel {
    private long maxStopNanos;
    private List<String> models = List.of();
    private boolean runsProcesses;
    private FaultInjector faults = (_, _) -> Fault.NONE;
    private int maxExecutionCount;
    private int maxSlotsPerExecution;

    /** Each execution that starts from now on takes a random time below {@code maxStopNanos} to stop. */
    public void setMaxStopNanos(long maxStopNanos) {
        this.maxStopNanos = maxStopNanos;
    }

    public void setModels(List<String> models) {
        this.models = models;
    }

    /** Makes the node report a process executor, so that its site's tasks are never given to a node without one. */
    public void setRunsProcesses(boolean runsProcesses) {
        this.runsProcesses = runsProcesses;
    }

    /** Applies to each execution that starts from now on. */
    public void setFaults(FaultInjector faults) {
        this.faults = faults;
    }

    /** Sets the limits that the node reports. 0 is no limit. */
    public void setLimits(int maxExecutionCount, int maxSlotsPerExecution) {
        this.maxExecutionCount = maxExecutionCount;
        this.maxSlotsPerExecution = maxSlotsPerExecution;
    }

    TaskExecutor createExecutor(EventLoop loop, RandomGenerator random) {
        SimulatedExecutor executor =
                new SimulatedExecutor((assignment, slots) -> faults.chooseFault(assignment, slots));
        return new TaskExecutor() {
            @Override
            public List<String> listModels() {
                return models;
            }

            @Override
            public boolean runsProcesses() {
                return runsProcesses;
            }

            @Override
            public int getMaxExecutionCount() {
                return maxExecutionCount;
            }

            @Override
            public int getMaxSlotsPerExecution() {
                return maxSlotsPerExecution;
            }

            @Override
            public Execution start(Assignment assignment, long nowNanos, long expiryNanos, LongConsumer onEnded) {
                Execution execution = executor.start(assignment, nowNanos, expiryNanos, onEnded);
                return maxStopNanos == 0
                        ? execution
                        : new SlowExecution(execution, loop, random.nextLong(maxStopNanos), onEnded);
            }
        };
    }

    private record SlowExecution(Execution execution, EventLoop loop, long stopNanos, LongConsumer onEnded)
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
        public void stop() {
            loop.schedule(stopNanos, () -> {
                if (!getProgress().hasEnded()) {
                    execution.stop();
                    onEnded.accept(loop.nanoTime());
                }
            });
        }
    }
}
