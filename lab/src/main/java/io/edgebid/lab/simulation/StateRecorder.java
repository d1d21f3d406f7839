package io.edgebid.lab.simulation;

import com.google.protobuf.ByteString;
import io.edgebid.core.model.Checkpoints;
import io.edgebid.core.model.NodeId;
import io.edgebid.core.proto.Assignment;
import io.edgebid.core.worker.TaskExecutor;
import io.edgebid.core.worker.TaskExecutor.Execution;
import io.edgebid.core.worker.TaskExecutor.Progress;
import io.edgebid.node.executor.SimulatedStates;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** Gives a city's tasks periodic checkpoints, and records the state that each execution starts from and reaches. */
public final class StateRecorder {
    private final SimulatedCity city;
    private final Map<String, List<RecordedExecution>> executionsByTaskId = new LinkedHashMap<>();

    /** Applies to each execution that starts from now on. */
    public StateRecorder(SimulatedCity city, SimulatedStates.Sizer sizer) {
        this.city = city;
        for (SimulatedNode node : city.listNodes()) {
            node.getProcessModel().setStates(sizer, (assignment, execution) -> {
                RecordedExecution recorded = new RecordedExecution(node.getId(), assignment, execution);
                executionsByTaskId
                        .computeIfAbsent(assignment.getSpec().getId(), _ -> new ArrayList<>())
                        .add(recorded);
                return recorded;
            });
        }
    }

    public List<String> listTaskIds() {
        return List.copyOf(executionsByTaskId.keySet());
    }

    /** Returns the task's executions in order of start. */
    public List<RecordedExecution> listExecutions(String taskId) {
        return List.copyOf(executionsByTaskId.getOrDefault(taskId, List.of()));
    }

    /** One execution. Its times are virtual. */
    public final class RecordedExecution implements Execution {
        private final NodeId node;
        private final Assignment assignment;
        private final Execution execution;
        private final NavigableMap<Long, ByteString> statesByNanos = new TreeMap<>();
        private final long startNanos = city.getEvents().getNowNanos();
        private long lastWorkNanos = startNanos;
        private boolean stopped;
        private boolean killed;

        private RecordedExecution(NodeId node, Assignment assignment, Execution execution) {
            this.node = node;
            this.assignment = assignment;
            this.execution = execution;
            statesByNanos.put(Long.MIN_VALUE, getInitialState());
        }

        public NodeId getNode() {
            return node;
        }

        public Assignment getAssignment() {
            return assignment;
        }

        public ByteString getInitialState() {
            return assignment.getCheckpoint().getState();
        }

        public ByteString getStateAt(long nanos) {
            return statesByNanos.floorEntry(nanos).getValue();
        }

        public ByteString getLastState() {
            return statesByNanos.lastEntry().getValue();
        }

        public long getStartNanos() {
            return startNanos;
        }

        public long getLastWorkNanos() {
            return lastWorkNanos;
        }

        /** Returns whether it ended because its worker asked it to, and not by a crash, a failure or a kill. */
        public boolean wasStopped() {
            return stopped;
        }

        /** Already true when the size of its last state is chosen. */
        public boolean wasKilled() {
            return killed;
        }

        @Override
        public void advance(long nowNanos, long expiryNanos) {
            execution.advance(nowNanos, expiryNanos);
            recordState();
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
            execution.requestCheckpoint(nowNanos, takenNanos -> {
                recordState();
                onTaken.accept(takenNanos);
            });
        }

        @Override
        public void stop() {
            stopped |= !getProgress().hasEnded();
            execution.stop();
            recordState();
        }

        @Override
        public void kill() {
            killed = true;
            execution.kill();
            recordState();
        }

        private void recordState() {
            ByteString state = getProgress().state();
            boolean changed = !state.isEmpty()
                    && !SimulatedStates.readResultCount(state).equals(SimulatedStates.readResultCount(getLastState()));
            if (changed || !getProgress().hasEnded()) {
                lastWorkNanos = city.getEvents().getNowNanos();
            }
            if (changed) {
                statesByNanos.put(lastWorkNanos, state);
            }
            if (state.size() > Checkpoints.MAX_INLINE_BYTES) {
                city.recordLargeCheckpoint(assignment.getSpec().getId());
            }
        }
    }
}
