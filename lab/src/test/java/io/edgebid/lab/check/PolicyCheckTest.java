package io.edgebid.lab.check;

import static io.edgebid.lab.record.RecordBuilder.createPlaced;
import static io.edgebid.lab.record.RecordBuilder.createRefused;
import static org.assertj.core.api.Assertions.assertThat;

import io.edgebid.api.TaskKind;
import io.edgebid.core.ledger.CapacityChange;
import io.edgebid.core.model.Resources;
import io.edgebid.core.model.SitePolicy;
import io.edgebid.lab.record.HistoryLine.Answer;
import io.edgebid.lab.record.RecordBuilder;
import io.edgebid.lab.record.RequestOutcome;
import io.edgebid.lab.recorder.ExecutionLine.Reason;
import io.edgebid.lab.recorder.LedgerLine.Cause;
import io.edgebid.lab.scenario.WorkloadEvent.Drain;
import io.edgebid.lab.scenario.WorkloadEvent.Offload;
import io.edgebid.lab.scenario.WorkloadEvent.Recall;
import io.edgebid.lab.scenario.WorkloadEvent.Submit;
import io.edgebid.lab.scenario.WorkloadEvent.Undrain;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

class PolicyCheckTest extends CheckerFixture {
    @Test
    void allowedDistrictsBindRecovery() {
        record.addRequest(createTask("a", 5, List.of("origin-district")), createPlaced(0, ORIGIN, true))
                .addRun("a", ORIGIN, 0, 0, 950, null)
                .addCrash(ORIGIN, 0, 1000, END_MS);
        assertNoViolation();

        record.setCause(Cause.RECOVERY).addRun("a", HOST, 0, 4500, END_MS, null);
        assertBrokenRules(Rule.DISTRICT_NOT_ALLOWED);
    }

    @Test
    void reserveAdmitsOnlyHighPriority() {
        record.setPolicyOfEverySite(new SitePolicy(null, null, 0.6, 8, null, null, null));
        addRunningTask("a", 7, ORIGIN, 0);
        addRunningTask("b", 7, ORIGIN, 0);
        addRunningTask("c", 8, ORIGIN, 1);
        assertNoViolation();

        addRunningTask("d", 7, ORIGIN, 1);
        assertBrokenRules(Rule.RESERVE_USED);
    }

    @Test
    void hostingCapCountsHolds() {
        record.setPolicyOfEverySite(new SitePolicy(null, null, null, null, 0.2, null, null));
        addRunningTask("a", 5, ORIGIN, 0);
        addRunningTask("b", 5, ORIGIN, 0);
        addRunningTask("c", 5, HOST, 1);
        assertNoViolation();

        record.addSubmit(1000, "d", createRefused(1100)).addHold("d", HOST, 1005, 1090);
        assertBrokenRules(Rule.HOSTING_CAP_EXCEEDED);
    }

    @Test
    void highWatermarkBindsOnlyBackgroundMoves() {
        setWatermarks(0.3, 0.1, 30);
        addRunningTask("a", 5, HOST, 1);
        addRunningTask("b", 5, HOST, 1);
        assertNoViolation();

        addMovedTask(Cause.WATERMARK, HOST, END_MS);
        assertBrokenRules(Rule.WATERMARK_EXCEEDED);
    }

    @ParameterizedTest
    @CsvSource({"0.5, 10,", "0.5, 11, MOVE_WITHIN_COOLDOWN", "0.1, 10, WATERMARK_EXCEEDED"})
    void returnWaitsForCooldownAndLowWatermark(double lowWatermark, double cooldownS, Rule expectedRule) {
        setWatermarks(0.9, lowWatermark, cooldownS);
        addMovedTask(Cause.WATERMARK, HOST, 11_000);
        record.setCause(Cause.RETURN).addRun("moved", ORIGIN, 0, 11_010, END_MS, null);

        assertBrokenRules(Stream.ofNullable(expectedRule).toArray(Rule[]::new));
    }

