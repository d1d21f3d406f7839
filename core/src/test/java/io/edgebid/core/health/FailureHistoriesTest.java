package io.edgebid.core.health;

import static org.assertj.core.api.Assertions.assertThat;

import io.edgebid.core.health.FailureHistories.Failure;
import io.edgebid.core.health.FailureHistories.Position;
import io.edgebid.core.proto.FailureHistory;
import io.edgebid.core.proto.FailureLocation;
import java.util.List;
import org.junit.jupiter.api.Test;

class FailureHistoriesTest {
    private static final String SITE = "a";

    private FailureHistory history = FailureHistory.getDefaultInstance();

    @Test
    void taskRestartsInPlaceThenOnOtherSlotsThenOnAnotherMachineThenAtAnotherSite() {
        recordFailure(0, 0);
        assertThat(history.getLocationsList()).isEmpty();
        recordFailure(0, 0);
        assertThat(FailureHistories.shouldLeave(history, SITE, 0)).isFalse();
        recordFailure(0, 1);
        assertThat(FailureHistories.shouldLeave(history, SITE, 0)).isTrue();
        assertThat(FailureHistories.suspectsSite(history, SITE)).isFalse();
        recordFailure(1, 0);
        assertThat(FailureHistories.shouldLeave(history, SITE, 1)).isTrue();
        assertThat(FailureHistories.suspectsSite(history, SITE)).isTrue();

        assertThat(FailureHistories.listCulprits(history, createPosition(2, 0)))
                .extracting(FailureLocation::getWholeMachine)
                .containsExactly(true, false);
    }

    @Test
    void taskThatWorksWhereItFailedBlamesAndAvoidsNothing() {
        recordFailure(0, 0);
        recordFailure(0, 0);

        assertThat(FailureHistories.listCulprits(history, createPosition(0, 0))).isEmpty();
        assertThat(FailureHistories.recordSuccess(history, createPosition(0, 0)).getLocationsList())
                .isEmpty();
        assertThat(FailureHistories.listCulprits(history, createPosition(0, 1))).hasSize(1);
    }

    @Test
    void taskThatFailsEverywhereBlamesNothingAndMovesOnlyAsItForgets() {
        int machine = 0;
        for (int failureCount = 0; failureCount < 107; failureCount++) {
            recordFailure(machine);
            machine += FailureHistories.shouldLeave(history, SITE, machine) ? 1 : 0;
            assertThat(history.getLocationsCount()).isLessThanOrEqualTo(FailureHistories.MAX_LOCATION_COUNT);
        }

        assertThat(machine).isEqualTo(5 + 101 / FailureHistories.FAILURES_PER_FORGOTTEN_LOCATION);
        assertThat(FailureHistories.listCulprits(history, createPosition(1000))).isEmpty();
    }

    @Test
    void countEndsAfterAMinuteAndAvoidanceAfterAnHour() {
        recordFailure(0);
        recordFailure(0);
        history = FailureHistories.recordSuccess(history, createPosition(1));

        assertThat(FailureHistories.expire(history, 59_000)).isEqualTo(history);
        assertThat(FailureHistories.expire(history, 61_000))
                .extracting(FailureHistory::getFailureCount, FailureHistory::getLocationsCount)
                .containsExactly(0, 1);
        assertThat(FailureHistories.expire(history, 3_601_000).getLocationsList())
                .isEmpty();
    }

    @Test
    void proofOutlastsTheFailuresAndNeedsAMinuteWithoutReadiness() {
        assertThat(new Uptime(Uptime.Kind.READY, 5000).provesHealth(100)).isTrue();
        assertThat(new Uptime(Uptime.Kind.READY, 4000).provesHealth(100)).isFalse();
        assertThat(new Uptime(Uptime.Kind.READY, 20_000).provesHealth(10_000)).isFalse();
        assertThat(new Uptime(Uptime.Kind.NEVER_READY, 59_000).provesHealth(100))
                .isFalse();
        assertThat(new Uptime(Uptime.Kind.NEVER_READY, 60_000).provesHealth(100))
                .isTrue();
        assertThat(new Uptime(Uptime.Kind.NO_LONGER_READY, 60_000).provesHealth(100))
                .isFalse();
        assertThat(new Uptime(Uptime.Kind.COMPLETED, 50).provesHealth(100)).isFalse();
    }

    private void recordFailure(int machine, Integer... slots) {
        long sequenceNumber = history.getFencingToken() + 1;
        history = FailureHistories.recordFailure(
                history,
                new Failure(
                        createPosition(machine, slots),
                        sequenceNumber,
                        sequenceNumber,
                        history.getElapsedMs() + 100,
                        100,
                        "exited"));
    }

    private static Position createPosition(int machine, Integer... slots) {
        return new Position(SITE, machine, List.of(slots));
    }
}
