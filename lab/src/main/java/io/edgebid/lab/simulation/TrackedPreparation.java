package io.edgebid.lab.simulation;

import com.google.protobuf.ByteString;
import io.edgebid.core.proto.Assignment;
import io.edgebid.core.worker.PreparedExecution;
import io.edgebid.core.worker.TaskExecutor.Execution;
import java.util.Set;
import java.util.function.LongConsumer;

/** A preparation that is in a set until it ends, and that wraps its execution. */
final class TrackedPreparation implements PreparedExecution {
    @FunctionalInterface
    interface ExecutionWrapper {
        Execution wrapExecution(Assignment assignment, Execution started, LongConsumer onChanged);
    }

    private final PreparedExecution preparation;
    private final Set<TrackedPreparation> openPreparations;
    private final ExecutionWrapper wrapper;
    private boolean stalled;

    TrackedPreparation(
            PreparedExecution preparation, Set<TrackedPreparation> openPreparations, ExecutionWrapper wrapper) {
        this.preparation = preparation;
        this.openPreparations = openPreparations;
        this.wrapper = wrapper;
        openPreparations.add(this);
    }

    /** A stalled preparation is not prepared, but can fail and be started. */
    void setStalled(boolean stalled) {
        this.stalled = stalled;
    }

    @Override
    public void update(ByteString state, long nowNanos) {
        preparation.update(state, nowNanos);
    }

    @Override
    public void updateFromFile(long nowNanos) {
        preparation.updateFromFile(nowNanos);
    }

    @Override
    public boolean isPrepared() {
        return !stalled && preparation.isPrepared();
    }

    @Override
    public boolean requiresCatchUp() {
        return preparation.requiresCatchUp();
    }

    @Override
    public String getFailure() {
        return preparation.getFailure();
    }

    @Override
    public Execution start(Assignment assignment, long nowNanos, long expiryNanos, LongConsumer onChanged) {
        recordEnd();
        return wrapper.wrapExecution(
                assignment, preparation.start(assignment, nowNanos, expiryNanos, onChanged), onChanged);
    }

    @Override
    public void cancel() {
        recordEnd();
        preparation.cancel();
    }

    private void recordEnd() {
        if (!openPreparations.remove(this)) {
            throw new IllegalStateException("the worker has started or cancelled this preparation before");
        }
    }
}
