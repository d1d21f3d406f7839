package io.edgebid.core.leader;

import static org.assertj.core.api.Assertions.assertThat;

import io.edgebid.core.model.Timing;
import org.junit.jupiter.api.Test;

class SchedulingDelayTest {
    private final TimerQueue timers = new TimerQueue();
    private long nowNanos;

    @Test
    void isBusyOnlyWhileTimersRunLate() {
        assertThat(runTimers(100, 20, 0)).isFalse();
        assertThat(runTimers(100, 20, 10)).isTrue();
        assertThat(runTimers(100, 20, 0)).isFalse();
    }

    @Test
    void lengthensTimeoutsAfterManyLateTimersButNotAfterOnePause() {
        runTimers(1, 20, 5_000);
        assertThat(timers.getDelay().getTimeoutFactor()).isEqualTo(1);

        runTimers(10, 100, 50);
        assertThat(timers.getDelay().getTimeoutFactor()).isEqualTo(4);
    }

    @Test
    void ignoresTimersThatWereOverdueWhenAdded() {
        for (int index = 0; index < 100; index++) {
            nowNanos += Timing.fromMillis(20);
            assertThat(timers.pollDue(nowNanos)).isNull();
            assertThat(runTimers(1, -500, 500)).isFalse();
        }
    }

    /** Returns whether the processor counts as busy afterwards. */
    private boolean runTimers(int timerCount, int delayMs, int latenessMs) {
        for (int index = 0; index < timerCount; index++) {
            timers.add(nowNanos + Timing.fromMillis(delayMs), () -> {});
            nowNanos += Timing.fromMillis(delayMs + latenessMs);
            assertThat(timers.pollDue(nowNanos)).isNotNull();
            assertThat(timers.pollDue(nowNanos)).isNull();
        }
        return timers.getDelay().isBusy();
    }
}
