package io.edgebid.core.state;

import io.edgebid.core.model.NodeId;
import java.util.List;

/**
 * Where a node keeps copies of a task's newest state.
 *
 * @param intervalNanos the least time between the starts of two uploads to one node, unless the state is final
 */
public record StatePlan(List<Group> groups, long intervalNanos) {
    public static final StatePlan NONE = new StatePlan(List.of(), 0);

    /** The first {@code copyCount} candidates that reply and store in time each get a copy. */
    public record Group(List<NodeId> candidates, int copyCount) {
        public Group {
            candidates = List.copyOf(candidates);
        }
    }

    public StatePlan {
        groups = List.copyOf(groups);
    }
}
