package io.edgebid.lab.check;

import static io.edgebid.lab.record.RecordBuilder.createRefused;
import static org.assertj.core.api.Assertions.assertThat;

import io.edgebid.lab.record.HistoryLine.Answer;
import io.edgebid.lab.record.RecordBuilder;
import io.edgebid.lab.recorder.ExecutionLine.Reason;
import io.edgebid.lab.recorder.LedgerLine;
import io.edgebid.lab.scenario.WorkloadEvent.Offload;
import io.edgebid.lab.scenario.WorkloadEvent.Shed;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class HoldExpiryCheckTest extends CheckerFixture {
    @Test
    void acceptsHoldsOfAtMostThreeSeconds() {
        record.addHold("a", HOST, 1000, 4000).addHold("b", HOST, END_MS - 3000, END_MS);
        assertNoViolation();
    }

    @ParameterizedTest
    @ValueSource(longs = {4001, END_MS})
    void detectsOverdueHoldDespiteOneCrash(long endMs) {
        record.addHold("a", HOST, 1000, endMs).addCrash(HOST, 0, 2000, 9000);
        assertBrokenRules(Rule.HOLD_OVERDUE);
    }

    @Test
    void detectsLateConfirm() {
        record.addConfirmedHold("a", HOST, 1000, 4001).addRun("a", HOST, 0, 4001, END_MS, null);
        assertBrokenRules(Rule.HOLD_OVERDUE);
        record.addSitePause(HOST, 1500, 4000);
        assertBrokenRules(Rule.ADMISSION_BEFORE_EXPIRY);
    }

    @Test
    void requiresExpiryBeforeAdmissionAfterQuorumLoss() {
        record.addHold("a", HOST, 1000, 9500).addSitePause(HOST, 1500, 9000).addHold("b", HOST, 9500, 9600);
        assertNoViolation();
        record.addSubmit(8000, "c", createRefused(9200)).addHold("c", HOST, 9400, 9450);
        assertBrokenRules(Rule.ADMISSION_BEFORE_EXPIRY);
    }

    @Test
    void acceptsEntryAppendedBeforeQuorumLoss() {
        record.addHold("a", HOST, 1000, 9500)
                .addSitePause(HOST, 1500, 9000)
                .addSubmit(1490, "b", createRefused(2700))
                .addHold("b", HOST, 9400, 9500);
        assertNoViolation();
    }

    @Test
    void rejectsAdmissionOfTaskRefusedLongBeforeQuorumLoss() {
        record.addSubmit(0, "b", createRefused(100))
                .addHold("a", HOST, 4000, 9500)
                .addSitePause(HOST, 4500, 9000)
                .addHold("b", HOST, 9400, 9500);
        assertBrokenRules(Rule.ADMISSION_BEFORE_EXPIRY);
    }

    @Test
    void acceptsHoldOfTaskThatWasAnnouncedJustBeforeQuorumLoss() {
        record.addSubmit(0, "b", createRefused(100))
                .addHold("b", HOST, 4000, 9500)
                .addSitePause(HOST, 4500, 9000)
                .addHold("b", HOST, 9400, 9500);
        assertNoViolation();
    }

    @Test
    void acceptsCommitOfAHoldThatAnPendingMoveTookJustBeforeQuorumLoss() {
        record.addPreload("a", 0, 9300, Reason.SUSPENDED)
                .addConfirmedHold("a", HOST, 4000, 9400)
                .addSitePause(HOST, 4500, 9000)
                .addRun("a", HOST, 0, 9400, END_MS, null);
        assertBrokenRules(Rule.ADMISSION_BEFORE_EXPIRY);
        record.addRequest(new Offload(500.0, "a", ORIGIN), RecordBuilder.createPlaced(1900, HOST, false));
        assertThat(Checker.findViolations(record.build()))
                .extracting(Violation::rule)
                .doesNotContain(Rule.ADMISSION_BEFORE_EXPIRY);
    }

    @Test
    void acceptsForwardingUplinkOfUnrequestedMoveThatBeganJustBeforeQuorumLoss() {
        record.addPreload("b", 0, END_MS, null)
                .addHold("a", ORIGIN, 4000, 9500)
                .addSitePause(ORIGIN, 4500, 9000)
                .addCommitment("b", ORIGIN, null, 9400, 9600)
                .setCause(LedgerLine.Cause.MAKE_ROOM)
                .addHold("b", HOST, 1000, 1100);
        assertBrokenRules(Rule.ADMISSION_BEFORE_EXPIRY);
        record.addHold("b", HOST, 4480, 6700);
        assertNoViolation();
    }

    @Test
    void acceptsAnUnrequestedHoldOnlyAmongTheFirstChangesAfterQuorumLoss() {
        record.addPreload("b", 0, END_MS, null)
                .addHold("a", HOST, 4000, 10_500)
                .addSitePause(HOST, 4500, 9000)
                .setCause(LedgerLine.Cause.MAKE_ROOM)
                .addHold("b", HOST, 10_400, 10_500);
        assertNoViolation();
        record.addHold("c", HOST, 4100, 9400);
        assertBrokenRules(Rule.ADMISSION_BEFORE_EXPIRY);
    }

    @Test
    void rejectsAnUnrequestedHoldOfATaskThatWasPlacedAfterQuorumLoss() {
        record.addSubmit(6000, "b", RecordBuilder.createPlaced(6010, ORIGIN, true))
                .addRun("b", ORIGIN, 0, 6005, END_MS, null)
                .addHold("a", HOST, 4000, 9500)
                .addSitePause(HOST, 4500, 9000)
                .setCause(LedgerLine.Cause.MAKE_ROOM)
                .addHold("b", HOST, 9400, 9500);
        assertBrokenRules(Rule.ADMISSION_BEFORE_EXPIRY);
    }

    @ParameterizedTest
    @CsvSource({"4400,", "9400,", "9380, ADMISSION_BEFORE_EXPIRY"})
    void acceptsAnUnrequestedCommitOnlyIfItsHoldPredatesQuorumLossToo(long holdMs, Rule expectedRule) {
        record.addPreload("b", 0, END_MS, null)
                .addHold("a", HOST, 4000, 9500)
                .addSitePause(HOST, 4500, 9000)
                .setCause(LedgerLine.Cause.MAKE_ROOM)
                .addConfirmedHold("b", HOST, holdMs, 9400)
                .addCommitment("b", HOST, 0, 9400, 9600);
        assertBrokenRule(expectedRule);
    }

    @Test
    void acceptsEntryOfShedWithUnknownOutcome() {
        record.addPreload("b", 0, END_MS, null)
                .addHold("a", HOST, 4000, 9500)
                .addSitePause(HOST, 4500, 9000)
                .addSitePause(ORIGIN, 4500, 9000)
                .addHold("b", HOST, 9400, 9500);
        assertBrokenRules(Rule.ADMISSION_BEFORE_EXPIRY);
        record.addRequest(new Shed(4490.0, ORIGIN, 1), Answer.NONE);
        assertNoViolation();
    }

    /** A fix must put the times at which the nodes are up into the record. A longer allowance would only loosen the rule. */
    @Test
    @ExpectedToFail(value = "A record does not show when a restarted node is up", withExceptions = AssertionError.class)
    void acceptsExpiryAsSoonAsSlowlyStartedNodesHaveAQuorum() {
        record.addHold("a", HOST, 1000, 14_600);
        for (int machine = 0; machine < 3; machine++) {
            record.addCrash(HOST, machine, 1500, 5500);
        }
        assertNoViolation();
    }

    @Test
    void requiresExpirySoonAfterQuorumReturns() {
        record.addHold("a", HOST, 1000, 12_001).addSitePause(HOST, 1500, 9000);
        assertBrokenRules(Rule.HOLD_OVERDUE);
    }

    @ParameterizedTest
    @CsvSource({"host, 0", "origin, 1", "origin, 0", "origin,"})
    void detectsCommitmentThatNoExecutionUses(String site, Integer machine) {
        record.addPreload("a", 0, END_MS, null).addCommitment("a", site, machine, 1000, END_MS);
        assertBrokenRules(Rule.CAPACITY_LEAK);
    }

    @Test
    void acceptsHoldForATaskThatWasPendingDuringPartOfTheOutage() {
        record.addSitePause(HOST, 1500, 6000)
                .setObservedQuorumOutage(HOST, 1500, 5500, 6000)
                .addHold("held", HOST, 1000, 6100)
                .addPreload("a", 0, 1000, Reason.LEASE_EXPIRED)
                .addRun("a", ORIGIN, 1, 4000, END_MS, null)
                .addHold("a", HOST, 6010, 6100);

        assertNoViolation();
    }

    @Test
    void acceptsRestartThatALeaderDecidedDuringTheOutageButNoLaterSubmission() {
        record.addSitePause(ORIGIN, 1500, 6000)
                .setObservedQuorumOutage(ORIGIN, 1500, 6020, 6020)
                .addHold("held", ORIGIN, 1000, 6100)
                .addPreload("a", 0, 2000, Reason.LEASE_EXPIRED)
                .addRun("a", ORIGIN, 1, 6000, END_MS, null);
        assertNoViolation();

        record.addSubmit(6030, "b", RecordBuilder.createPlaced(6050, ORIGIN, true))
                .addRun("b", ORIGIN, 1, 6040, END_MS, null);
        assertBrokenRules(Rule.ADMISSION_BEFORE_EXPIRY);
    }
}
