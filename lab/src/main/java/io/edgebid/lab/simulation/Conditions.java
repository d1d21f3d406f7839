package io.edgebid.lab.simulation;

import io.edgebid.core.model.Timing;
import java.util.random.RandomGenerator;

/**
 * The behavior of a city's hardware, apart from the links between sites.
 *
 * @param localDelayNanos mean one-way delay between two nodes of a site, or between a client and a node
 * @param syncNanos mean duration of a disk sync
 * @param reorderProbability chance that a frame gets an extra delay that later frames do not wait for
 * @param maxReorderDelayNanos limit of the extra delay of a reordered or duplicated frame
 * @param localFrameFaults whether loss, duplication and reordering also apply within a site
 */
public record Conditions(
        long localDelayNanos,
        long syncNanos,
        double lossProbability,
        double duplicationProbability,
        double reorderProbability,
        long maxReorderDelayNanos,
        boolean localFrameFaults) {
    public static final Conditions DEFAULT = createReliable(Timing.fromMillis(0.1), Timing.fromMillis(0.5));

    /** Returns conditions under which no frame is lost, duplicated or reordered. */
    public static Conditions createReliable(long localDelayNanos, long syncNanos) {
        return new Conditions(localDelayNanos, syncNanos, 0, 0, 0, 0, false);
    }

    public boolean losesOrDelaysFrames() {
        return lossProbability > 0 || reorderProbability > 0;
    }

    long drawLocalDelayNanos(RandomGenerator random) {
        return drawAround(localDelayNanos, random);
    }

    long drawSyncNanos(RandomGenerator random) {
        return drawAround(syncNanos, random);
    }

    long drawReorderDelayNanos(RandomGenerator random) {
        // Cubed, so that both short and long delays are common.
        double fraction = random.nextDouble();
        return (long) (fraction * fraction * fraction * maxReorderDelayNanos);
    }

    private static long drawAround(long meanNanos, RandomGenerator random) {
        return meanNanos / 2 + random.nextLong(meanNanos + 1);
    }
}
