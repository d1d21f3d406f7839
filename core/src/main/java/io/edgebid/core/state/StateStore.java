package io.edgebid.core.state;

import io.edgebid.core.proto.StateKey;
import io.edgebid.core.proto.StateReference;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One node's copies of tasks' states, as its worker uses them (journal/state-store.md). It keeps the newest state of
 * each task until {@link #removeState}. No call blocks, and each callback runs later, on the node's event loop.
 */
public interface StateStore {
    /** The largest state of a task. */
    long MAX_STATE_BYTES = 1 << 30;

    /** The running execution of a task that is moving. */
    interface MovingTask {
        /** The winner has every saved change, and should get the later ones before the stop. */
        void requestSave();

        /** The remaining changes can be sent at once. Called once: stop the task, and save its final state. */
        void requestStop();
    }

    /** Reads the stored states. {@code listener} gets the status of each, and then every change. */
    void start(BiConsumer<StateKey, StateStatus> listener);

    /**
     * Copies the changes from the task's file, which must not change until {@code onSaved} runs. That waits for no sync
     * and no other node. A task has one save at a time.
     */
    void saveState(StateKey key, SaveRequest request, Consumer<StateResult> onSaved);

    /**
     * Writes the newest state to {@code file}, as soon as that is at least {@code minimum}.
     *
     * @param base the state that {@code file} has, so that only the changes are written. Null if it has none
     */
    void loadState(
            StateKey key,
            StateReference minimum,
            StateFile file,
            @Nullable StateReference base,
            Consumer<StateResult> onLoaded);

    /** Replaces the task's plan, which is not durable. */
    void setPlan(StateKey key, StatePlan plan);

    /**
     * Gets the state from its holders. {@code onFetched} gets the newest that could be had, which after a loss is older
     * than the expected one. The holder then keeps sending its later states, until the returned action is run. A later
     * fetch of the task replaces this one, and continues its transfer.
     */
    Runnable fetchState(StateKey key, FetchRequest request, Consumer<StateResult> onFetched);

    /**
     * Copies the running task's state to the node that is fetching it, and asks for the stop in the task's turn. Without
     * such a node, that is at once.
     */
    void startCutover(StateKey key, MovingTask task);

    /** Returns the rate at which the states of moves leave for other sites, or 0 unless some wait for the uplink. */
    long getMoveBytesPerSecond();

    /** Runs {@code onReply} once the store has taken every earlier call. It does not while its disk blocks a read or a write. */
    void sendPing(Runnable onReply);

    /** Deletes this node's copy and plan. */
    void removeState(StateKey key);
}
