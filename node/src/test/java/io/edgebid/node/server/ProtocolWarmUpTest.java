package io.edgebid.node.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.edgebid.core.negotiation.NegotiationPolicy;
import io.edgebid.node.platform.JitWarmUp;
import org.junit.jupiter.api.Test;

class ProtocolWarmUpTest {
    @Test
    void burstPlacesMoreTasksThanItsOriginHolds() {
        assertThat(BurstWarmUp.exerciseBursts(1, NegotiationPolicy.DEFAULT, new NodePlugin() {}))
                .isGreaterThan(500);
    }

    @Test
    void placesEverySubmissionAndSomeOffloads() {
        int submissionCount = JitWarmUp.ROUND_COUNT * 5;

        assertThat(ProtocolWarmUp.exerciseProtocol(NegotiationPolicy.DEFAULT, new NodePlugin() {}, () -> {}))
                .isGreaterThan(submissionCount);
    }
}
