package io.edgebid.lab.check;

import static io.edgebid.lab.record.RecordBuilder.createPlaced;

import io.edgebid.lab.record.HistoryLine.Answer;
import io.edgebid.lab.record.RequestOutcome;
import io.edgebid.lab.recorder.ExecutionLine.Reason;
import io.edgebid.lab.scenario.MachineSelector;
import io.edgebid.lab.scenario.WorkloadEvent.Cancel;
import io.edgebid.lab.scenario.WorkloadEvent.Heal;
import io.edgebid.lab.scenario.WorkloadEvent.Isolate;
import io.edgebid.lab.scenario.WorkloadEvent.Kill;
import io.edgebid.lab.scenario.WorkloadEvent.Partition;
import io.edgebid.lab.scenario.WorkloadEvent.Pause;
import io.edgebid.lab.scenario.WorkloadEvent.Resume;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class SingleOwnerCheckTest extends CheckerFixture {
    @Test
    void acceptsHandover() {
        record.addPreload("a", 0, 1000, Reason.SUSPENDED).addRun("a", HOST, 0, 1000, END_MS, null);
        assertNoViolation();
    }

    @Test
    void detectsOverlapBeyondClockError() {
        record.addPreload("a", 0, 1002, Reason.SUSPENDED)
                .addRun("a", HOST, 0, 1000, END_MS, null)
                .setClockErrorMs(1);
        assertBrokenRules(Rule.OVERLAPPING_EXECUTIONS);
        record.setClockErrorMs(2);
        assertNoViolation();
    }

    @Test
    void detectsEachOverlapWithinOneSite() {
        record.addPreload("a", 0, END_MS, null)
                .addRun("a", ORIGIN, 1, 1000, 1000, null)
                .addRun("a", ORIGIN, 2, 2000, 3000, null);
        assertBrokenRules(Rule.OVERLAPPING_EXECUTIONS, Rule.OVERLAPPING_EXECUTIONS);
    }

    @Test
    void countsStopWithinOneStepAsWork() {
        record.addRun("a", HOST, 0, 1100, END_MS, null)
                .addCommitment("a", ORIGIN, 0, 0, 2000)
                .addExecution("a", ORIGIN, 0, 0, 1000, null, 1)
                .addStop("a", 1200, Reason.SUSPENDED);
        assertBrokenRules(Rule.OVERLAPPING_EXECUTIONS);
    }

    @ParameterizedTest
    @CsvSource({"1201, SUSPENDED", "1200, LEASE_EXPIRED"})
    void endsExecutionAtLastStep(long stopMs, Reason reason) {
        record.addPreload("a", 0, 1000, null).addStop("a", stopMs, reason).addRun("a", HOST, 0, 1100, END_MS, null);
        assertNoViolation();
    }

    @ParameterizedTest
    @ValueSource(longs = {0, 1})
    void requiresHigherFencingToken(long fencingToken) {
        record.addPreload("a", 0, 900, Reason.SUSPENDED)
                .addCommitment("a", HOST, 0, 1000, END_MS)
                .addExecution("a", HOST, 0, 1000, END_MS, null, fencingToken);
        assertBrokenRules(Rule.FENCING_TOKEN_ORDER);
    }

    @Test
    void detectsRunAfterAcknowledgedCancelOnly() {
        record.addPreload("a", 0, 1500, Reason.CANCELLED)
                .addRequest(new Cancel(900.0, "a", ORIGIN), Answer.of(950_000, RequestOutcome.UNKNOWN, null));
        assertNoViolation();
        record.addRequest(new Cancel(1000.0, "a", ORIGIN), Answer.of(1_499_000, RequestOutcome.CANCELLED, null));
        assertBrokenRules(Rule.RUN_AFTER_CANCELLATION);
    }

    @ParameterizedTest
    @CsvSource({
        "CANCELLING, true, 900, 6000, 0",
        "CANCELLED, true, 900, 6000, 1",
        "CANCELLING, false, 900, 6000, 1",
        "CANCELLING, true, 900, 8100, 1",
        "CANCELLING, true, 2500, 6000, 1"
    })
    void allowsLateStopOnlyIfCancellingAtDisconnectedHost(
            RequestOutcome outcome, boolean namesHost, double cutMs, long stopMs, int expectedCount) {
        Answer answer = new Answer(
                2_200_000L, outcome, namesHost ? HOST : null, null, null, null, null, null, null, null, null);
        record.addSubmit(0, "a", createPlaced(0, HOST, true))
                .addRun("a", HOST, 0, 0, stopMs, Reason.CANCELLED)
                .addPartition(HOST, cutMs, 5000)
                .addRequest(new Cancel(1000.0, "a", ORIGIN), answer);
        assertBrokenRules(
                Collections.nCopies(expectedCount, Rule.RUN_AFTER_CANCELLATION).toArray(Rule[]::new));
    }

    @ParameterizedTest
    @CsvSource({"CANCELLING, 6000, 0", "CANCELLING, 6500, 1", "CANCELLED, 6000, 1"})
    void allowsSlowStopOnlyWhileCancelling(RequestOutcome outcome, long stopMs, int expectedCount) {
        record.setMaxStopMs(5000)
                .addPreload("a", 0, stopMs, Reason.CANCELLED)
                .addRequest(
                        new Cancel(1000.0, "a", ORIGIN),
                        new Answer(2_200_000L, outcome, ORIGIN, null, null, null, null, null, null, null, null));
        assertBrokenRules(
                Collections.nCopies(expectedCount, Rule.RUN_AFTER_CANCELLATION).toArray(Rule[]::new));
    }

    @ParameterizedTest
    @CsvSource({"a, 5000,", "a, 4000, RUN_AFTER_CANCELLATION", "b, 5000, RUN_AFTER_CANCELLATION"})
    void allowsACancelledTaskOnlyItsOwnStop(String slowTask, long stopMs, Rule expectedRule) {
        record.setMaxStopMs(20_000)
                .setOnlyStopMs(slowTask, stopMs)
                .addPreload("a", 0, 6000, Reason.CANCELLED)
                .addRequest(
                        new Cancel(1000.0, "a", ORIGIN),
                        new Answer(
                                2_200_000L,
                                RequestOutcome.CANCELLING,
                                ORIGIN,
                                null,
                                null,
                                null,
                                null,
                                null,
                                null,
                                null,
                                null));
        assertBrokenRule(expectedRule);
    }

    @ParameterizedTest
    @CsvSource({"3900, 0", "6000, 1"})
    void requiresIsolatedWorkerToStopCancelledTaskWithinLease(long stopMs, int expectedCount) {
        record.addPreload("a", 0, stopMs, Reason.LEASE_EXPIRED)
                .addFault(new Isolate(900.0, ORIGIN, new MachineSelector.Index(0)), 0)
                .addRequest(
                        new Cancel(1000.0, "a", ORIGIN),
                        new Answer(
                                2_200_000L,
                                RequestOutcome.CANCELLING,
                                ORIGIN,
                                null,
                                null,
                                null,
                                null,
                                null,
                                null,
                                null,
                                null));
        assertBrokenRules(
                Collections.nCopies(expectedCount, Rule.RUN_AFTER_CANCELLATION).toArray(Rule[]::new));
    }

    @Test
    void excusesRerunOnlyIfWorkerCrashedBeforeCommit() {
        record.addSubmit(0, "a", createPlaced(0, HOST, true))
                .addCommitment("a", HOST, 0, 0, 5000)
                .addExecution("a", HOST, 0, 0, 1000, Reason.COMPLETED, 1)
                .addRun("a", HOST, 2, 5000, END_MS, null);
        assertBrokenRules(Rule.RUN_AFTER_COMPLETION);
        record.addCrash(HOST, 1, 1001, 9000);
        assertBrokenRules(Rule.RUN_AFTER_COMPLETION);
        record.addFault(new Kill(1001.0, HOST, new MachineSelector.Index(0)), List.of(0), false);
        assertNoViolation();
    }

    @Test
    void excusesLateRerunIfCrashLostTheCompletion() {
        record.addSubmit(0, "a", createPlaced(0, HOST, true))
                .addCommitment("a", HOST, 0, 0, 5000)
                .addExecution("a", HOST, 0, 0, 1000, Reason.COMPLETED, 1)
                .addCrash(HOST, 0, 1001, 1100)
                .addRun("a", HOST, 2, 5000, END_MS, null);
        assertNoViolation();
    }

    @ParameterizedTest
    @CsvSource({"4100, 0", "3900, 1"})
    void excusesRerunAfterLapsedLeaseOnlyIfWorkerWasUnreachableUntilItsCrash(double resumeMs, int expectedCount) {
        MachineSelector worker = new MachineSelector.Index(0);
        record.addSubmit(0, "a", createPlaced(0, HOST, true))
                .addCommitment("a", HOST, 0, 0, 3500)
                .addExecution("a", HOST, 0, 0, 1000, Reason.COMPLETED, 1)
                .addFault(new Pause(500.0, HOST, worker), 0)
                .addFault(new Resume(resumeMs, HOST, worker), 0)
                .addCrash(HOST, 0, 4000, 4200)
                .addRun("a", HOST, 2, 9000, END_MS, null);
        assertBrokenRules(
                Collections.nCopies(expectedCount, Rule.RUN_AFTER_COMPLETION).toArray(Rule[]::new));
    }

    @Test
    void rejectsRerunWhenWorkerCrashedAfterCommit() {
        record.addPreload("a", 0, 1000, Reason.COMPLETED)
                .addCrash(ORIGIN, 0, 1100, 9000)
                .addRun("a", ORIGIN, 1, 5000, END_MS, null);
        assertBrokenRules(Rule.RUN_AFTER_COMPLETION);
    }

    @ParameterizedTest
    @CsvSource({"500, 10000, 6000, 0", "500, 10000, 14000, 1", "4500, 20000, 10000, 1", "900, 1100, 2000, 1"})
    void excusesRerunOnlyWhilePartitionHidesCompletion(double cutMs, double healMs, long rerunMs, int expectedCount) {
        record.addSubmit(0, "a", createPlaced(0, HOST, true))
                .addRun("a", HOST, 0, 0, 1000, Reason.COMPLETED)
                .addPartition(HOST, cutMs, healMs)
                .addRun("a", ORIGIN, 0, rerunMs, END_MS, null);
        assertBrokenRules(
                Collections.nCopies(expectedCount, Rule.RUN_AFTER_COMPLETION).toArray(Rule[]::new));
    }

    @Test
    void excusesRerunAfterALinkCutOnlyIfTheWitnessFailedToo() {
        record.addSubmit(0, "a", createPlaced(0, HOST, true))
                .addRun("a", HOST, 0, 0, 1000, Reason.COMPLETED)
                .addFault(new Partition(500.0, List.of(HOST), List.of(ORIGIN), null))
                .addFault(new Heal(10_000.0))
                .addRun("a", ORIGIN, 0, 6000, END_MS, null);
        assertBrokenRules(Rule.RUN_AFTER_COMPLETION);
        record.addCrash(DISTANT, 0, 900, 9000);
        assertNoViolation();
    }

    @ParameterizedTest
    @CsvSource({"1000, RUN_AFTER_COMPLETION", "7900,"})
    void excusesRerunAfterACrashDuringTheExitOnlyIfTheCompletionWasRecent(long completedMs, Rule expectedRule) {
        record.addSubmit(0, "a", createPlaced(0, ORIGIN, true))
                .addRun("a", ORIGIN, 0, 0, 8000, null)
                .addCompletion(completedMs)
                .addCrash(ORIGIN, 0, 8000, 12_000)
                .addRun("a", ORIGIN, 1, 11_500, END_MS, null);
        assertBrokenRule(expectedRule);
    }

    @Test
    void crashSecondsIntoASlowExitExcusesNoRerun() {
        record.addSubmit(0, "a", createPlaced(0, ORIGIN, true))
                .addRun("a", ORIGIN, 0, 0, 8000, null)
                .addCompletion(6900)
                .addCrash(ORIGIN, 0, 8000, 12_000)
                .addRun("a", ORIGIN, 1, 11_500, END_MS, null);
        assertBrokenRules(Rule.RUN_AFTER_COMPLETION);
    }

    @Test
    void pauseThatEndsBeforeTheExitExcusesNoRerun() {
        MachineSelector worker = new MachineSelector.Index(0);
        record.addSubmit(0, "a", createPlaced(0, ORIGIN, true))
                .addRun("a", ORIGIN, 0, 0, 3000, Reason.COMPLETED)
                .addCompletion(1000)
                .addFault(new Pause(1001.0, ORIGIN, worker), 0)
                .addFault(new Resume(2000.0, ORIGIN, worker), 0)
                .addRun("a", ORIGIN, 1, 4000, END_MS, null);
        assertBrokenRules(Rule.RUN_AFTER_COMPLETION);
    }

    @Test
    void excusesEarlyRevocationOnlyIfVoterFailed() {
        record.addSubmit(0, "a", createPlaced(0, HOST, true))
                .addRun("a", HOST, 0, 0, 1000, Reason.COMPLETED)
                .addPartition(HOST, 1500, 10_000)
                .addRun("a", ORIGIN, 0, 4000, END_MS, null)
                .addFault(new Kill(900.0, HOST, new MachineSelector.Index(2)), List.of(2), false);
        assertBrokenRules(Rule.RUN_AFTER_COMPLETION);
        record.addCrash(HOST, 1, 900, 9000);
        assertNoViolation();
    }

    @ParameterizedTest
    @CsvSource({"2800, ", "3000, RUN_AFTER_CANCELLATION"})
    void executionThatStartsDuringACancelHasItsStopTimeout(long stopMs, Rule expectedRule) {
        record.addSubmit(900, "a", createPlaced(2000, HOST, true))
                .addRun("a", HOST, 0, 2000, stopMs, Reason.CANCELLED)
                .addRequest(
                        new Cancel(1000.0, "a", ORIGIN),
                        new Answer(
                                2_200_000L,
                                RequestOutcome.CANCELLING,
                                HOST,
                                null,
                                null,
                                null,
                                null,
                                null,
                                null,
                                null,
                                null));
        assertBrokenRules(Stream.ofNullable(expectedRule).toArray(Rule[]::new));
    }
}
