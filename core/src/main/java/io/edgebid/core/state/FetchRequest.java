package io.edgebid.core.state;

import io.edgebid.core.model.NodeId;
import io.edgebid.core.proto.StateReference;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Asks for a task's state from other nodes.
 *
 * @param expected the newest state that the ledger names
 * @param holders those that the ledger names, the likeliest first
 * @param otherNodes asked too if no holder has {@code expected}, as after a restore, but not waited for
 * @param urgent the task is about to start, and not only being prepared
 * @param copyOptional the fetch may end as {@link StateResult.Reason#DEFERRED}
 * @param file the task's, if it has no state and no reader yet. The store may write to it before the load
 */
public record FetchRequest(
        StateReference expected,
        List<NodeId> holders,
        List<NodeId> otherNodes,
        boolean urgent,
        boolean copyOptional,
        @Nullable StateFile file) {
    public FetchRequest(StateReference expected, List<NodeId> holders, List<NodeId> otherNodes, boolean urgent) {
        this(expected, holders, otherNodes, urgent, /* copyOptional= */ false, null);
    }
}
