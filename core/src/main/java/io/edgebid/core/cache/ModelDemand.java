package io.edgebid.core.cache;

import io.edgebid.core.ledger.ReservationTable.ModelTotal;
import io.edgebid.core.model.ModelHint;
import io.edgebid.core.model.Models;
import io.edgebid.core.model.Timing;
import io.edgebid.core.peer.Prober;
import io.edgebid.core.proto.ModelCount;
import io.edgebid.core.proto.ModelSpec;
import io.edgebid.core.proto.TaskSpec;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The models that a site expects to be asked for. A model's demand is a number of tasks: those that run here, those that
 * were recently requested here, those at an average other site, and the operator's hint.
 */
public final class ModelDemand implements Prober.DemandExchange {
    /** For a model that no machine of the site has loaded yet: between a detector's load and a language model's. */
    private static final long ASSUMED_LOAD_NANOS = Timing.fromMillis(10_000);

    /** The time in which the weight of a request falls to 1/e. It is longer than any simulated load. */
    private static final long REQUEST_LIFETIME = Timing.fromMillis(300_000);

    /** The number of other sites' replies in the moving average. */
    private static final int PEER_SAMPLE_COUNT = 32;

    /** A model is forgotten below the demand that half a task in one reply causes. */
    private static final double MIN_TASK_COUNT = 0.5 / PEER_SAMPLE_COUNT;

    private final List<ModelHint> hints;
    private final UnaryOperator<String> versionResolver;
    private final Map<String, Model> modelsByName = new LinkedHashMap<>();
    private int replyCount;

    /** What is known of one model. */
    static final class Model {
        final int nameHash;
        /** Has the size of the latest task. */
        ModelSpec spec;

        /** 0 until a machine has reported it. */
        long loadNanos;

        /** A machine has completed a load, so {@link #loadNanos} is no longer its executor's guess. */
        boolean loadMeasured;

        /** What another site has measured, or 0. */
        private long peerLoadNanos;

        private int hintedCount;
        private int hostedCount;
        private double requestCount;
        private double peerCount;

        private Model(ModelSpec spec) {
            this.spec = spec;
            this.nameHash = Models.hashName(spec.getModel());
        }

        double getTaskCount() {
            return getLocalCount() + peerCount;
        }

        long estimateLoadNanos() {
            if (!loadMeasured && peerLoadNanos > 0) {
                return peerLoadNanos;
            }
            return loadNanos > 0 ? loadNanos : ASSUMED_LOAD_NANOS;
        }

        /** Returns by how much a load in progress is expected to outlast its executor's guess. */
        long estimateLoadOverrunNanos() {
            return loadNanos > 0 ? Math.max(0, estimateLoadNanos() - loadNanos) : 0;
        }

        private double getLocalCount() {
            return hintedCount + hostedCount + requestCount;
        }
    }

    /** {@code versionResolver} returns the current version of a hint's model. */
    ModelDemand(List<ModelHint> hints, UnaryOperator<String> versionResolver) {
        this.hints = hints;
        this.versionResolver = versionResolver;
        applyHints();
    }

    private void applyHints() {
        for (ModelHint hint : hints) {
            Model model = modelsByName.computeIfAbsent(
                    versionResolver.apply(hint.model()),
                    name -> new Model(
                            hint.toModelSpec().toBuilder().setModel(name).build()));
            model.hintedCount = hint.taskCount();
        }
    }

    /** Counts a submission to this site, or an announcement that it has bid on. */
    public void recordRequest(TaskSpec spec) {
        Model model = trackModel(spec);
        if (model != null) {
            model.requestCount++;
        }
    }

    /** Notes what the origin of an announcement has measured for the model, unless that is 0. */
    public void recordPeerLoad(TaskSpec spec, long loadNanos) {
        Model model = loadNanos > 0 ? trackModel(spec) : null;
        if (model != null) {
            model.peerLoadNanos = loadNanos;
        }
    }

    /** Returns how long the model has taken to load on this site's machines, or 0 if none has it. */
    public long getMeasuredLoadNanos(String name) {
        Model model = modelsByName.get(name);
        return model != null && model.loadMeasured ? model.loadNanos : 0;
    }

    /** Returns how long the model takes to load: as measured here, or else at another site, or else as guessed. */
    long estimateLoadNanos(String name) {
        Model model = modelsByName.get(name);
        return model == null ? ASSUMED_LOAD_NANOS : model.estimateLoadNanos();
    }

    /** Lists this site's own demand for another site, the highest first. What it has heard is not passed on. */
    @Override
    public List<ModelCount> describeDemand() {
        return modelsByName.values().stream()
                .filter(model -> Math.round(model.getLocalCount()) > 0)
                .sorted(Comparator.comparingDouble(Model::getLocalCount).reversed())
                .limit(Models.MAX_SHARED_COUNT)
                .map(model -> ModelCount.newBuilder()
                        .setModel(model.spec)
                        .setTaskCount(Math.clamp(Math.round(model.getLocalCount()), 0, ModelHint.MAX_AMOUNT))
                        .build())
                .toList();
    }

    /** Adds another site's {@link #describeDemand} to the average. */
    @Override
    public void recordPeerDemand(List<ModelCount> counts) {
        replyCount = Math.min(replyCount + 1, PEER_SAMPLE_COUNT);
        modelsByName.values().forEach(model -> model.peerCount -= model.peerCount / replyCount);
        for (ModelCount count : counts) {
            Model model = findOrAddModel(count.getModel());
            if (model != null) {
                model.peerCount += (double) count.getTaskCount() / replyCount;
            }
        }
    }

    /** Counts the tasks that run here anew, and ages the requests by {@code elapsedNanos}. */
    void update(List<ModelTotal> hosted, long elapsedNanos) {
        double decay = StrictMath.exp((double) -elapsedNanos / REQUEST_LIFETIME);
        for (Model model : modelsByName.values()) {
            model.hintedCount = 0;
            model.hostedCount = 0;
            model.requestCount *= decay;
        }
        applyHints();
        for (ModelTotal total : hosted) {
            Model model = findOrAddModel(total.spec());
            if (model != null) {
                model.spec = total.spec();
                model.hostedCount = total.count();
            }
        }
        modelsByName.values().removeIf(model -> model.getTaskCount() < MIN_TASK_COUNT);
        if (modelsByName.size() >= Models.MAX_TRACKED_COUNT) {
            // Leaves room for models that are becoming popular.
            modelsByName.values().stream()
                    .sorted(Comparator.comparingDouble(Model::getTaskCount).reversed())
                    .skip(Models.MAX_TRACKED_COUNT - Models.MAX_SHARED_COUNT)
                    .toList()
                    .forEach(model -> modelsByName.remove(model.spec.getModel()));
        }
    }

    @Nullable
    Model findModel(String name) {
        return modelsByName.get(name);
    }

    Collection<Model> viewModels() {
        return modelsByName.values();
    }

    private @Nullable Model trackModel(TaskSpec spec) {
        Model model = modelsByName.get(spec.getModel());
        if (model == null) {
            return findOrAddModel(Models.toModelSpec(spec));
        }
        if (model.spec.getMemoryMib() != spec.getMemoryMib()
                || model.spec.getAcceleratorSlots() != spec.getAcceleratorSlots()) {
            model.spec = Models.toModelSpec(spec);
        }
        return model;
    }

    private @Nullable Model findOrAddModel(ModelSpec spec) {
        return modelsByName.size() < Models.MAX_TRACKED_COUNT
                ? modelsByName.computeIfAbsent(spec.getModel(), _ -> new Model(spec))
                : modelsByName.get(spec.getModel());
    }
}
