package io.edgebid.node.executor;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.OptionalLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** What a simulated task has on its machine, from its preparation to its end: slots, a model and a prefilled transcript. */
final class SimulatedInstance {
    private static final Logger LOG = LoggerFactory.getLogger(SimulatedInstance.class);

    private final WorkProfile profile;
    private final SimulatedModels.Model model;
    private final List<Integer> slots;
    private final Runnable slotReleaser;
    private long resultCount;
    private long readyNanos;

    SimulatedInstance(WorkProfile profile, SimulatedModels.Model model, List<Integer> slots, Runnable slotReleaser) {
        this.profile = profile;
        this.model = model;
        this.slots = slots;
        this.slotReleaser = slotReleaser;
        this.readyNanos = model.getLoadedNanos();
    }

    WorkProfile getProfile() {
        return profile;
    }

    List<Integer> getSlots() {
        return slots;
    }

    /** Returns the number of results in the latest restored state. */
    long getResultCount() {
        return resultCount;
    }

    /** Returns when the model is loaded and the latest state restored. */
    long getReadyNanos() {
        return readyNanos;
    }

    boolean isReady(long nowNanos) {
        return model.isLoaded(nowNanos) && nowNanos >= readyNanos;
    }

    /** Prefills what {@code state} adds to the transcript, or all of it if that ends sooner. */
    void restoreState(ByteString state, long nowNanos) {
        long newResultCount = readResultCount(state);
        long fromScratchNanos =
                Math.max(nowNanos, model.getLoadedNanos()) + profile.computePrefillNanos(0, newResultCount);
        readyNanos = newResultCount < resultCount
                ? fromScratchNanos
                : Math.min(
                        fromScratchNanos,
                        Math.max(nowNanos, readyNanos) + profile.computePrefillNanos(resultCount, newResultCount));
        resultCount = newResultCount;
    }

    void release() {
        model.release();
        slotReleaser.run();
    }

    private static long readResultCount(ByteString state) {
        OptionalLong resultCount = SimulatedStates.readResultCount(state);
        if (resultCount.isEmpty() && !state.isEmpty()) {
            // Results can be recomputed, whereas an exception would stop every machine that gets this task.
            LOG.warn(
                    "A task starts from the beginning: its checkpoint of {} bytes is not that of a simulated task",
                    state.size());
        }
        return resultCount.orElse(0);
    }
}
