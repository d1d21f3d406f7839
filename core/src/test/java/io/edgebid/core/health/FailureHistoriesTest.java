package io.edgebid.core.health;

import static org.assertj.core.api.Assertions.assertThat;

import io.edgebid.core.proto.FailureHistory;
import io.edgebid.core.proto.FailureLocation;
import java.util.List;
import org.junit.jupiter.api.Test;

class FailureHistoriesTest {
    private static final String SITE = "a";

    private FailureHistory history = FailureHistory.getDefaultInstance();
    private long executionCount;

    @Test
    void taskRestartsOnOtherSlotsThenOnAnotherMachineThenAtAnotherSite() {
        recordFailure(0, 0);
        assertThat(history.getLocations(0).getSlotsList()).containsExactly(0);
        assertThat(FailureHistories.shouldLeave(history, SITE, 0)).isFalse();
        recordFailure(0, 1);
        assertThat(FailureHistories.shouldLeave(history, SITE, 0)).isTrue();
        assertThat(FailureHistories.suspectsSite(history, SITE)).isFalse();
        recordFailure(1, 0);
        assertThat(FailureHistories.shouldLeave(history, SITE, 1)).isTrue();
        assertThat(FailureHistories.suspectsSite(history, SITE)).isTrue();

        assertThat(FailureHistories.findSuspect(history, createPosition(2, 0)))
                .extracting(
                        FailureLocation::getMachine, FailureLocation::getWholeMachine, FailureLocation::getExecutionId)
                .containsExactly(0, true, 1L);
    }

    @Test
    void taskThatWorksWhereItFailedKeepsNoPenalty() {
        recordFailure(0, 0);

        assertThat(FailureHistories.findSuspect(history, createPosition(0, 0))).isNull();
        assertThat(runFor(5000, createPosition(0, 0)).getLocationsList()).isEmpty();
        assertThat(runFor(5000, createPosition(0, 1)).getLocationsList()).hasSize(1);
    }

    @Test
    void taskThatFailsEverywhereKeepsNoPenaltyOnceItWorks() {
        for (int machine = 0; machine < 40; machine++) {
            recordFailure(machine);
        }

        assertThat(history.getLocationsCount()).isEqualTo(FailureHistories.MAX_LOCATION_COUNT);
        assertThat(FailureHistories.findSuspect(history, createPosition(100))).isNull();
        assertThat(runFor(4000, createPosition(100)).getLocationsList()).isNotEmpty();
        assertThat(runFor(5000, createPosition(100)).getLocationsList()).isEmpty();
    }

    @Test
    void taskThatCannotLeaveTriesTheOtherMachinesAgain() {
        List.of(0, 0, 1, 1).forEach(this::recordFailure);
        assertThat(history.getLocationsCount()).isEqualTo(2);

        recordFailure(1);

        assertThat(history.getLocationsList())
                .extracting(FailureLocation::getMachine)
                .containsExactly(1);
        assertThat(FailureHistories.findSuspect(history, createPosition(0))).isNull();
    }

    @Test
    void failureOfAStableExecutionIsNeverReported() {
        recordFailure(createPosition(0), 59_000, false);
        assertThat(history.getEvaluated()).isFalse();

        recordFailure(createPosition(0), 60_000, false);

        assertThat(history.getEvaluated()).isTrue();
    }

    @Test
    void penaltyEndsAfterAMinuteWhichDoublesWithEachFailedMove() {
        recordFailure(0);
        for (long penaltyMs : List.of(60_000, 120_000, 240_000)) {
            assertThat(runFor(penaltyMs - 1, createPosition(1)).getLocationsList())
                    .hasSize(1);
            history = runFor(penaltyMs, createPosition(1));
            assertThat(history)
                    .extracting(FailureHistory::getFailureCount, FailureHistory::getLocationsCount)
                    .containsOnly(0);
            recordFailure(createPosition(0), penaltyMs, true);
        }

        recordFailure(createPosition(1), 60_000, false);
        assertThat(runFor(60_000, createPosition(2)).getLocationsList()).isEmpty();
    }

    @Test
    void moveThatFailsElsewhereDuringAPenaltyDoublesItToo() {
        recordFailure(createPosition(0), 100, true);
        history = runFor(90_000, createPosition(5));
        assertThat(history.getLocationsList()).isNotEmpty();
        history = FailureHistories.recordFailure(history, createPosition(1), 90_200, 100, true)
                .build();

        assertThat(runFor(239_000, createPosition(5)).getLocationsList()).isNotEmpty();
        assertThat(runFor(240_000, createPosition(5)).getLocationsList()).isEmpty();
    }

    @Test
    void historyOfTheEarlierReleaseEndsAfterAMinute() {
        history = FailureHistory.newBuilder()
                .setElapsedMs(1000)
                .addLocations(FailureLocation.newBuilder().setSite(SITE).setWholeMachine(true))
                .build();

        assertThat(runFor(60_000, createPosition(1)).getLocationsList()).isEmpty();
    }

    @Test
    void proofOutlastsTheFailuresAndNeedsReadiness() {
        assertThat(createReadyUptime(5000).provesHealth(100)).isTrue();
        assertThat(createReadyUptime(4000).provesHealth(100)).isFalse();
        assertThat(createReadyUptime(20_000).provesHealth(10_000)).isFalse();
        assertThat(createReadyUptime(60_000).provesHealth(50_000)).isTrue();
        assertThat(new Uptime(false, false, 60_000).provesHealth(100)).isFalse();
        assertThat(new Uptime(false, true, 50).provesHealth(100)).isFalse();
        assertThat(new Uptime(false, true, 300).provesHealth(100)).isTrue();
    }

    private static Uptime createReadyUptime(long durationMs) {
        return new Uptime(true, false, durationMs);
    }

    private FailureHistory runFor(long durationMs, FailureLocation position) {
        return FailureHistories.recordProgress(
                history, position, createReadyUptime(durationMs), history.getElapsedMs() + durationMs);
    }

    private void recordFailure(int machine, Integer... slots) {
        recordFailure(createPosition(machine, slots), 100, false);
    }

    private void recordFailure(FailureLocation position, long runMs, boolean failedMove) {
        FailureLocation failed =
                position.toBuilder().setExecutionId(++executionCount).build();
        history = FailureHistories.recordFailure(history, failed, history.getElapsedMs() + runMs, runMs, failedMove)
                .build();
    }

    private static FailureLocation createPosition(int machine, Integer... slots) {
        return FailureLocation.newBuilder()
                .setSite(SITE)
                .setMachine(machine)
                .addAllSlots(List.of(slots))
                .build();
    }
}
