package io.edgebid.core.state;

import io.edgebid.core.model.NodeId;
import io.edgebid.core.proto.StateReference;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What one node knows of a task's copies.
 *
 * @param newest this node's newest state, which is verified
 * @param durable the newest that survives a power loss of this node
 * @param copies of each node to which this one sends its states
 * @param idle neither this node nor another has used the state for a while
 * @param error why this node or another lacks a state that it should have, or empty
 */
public record StateStatus(
        @Nullable StateReference newest,
        @Nullable StateReference durable,
        Map<NodeId, Copy> copies,
        boolean idle,
        String error) {
    public static final StateStatus NONE = new StateStatus(null, null, Map.of(), false, "");

    /** {@code available} is false while the node is silent, refuses states, or is late with its syncs. */
    public record Copy(
            @Nullable StateReference received, @Nullable StateReference durable, boolean available) {}
}
