package io.edgebid.core.health;

import io.edgebid.core.leader.LeaderContext;
import io.edgebid.core.model.Timing;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * The machines of this site on which each model has lately kept failing. When an outage of a model ends, each of its tasks
 * works wherever it has just moved to, and would blame the machine that it left.
 */
public final class ModelFailures {
    /** Covers the longest backoff, and the time that a task then takes to prove that it works. */
    private static final long RETENTION = Timing.fromMillis(120_000);

    private record Key(String model, int machine) {}

    private final LeaderContext context;
    private final Map<Key, Long> failureNanosByKey = new HashMap<>();

    public ModelFailures(LeaderContext context) {
        this.context = context;
    }

    public void recordFailure(String model, int machine) {
        Key key = new Key(model, machine);
        long nowNanos = context.getNowNanos();
        failureNanosByKey.put(key, nowNanos);
        context.schedule(RETENTION, () -> failureNanosByKey.remove(key, nowNanos));
    }

    /** Returns whether the model has failed on so many machines, apart from quarantined ones, that it is the likelier cause. */
    public boolean isWidespread(String model) {
        return IntStream.range(0, context.getSite().machines().size())
                        .filter(machine -> failureNanosByKey.containsKey(new Key(model, machine))
                                && !context.getLedger()
                                        .getCapacity()
                                        .getHealth(machine)
                                        .getQuarantined())
                        .count()
                > FailureHistories.MAX_SUSPECT_COUNT;
    }
}
