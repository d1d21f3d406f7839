package io.edgebid.client;

import static org.assertj.core.api.Assertions.assertThatCode;

import org.junit.jupiter.api.Test;

/** A client ignores a failure of its warm-up, so nothing else would notice one. */
class ClientWarmUpTest {
    @Test
    void placesEveryRequestWithoutTls() {
        assertThatCode(() -> ClientWarmUp.exerciseClient(null)).doesNotThrowAnyException();
    }

    @Test
    void placesEveryRequestOverTls() {
        assertThatCode(() ->
                        ClientWarmUp.exerciseClient(WarmUpCredential.generate().authorityPem()))
                .doesNotThrowAnyException();
    }
}
