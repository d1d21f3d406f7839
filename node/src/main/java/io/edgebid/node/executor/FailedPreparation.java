package io.edgebid.node.executor;

import com.google.protobuf.ByteString;
import io.edgebid.core.proto.Assignment;
import io.edgebid.core.worker.PreparedExecution;
import io.edgebid.core.worker.TaskExecutor.Execution;
import java.util.function.LongConsumer;

/** A preparation that ended before it had any resource. */
record FailedPreparation(FailedStart failure) implements PreparedExecution {
    @Override
    public void update(ByteString state, long nowNanos) {}

    @Override
    public boolean isPrepared() {
        return false;
    }

    @Override
    public String getFailure() {
        return failure.getProgress().failure();
    }

    @Override
    public Execution start(Assignment assignment, long nowNanos, long expiryNanos, LongConsumer onChanged) {
        return failure;
    }

    @Override
    public void cancel() {}
}
