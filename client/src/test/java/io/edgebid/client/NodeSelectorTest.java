package io.edgebid.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.BitSet;
import org.junit.jupiter.api.Test;

class NodeSelectorTest {
    private final NodeSelector selector = new NodeSelector(3, 0);
    private final BitSet excluded = new BitSet();

    @Test
    void advancesPastFollowersAndStaysAtTheLeader() {
        selector.recordSuccess(0, false, 0);
        assertThat(selector.selectNode(excluded, 0)).isEqualTo(1);
        selector.recordSuccess(1, true, 0);
        selector.recordSuccess(2, false, 0);
        assertThat(selector.selectNode(excluded, 0)).isEqualTo(1);
    }

    @Test
    void staysAtSlowLeaderWhileTheRequestRateIsLow() {
        for (int count = 0; count < 1_000; count++) {
            assertThat(selector.selectNode(
                            excluded, Duration.ofMillis(2L * count).toNanos()))
                    .isZero();
            selector.recordAttemptStart(0);
        }
    }

    @Test
    void spreadsAttemptsOverHealthyFollowersWhileTheLeaderIsBusy() {
        for (int count = 0; count < 500; count++) {
            assertThat(selector.selectNode(excluded, 0)).isZero();
        }
        int[] attemptCounts = new int[3];
        for (int count = 0; count < 5 * NodeSelector.MAX_PREFERRED_ATTEMPT_COUNT; count++) {
            int index = selector.selectNode(excluded, 0);
            selector.recordAttemptStart(index);
            attemptCounts[index]++;
        }
        assertThat(attemptCounts).containsExactly(64, 128, 128);

        selector.recordFailure(1, 0);
        assertThat(selector.selectNode(excluded, 0)).isEqualTo(2);
        selector.recordAttemptEnd(0);
        assertThat(selector.selectNode(excluded, 0)).isZero();
        selector.recordAttemptStart(0);
        selector.recordFailure(2, 0);
        assertThat(selector.selectNode(excluded, 0)).isZero();
    }

    @Test
    void selectsSilentNodeLastWhenAllAreAvoided() {
        selector.recordSilence(0, 0);
        selector.recordFailure(1, 0);
        selector.recordFailure(2, 0);

        assertThat(selector.selectNode(excluded, 1)).isEqualTo(1);
        excluded.set(1);
        assertThat(selector.selectNode(excluded, 1)).isEqualTo(2);
        excluded.set(2);
        assertThat(selector.selectNode(excluded, 1)).isZero();
        excluded.clear();
        selector.clearSilence(0);
        assertThat(selector.selectNode(excluded, 1)).isZero();
    }

    @Test
    void avoidsFailedNodeTemporarilyUnlessNoOtherRemains() {
        selector.recordFailure(1, 0);
        excluded.set(0);
        assertThat(selector.selectNode(excluded, 1)).isEqualTo(2);
        assertThat(selector.selectNode(excluded, Duration.ofSeconds(10).toNanos()))
                .isEqualTo(1);
        excluded.set(2);
        assertThat(selector.selectNode(excluded, 1)).isEqualTo(1);
        excluded.set(1);
        assertThat(selector.selectNode(excluded, 1)).isEqualTo(NodeSelector.NONE);
    }
}
