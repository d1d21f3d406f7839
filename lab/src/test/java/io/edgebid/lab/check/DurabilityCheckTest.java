package io.edgebid.lab.check;

import static io.edgebid.lab.record.RecordBuilder.ORIGIN;
import static io.edgebid.lab.record.RecordBuilder.createPlaced;
import static io.edgebid.lab.record.RecordBuilder.createPreparing;
import static org.assertj.core.api.Assertions.assertThat;

import io.edgebid.api.TaskKind;
import io.edgebid.core.ledger.CapacityChange;
import io.edgebid.core.model.SitePolicy;
import io.edgebid.lab.record.HistoryLine.Answer;
import io.edgebid.lab.record.RequestOutcome;
import io.edgebid.lab.recorder.ExecutionLine.Reason;
import io.edgebid.lab.recorder.LedgerLine;
import io.edgebid.lab.scenario.WorkloadEvent.Cancel;
import io.edgebid.lab.scenario.WorkloadEvent.Offload;
import io.edgebid.lab.scenario.WorkloadEvent.SetLink;
import io.edgebid.lab.scenario.WorkloadEvent.Submit;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class DurabilityCheckTest extends CheckerFixture {
    @Test
    void acceptsPlacementStartedBeforeAnswer() {
        record.addSubmit(1000, "a", createPlaced(1030, HOST, true))
                .addConfirmedHold("a", HOST, 1005, 1025)
                .addRun("a", HOST, 0, 1025, END_MS, null);
        assertNoViolation();
    }

    @Test
    void detectsAnswerBeforeCommitment() {
        record.addSubmit(1000, "a", createPlaced(1020, HOST, true))
                .addConfirmedHold("a", HOST, 1005, 1025)
                .addRun("a", HOST, 0, 1025, END_MS, null);
        assertBrokenRules(Rule.PLACED_WITHOUT_RESERVATION, Rule.PLACED_WITHOUT_START);
    }

    @ParameterizedTest
    @CsvSource({"1, 7, 1030", "0, 8, 1030", "0, 7, 1031"})
    void requiresStartThatMatchesAnswer(int machine, long fencingToken, long startMs) {
        record.addSubmit(
                        1000,
                        "a",
                        new Answer(1_030_000L, RequestOutcome.PLACED, HOST, true, null, null, 0, 7L, 1, null, null))
                .addCommitment("a", HOST, machine, 1025, END_MS)
                .addExecution("a", HOST, machine, startMs, END_MS, null, fencingToken);
        assertBrokenRules(Rule.PLACED_WITHOUT_START);
    }

    @Test
    void allowsUnstartedPlacementOnlyWithFaultAtEitherSite() {
        record.addSubmit(1000, "a", createPlaced(2900, HOST, false))
                .addConfirmedHold("a", HOST, 1005, 3000)
                .addRun("a", HOST, 0, 3000, END_MS, null)
                .addCrash(DISTANT, 1, 1010, 9000);
        assertBrokenRules(Rule.NOT_STARTED_WITHOUT_FAULT);
        record.addCrash(HOST, 1, 1010, 9000);
        assertNoViolation();
    }

    @ParameterizedTest
    @CsvSource({"COMPLETED, 8000, 0", "COMPLETED, 5500, 0", "COMPLETED, 4500, 1", "LEASE_EXPIRED, 8000, 1"})
    void allowsUnstartedMoveOfARerunWhenTheCompletionArrives(Reason firstStopReason, double healMs, int expectedCount) {
        record.addSubmit(0, "a", createPlaced(0, DISTANT, true))
                .addRun("a", DISTANT, 0, 0, 2000, firstStopReason)
                .addPartition(DISTANT, 1000, healMs)
                .addRun("a", ORIGIN, 0, 6000, 8020, Reason.SUSPENDED)
                .addRequest(new Offload(7990.0, "a", ORIGIN), createPlaced(8030, HOST, false))
                .addHold("a", HOST, 8000, 8040);
        assertThat(Checker.findViolations(record.build()))
                .extracting(Violation::rule)
                .filteredOn(rule -> rule == Rule.NOT_STARTED_WITHOUT_FAULT)
                .hasSize(expectedCount);
    }

    @ParameterizedTest
    @CsvSource({"5900, 0", "9000, 1"})
    void completionExcusesAnUnstartedMoveOnlyAfterItsExit(long exitMs, int expectedCount) {
        record.addSubmit(0, "a", createPlaced(0, DISTANT, true))
                .addRun("a", DISTANT, 0, 0, exitMs, Reason.COMPLETED)
                .addCompletion(2000)
                .addPartition(DISTANT, 1000, 8000)
                .addRequest(new Offload(7990.0, "a", ORIGIN), createPlaced(8030, HOST, false))
                .addHold("a", HOST, 8000, 8040)
                .addRun("a", ORIGIN, 0, exitMs + 100, END_MS, null);
        assertThat(Checker.findViolations(record.build()))
                .extracting(Violation::rule)
                .filteredOn(rule -> rule == Rule.NOT_STARTED_WITHOUT_FAULT)
                .hasSize(expectedCount);
    }

    @ParameterizedTest
    @CsvSource({"SUSPENDED, 1150, 0", "SUSPENDED, 900, 1", "SHUTDOWN, 1150, 1"})
    void allowsPreparingIfAReadyTaskResumedBeforeTheAnswer(Reason stopReason, long stopMs, int expectedCount) {
        record.addPreload("a", 0, stopMs, stopReason)
                .addReady(100)
                .addRequest(new Offload(1000.0, "a", ORIGIN), createPreparing(1160, HOST))
                .addConfirmedHold("a", HOST, 1005, 1010)
                .addCommitment("a", HOST, 0, 1010, 1100)
                .addExecution("a", ORIGIN, 0, 1155, END_MS, null, 1_000_000)
                .addReady(1180);
        assertThat(Checker.findViolations(record.build()))
                .extracting(Violation::rule)
                .filteredOn(rule -> rule == Rule.NOT_STARTED_WITHOUT_FAULT)
                .hasSize(expectedCount);
    }

    @Test
    @ExpectedToFail(
            value = "Known issue: the checker looks for faults only at the origin and the final winner",
            withExceptions = AssertionError.class)
    void allowsUnstartedPlacementIfTheCutOfAnEarlierBidderDelayedTheAward() {
        record.addSubmit(1000, "a", createPlaced(2400, HOST, false))
                .addHold("a", DISTANT, 1010, 3200)
                .addPartition(DISTANT, 1020, 4000)
                .addConfirmedHold("a", HOST, 2180, 2450)
                .addRun("a", HOST, 0, 2450, END_MS, null);
        assertNoViolation();
    }

    @ParameterizedTest
    @CsvSource({"2010, 3600, 0", "3450, 3600, 1", "2200, 2100, 1"})
    void allowsUnstartedMoveOnlyWhileItsRunningSourceIsCutOff(double cutMs, long stopMs, int expectedCount) {
        record.addSubmit(1000, "a", createPlaced(1030, DISTANT, true))
                .addConfirmedHold("a", DISTANT, 1005, 1025)
                .addRun("a", DISTANT, 0, 1025, stopMs, Reason.SUSPENDED)
                .addRequest(new Offload(2000.0, "a", ORIGIN), createPlaced(3400, HOST, false))
                .addPartition(DISTANT, cutMs, 3550)
                .addConfirmedHold("a", HOST, 2005, 3650)
                .addRun("a", HOST, 0, 3650, END_MS, null);
        assertThat(Checker.findViolations(record.build()))
                .extracting(Violation::rule)
                .filteredOn(rule -> rule == Rule.NOT_STARTED_WITHOUT_FAULT)
                .hasSize(expectedCount);
    }

    @Test
    void requiresHoldForUnstartedPlacement() {
        record.addSubmit(1000, "a", createPlaced(2900, HOST, false))
                .addRun("a", HOST, 0, 3000, END_MS, null)
                .addCrash(HOST, 1, 1010, 9000);
        assertBrokenRules(Rule.PLACED_WITHOUT_RESERVATION);
    }

    @ParameterizedTest
    @CsvSource({"5000, 4000, 0", "0, 4000, 1", "5000, 1600, 1"})
    void allowsPreparingOnlyDuringASlowStop(long maxStopMs, long stopMs, int expectedCount) {
        addPreparedOffload(stopMs, 2010);
        record.setMaxStopMs(maxStopMs);
        assertBrokenRules(Collections.nCopies(expectedCount, Rule.NOT_STARTED_WITHOUT_FAULT)
                .toArray(Rule[]::new));
    }

    @ParameterizedTest
    @CsvSource({"a, 0", "other, 1"})
    void allowsPreparingForTheLargeCheckpointOfThatTaskAlone(String taskId, int expectedCount) {
        addPreparedOffload(1600, 2010);
        record.setLargeCheckpointTasks(taskId);
        assertBrokenRules(Collections.nCopies(expectedCount, Rule.NOT_STARTED_WITHOUT_FAULT)
                .toArray(Rule[]::new));
    }

    @Test
    void requiresCommitmentForPreparing() {
        addPreparedOffload(4000, 2030);
        record.setMaxStopMs(5000);
        assertBrokenRules(Rule.PLACED_WITHOUT_RESERVATION);
    }

    @Test
    void detectsPreparedCapacityThatIsNeverUsed() {
        record.setMaxStopMs(5000)
                .addPreload("a", 0, 4000, Reason.CANCELLED)
                .addRequest(new Offload(1000.0, "a", ORIGIN), createPreparing(2020, HOST))
                .addRequest(new Cancel(3500.0, "a", ORIGIN), Answer.of(4_010_000, RequestOutcome.CANCELLED, null))
                .addConfirmedHold("a", HOST, 1005, 2010)
                .addCommitment("a", HOST, 0, 2010, END_MS);
        assertBrokenRules(Rule.CAPACITY_LEAK);
    }

    private void addPreparedOffload(long stopMs, long commitMs) {
        record.addPreload("a", 0, stopMs, Reason.SUSPENDED)
                .addRequest(new Offload(1000.0, "a", ORIGIN), createPreparing(2020, HOST))
                .addConfirmedHold("a", HOST, 1005, commitMs)
                .addCommitment("a", HOST, 0, commitMs, END_MS)
                .addExecution("a", HOST, 0, 4010, END_MS, null, 1_000_000);
    }

    @Test
    void detectsReplicasThatDisagree() {
        for (String task : List.of("a", "b")) {
            record.addLedgerLine(
                    HOST,
                    new LedgerLine(
                            END_MS * 1000,
                            1,
                            CapacityChange.Kind.HOLD,
                            task,
                            task,
                            null,
                            0,
                            1,
                            1,
                            1,
                            null,
                            null,
                            null,
                            null));
        }
        assertBrokenRules(Rule.LEDGER_DIVERGENCE);
    }

    @Test
    void taskThatCrashesJustBeforeItsDurationIsLostUnlessItsWorkerRecordedTheCompletion() {
        Submit submit = new Submit(
                0.0, "a", ORIGIN, TaskKind.CAMERA, "detector", 1, 100, 10, 50, 1.2, null, null, null, null, null);
        record.addRequest(submit, createPlaced(0, ORIGIN, true))
                .addRun("a", ORIGIN, 0, 0, 1100, null)
                .addReady(0)
                .addCrash(ORIGIN, 0, 1100, 9000);
        assertBrokenRules(Rule.TASK_LOST);
        record.addCompletion(1000);
        assertNoViolation();
    }

    @Test
    void detectsLostTaskUnlessFaultIsInForce() {
        record.addPreload("a", 0, 1000, null).addCrash(ORIGIN, 0, 1000, 9000);
        assertBrokenRules(Rule.TASK_LOST);
        record.addCrash(ORIGIN, 1, 20_000, END_MS);
        assertNoViolation();
    }

    @ParameterizedTest
    @CsvSource({"19000,", "21000, TASK_LOST"})
    void requiresARestartByTheSettlingTimeOfALongerRun(long restartMs, Rule expectedRule) {
        record.setSettledMs(20_000)
                .addPreload("a", 0, 1000, null)
                .addCrash(ORIGIN, 0, 1000, 10_000)
                .addRun("a", ORIGIN, 1, restartMs, END_MS, null);

        assertBrokenRule(expectedRule);
    }

    @ParameterizedTest
    @CsvSource({"a, 22000,", "a, 22001, TASK_LOST", "other, 22000, TASK_LOST"})
    void allowsOnlyALargeStateToBeInAShortHandoverAtTheSettlingTime(String largeTask, long startMs, Rule expectedRule) {
        record.setSettledMs(20_000)
                .setLargeCheckpointTasks(largeTask)
                .addPreload("a", 0, 19_000, Reason.SUSPENDED)
                .setCause(LedgerLine.Cause.OFFLOAD)
                .addCommitment("a", HOST, 0, 18_000, END_MS)
                .addExecution("a", HOST, 0, startMs, END_MS, null, 2);

        assertThat(Checker.findViolations(new RunIndex(record.build())).stream()
                        .anyMatch(found -> found.rule() == Rule.TASK_LOST))
                .isEqualTo(expectedRule != null);
    }

    @Test
    void excusesMissingTaskOnlyWithoutRoomWithinLimit() {
        record.addPreload("a", 0, 1000, null);
        for (int index = 0; index < 10; index++) {
            assertBrokenRules(Rule.TASK_LOST);
            record.addRun("other-" + index, index < 5 ? ORIGIN : HOST, index % 3, 2000, END_MS, null);
        }
        assertNoViolation();
    }

    @Test
    void detectsTaskThatStaysSuspended() {
        record.addSubmit(0, "a", createPlaced(0, ORIGIN, true))
                .addCommitment("a", ORIGIN, 0, 0, END_MS)
                .addExecution("a", ORIGIN, 0, 0, 1000, Reason.SUSPENDED, 1);
        assertBrokenRules(Rule.TASK_LOST, Rule.CAPACITY_LEAK);
    }

    @Test
    void detectsCancellationThatNobodyRequested() {
        record.addPreload("a", 0, 1000, Reason.COMPLETED);
        assertNoViolation();
        record.addPreload("b", 0, 1000, Reason.CANCELLED);
        assertBrokenRules(Rule.TASK_LOST);
    }

    @Test
    void requiresPlacementOnlyOverLinkThatClocksCanVerify() {
        record.addPreload("a", 0, 1000, Reason.LEASE_EXPIRED).addFault(new SetLink(500.0, ORIGIN, HOST, 49.1, 0.0));
        for (int index = 0; index < 5; index++) {
            record.addRun("other-" + index, ORIGIN, index % 3, 2000, END_MS, null);
        }
        assertNoViolation();
        record.addFault(new SetLink(600.0, ORIGIN, HOST, 49.0, 0.0));
        assertBrokenRules(Rule.TASK_LOST);
    }

    @ParameterizedTest
    @CsvSource({
        "origin, 1500,",
        "host, 1500,",
        "distant, 1500, NOT_STARTED_WITHOUT_FAULT",
        "origin, 900, NOT_STARTED_WITHOUT_FAULT"
    })
    void reloadExcusesAnUnstartedPlacementOnlyDuringItsRequest(String site, long reloadMs, Rule expectedRule) {
        record.redeclareSlots(site, 2, reloadMs)
                .addSubmit(1000, "a", createPlaced(2400, HOST, false))
                .addRun("a", HOST, 0, 2300, END_MS, null);

        assertBrokenRule(expectedRule);
    }

    @ParameterizedTest
    @CsvSource({"2, MOVE_DROPPED", "3, MOVE_DROPPED", "4,"})
    void onlyAHighWatermarkExcusesADroppedMove(int hostedCount, Rule expectedRule) {
        record.setPolicyOfEverySite(new SitePolicy(0.6, 0.2, null, null, null, null, null))
                .addPreload("a", 0, 1010, Reason.SUSPENDED)
                .addRequest(new Offload(1000.0, "a", ORIGIN), createPlaced(2400, HOST, false))
                .addHold("a", HOST, 1005, 3200)
                .addPartition(ORIGIN, 1010, 9000)
                .addRun("a", ORIGIN, 0, 9500, END_MS, null);
        for (int index = 0; index < hostedCount; index++) {
            record.addRun("other-" + index, HOST, index % 3, 4000, END_MS, null);
        }

        assertBrokenRule(expectedRule);
    }

    @ParameterizedTest
    @CsvSource({"origin, MOVE_DROPPED", "host,"})
    void acknowledgedOffloadMustLeaveItsSourceAfterTheFault(String finalSite, Rule expectedRule) {
        record.addPreload("a", 0, 1010, Reason.SUSPENDED)
                .addRequest(new Offload(1000.0, "a", ORIGIN), createPlaced(2400, HOST, false))
                .addHold("a", HOST, 1005, 3200)
                .addPartition(ORIGIN, 1010, 9000)
                .addRun("a", finalSite, 0, 9500, END_MS, null);

        assertBrokenRule(expectedRule);
    }
}
