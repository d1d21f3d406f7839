package io.edgebid.core.state;

import io.edgebid.core.model.NodeId;
import io.edgebid.core.proto.StateReference;
import java.util.List;

/**
 * Asks for a task's state from other nodes.
 *
 * @param expected the newest state that the ledger names
 * @param holders those that the ledger names, the likeliest first
 * @param otherNodes asked too if no holder has {@code expected}, as after a restore, but not waited for
 * @param urgent the task is about to start, and not only being prepared
 * @param copyOptional the fetch may end as {@link StateResult.Reason#DEFERRED}
 */
public record FetchRequest(
        StateReference expected, List<NodeId> holders, List<NodeId> otherNodes, boolean urgent, boolean copyOptional) {
    public FetchRequest(StateReference expected, List<NodeId> holders, List<NodeId> otherNodes, boolean urgent) {
        this(expected, holders, otherNodes, urgent, /* copyOptional= */ false);
    }
}