    /** The high watermark is 25 Mbit/s, and another task takes 10. The returning task needs 10 beside its forwarding. */
    @ParameterizedTest
    @CsvSource({"11,", "10, WATERMARK_EXCEEDED"})
    void returnPassesTheHighWatermarkOnlyIfItFreesMoreUplink(int forwardingMbps, Rule expectedRule) {
        setWatermarks(0.5, 0.45, 10);
        addRunningTask("b", 5, ORIGIN, 1);
        Resources forwarding = new Resources(0, 0, forwardingMbps);
        record.addRequest(RecordBuilder.createSubmit(null, "a", forwardingMbps), createPlaced(0, HOST, true))
                .addRun("a", HOST, 0, 0, 11_000, Reason.SUSPENDED)
                .addChange(ORIGIN, 0, CapacityChange.Kind.COMMIT, "forwarding", "a", null, forwarding)
                .addChange(ORIGIN, 11_020, CapacityChange.Kind.RELEASE, "forwarding", "a", null, forwarding)
                .setCause(Cause.RETURN)
                .addConfirmedHold("a", ORIGIN, 10_990, 11_010)
                .addRun("a", ORIGIN, 0, 11_010, END_MS, null);

        assertBrokenRule(expectedRule);
    }

    @ParameterizedTest
    @CsvSource({"10,", "12, MOVE_WITHIN_COOLDOWN"})
    void firstPlacementAtAnotherSiteStartsTheCooldown(double cooldownS, Rule expectedRule) {
        setWatermarks(0.9, 0.5, cooldownS);
        record.addRequest(createTask("a", 5, null), createPlaced(0, HOST, true))
                .addRun("a", HOST, 0, 0, 11_000, Reason.SUSPENDED)
                .setCause(Cause.RETURN)
                .addRun("a", ORIGIN, 0, 11_010, END_MS, null);

        assertBrokenRules(Stream.ofNullable(expectedRule).toArray(Rule[]::new));
    }

    @Test
    void latencyLimitBindsAutomaticMove() {
        addMovedTask(Cause.MAKE_ROOM, DISTANT, END_MS);

        assertBrokenRules(Rule.LATENCY_LIMIT);
    }

    @ParameterizedTest
    @EnumSource(names = {"SUBMISSION", "RECALL", "WATERMARK", "RETURN", "DRAIN"})
    void recordedCauseMustAgreeWithCityAndHistory(Cause cause) {
        addMovedTask(cause, HOST, END_MS);

        assertBrokenRules(Rule.MOVE_WITHOUT_CAUSE);
    }

    @ParameterizedTest
    @CsvSource({"OFFLOAD, DRAIN,", "DRAIN, DRAIN, MOVE_WITHOUT_CAUSE", "DRAIN, OFFLOAD, MOVE_WITHOUT_CAUSE"})
    void abandonedRelocationDoesNotChangeTheCauseOfAMove(Cause moveCause, Cause relocationCause, Rule expectedRule) {
        record.addPreload("moved", 0, 1000, Reason.SUSPENDED)
                .addRequest(new Offload(900.0, "moved", ORIGIN), createPlaced(1010, HOST, true))
                .setCause(moveCause)
                .addCommitment("moved", HOST, 0, 950, END_MS)
                .setCause(relocationCause)
                .addCommitment("moved", HOST, 1, 970, 990)
                .addExecution("moved", HOST, 0, 1010, END_MS, null, 1011);

        assertBrokenRule(expectedRule);
    }

