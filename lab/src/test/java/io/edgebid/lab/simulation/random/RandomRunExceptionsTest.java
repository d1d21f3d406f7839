package io.edgebid.lab.simulation.random;

import static io.edgebid.lab.record.RecordBuilder.DISTANT;
import static io.edgebid.lab.record.RecordBuilder.HOST;
import static io.edgebid.lab.record.RecordBuilder.ORIGIN;
import static io.edgebid.lab.record.RecordBuilder.createPlaced;
import static org.assertj.core.api.Assertions.assertThat;

import io.edgebid.core.model.FencingToken;
import io.edgebid.core.model.NodeId;
import io.edgebid.lab.check.Rule;
import io.edgebid.lab.check.RunIndex;
import io.edgebid.lab.check.Violation;
import io.edgebid.lab.record.HistoryLine.Answer;
import io.edgebid.lab.record.RecordBuilder;
import io.edgebid.lab.record.RequestOutcome;
import io.edgebid.lab.recorder.ExecutionLine;
import io.edgebid.lab.recorder.ExecutionLine.Reason;
import io.edgebid.lab.scenario.WorkloadEvent.Cancel;
import io.edgebid.lab.simulation.random.FaultSchedule.Fault;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Both sides of the exceptions that only a random run's checks make. */
class RandomRunExceptionsTest {
    @ParameterizedTest
    @CsvSource({
        "MOVE_DROPPED, a, 3, true",
        "MOVE_DROPPED, a, 2, false",
        "MOVE_DROPPED, b, 3, false",
        "TASK_LOST, a, 3, false"
    })
    void backoffExplainsOnlyTheDroppedMoveOfItsOwnTask(
            Rule rule, String taskId, int resumptionCount, boolean expected) {
        MoveBackoff backoff = new MoveBackoff();
        for (int epoch = 1; epoch <= 1 + resumptionCount; epoch++) {
            backoff.onExecutionLine(
                    new NodeId(ORIGIN, 0),
                    new ExecutionLine(
                            epoch, ExecutionLine.Event.START, "a", ORIGIN, ORIGIN, 0, FencingToken.of(epoch, 1), null));
        }

        assertThat(backoff.explains(new Violation("P3", rule, 100, HOST, taskId, "problem")))
                .isEqualTo(expected);
    }

    @ParameterizedTest
    @CsvSource({
        HOST + ", 0, true",
        HOST + ", 1, false",
        ORIGIN + ", 0, false",
        HOST + ",, true",
        ORIGIN + ",, true",
        DISTANT + ",, false"
    })
    void stateMayBeLostOnlyToItsOwnNodeOrAFaultOfItsSites(String site, Integer nodeIndex, boolean expected) {
        Fault fault = new Fault(nodeIndex == null ? null : new NodeId(site, nodeIndex), List.of(site), 0, 1);

        assertThat(CheckpointCheck.affects(fault, new NodeId(HOST, 0), ORIGIN)).isEqualTo(expected);
    }

    /** The task completes at 2 s, and its host is cut off from 1 s to 4 s. */
    @ParameterizedTest
    @CsvSource({"500, false", "3000, true", "7000, true", "7001, false", "20000, false"})
    void completedTaskMayShowAsCancellingOnlyUntilItsCompletionIsDue(long cancelMs, boolean expected) {
        RunIndex run = new RunIndex(new RecordBuilder()
                .addSubmit(0, "a", createPlaced(0, HOST, true))
                .addRun("a", HOST, 0, 0, 2000, Reason.COMPLETED)
                .addPartition(HOST, 1000, 4000)
                .addRequest(
                        new Cancel((double) cancelMs, "a", ORIGIN),
                        Answer.of((cancelMs + 1200) * 1000, RequestOutcome.CANCELLING, null))
                .build());

        assertThat(ConvergenceCheck.wasCompletionDelayedWhenCancelled(run.getTask("a"), run))
                .isEqualTo(expected);
    }
}
