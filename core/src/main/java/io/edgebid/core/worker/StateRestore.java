package io.edgebid.core.worker;

import com.google.protobuf.ByteString;
import io.edgebid.core.model.Checkpoints;
import io.edgebid.core.model.NodeId;
import io.edgebid.core.model.StateReferences;
import io.edgebid.core.proto.Assignment;
import io.edgebid.core.proto.Checkpoint;
import io.edgebid.core.proto.StateKey;
import io.edgebid.core.proto.StateReference;
import io.edgebid.core.proto.StateVersion;
import io.edgebid.core.proto.StoredState;
import io.edgebid.core.state.FetchRequest;
import io.edgebid.core.state.MemoryStateFile;
import io.edgebid.core.state.StateFile;
import io.edgebid.core.state.StateFileException;
import io.edgebid.core.state.StateResult;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;

/** Gets a task's stored states onto this node and into its executor, from its preparation until its start. */
final class StateRestore {
    /**
     * @param checkpoint names the state that was restored, which may be newer or older than the requested one, or none
     * @param content the state, or null if it is in the executor's {@linkplain TaskExecutor#findStateFile file}
     * @param loss what the task has lost, or empty
     * @param failure why it cannot continue on this machine, or empty
     */
    record Result(Checkpoint checkpoint, @Nullable ByteString content, String loss, String failure) {}

    private final TaskStateStore states;
    private final TaskExecutor executor;
    private final long holdId;
    private Runnable fetchCanceller = () -> {};
    private @Nullable StateFile file;
    /** The state that {@link #file} has. */
    private @Nullable StoredState loaded;

    private long requestCount;

    StateRestore(TaskStateStore states, TaskExecutor executor, long holdId) {
        this.states = states;
        this.executor = executor;
        this.holdId = holdId;
    }

    /** Replaces any earlier request, whose callback then never runs. */
    void restoreState(Assignment assignment, ObjLongConsumer<Result> onEnded) {
        ObjLongConsumer<Result> finish = (result, nowNanos) -> {
            requestCount++;
            states.getWatchdog().removeRestore(this);
            onEnded.accept(result, nowNanos);
        };
        states.getWatchdog()
                .addRestore(
                        this,
                        () -> finish.accept(
                                describeFailure(assignment.getCheckpoint(), "its state store's disk is blocked"),
                                states.getNowNanos()));
        fetchState(assignment, finish);
    }

    private void fetchState(Assignment assignment, ObjLongConsumer<Result> onEnded) {
        long requestId = ++requestCount;
        Consumer<Result> finish = result -> onEnded.accept(result, states.getNowNanos());
        Checkpoint checkpoint = assignment.getCheckpoint();
        StoredState stored = checkpoint.getStored();
        List<NodeId> holders = StateReferences.decodeHolders(stored);
        FetchRequest request = new FetchRequest(
                stored.getState(),
                holders,
                states.getSelector().listNodes(assignment.getOrigin()),
                /* urgent= */ assignment.getExecutionId() != 0,
                assignment.getStateOptional(),
                findUnusedFile(assignment));
        Runnable previousCanceller = fetchCanceller;
        fetchCanceller = states.getStore().fetchState(stored.getKey(), request, fetched -> {
            if (requestId != requestCount) {
                return;
            }
            switch (fetched) {
                case StateResult.Success success -> loadState(assignment, success.state(), requestId, onEnded);
                case StateResult.Failure failure
                when failure.reason() == StateResult.Reason.LOST ->
                    finish.accept(new Result(
                            Checkpoint.newBuilder()
                                    .setElapsedMs(checkpoint.getElapsedMs())
                                    .build(),
                            stored.getSmallState(),
                            "its checkpoint of %d bytes is lost: %s"
                                    .formatted(stored.getState().getSizeBytes(), failure.message()),
                            ""));
                case StateResult.Failure failure
                when failure.reason() == StateResult.Reason.DEFERRED ->
                    finish.accept(new Result(Checkpoint.getDefaultInstance(), null, "", ""));
                case StateResult.Failure failure -> finish.accept(describeFailure(checkpoint, failure.message()));
            }
        });
        // Only now, so that the transfer continues.
        previousCanceller.run();
    }

