package io.edgebid.core.model;

import static io.edgebid.core.model.Timing.fromMillis;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class CatchUpTest {
    private static final long RTT_NANOS = fromMillis(200);

    private final CatchUp catchUp = new CatchUp();

    @Test
    void storedCheckpointIsNeverCurrent() {
        assertThat(catchUp.isComplete(0, RTT_NANOS)).isFalse();
    }

    @Test
    void roundIsShortByWhatItTakesBeyondTheRoundTrips() {
        catchUp.startRound(0);

        assertThat(catchUp.isComplete(fromMillis(250), RTT_NANOS)).isTrue();
        assertThat(catchUp.isComplete(fromMillis(251), RTT_NANOS)).isFalse();
    }

    @Test
    void endsAfterFiveRoundsThatNeverGetShort() {
        for (int round = 1; round <= 5; round++) {
            catchUp.startRound(fromMillis(1000 * round));

            assertThat(catchUp.isComplete(fromMillis(1000 * (round + 1)), RTT_NANOS))
                    .isEqualTo(round == 5);
        }
    }
}
