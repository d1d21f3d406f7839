package io.edgebid.lab.simulation.random;

import static io.edgebid.lab.simulation.random.Draws.drawElement;

import com.google.protobuf.ByteString;
import io.edgebid.core.model.Checkpoints;
import io.edgebid.core.model.FencingToken;
import io.edgebid.core.model.NodeId;
import io.edgebid.core.model.Timing;
import io.edgebid.core.proto.TaskSpec;
import io.edgebid.lab.simulation.SimulatedCity;
import io.edgebid.lab.simulation.StateRecorder;
import io.edgebid.lab.simulation.StateRecorder.RecordedExecution;
import io.edgebid.lab.simulation.random.Coverage.Situation;
import io.edgebid.lab.simulation.random.FaultSchedule.Fault;
import io.edgebid.node.executor.SimulatedStates;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;

/** Gives a run's tasks periodic checkpoints of drawn sizes, and checks the state from which each execution starts. */
final class CheckpointCheck {
    private static final long MAX_CRASH_LOSS_NANOS = Timing.fromMillis(10_000);
    /** A fault's effects, such as a lapsed lease, are over this long after its repair. */
    private static final long RECOVERY_NANOS = Timing.fromMillis(5000);

    /** 0 is a task that reports its state only at its end. The largest size is rare, since it is slow to simulate. */
    private static final List<Integer> SIZES = List.of(0, 100, 100, 4096, 4097, 4097, 4097, 20_000, 70_000, 140_000);

    private static final int LARGEST_SIZE_PERIOD = 40;
    /** A task that changes its size does so after this many results: about 3 s of a camera's. */
    private static final int RESULTS_PER_SIZE = 100;

    private final StateRecorder states;
    private final Coverage coverage;
    private final long seed;

    CheckpointCheck(SimulatedCity city, RandomGenerator random, Coverage coverage) {
        this.coverage = coverage;
        this.seed = random.nextLong();
        this.states = new StateRecorder(city, this::chooseSize);
    }

    /** A quarter of the tasks change their size as they work, and so cross the limit of inline states both ways. */
    private int chooseSize(TaskSpec spec, long resultCount) {
        long taskSeed = seed + spec.getId().hashCode();
        SplittableRandom random = new SplittableRandom(
                taskSeed % 4 == 0 ? taskSeed + ((resultCount / RESULTS_PER_SIZE) << 32) : taskSeed);
        if (random.nextInt(LARGEST_SIZE_PERIOD) == 0) {
            return Checkpoints.MAX_STATE_BYTES;
        }
        int size = drawElement(random, SIZES);
        return taskSeed % 4 == 0 ? Math.max(size, 100) : size;
    }

    List<String> findFailures(List<Fault> faults) {
        List<String> failures = new ArrayList<>();
        for (String taskId : states.listTaskIds()) {
            List<RecordedExecution> executions = states.listExecutions(taskId);
            RecordedExecution placed = executions.getFirst();
            for (int index = 1; index < executions.size(); index++) {
                RecordedExecution previous = executions.get(index - 1);
                RecordedExecution next = executions.get(index);
                String problem = findProblem(placed, previous, next, faults);
                if (!problem.isEmpty()) {
                    failures.add("task %s started on %s at %d us from %d results, %s"
                            .formatted(
                                    taskId,
                                    next.getNode(),
                                    Timing.toMicros(next.getStartNanos()),
                                    readResultCount(next.getInitialState()),
                                    problem));
                }
                if (getToken(next) == FencingToken.of(FencingToken.getEpoch(getToken(next)), 1)) {
                    placed = next;
                }
            }
        }
        return failures;
    }

    /** {@code placed} is the latest execution that started from a state which the origin had committed. */
    private String findProblem(
            RecordedExecution placed, RecordedExecution previous, RecordedExecution next, List<Fault> faults) {
        ByteString state = next.getInitialState();
        long resultCount = readResultCount(state);
        boolean large = state.size() > Checkpoints.MAX_INLINE_BYTES;
        if (resultCount < readResultCount(placed.getInitialState())) {
            return "although its origin had stored " + readResultCount(placed.getInitialState());
        }
        // A paused worker ends its execution only when it resumes, which can be long after the next has started.
        long endNanos = Math.min(previous.getLastWorkNanos(), next.getStartNanos());
        boolean crashed = faults.stream()
                .anyMatch(fault -> affects(fault, previous) && overlaps(fault, endNanos, next.getStartNanos()));
        if (previous.wasStopped() && !crashed) {
            coverage.recordIf(large, Situation.PLANNED_MOVE_WITH_BLOB);
            return resultCount == readResultCount(previous.getLastState())
                            && (resultCount == 0 || state.equals(previous.getLastState()))
                    ? ""
                    : "although a planned move stopped it at " + readResultCount(previous.getLastState());
        }
        long expectedCount =
                readResultCount(previous.getStateAt(findQuietEnd(previous, faults) - MAX_CRASH_LOSS_NANOS));
        if (expectedCount == readResultCount(previous.getInitialState())) {
            return "";
        }
        boolean sameSite = previous.getNode().site().equals(next.getNode().site());
        coverage.recordIf(
                large, sameSite ? Situation.RESTART_FROM_PERIODIC_BLOB : Situation.RECOVERY_FROM_PERIODIC_BLOB);
        return resultCount >= expectedCount ? "" : "although it had " + expectedCount + " 10 s before its crash";
    }

    /** Returns the last time of the execution before which nothing kept its checkpoints from its origin for 10 s. */
    private static long findQuietEnd(RecordedExecution execution, List<Fault> faults) {
        long endNanos = execution.getLastWorkNanos();
        for (Fault fault : faults.reversed()) {
            if (affects(fault, execution) && overlaps(fault, endNanos - MAX_CRASH_LOSS_NANOS, endNanos)) {
                endNanos = Math.min(endNanos, fault.startNanos());
            }
        }
        return endNanos;
    }

    /** Another node's fault counts only through the quorum outage that it causes, which is a fault of its own. */
    static boolean affects(Fault fault, NodeId node, String origin) {
        return fault.node() != null
                ? node.equals(fault.node())
                : fault.sites().contains(node.site()) || fault.sites().contains(origin);
    }

    private static boolean affects(Fault fault, RecordedExecution execution) {
        return affects(fault, execution.getNode(), execution.getAssignment().getOrigin());
    }

    private static boolean overlaps(Fault fault, long fromNanos, long toNanos) {
        return fault.startNanos() <= toNanos && fault.endNanos() + RECOVERY_NANOS >= fromNanos;
    }

    private static long getToken(RecordedExecution execution) {
        return execution.getAssignment().getFencingToken();
    }

    private static long readResultCount(ByteString state) {
        return SimulatedStates.readResultCount(state).orElse(0);
    }
}
