package io.edgebid.lab.check;

import static io.edgebid.lab.record.RecordBuilder.createPlaced;
import static org.assertj.core.api.Assertions.assertThat;

import io.edgebid.api.TaskKind;
import io.edgebid.lab.record.HistoryLine.Answer;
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
}
