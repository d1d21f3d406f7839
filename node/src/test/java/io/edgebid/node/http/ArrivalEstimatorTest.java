package io.edgebid.node.http;

import static io.edgebid.core.model.Timing.fromMillis;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ArrivalEstimatorTest {
    private final ArrivalEstimator estimator = new ArrivalEstimator();

    @Test
    void datesTheRequestsThatAccumulatedDuringAPause() {
        estimator.recordRequest(100, fromMillis(9_000));
        estimator.recordRequest(1_600, fromMillis(9_000));

        assertThat(estimator.estimateArrivalNanos(100)).isEqualTo(fromMillis(7_500));
        assertThat(estimator.estimateArrivalNanos(1_600)).isEqualTo(fromMillis(9_000));
    }

    @Test
    void doesNotAgeRequestsOfAClientWhoseClockIsSlow() {
        for (int second = 0; second < 1_000; second++) {
            estimator.recordRequest(981L * second, fromMillis(1_000.0 * second));

            assertThat(estimator.estimateArrivalNanos(981L * second)).isEqualTo(fromMillis(1_000.0 * second));
        }
    }

    @Test
    void datesRequestsAcrossAWrap() {
        long beforeMs = estimator.unwrapSendTime(Integer.MAX_VALUE - 499);
        long afterMs = estimator.unwrapSendTime(1_000);
        estimator.recordRequest(beforeMs, fromMillis(9_000));
        estimator.recordRequest(afterMs, fromMillis(9_000));

        assertThat(estimator.estimateArrivalNanos(beforeMs)).isEqualTo(fromMillis(7_500));
    }
}
