package io.edgebid.core.worker;

import io.edgebid.core.model.Timing;
import io.edgebid.core.proto.ServerLoad;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/** The loads and task limits of a worker's model servers. The worker keeps them, so they outlast a change of leader. */
final class ServerLoads {
    /** An overloaded server may be slow to report. One that has stopped reporting must not decline tasks for ever. */
    private static final long SAMPLE_TIMEOUT = Timing.fromMillis(30_000);

    private final Map<ModelStore.Key, LoadLimiter> limitersByKey = new LinkedHashMap<>();

    /** {@code onChanged} gets each machine on which admission has changed. */
    void addSamples(List<LoadSample> samples, long nowNanos, IntConsumer onChanged) {
        for (LoadSample sample : samples) {
            LoadLimiter limiter = limitersByKey.computeIfAbsent(sample.key(), _ -> new LoadLimiter());
            ServerLoad before = limiter.describeLoad();
            limiter.addSample(sample, nowNanos);
            ServerLoad after = limiter.describeLoad();
            if (before.getOverloaded() != after.getOverloaded() || before.getTaskLimit() != after.getTaskLimit()) {
                onChanged.accept(sample.key().machine());
            }
        }
        limitersByKey.values().removeIf(limiter -> nowNanos - limiter.getSampleNanos() > SAMPLE_TIMEOUT);
    }

    @Nullable
    ServerLoad findLoad(ModelStore.Key key) {
        LoadLimiter limiter = limitersByKey.get(key);
        return limiter == null ? null : limiter.describeLoad();
    }

    void removeServer(ModelStore.Key key) {
        limitersByKey.remove(key);
    }
}