    void close() {
        requestCount++;
        states.getWatchdog().removeRestore(this);
        fetchCanceller.run();
        executor.releaseStateFile(holdId);
    }

    private @Nullable StateFile findUnusedFile(Assignment assignment) {
        try {
            return file == null
                    ? executor.findStateFile(
                            assignment,
                            assignment.getCheckpoint().getStored().getState().getSizeBytes())
                    : null;
        } catch (StateFileException _) {
            // The load reports it.
            return null;
        }
    }

    private void loadState(
            Assignment assignment, StateReference fetched, long requestId, ObjLongConsumer<Result> onEnded) {
        Checkpoint checkpoint = assignment.getCheckpoint();
        StateKey key = checkpoint.getStored().getKey();
        StateFile taskFile;
        try {
            taskFile = executor.findStateFile(assignment, fetched.getSizeBytes());
        } catch (StateFileException e) {
            onEnded.accept(describeFailure(checkpoint, String.valueOf(e.getMessage())), states.getNowNanos());
            return;
        }
        MemoryStateFile memory = new MemoryStateFile(ByteString.EMPTY);
        StateReference base = taskFile != null
                        && taskFile.equals(file)
                        && loaded != null
                        && loaded.getKey().equals(key)
                ? loaded.getState()
                : null;
        file = taskFile;
        loaded = null;
        states.getStore().loadState(key, fetched, taskFile == null ? memory : taskFile, base, result -> {
            if (requestId != requestCount) {
                return;
            }
            switch (result) {
                case StateResult.Success success -> {
                    StoredState stored = checkpoint.getStored().toBuilder()
                            .setState(success.state())
                            .build();
                    loaded = stored;
                    boolean lost = StateReferences.isLoss(checkpoint.getStored().getState(), success.state());
                    Result restored = new Result(
                            describeState(checkpoint, stored),
                            taskFile == null ? memory.getContent() : null,
                            lost ? Checkpoints.LATE_STATE_ERROR : "",
                            "");
                    onEnded.accept(restored, states.getNowNanos());
                }
                // The store has dropped its copy, so another holder's is fetched.
                case StateResult.Failure failure
                when failure.reason() == StateResult.Reason.CORRUPT -> fetchState(assignment, onEnded);
                case StateResult.Failure failure ->
                    onEnded.accept(describeFailure(checkpoint, failure.message()), states.getNowNanos());
            }
        });
    }

    private static Result describeFailure(Checkpoint checkpoint, String cause) {
        return new Result(checkpoint, null, "", "its machine cannot get its state: " + cause);
    }

    private static Checkpoint describeState(Checkpoint requested, StoredState stored) {
        StateReference state = stored.getState();
        if (state.equals(requested.getStored().getState())) {
            return requested;
        }
        Checkpoint.Builder ancestry = Checkpoint.newBuilder();
        state.getAncestorsList()
                .forEach(ancestor -> ancestry.addVersionsBuilder()
                        .setFencingToken(ancestor.getFencingToken())
                        .setElapsedMs(ancestor.getRunningTimeMs()));
        StateVersion version = StateVersion.newBuilder()
                .setFencingToken(state.getFencingToken())
                .setElapsedMs(state.getRunningTimeMs())
                .setIsFinal(state.getIsFinal())
                .build();
        return Checkpoint.newBuilder()
                .setElapsedMs(Math.max(requested.getElapsedMs(), state.getRunningTimeMs()))
                .setStored(stored)
                .addAllVersions(Checkpoints.appendVersion(ancestry.build(), version))
                .build();
    }
}
