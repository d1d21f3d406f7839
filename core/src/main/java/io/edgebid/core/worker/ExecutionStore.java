package io.edgebid.core.worker;

import io.edgebid.core.proto.ExecutionStatus;
import java.util.List;

/** The part of a node's disk on which its worker keeps the results that no leader has recorded. */
@FunctionalInterface
public interface ExecutionStore {
    /**
     * Replaces the stored statuses, whose states are inline at any size. {@code onSaved} runs later on the event loop,
     * once they are durable, and the next call waits for it.
     */
    void saveExecutions(List<ExecutionStatus> statuses, Runnable onSaved);
}
