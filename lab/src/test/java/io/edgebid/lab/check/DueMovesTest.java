package io.edgebid.lab.check;

import static io.edgebid.lab.record.RecordBuilder.createPlaced;
import static org.assertj.core.api.Assertions.assertThat;

import io.edgebid.api.TaskKind;
import io.edgebid.core.model.SitePolicy;
import io.edgebid.lab.record.HistoryLine.Answer;
import io.edgebid.lab.record.RecordBuilder;
import io.edgebid.lab.record.RequestOutcome;
import io.edgebid.lab.scenario.WorkloadEvent.Drain;
import io.edgebid.lab.scenario.WorkloadEvent.Submit;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DueMovesTest extends CheckerFixture {
    @ParameterizedTest
    @CsvSource({"9, 1, 0", "9, 2, 1", "5, 1, 1"})
    void pendingTaskWithAHigherPriorityExcusesOneMachine(int priority, int freeMachineCount, int expectedCount) {
        Submit pending = new Submit(
                0.0,
                "large",
                ORIGIN,
                TaskKind.CAMERA,
                "detector",
                2,
                100,
                0,
                50,
                3_600,
                priority,
                null,
                null,
                null,
                null);
        record.addPreload("a", 0, END_MS, null)
                .addRequest(pending, createPlaced(0, ORIGIN, true))
                .addRequest(new Drain(1000.0, ORIGIN, null), Answer.of(1_010_000, RequestOutcome.OK, null));
        for (int index = 2 * freeMachineCount; index < 6; index++) {
            record.addRun("other-" + index, HOST, index / 2, 0, END_MS, null);
        }

        assertThat(DueMoves.listDueMoves(new RunIndex(record.build()))).hasSize(expectedCount);
    }

    @ParameterizedTest
    @CsvSource({"4500, 0", "3900, 1"})
    void completedTaskMayClaimAMachineOnlyIfAFaultHitItsFirstReport(long completedMs, int expectedCount) {
        Submit large = new Submit(
                0.0, "large", ORIGIN, TaskKind.CAMERA, "detector", 2, 100, 0, 50, 4, 9, null, null, null, null);
        record.addPreload("a", 0, END_MS, null)
                .addRequest(large, createPlaced(0, ORIGIN, true))
                .addRun("large", ORIGIN, 1, 0, 5000, null)
                .addCompletion(completedMs)
                .addCrash(ORIGIN, 1, 5000, 9000)
                .addRequest(new Drain(1000.0, ORIGIN, null), Answer.of(1_010_000, RequestOutcome.OK, null));
        for (int index = 2; index < 6; index++) {
            record.addRun("other-" + index, HOST, index / 2, 0, END_MS, null);
        }

        assertThat(DueMoves.listDueMoves(new RunIndex(record.build()))).hasSize(expectedCount);
    }

    /** The origin's high watermark is 40 Mbit/s. */
    @ParameterizedTest
    @CsvSource({"40, 1", "41, 0"})
    void drainIsDueUnlessItsForwardingPassesTheHighWatermark(int forwardingMbps, int expectedCount) {
        record.setPolicyOfEverySite(new SitePolicy(0.8, 0.5, null, null, null, null, null))
                .addRequest(RecordBuilder.createSubmit(null, "a", forwardingMbps), createPlaced(0, ORIGIN, true))
                .addRun("a", ORIGIN, 0, 0, END_MS, null)
                .addRequest(new Drain(1000.0, ORIGIN, null), Answer.of(1_010_000, RequestOutcome.OK, null));

        assertThat(DueMoves.listDueMoves(new RunIndex(record.build()))).hasSize(expectedCount);
    }

    /** The host has 3 slots left of 6, and an empty machine. */
    @ParameterizedTest
    @CsvSource({"2, 1", "3, 0"})
    void drainIsDueUnlessItsTargetHasCommittedItsLoweredTotal(int committedCount, int expectedCount) {
        record.addPreload("a", 0, END_MS, null)
                .redeclareSlots(HOST, 1, 500)
                .addRequest(new Drain(1000.0, ORIGIN, null), Answer.of(1_010_000, RequestOutcome.OK, null));
        for (int index = 0; index < committedCount; index++) {
            record.addRun("other-" + index, HOST, index / 2, 0, END_MS, null);
        }

        assertThat(DueMoves.listDueMoves(new RunIndex(record.build()))).hasSize(expectedCount);
    }
}
