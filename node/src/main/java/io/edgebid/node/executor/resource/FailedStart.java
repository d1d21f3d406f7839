package io.edgebid.node.executor.resource;

import com.google.protobuf.ByteString;
import io.edgebid.core.proto.Assignment;
import io.edgebid.core.proto.ExecutionPhase;
import io.edgebid.core.worker.PreparedExecution;
import io.edgebid.core.worker.TaskExecutor.Execution;
import io.edgebid.core.worker.TaskExecutor.Progress;
import java.util.List;
import java.util.function.LongConsumer;

/** An execution or preparation that ended before it had any resource. */
public record FailedStart(String cause) implements Execution, PreparedExecution {
    @Override
    public void advance(long nowNanos, long expiryNanos) {}

    @Override
    public Progress getProgress() {
        return new Progress(
                ExecutionPhase.EXECUTION_PHASE_STOPPED, List.of(), ByteString.EMPTY, "", "", "", getFailure());
    }

    @Override
    public void stop() {}

    @Override
    public void update(ByteString state, long nowNanos) {}

    @Override
    public boolean isPrepared() {
        return false;
    }

    @Override
    public String getFailure() {
        return "the task could not start: " + cause;
    }

    @Override
    public Execution start(Assignment assignment, long nowNanos, long expiryNanos, LongConsumer onChanged) {
        return this;
    }

    @Override
    public void cancel() {}
}
