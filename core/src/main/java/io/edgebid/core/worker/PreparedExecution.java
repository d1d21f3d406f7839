package io.edgebid.core.worker;

import com.google.protobuf.ByteString;
import io.edgebid.core.proto.Assignment;
import java.util.function.LongConsumer;

/**
 * A task that has its slots and memory on a machine, but no fencing token, and so publishes nothing. The worker ends it
 * with exactly one call of {@link #start} or {@link #cancel}, also after a failure. Calls must not block.
 */
public interface PreparedExecution {
    /** Catches up with a newer state. It may be called before an earlier state is restored. */
    void update(ByteString state, long nowNanos);

    /** The same for a state in the {@linkplain TaskExecutor#findStateFile file} of its hold. */
    default void updateFromFile(long nowNanos) {
        throw new UnsupportedOperationException("this executor has no state files");
    }

    /** Returns whether the model is loaded and the state of the latest {@link #update} is restored. */
    boolean isPrepared();

    /** Returns whether restoring state takes this task time, so that a newer checkpoint would shorten its start. */
    default boolean requiresCatchUp() {
        return true;
    }

    /** Returns why it can never be started, or an empty string. */
    String getFailure();

    /**
     * Turns it into the running execution, whether or not it is prepared yet, unless it has failed. The assignment has
     * the final checkpoint. The parameters are those of {@link TaskExecutor#start}.
     */
    TaskExecutor.Execution start(Assignment assignment, long nowNanos, long expiryNanos, LongConsumer onChanged);

    /**
     * Frees its slots and memory. The next call of the executor may ask for them, and must then wait for them rather
     * than fail.
     */
    void cancel();
}
