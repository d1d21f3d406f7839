package io.edgebid.core.negotiation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class WeightedSamplerTest {
    private final SplittableRandom random = new SplittableRandom(1);

    @Test
    void drawsInProportionToWeight() {
        int[] counts = new int[3];
        for (int draw = 0; draw < 10_000; draw++) {
            List<Integer> indexes = WeightedSampler.sampleIndexes(new double[] {1, 0, 3}, 1, random);
            counts[indexes.getFirst()]++;
        }

        assertThat(counts[0]).isCloseTo(2500, within(200));
        assertThat(counts[1]).isZero();
    }

    @Test
    void drawsEachPositiveWeightOnceAndLeavesTheWeightsUnchanged() {
        double[] weights = {1e-200, 0, 1, 1e6};

        assertThat(WeightedSampler.sampleIndexes(weights, 8, random)).containsExactly(3, 2, 0);
        assertThat(weights).containsExactly(1e-200, 0, 1, 1e6);
        assertThat(WeightedSampler.sampleIndexes(new double[0], 1, random)).isEmpty();
    }
}
