package io.edgebid.lab.check;

import static io.edgebid.lab.record.RecordBuilder.createPlaced;
import static io.edgebid.lab.record.RecordBuilder.createPreparing;
import static org.assertj.core.api.Assertions.assertThat;

import io.edgebid.api.PlacementAnswer;
import io.edgebid.lab.record.HistoryLine.Answer;
import io.edgebid.lab.record.RecordBuilder;
import io.edgebid.lab.record.RequestOutcome;
import io.edgebid.lab.recorder.ExecutionLine.Reason;
import io.edgebid.lab.recorder.LedgerLine.Cause;
import io.edgebid.lab.scenario.WorkloadEvent.Offload;
import io.edgebid.lab.scenario.WorkloadEvent.Shed;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The rules for a move whose source keeps running while its winner prepares. */
class PreparedMoveCheckTest extends CheckerFixture {
    @ParameterizedTest
    @CsvSource({"500,", "1500, NOT_STARTED_WITHOUT_FAULT"})
    void allowsPreparingOnlyForAReadySource(long readyMs, Rule expectedRule) {
        addPreparedOffload(readyMs, 4000);
        assertBrokenRule(expectedRule);
    }

    @ParameterizedTest
    @CsvSource({"true, 100, NOT_STARTED_WITHOUT_FAULT", "true, 3000,", ", 100,"})
    void allowsPreparingOnlyForAWinnerThatMayNeedIt(Boolean simulatedTasks, long loadedMs, Rule expectedRule) {
        addPreparedOffload(500, 4000);
        record.setSimulatedTasks(simulatedTasks)
                .addEmptyLog()
                .addModel("detector", 50, HOST, 0, 0, loadedMs, END_MS)
                .addModel("detector", 50, ORIGIN, 0, 0, 100, END_MS);
        assertBrokenRule(expectedRule);
    }

    @ParameterizedTest
    @CsvSource({"100, NOT_STARTED_WITHOUT_FAULT", "3000,"})
    void judgesAnAdoptedWinnerByItsModelAtItsReservation(long loadedMs, Rule expectedRule) {
        record.addPreload("a", 0, 9000, Reason.SUSPENDED)
                .addReady(500)
                .addRequest(new Offload(6000.0, "a", ORIGIN), createPreparing(6040, HOST))
                .addCommitment("a", HOST, 0, 2000, END_MS)
                .addExecution("a", HOST, 0, 9010, END_MS, null, 1_000_000)
                .setSimulatedTasks(true)
                .addEmptyLog()
                .addModel("detector", 50, HOST, 0, 0, loadedMs, END_MS)
                .addModel("detector", 50, ORIGIN, 0, 0, 100, END_MS);
        assertBrokenRule(expectedRule);
    }

    @Test
    void allowsPreparingForAModelThatACrashHasUnloaded() {
        addPreparedOffload(8500, 12_000, 9000);
        record.setSimulatedTasks(true)
                .addEmptyLog()
                .addModel("detector", 50, HOST, 0, 0, 100, END_MS)
                .addModel("detector", 50, ORIGIN, 0, 0, 100, END_MS);
        assertBrokenRule(Rule.NOT_STARTED_WITHOUT_FAULT);
        record.addCrash(HOST, 0, 200, 300);
        assertNoViolation();
    }

    @ParameterizedTest
    @CsvSource({"500, 0", "30000, 1"})
    void judgesADelayedAnswerByTheSourceAtItsRequest(long readyMs, int expectedCount) {
        record.addPreload("a", 0, 1080, Reason.SUSPENDED);
        if (readyMs < END_MS) {
            record.addReady(readyMs);
        }
        record.addRequest(new Offload(1000.0, "a", ORIGIN), createPreparing(1100, HOST))
                .addCommitment("a", HOST, 0, 1010, 1050)
                .addRun("a", RecordBuilder.DISTANT, 0, 1090, END_MS, null);
        assertThat(Checker.findViolations(record.build()))
                .extracting(Violation::rule)
                .filteredOn(rule -> rule == Rule.NOT_STARTED_WITHOUT_FAULT)
                .hasSize(expectedCount);
    }

