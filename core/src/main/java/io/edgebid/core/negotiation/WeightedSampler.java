package io.edgebid.core.negotiation;

import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;

/** The last step of selection. Origins with the same stale reports would herd if each took the best site. Pure. */
final class WeightedSampler {
    private WeightedSampler() {}

    /** Draws at most {@code count} indexes without replacement, each in proportion to its weight. */
    static List<Integer> sampleIndexes(double[] weights, int count, RandomGenerator random) {
        double[] remaining = weights.clone();
        List<Integer> indexes = new ArrayList<>();
        while (indexes.size() < count) {
            double totalWeight = 0;
            for (double weight : remaining) {
                totalWeight += weight;
            }
            if (totalWeight == 0) {
                break;
            }
            double target = random.nextDouble() * totalWeight;
            int drawn = 0;
            for (int index = 0; index < remaining.length && target >= 0; index++) {
                if (remaining[index] > 0) {
                    drawn = index;
                    target -= remaining[index];
                }
            }
            remaining[drawn] = 0;
            indexes.add(drawn);
        }
        return indexes;
    }
}
