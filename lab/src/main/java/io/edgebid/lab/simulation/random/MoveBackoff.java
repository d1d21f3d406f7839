package io.edgebid.lab.simulation.random;

import static java.util.Objects.requireNonNull;

import io.edgebid.core.model.FencingToken;
import io.edgebid.core.model.NodeId;
import io.edgebid.core.model.Timing;
import io.edgebid.lab.check.Rule;
import io.edgebid.lab.check.Violation;
import io.edgebid.lab.recorder.ExecutionLine;
import io.edgebid.lab.simulation.SimulationListener;
import java.util.HashMap;
import java.util.Map;

/** Notices a move that has failed so often that its next try may come after the end of the scenario. */
final class MoveBackoff implements SimulationListener {
    /** The delay after fewer resumptions fits in the 10 s that follow the last fault. */
    private static final int MIN_RESUMPTION_COUNT = 3;

    /** The longest delay of a move, and the time to make it. */
    private static final long MAX_DELAY = Timing.fromMillis(70_000);

    private record Start(String site, long epoch, int resumptionCount) {}

    private final Map<String, Start> startsByTask = new HashMap<>();

    @Override
    public void onExecutionLine(NodeId node, ExecutionLine line) {
        if (line.event() != ExecutionLine.Event.START || line.task() == null || line.fencingToken() == null) {
            return;
        }
        long epoch = FencingToken.getEpoch(line.fencingToken());
        startsByTask.merge(
                line.task(),
                new Start(node.site(), epoch, 0),
                (previous, next) -> previous.site().equals(next.site())
                        ? new Start(next.site(), epoch, previous.resumptionCount() + (epoch > previous.epoch() ? 1 : 0))
                        : next);
    }

    /** Returns how much longer the run must last before a move can be called dropped. */
    long computeExtensionNanos() {
        return startsByTask.keySet().stream().anyMatch(this::isDelayed) ? MAX_DELAY : 0;
    }

    /** Returns whether {@code violation}, found before the extension, is only a move that waits for its next try. */
    boolean explains(Violation violation) {
        return violation.rule() == Rule.MOVE_DROPPED && isDelayed(requireNonNull(violation.task()));
    }

    private boolean isDelayed(String taskId) {
        Start start = startsByTask.get(taskId);
        return start != null && start.resumptionCount() >= MIN_RESUMPTION_COUNT;
    }
}