    @ParameterizedTest
    @CsvSource({"5000, 0", "4000, 1"})
    void abandonedRelocationDoesNotHideThatATaskResumesOnAnotherMachine(long sourceEndMs, int expectedCount) {
        record.addSubmit(0, "moved", createPlaced(0, ORIGIN, true))
                .setCause(Cause.SUBMISSION)
                .addCommitment("moved", ORIGIN, 0, 0, sourceEndMs)
                .addExecution("moved", ORIGIN, 0, 0, 1000, Reason.SUSPENDED, 1)
                .setCause(Cause.DRAIN)
                .addCommitment("moved", ORIGIN, 1, 500, 550)
                .setCause(Cause.OFFLOAD)
                .addRequest(new Offload(900.0, "moved", ORIGIN), createPlaced(1010, HOST, true))
                .addRun("moved", HOST, 0, 1010, 3000, Reason.LEASE_EXPIRED)
                .setCause(Cause.SUBMISSION)
                .addRun("moved", ORIGIN, 1, 5000, END_MS, null);

        assertThat(Checker.findViolations(record.build()))
                .filteredOn(violation -> violation.rule() == Rule.MOVE_WITHOUT_CAUSE)
                .hasSize(expectedCount);
    }

    @Test
    void onlyASigtermDrainsItsNode() {
        addMovedTask(Cause.DRAIN, HOST, END_MS);
        record.addCrash(ORIGIN, 1, 100, 200);
        assertBrokenRules(Rule.MOVE_WITHOUT_CAUSE);

        record.addShutdown(ORIGIN, 0, 900, 2000);
        assertNoViolation();
    }

    @Test
    void forwardingUplinkOfAnEarlierAutomaticMoveExplainsNoLaterMove() {
        setWatermarks(0.9, 0.5, 30);
        record.addPreload("moved", 0, 1000, Reason.SUSPENDED)
                .setCause(Cause.WATERMARK)
                .addCommitment("moved", ORIGIN, null, 1005, 20_000)
                .addCommitment("moved", HOST, 0, 1005, 20_000)
                .addExecution("moved", HOST, 0, 1010, 20_000, Reason.SUSPENDED, 1011)
                .addRequest(new Offload(19_500.0, "moved", ORIGIN), createRefused(19_600))
                .setCause(Cause.OFFLOAD)
                .addRun("moved", ORIGIN, 0, 20_010, END_MS, null);

        assertBrokenRules(Rule.REFUSED_OFFLOAD_MOVED);
    }

    @ParameterizedTest
    @CsvSource({"4000,", "1500, REFUSED_OFFLOAD_MOVED"})
    void moveStaysPendingOnlyIfItsHostWasCutOffUntilTheStop(double healMs, Rule expectedRule) {
        addMovedTask(Cause.OFFLOAD, HOST, 3000);
        record.addRequest(new Offload(900.0, "moved", ORIGIN), createPlaced(1005, HOST, false))
                .addPartition(HOST, 1000, healMs)
                .addRun("moved", ORIGIN, 0, 4000, 13_000, Reason.SUSPENDED)
                .addRequest(new Offload(12_000.0, "moved", ORIGIN), createRefused(12_010))
                .addRun("moved", HOST, 0, 13_010, END_MS, null);

        assertBrokenRule(expectedRule);
    }

    @ParameterizedTest
    @CsvSource({"WATERMARK,", "OFFLOAD, REFUSED_OFFLOAD_MOVED"})
    void onlyAnAutomaticMoveMayFollowARefusedOffload(Cause cause, Rule expectedRule) {
        setWatermarks(0.9, 0.5, 30);
        addMovedTask(cause, HOST, END_MS);
        record.addRequest(new Offload(500.0, "moved", ORIGIN), createRefused(600));

        assertBrokenRules(Stream.ofNullable(expectedRule).toArray(Rule[]::new));
    }

    @ParameterizedTest
    @CsvSource({"WATERMARK, false", "OFFLOAD, true"})
    void automaticMoveThatWasPreparedBeforeARestartMayFollowARefusedOffload(Cause cause, boolean expectedViolation) {
        setWatermarks(0.9, 0.5, 30);
        record.addRequest(createTask("moved", 5, null), createPlaced(0, ORIGIN, true))
                .addCommitment("moved", ORIGIN, 0, 0, 1000)
                .addExecution("moved", ORIGIN, 0, 0, 300, Reason.SUSPENDED, 1)
                .addExecution("moved", ORIGIN, 0, 400, 1000, Reason.SUSPENDED, 2)
                .setCause(cause)
                .addCommitment("moved", HOST, 0, 200, END_MS)
                .addExecution("moved", HOST, 0, 1010, END_MS, null, 3)
                .addRequest(new Offload(500.0, "moved", ORIGIN), createRefused(600));

        assertThat(Checker.findViolations(record.build()).stream()
                        .anyMatch(violation -> violation.rule() == Rule.REFUSED_OFFLOAD_MOVED))
                .isEqualTo(expectedViolation);
    }