    @ParameterizedTest
    @CsvSource({"11000, 0", "18000, 1"})
    void excusesALateReleaseOnlyByAShedBeforeItsDeadline(double shedMs, int expectedCount) {
        addPreparedOffload(500, 25_000);
        record.addSitePause(ORIGIN, 19_000, 20_000)
                .addRequest(new Shed(shedMs, ORIGIN, 1), Answer.of(20_000_000, RequestOutcome.UNKNOWN, null));
        assertThat(Checker.findViolations(record.build()))
                .extracting(Violation::rule)
                .filteredOn(rule -> rule == Rule.SOURCE_RELEASE_LATE)
                .hasSize(expectedCount);
    }

    @ParameterizedTest
    @CsvSource({"12000, 0,", "12001, 0, SOURCE_RELEASE_LATE", "17000, 5000,", "17001, 5000, SOURCE_RELEASE_LATE"})
    void requiresTheReleaseByTheDeadlinePlusTheStop(long stopMs, long maxStopMs, Rule expectedRule) {
        addPreparedOffload(500, stopMs);
        record.setMaxStopMs(maxStopMs);
        assertBrokenRule(expectedRule);
    }

    @ParameterizedTest
    @CsvSource({"host, 5000,", "origin, 5000,", "distant, 5000, SOURCE_RELEASE_LATE", "host, 13000, SOURCE_RELEASE_LATE"
    })
    void excusesALateReleaseOnlyByAFaultOfItsMove(String site, double crashMs, Rule expectedRule) {
        addPreparedOffload(500, 15_000);
        record.addCrash(site, 2, crashMs, crashMs + 1000);
        assertBrokenRule(expectedRule);
    }

    @ParameterizedTest
    @CsvSource({"true, 0", "false, 1"})
    void takesOnlyACommitmentWithoutAHoldForTheSourcesOwn(boolean held, int expectedCount) {
        addPreparedOffload(500, 5000);
        if (held) {
            record.addConfirmedHold("a", ORIGIN, 5000, 5000);
        }
        record.addCommitment("a", ORIGIN, 0, 5000, 20_000);
        assertThat(Checker.findViolations(record.build()))
                .extracting(Violation::rule)
                .filteredOn(rule -> rule == Rule.SOURCE_RELEASE_LATE)
                .hasSize(expectedCount);
    }

    @Test
    void acceptsAnOffloadThatWaitedForItsPausedOrigin() {
        record.addSitePause(ORIGIN, 500, 20_000)
                .addSubmit(600, "a", createPlaced(20_010, ORIGIN, true))
                .addRun("a", ORIGIN, 0, 20_005, 20_020, Reason.SUSPENDED)
                .addRequest(new Offload(1000.0, "a", ORIGIN), createPlaced(20_040, HOST, true))
                .addRun("a", HOST, 0, 20_030, END_MS, null);
        assertThat(Checker.findViolations(record.build()))
                .extracting(Violation::rule)
                .doesNotContain(Rule.SOURCE_RELEASE_LATE);
    }

    @Test
    void detectsAPreparationThatNeverEnds() {
        addUnfinishedOffload(END_MS);
        assertBrokenRules(Rule.MOVE_DROPPED, Rule.SOURCE_RELEASE_LATE, Rule.CAPACITY_LEAK);
    }

    @Test
    void allowsAMoveThatFoundAnotherWinnerShortlyBeforeTheEnd() {
        addUnfinishedOffload(3000);
        record.addCrash(HOST, 0, 2000, 9000);
        assertBrokenRules(Rule.MOVE_DROPPED);
        record.addCommitment("a", HOST, 1, END_MS - 5000, END_MS);
        assertNoViolation();
    }

    @ParameterizedTest
    @CsvSource({"origin, UNKNOWN,", "origin, OK, MOVE_DROPPED", "distant, UNKNOWN, MOVE_DROPPED"})
    void allowsAShedWithAnUnknownOutcomeToReplaceAMove(String site, RequestOutcome outcome, Rule expectedRule) {
        addUnfinishedOffload(3000);
        record.addCrash(HOST, 0, 2000, 9000)
                .addSitePause(site, 5000, 6000)
                .addRequest(new Shed(5000.0, site, 1), Answer.of(6_000_000, outcome, null));
        assertBrokenRule(expectedRule);
    }

