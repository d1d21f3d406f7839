package io.edgebid.lab.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import io.edgebid.core.proto.Answer;
import io.edgebid.lab.simulation.SimulatedNode;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A move that was answered as preparing, and whose winner is then cut off or lost. */
class LostWinnerTest extends AbstractCutoverTest {
    @ParameterizedTest
    @CsvSource({"0, 2500", "0, 3000", "400, 3000", "900, 3000", "1300, 2500", "1900, 3000"})
    void moveEndsAtTheAnsweredSiteAfterAShortCut(int delayMillis, int cutMillis) {
        Answer answer = startOffload();
        city.advanceMillis(delayMillis);

        city.partitionSites(answer.getSite());
        city.advanceMillis(cutMillis);
        city.healCuts();
        city.advanceMillis(15_000);

        assertExecutionSites(TASK, ORIGIN, answer.getSite());
    }

    @Test
    void moveGoesElsewhereInTimeIfTheAnsweredSiteStaysDown() {
        Answer answer = startOffload();

        city.listNodes(answer.getSite()).forEach(SimulatedNode::cutPower);

        assertThat(awaitGapMillis(1, 9000)).isLessThan(MAX_GAP_MILLIS);
    }

    @ParameterizedTest
    @ValueSource(ints = {7200, 8000, 8400})
    void cutoverIsNotForcedOntoASilentWinner(int delayMillis) {
        startReadyTask(createChat(), HOST, SPARE);
        Answer answer = city.awaitAnswer(startOffload(TASK, 9000));
        city.advanceMillis(delayMillis);

        city.listNodes(answer.getSite()).forEach(SimulatedNode::cutPower);
        city.advanceMillis(20_000);

        assertExecutionSites(TASK, ORIGIN, answer.getSite().equals(HOST) ? SPARE : HOST);
    }

    @ParameterizedTest
    @ValueSource(ints = {5000, 6500, 7500})
    void waitForALostWinnerEndsAtTheCutoverDeadline(int delayMillis) {
        startReadyTask(createChat(), HOST, SPARE);
        Answer answer = city.awaitAnswer(startOffload(TASK, 9000));
        city.advanceMillis(delayMillis);

        city.listNodes(answer.getSite()).forEach(SimulatedNode::cutPower);
        city.advanceMillis(10_000 - delayMillis);

        assertThat(city.listRunningSites(TASK)).doesNotContain(ORIGIN);
    }

    private Answer startOffload() {
        startReadyTask(createCamera(), HOST, SPARE);
        Answer answer = city.offloadTask(ORIGIN, TASK);
        assertThat(answer.getPreparing()).isTrue();
        return answer;
    }
}
