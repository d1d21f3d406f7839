package io.edgebid.core.peer;

import static io.edgebid.core.model.Timing.fromMillis;
import static org.assertj.core.api.Assertions.assertThat;

import io.edgebid.core.model.Timing;
import java.util.Random;
import org.junit.jupiter.api.Test;

class RttEstimatorTest {
    private final RttEstimator estimator = new RttEstimator();
    private long nowNanos;

    @Test
    void upperBoundIsAlmostNeverBelowTheMeanOfAJitteryLink() {
        Random random = new Random(1);
        int underestimateCount = 0;
        for (int trial = 0; trial < 10_000; trial++) {
            RttEstimator link = new RttEstimator();
            for (int index = 0; index < RttEstimator.WINDOW_SIZE; index++) {
                link.addSample(index, fromMillis(20 + 10 * random.nextDouble()), true);
            }
            underestimateCount += link.getUpperBoundNanos() < fromMillis(25) ? 1 : 0;
        }
        assertThat(underestimateCount).isLessThanOrEqualTo(10);
    }

    @Test
    void medianWithoutDriftExcludesTheMarginOfDelayedReplies() {
        RttEstimator link = new RttEstimator();
        for (int index = 0; index < RttEstimator.WINDOW_SIZE; index++) {
            link.addSample(index, fromMillis(16), fromMillis(2), true, false);
        }
        assertThat(link.getMedianNanos()).isEqualTo(fromMillis(16));
        assertThat(link.getMedianWithoutDriftNanos()).isEqualTo(fromMillis(14));
    }

    @Test
    void queueingDelayDoesNotRaiseTheEstimate() {
        addProbes(16, 10);
        addProbes(15, 80);
        addProbes(1, 10);
        addProbes(15, 80);

        assertThat(estimator.getUpperBoundNanos()).isEqualTo(fromMillis(10));
    }

    @Test
    void aBurstsQueueChangesTheEstimateOnlyIfItLasts() {
        addProbes(16, 10);
        long startNanos = nowNanos;
        for (int second = 1; second <= 200; second++) {
            estimator.addSample(startNanos + fromMillis(1000 * second), fromMillis(11.5), 0, true, true);
            if (second == 15) {
                assertThat(estimator.getUpperBoundNanos()).isEqualTo(fromMillis(10));
            }
        }
        assertThat(estimator.getUpperBoundNanos()).isEqualTo(fromMillis(11.5));
    }

    @Test
    void lowerBoundIgnoresDelayInMostSamplesAndTheMarginForDrift() {
        for (int round = 0; round < 4; round++) {
            addProbes(3, 80);
            addProbes(1, 10);
        }
        assertThat(estimator.getMedianMillis()).isEqualTo(80);
        assertThat(estimator.getLowerBoundNanos()).isEqualTo(fromMillis(10));

        for (int index = 0; index < 16; index++) {
            estimator.addSample(nowNanos + index, fromMillis(15), fromMillis(5), true, false);
        }
        assertThat(estimator.getUpperBoundNanos()).isEqualTo(fromMillis(15));
        assertThat(estimator.getLowerBoundNanos()).isEqualTo(fromMillis(10));
    }

    @Test
    void lowerBoundFallsAsSoonAsADelayHasEnded() {
        addProbes(16, 310);
        addProbes(1, 10);
        assertThat(estimator.getLowerBoundNanos()).isEqualTo(fromMillis(310));

        addProbes(1, 10);

        assertThat(estimator.getLowerBoundNanos()).isEqualTo(fromMillis(10));
    }

    @Test
    void followsALinkThatChanges() {
        addProbes(16, 10);
        addProbes(16, 80);
        assertThat(estimator.getMedianMillis()).isEqualTo(80);
        assertThat(estimator.getLowerBoundNanos()).isEqualTo(fromMillis(80));

        addProbes(1, 10);
        assertThat(estimator.hasConverged()).isFalse();
        addProbes(15, 10);
        assertThat(estimator.getUpperBoundNanos()).isEqualTo(fromMillis(10));
    }

    @Test
    void verificationNeedsAGoodSampleFromAfterTheRequest() {
        addProbes(16, 10);
        long requestNanos = nowNanos + 1;
        assertThat(estimator.isVerifiedWithin(fromMillis(20), requestNanos)).isFalse();

        addProbes(1, 21);
        assertThat(estimator.isVerifiedWithin(fromMillis(20), requestNanos)).isFalse();

        addProbes(1, 19);
        addProbes(1, 50);
        assertThat(estimator.isVerifiedWithin(fromMillis(20), requestNanos)).isTrue();
    }

    private void addProbes(int count, double rttMs) {
        for (int index = 0; index < count; index++) {
            nowNanos += fromMillis(100);
            estimator.addSample(nowNanos, fromMillis(rttMs), true);
        }
    }

    @Test
    void sampleFarAboveTheWindowNeedsAMarginOfTheWholeJitter() {
        RttEstimator changed = new RttEstimator();
        for (int index = 0; index < RttEstimator.WINDOW_SIZE; index++) {
            changed.addSample(index, Timing.fromMillis(index == 0 ? 6 : index < 10 ? 7 : 12), true);
        }

        changed.addSample(100, Timing.fromMillis(48), false);

        assertThat(changed.isVerifiedWithin(Timing.fromMillis(50), 100)).isFalse();
        assertThat(changed.isVerifiedWithin(Timing.fromMillis(54), 100)).isTrue();
    }
}
