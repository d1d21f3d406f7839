package io.edgebid.node.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.edgebid.core.negotiation.NegotiationPolicy;
import org.junit.jupiter.api.Test;

class ProtocolWarmUpTest {
    @Test
    void placesEverySubmissionAndSomeOffloads() {
        int submissionCount = 16 * 12;

        assertThat(ProtocolWarmUp.exerciseProtocol(NegotiationPolicy.DEFAULT)).isGreaterThan(submissionCount);
    }
}