    @ParameterizedTest
    @CsvSource({
        "0, 2000, ADMISSION_WHILE_DRAINING",
        ", 2000, ADMISSION_WHILE_DRAINING",
        "1, 2000,",
        "0, 1005,",
        "0, 3005,"
    })
    void drainingMachineAdmitsNothing(Integer machine, long holdMs, Rule expectedRule) {
        record.addRequest(new Drain(1000.0, HOST, machine), Answer.of(1_010_000, RequestOutcome.OK, null))
                .addRequest(new Undrain(3000.0, HOST, machine), Answer.of(3_010_000, RequestOutcome.OK, null))
                .addHold("a", HOST, holdMs, holdMs + 50);

        assertBrokenRules(Stream.ofNullable(expectedRule).toArray(Rule[]::new));
    }

    @ParameterizedTest
    @CsvSource({"500,", "2000, PLACED_WITHOUT_START"})
    void recallNeedsNoStartWhileTheTaskRunsAtHome(long recallMs, Rule expectedRule) {
        record.addRequest(new Recall((double) recallMs, "a", ORIGIN), createPlaced(recallMs + 10, ORIGIN, true))
                .addCommitment("a", ORIGIN, 0, 0, 3000)
                .addExecution("a", ORIGIN, 0, 0, 1000, Reason.COMPLETED, 1);

        assertBrokenRules(Stream.ofNullable(expectedRule).toArray(Rule[]::new));
    }

    @Test
    void taskIsLostOnlyIfPolicyAdmitsItSomewhere() {
        record.addRequest(createTask("a", 5, List.of("host-district")), createPlaced(0, HOST, true))
                .addRun("a", HOST, 0, 0, 950, null)
                .addCrash(HOST, 0, 1000, 2000);
        assertBrokenRules(Rule.TASK_LOST);

        record.addRequest(new Drain(1000.0, HOST, null), Answer.of(1_010_000, RequestOutcome.OK, null));
        assertNoViolation();

        record.addRequest(new Undrain(9000.0, HOST, null), Answer.of(9_010_000, RequestOutcome.OK, null));
        assertBrokenRules(Rule.TASK_LOST);

        record.setPolicyOfEverySite(new SitePolicy(null, null, null, null, 0.2, null, null))
                .addSubmit(9500, "b", createPlaced(9600, HOST, true))
                .addRun("b", HOST, 0, 9550, END_MS, null);
        assertNoViolation();
    }

    private void setWatermarks(double high, double low, double cooldownS) {
        record.setPolicyOfEverySite(new SitePolicy(high, low, null, null, null, cooldownS, null));
    }

    private void addMovedTask(Cause cause, String host, long endMs) {
        record.addPreload("moved", 0, 1000, Reason.SUSPENDED)
                .setCause(cause)
                .addConfirmedHold("moved", host, 990, 1010)
                .addRun("moved", host, 0, 1010, endMs, endMs < END_MS ? Reason.SUSPENDED : null);
    }

    private void addRunningTask(String task, int priority, String host, int machine) {
        record.addRequest(createTask(task, priority, null), createPlaced(0, host, true))
                .addRun(task, host, machine, 0, END_MS, null);
    }

    private static Submit createTask(String task, int priority, List<String> districts) {
        return new Submit(
                0.0,
                task,
                ORIGIN,
                TaskKind.CAMERA,
                "detector",
                1,
                100,
                10,
                50,
                3_600,
                priority,
                null,
                districts,
                null,
                null);
    }
}
