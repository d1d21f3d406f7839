package io.edgebid.node.executor;

import io.edgebid.core.model.Models;
import io.edgebid.core.proto.Assignment;
import io.edgebid.core.proto.ModelSpec;
import io.edgebid.core.worker.ModelStore;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** The models of a simulated node. A load takes the time in its {@link WorkProfile}, and an unload takes none. */
final class SimulatedModels implements ModelStore {
    private final Map<Key, Model> models = new LinkedHashMap<>();
    private Listener listener = (_, _) -> {};
    private long nextLoadedNanos = Long.MAX_VALUE;

    /** One copy of a model, which all tasks on its machine share. */
    final class Model {
        private final Key key;
        private final int memoryMib;
        private final long loadedNanos;
        private State state = State.LOADING;
        private int userCount;

        private Model(Key key, Cost cost, long nowNanos) {
            this.key = key;
            this.memoryMib = cost.memoryMib();
            this.loadedNanos = nowNanos + cost.loadNanos();
        }

        long getLoadedNanos() {
            return loadedNanos;
        }

        /** Tells the listener first, so that a record shows the end of a load before the readiness of its tasks. */
        boolean isLoaded(long nowNanos) {
            advance(nowNanos);
            return state == State.LOADED;
        }

        /** Ends one {@link #acquireModel}. */
        void release() {
            userCount--;
        }

        private void setState(State newState, long nowNanos) {
            state = newState;
            listener.onModelChanged(toEntry(), nowNanos);
        }

        private Entry toEntry() {
            return new Entry(key, memoryMib, state, userCount, loadedNanos);
        }
    }

    /** Adds a user to the task's model, and starts to load that if the machine does not have it. */
    Model acquireModel(Assignment assignment, long nowNanos) {
        // A copy serves the whole machine, unless the cache has loaded it for devices, as it does for a model server.
        Key key = assignment.getDevicesCount() > 0 && models.containsKey(Key.of(assignment))
                ? Key.of(assignment)
                : new Key(assignment.getMachine(), "", assignment.getSpec().getModel());
        Model model = getOrLoadModel(key, Models.toModelSpec(assignment.getSpec()), nowNanos);
        model.userCount++;
        return model;
    }

    @Override
    public Cost estimateCost(ModelSpec spec) {
        return new Cost(spec.getMemoryMib(), WorkProfile.of(spec).loadNanos());
    }

    @Override
    public void loadModel(Key key, ModelSpec spec, long nowNanos) {
        getOrLoadModel(key, spec, nowNanos);
    }

    @Override
    public void unloadModel(Key key, long nowNanos) {
        Model model = models.get(key);
        if (model != null && model.userCount == 0) {
            models.remove(key);
            model.setState(State.UNLOADED, nowNanos);
        }
    }

    @Override
    public List<Entry> listEntries() {
        return models.values().stream().map(Model::toEntry).toList();
    }

    @Override
    public void setListener(Listener newListener) {
        listener = newListener;
    }

    @Override
    public void advance(long nowNanos) {
        if (nowNanos < nextLoadedNanos) {
            return;
        }
        nextLoadedNanos = Long.MAX_VALUE;
        for (Model model : List.copyOf(models.values())) {
            if (model.state == State.LOADING && model.loadedNanos <= nowNanos) {
                model.setState(State.LOADED, nowNanos);
            } else if (model.state == State.LOADING) {
                nextLoadedNanos = Math.min(nextLoadedNanos, model.loadedNanos);
            }
        }
    }

    private Model getOrLoadModel(Key key, ModelSpec spec, long nowNanos) {
        Model model = models.get(key);
        if (model == null) {
            model = new Model(key, estimateCost(spec), nowNanos);
            models.put(key, model);
            nextLoadedNanos = Math.min(nextLoadedNanos, model.loadedNanos);
            model.setState(State.LOADING, nowNanos);
        }
        return model;
    }
}
