package io.edgebid.core.worker;

import io.edgebid.core.proto.Assignment;
import io.edgebid.core.proto.DeviceSlots;
import io.edgebid.core.proto.ModelSpec;
import java.util.Collections;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The models in the memory of a node's machines. A store has no policy. The executor loads the model of a task that it
 * starts or prepares, and a model stays loaded after its last user until {@link #unloadModel} or a failure ends it. Every
 * call comes from the node's event loop and must not block.
 */
public interface ModelStore {
    /** For an executor whose models live and end with their tasks. */
    ModelStore NONE = new ModelStore() {
        @Override
        public @Nullable Cost estimateCost(ModelSpec spec) {
            return null;
        }

        @Override
        public void loadModel(Key key, ModelSpec spec, long nowNanos) {}

        @Override
        public void unloadModel(Key key, long nowNanos) {}

        @Override
        public List<Entry> listEntries() {
            return List.of();
        }

        @Override
        public void setListener(Listener listener) {}
    };

    /** Returns null if the model cannot be loaded without a task: it is unknown, or a one-task command. */
    @Nullable
    Cost estimateCost(ModelSpec spec);

    /** Starts to load a model that has a cost, unless {@code key} has an entry. A failed load ends as {@code UNLOADED}. */
    void loadModel(Key key, ModelSpec spec, long nowNanos);

    /** Starts to unload a model that is loading or loaded, unless it has a user. */
    void unloadModel(Key key, long nowNanos);

    /** Lists every model that occupies memory, in a deterministic order. */
    List<Entry> listEntries();

    void setListener(Listener listener);

    /** Called at each step of the worker, for a store that has no timers. */
    default void advance(long nowNanos) {}

    /**
     * Names one copy of a model.
     *
     * @param device the device's id, the ids of whole devices joined by commas, or empty if the machine lists none
     */
    record Key(int machine, String device, String model) {
        /** Names the copy on the task's own devices. */
        public static Key of(Assignment task) {
            return new Key(
                    task.getMachine(),
                    task.getDevicesList().stream().map(DeviceSlots::getId).collect(Collectors.joining(",")),
                    task.getSpec().getModel());
        }

        public List<String> listDeviceIds() {
            return device.isEmpty() ? List.of() : List.of(device.split(",", -1));
        }

        /** Returns whether {@code other} is another copy of this model on one of these devices. */
        boolean overlaps(Key other) {
            return machine == other.machine
                    && !device.equals(other.device)
                    && model.equals(other.model)
                    && !Collections.disjoint(listDeviceIds(), other.listDeviceIds());
        }
    }

    /** The memory that a model occupies while it has no user, and the estimated time to load it. */
    record Cost(int memoryMib, long loadNanos) {}

    /**
     * One copy of a model.
     *
     * @param memoryMib as in {@link Cost}
     * @param userCount the executions and preparations that use it
     * @param loadedNanos when its load ended, or is expected to end
     */
    record Entry(Key key, int memoryMib, State state, int userCount, long loadedNanos) {}

    enum State {
        LOADING,
        LOADED,
        /** Its memory is not free yet. A store that unloads at once skips this state. */
        UNLOADING,
        /** Only a listener sees this state. */
        UNLOADED
    }

    /** Hears each change of an entry's state, possibly during a call to the store or the executor. */
    @FunctionalInterface
    interface Listener {
        void onModelChanged(Entry entry, long nowNanos);
    }
}
