package io.edgebid.core.worker;

import com.google.protobuf.ByteString;
import io.edgebid.core.proto.Assignment;
import io.edgebid.core.proto.CatalogStatus;
import io.edgebid.core.proto.ExecutionPhase;
import io.edgebid.core.proto.ModelCatalog;
import io.edgebid.core.proto.ModelDeviceNeeds;
import io.edgebid.core.proto.ModelFetch;
import io.edgebid.core.proto.ModelServerLimits;
import io.edgebid.core.state.ByteRange;
import io.edgebid.core.state.StateFile;
import java.util.List;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** Runs tasks for a worker. Every call comes from the node's event loop and must not block. */
public interface TaskExecutor {
    /**
     * Starts the task, from the assignment's checkpoint if that has state.
     *
     * @param expiryNanos when the shortest lease that covers the task ends
     * @param onChanged called on the event loop, with the time, as soon as the phase or the endpoint changes between the
     *     worker's calls, and never inside one. A call without a change is harmless
     */
    Execution start(Assignment assignment, long nowNanos, long expiryNanos, LongConsumer onChanged);

    /**
     * Loads the task's model and restores its checkpoint while the task still runs elsewhere. The assignment has no
     * execution id and no fencing token, and its state is inline or absent.
     *
     * @param onChanged as for {@link #start}, for {@link PreparedExecution#isPrepared} and the failure
     * @return null if the model cannot be prepared, since it publishes once it is launched
     */
    default @Nullable PreparedExecution prepare(Assignment assignment, long nowNanos, LongConsumer onChanged) {
        return null;
    }

    /**
     * Returns the file into which the worker writes a stored state of {@code sizeBytes} for the assignment's hold, or null if
     * the state should be in the assignment instead. If it is the same file as before, only the changes are written. The next
     * start or {@link PreparedExecution#updateFromFile} of that hold uses it, and its checkpoint is then still {@code stored}.
     */
    default @Nullable StateFile findStateFile(Assignment assignment, long sizeBytes) {
        return null;
    }

    /** Frees the hold's state file, unless an execution has started from it. */
    default void releaseStateFile(long holdId) {}

    default ModelStore getModelStore() {
        return ModelStore.NONE;
    }

    /** Lists the models that this executor can run, or none if it can run any. */
    default List<String> listModels() {
        return List.of();
    }

    /** Lists the models whose tasks share a server, so that the leader admits no more than each can hold. */
    default List<ModelServerLimits> listModelServers() {
        return List.of();
    }

    /** Returns the latest load of each model server that was measured since the previous call. */
    default List<LoadSample> takeLoadSamples() {
        return List.of();
    }
    /** Lists the models that need device memory or a type of device. */
    default List<ModelDeviceNeeds> listDeviceNeeds() {
        return List.of();
    }

    /** Returns null unless it takes models from the API. */
    default @Nullable CatalogStatus getCatalogStatus() {
        return null;
    }

    /** Replaces those. It lists each once it can run it. */
    default void replaceCatalog(ModelCatalog catalog) {}

    default List<ModelFetch> listModelFetches() {
        return List.of();
    }

    /** Returns false if this executor only simulates tasks. */
    default boolean runsProcesses() {
        return false;
    }

    /** Returns how many executions can run at once, or 0 if there is no limit, or -1 if none can. */
    default int getMaxExecutionCount() {
        return 0;
    }

    /** Returns how many executions it should have at most, given how fast it launches them, or 0 if there is no limit. */
    default int getMaxAdmittedCount() {
        return 0;
    }

    /** Returns how many processes it launches at once, or 0 if it has no such queue, in which it can prepare a one-task command. */
    default int getLaunchConcurrency() {
        return 0;
    }

    /** Returns how many accelerator slots one execution can have, or 0 if there is no limit. */
    default int getMaxSlotsPerExecution() {
        return 0;
    }

    /** Returns how long before the end of a lease the worker must call {@link Execution#kill}. */
    default long getKillMarginNanos() {
        return 0;
    }

    /** One run of one task on one machine. The worker tracks its running time and its leases. */
    interface Execution {
        /** Does the work due by {@code nowNanos}. The leases now last until {@code expiryNanos}. */
        void advance(long nowNanos, long expiryNanos);

        Progress getProgress();

        /** Returns for how long a restore of its current state would occupy a device, or 0 if it does not say. */
        default int getRestoreMs() {
            return 0;
        }

        /**
         * Returns a state that the task has announced as a file, once, and before its progress shows its end. Only an
         * execution whose assignment has {@code state_store} does that.
         */
        default @Nullable AnnouncedState takeAnnouncedState() {
            return null;
        }

        /** Returns whether the time since the previous {@link #advance} is running time, as loading is not. */
        default boolean isWorking() {
            return true;
        }

        /**
         * Asks for a current checkpoint without stopping. {@code onTaken} gets the time once {@link #getProgress} has
         * that state, changed or not, which may be inside this call. It need not run if the execution ends first.
         */
        default void requestCheckpoint(long nowNanos, LongConsumer onTaken) {
            onTaken.accept(nowNanos);
        }

        /** Asks for a last checkpoint and ends the execution, which may take time. */
        void stop();

        /** Returns whether the task has reported its completion, which can be long before the execution ends. */
        default boolean hasCompleted() {
            return false;
        }

        /** Returns whether it has ended because of another task, so that it restarts without a failure being counted. */
        default boolean isInterrupted() {
            return false;
        }

        /** Returns whether it has failed together with its model server. */
        default boolean hasServerFailed() {
            return false;
        }

        /** Returns whether its model server has acknowledged the stop, so that the state is the task's last. */
        default boolean hasAcknowledgedStop() {
            return false;
        }

        /** Ends the execution without waiting for a checkpoint. It may follow {@link #stop}. */
        default void kill() {
            stop();
        }
    }

    /**
     * A state in a file, which does not change until {@code onSaved} has run on the event loop, as it also does after a failure.
     *
     * @param changedRanges covers each difference from the previous or the initial state. Null if they are unknown
     */
    record AnnouncedState(
            StateFile file, long sizeBytes, @Nullable List<ByteRange> changedRanges, Runnable onSaved) {}

    /**
     * What an execution has reported so far. Each text is empty if it does not apply.
     *
     * @param slots the slot indexes that it has or had
     * @param state the latest state from which another execution can continue
     * @param endpoint where the task accepts its stream
     * @param notReadyReason why it is no longer ready
     * @param checkpointError why {@code state} is not its latest state
     * @param failure why it ended, which the worker reports if it did not ask for that
     */
    record Progress(
            ExecutionPhase phase,
            List<Integer> slots,
            ByteString state,
            String endpoint,
            String notReadyReason,
            String checkpointError,
            String failure) {
        public Progress(ExecutionPhase phase, List<Integer> slots, ByteString state) {
            this(phase, slots, state, "", "", "", "");
        }

        Progress withCheckpointError(String error) {
            return new Progress(phase, slots, state, endpoint, notReadyReason, error, failure);
        }

        Progress withoutState(String error) {
            return new Progress(phase, slots, ByteString.EMPTY, endpoint, notReadyReason, error, failure);
        }

        /** Returns whether nothing of the execution is left, so that its resources can be used again. */
        public boolean hasEnded() {
            return phase != ExecutionPhase.EXECUTION_PHASE_STARTED && phase != ExecutionPhase.EXECUTION_PHASE_READY;
        }
    }
}
