package io.edgebid.core.move;

import static io.edgebid.core.model.Timing.fromMillis;
import static org.assertj.core.api.Assertions.assertThat;

import io.edgebid.core.model.SavedState;
import org.junit.jupiter.api.Test;

class PrecopyTest {
    private static final long RTT_NANOS = fromMillis(200);

    private long lastId;

    private final Precopy started = Precopy.start(++lastId, SavedState.NONE);

    @Test
    void storedCheckpointIsNeverCurrent() {
        assertThat(restore(started, 0).finished()).isFalse();
    }

    @Test
    void roundIsShortByWhatItTakesBeyondTheRoundTrips() {
        Precopy round = changeState(restore(started, 0));

        assertThat(restore(round, 250).finished()).isTrue();
        assertThat(restore(round, 251).finished()).isFalse();
    }

    @Test
    void endsAfterFiveRoundsThatNeverGetShort() {
        Precopy precopy = restore(started, 1000);
        for (int round = 1; round <= 5; round++) {
            precopy = restore(changeState(precopy), 1000 * (round + 1));

            assertThat(precopy.finished()).isEqualTo(round == 5);
        }
    }

    @Test
    void unchangedStateNeedsNoRevision() {
        Precopy precopy = restore(started, 0).handleCheckpoint(SavedState.NONE, () -> ++lastId);

        assertThat(precopy.finished()).isTrue();
        assertThat(precopy.revision()).isEqualTo(started.revision());
    }

    private Precopy restore(Precopy precopy, int timeMillis) {
        return precopy.handleRestore(/* catchUpRequired= */ true, RTT_NANOS, () -> ++lastId, fromMillis(timeMillis));
    }

    private Precopy changeState(Precopy precopy) {
        return precopy.handleCheckpoint(new SavedState(1, ++lastId, false, false), () -> ++lastId);
    }
}
