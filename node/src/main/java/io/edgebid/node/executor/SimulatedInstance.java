package io.edgebid.node.executor;

import com.google.protobuf.ByteString;
import io.edgebid.core.proto.TaskSpec;
import java.util.List;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** What a simulated task has on its machine, from its preparation to its end: slots, a model, its state and its context. */
final class SimulatedInstance {
    private static final Logger LOG = LoggerFactory.getLogger(SimulatedInstance.class);

    private final WorkProfile profile;
    private final DeclaredWork work;
    private final SimulatedModels.Model model;
    private final Prefill prefill;
    private final List<Integer> slots;
    private final Runnable slotReleaser;
    private final String taskId;
    /** Created on first use, since a task whose state is in the state store has none. */
    private @Nullable StateImage image;
    /** The latest restored state, if it came from a file. */
    private @Nullable SyntheticState fileState;

    private boolean restored;
    private boolean stateValid;
    private long resultCount;
    private long version;

    SimulatedInstance(
            TaskSpec spec,
            DeclaredWork work,
            SimulatedModels.Model model,
            Prefill prefill,
            List<Integer> slots,
            Runnable slotReleaser) {
        this.profile = WorkProfile.of(spec);
        this.work = work;
        this.model = model;
        this.prefill = prefill;
        this.slots = slots;
        this.slotReleaser = slotReleaser;
        this.taskId = spec.getId();
    }

    WorkProfile getProfile() {
        return profile;
    }

    List<Integer> getSlots() {
        return slots;
    }

    DeclaredWork getWork() {
        return work;
    }

    boolean declaresState() {
        return work.stateBytes() > 0;
    }

    /** Returns the declared state that was restored from a file, or null. */
    @Nullable
    SyntheticState findFileState() {
        return fileState;
    }

    StateImage getImage() {
        if (image == null) {
            image = new StateImage(taskId, work);
        }
        return image;
    }

    /** Returns the number of results in the latest restored state. */
    long getResultCount() {
        return resultCount;
    }

    /** Returns the version of the latest restored state, if the task declares one. */
    long getVersion() {
        return version;
    }

    boolean isStateValid() {
        return stateValid;
    }

    /** Returns when the model is loaded and the latest state restored, or {@link Long#MAX_VALUE} if that is not known yet. */
    long getReadyNanos() {
        return prefill.getEndNanos();
    }

    boolean isReady(long nowNanos) {
        return model.isLoaded(nowNanos) && nowNanos >= getReadyNanos();
    }

    /** As {@link #restoreState}, but a declared context is part of the state, and is not prefilled before that arrives. */
    void prepareState(ByteString state, long nowNanos, Runnable onReady) {
        if (declaresState() && state.isEmpty()) {
            prefill.notifyAtEnd(nowNanos, onReady);
        } else {
            restoreState(state, nowNanos, onReady);
        }
    }

    /**
     * Verifies {@code state}, and prefills what it adds to the context, or all of that if it ends sooner. {@code
     * onReady} runs later, if the instance is not ready at once.
     */
    void restoreState(ByteString state, long nowNanos, Runnable onReady) {
        restore(() -> readState(state), nowNanos, onReady);
    }

    /** As {@link #restoreState}. */
    void restoreFile(SyntheticFile file, long nowNanos, Runnable onReady) {
        restore(() -> readFile(file), nowNanos, onReady);
    }

    private void readFile(SyntheticFile file) {
        fileState = file.findState();
        stateValid = fileState != null;
        resultCount = fileState == null ? 0 : fileState.getResultCount();
        version = fileState == null ? 0 : fileState.getVersion();
    }

    private void restore(Runnable reader, long nowNanos, Runnable onReady) {
        long previousResultCount = resultCount;
        long previousVersion = version;
        reader.run();
        long totalTokenCount = countContextTokens(resultCount);
        if (!restored || resultCount < previousResultCount || version < previousVersion) {
            prefill.restart(totalTokenCount, nowNanos);
        } else {
            prefill.addTokens(countNewTokens(previousResultCount, previousVersion), totalTokenCount, nowNanos);
        }
        restored = true;
        prefill.notifyAtEnd(nowNanos, onReady);
    }

    /** Returns for how long the restore of a state with {@code stateResultCount} would occupy a machine like this one. */
    long estimateRestoreNanos(long stateResultCount) {
        return prefill.estimateSharedNanos(countContextTokens(stateResultCount));
    }

    void release() {
        prefill.cancel();
        model.release();
        slotReleaser.run();
    }

    private long countContextTokens(long stateResultCount) {
        return work.contextTokens() > 0 ? work.contextTokens() : profile.countPrefillTokens(0, stateResultCount);
    }

    private void readState(ByteString state) {
        OptionalLong stateResultCount = SimulatedStates.readResultCount(state);
        fileState = null;
        OptionalLong stateVersion =
                declaresState() && !state.isEmpty() ? getImage().restoreCopy(state) : OptionalLong.of(0);
        boolean usable = stateResultCount.isPresent() && stateVersion.isPresent();
        resultCount = usable ? stateResultCount.getAsLong() : 0;
        version = usable ? stateVersion.getAsLong() : 0;
        stateValid = usable || state.isEmpty();
        if (!stateValid) {
            // Results can be recomputed, whereas an exception would stop every machine that gets this task.
            LOG.warn(
                    "A task starts from the beginning: its checkpoint of {} bytes is not that of this simulated task",
                    state.size());
        }
    }

    /** A declared context changes by the same fraction as the declared state. */
    private long countNewTokens(long previousResultCount, long previousVersion) {
        if (!declaresState() || work.contextTokens() == 0) {
            return profile.countPrefillTokens(previousResultCount, resultCount);
        }
        double changedBytes = work.changedBytesPerS() * ((version - previousVersion) / 1e3);
        return Math.round(work.contextTokens() * Math.min(1, changedBytes / work.stateBytes()));
    }
}
