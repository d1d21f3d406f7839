package io.edgebid.node.executor;

import com.google.protobuf.ByteString;
import io.edgebid.core.proto.ExecutionPhase;
import io.edgebid.core.worker.TaskExecutor.Execution;
import io.edgebid.core.worker.TaskExecutor.Progress;
import java.util.List;

/** An execution that ended before it had any resource. */
record FailedStart(String cause) implements Execution {
    @Override
    public void advance(long nowNanos, long expiryNanos) {}

    @Override
    public Progress getProgress() {
        return new Progress(
                ExecutionPhase.EXECUTION_PHASE_STOPPED,
                List.of(),
                ByteString.EMPTY,
                "",
                "",
                "",
                "the task could not start: " + cause);
    }

    @Override
    public void stop() {}
}
