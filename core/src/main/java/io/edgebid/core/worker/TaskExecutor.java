package io.edgebid.core.worker;

import com.google.protobuf.ByteString;
import io.edgebid.core.proto.Assignment;

/** Runs tasks for a worker. Every call comes from the node's event loop and must not block. */
public interface TaskExecutor {
    /** Starts the task, from the assignment's checkpoint if that has state. */
    Execution start(Assignment assignment, long nowNanos);

    /** One run of one task on one machine. The worker tracks its running time and its leases. */
    interface Execution {
        /** Does the work due by {@code nowNanos}. The worker has checked the leases at that time. */
        void advance(long nowNanos);

        /** Returns whether the model has loaded. */
        boolean isReady();

        /** Ends the execution and returns the state from which another can continue. */
        ByteString stop();
    }
}
