package io.edgebid.core.worker;

import com.google.protobuf.ByteString;
import io.edgebid.core.proto.ExecutionPhase;
import java.util.List;

/** An execution that the worker did not pass to its executor, since its machine lacks the memory. */
final class RejectedExecution implements TaskExecutor.Execution {
    private static final String FAILURE =
            "the task could not start: its machine lacks the memory for it beside the weights_mib of its model servers";

    @Override
    public void advance(long nowNanos, long expiryNanos) {}

    @Override
    public TaskExecutor.Progress getProgress() {
        return new TaskExecutor.Progress(
                ExecutionPhase.EXECUTION_PHASE_STOPPED, List.of(), ByteString.EMPTY, "", "", "", FAILURE);
    }

    @Override
    public void stop() {}
}