    @ParameterizedTest
    @CsvSource({
        "DRAIN, 30000,",
        "DRAIN, 20000,",
        "DRAIN, 18000, CAPACITY_LEAK",
        "WATERMARK, 30000,",
        "WATERMARK, 18000, CAPACITY_LEAK",
        "OFFLOAD, 30000, CAPACITY_LEAK"
    })
    void letsOnlyABackgroundMoveWaitForItsModel(Cause cause, long loadedMs, Rule expectedRule) {
        record.addPreload("a", 0, END_MS, null)
                .setCause(cause)
                .addCommitment("a", HOST, 0, 1000, END_MS)
                .addCommitment("a", ORIGIN, null, 1000, END_MS)
                .addEmptyLog()
                .addModel("detector", 100, HOST, 0, 1000, loadedMs, END_MS);
        // The winner's capacity and the origin's forwarding uplink.
        assertBrokenRules(expectedRule == null ? new Rule[0] : new Rule[] {expectedRule, expectedRule});
    }

    /** The source stops 19 s after the offload. */
    @ParameterizedTest
    @CsvSource({", false, 1", "16, false, 1", "18, false, 0", "18, true, 1"})
    void holdsAnOffloadToTheDeadlineOfItsAnswerUnlessItIsPartOfAShed(
            Double cutoverInS, boolean shed, int expectedCount) {
        record.addPreload("a", 0, 20_000, Reason.SUSPENDED).addReady(500);
        if (shed) {
            record.addRequest(new Shed(1000.0, ORIGIN, 1), Answer.of(1_100_000, RequestOutcome.OK, null));
        }
        PlacementAnswer answer =
                PlacementAnswer.createDelayed("a", PlacementAnswer.DELAY_PREPARING, cutoverInS, HOST, 0, 10, 1, null);
        record.addRequest(new Offload(1000.0, "a", ORIGIN), Answer.of(1_100_000, answer))
                .addRun("a", HOST, 0, 20_020, END_MS, null);

        assertThat(Checker.findViolations(record.build()))
                .extracting(Violation::rule)
                .filteredOn(rule -> rule == Rule.SOURCE_RELEASE_LATE)
                .hasSize(expectedCount);
    }

    @ParameterizedTest
    @CsvSource({"gpu-0, 1", "gpu-1, 0"})
    void allowsPreparingOnlyOnADeviceThatMayLackTheModel(String runningDevice, int expectedCount) {
        record.setSimulatedTasks(true)
                .addRequest(RecordBuilder.createSubmit(null, "b", null), createPlaced(0, HOST, true))
                .setDevices(runningDevice)
                .addRun("b", HOST, 0, 0, END_MS, null)
                .addReady(100)
                .addModel("detector", 50, HOST, 0, 0, 100, END_MS)
                .setDevices("gpu-0");
        addPreparedOffload(500, 4000);
        assertThat(Checker.findViolations(record.build()))
                .extracting(Violation::rule)
                .filteredOn(rule -> rule == Rule.NOT_STARTED_WITHOUT_FAULT)
                .hasSize(expectedCount);
    }

    private void addPreparedOffload(long readyMs, long stopMs) {
        addPreparedOffload(readyMs, stopMs, 1000);
    }

    private void addPreparedOffload(long readyMs, long stopMs, long requestMs) {
        record.addPreload("a", 0, stopMs, Reason.SUSPENDED)
                .addReady(readyMs)
                .addRequest(new Offload((double) requestMs, "a", ORIGIN), createPreparing(requestMs + 40, HOST))
                .addCommitment("a", HOST, 0, requestMs + 30, END_MS)
                .addExecution("a", HOST, 0, stopMs + 10, END_MS, null, 1_000_000);
    }

    private void addUnfinishedOffload(long releaseMs) {
        record.addPreload("a", 0, END_MS, null)
                .addReady(500)
                .addRequest(new Offload(1000.0, "a", ORIGIN), createPreparing(1040, HOST))
                .addCommitment("a", HOST, 0, 1030, releaseMs);
    }
}
