package io.edgebid.lab.check;

import static io.edgebid.lab.record.RecordBuilder.createPlaced;
import static io.edgebid.lab.record.RecordBuilder.createRefused;

import io.edgebid.core.ledger.CapacityChange.Kind;
import io.edgebid.core.model.Device;
import io.edgebid.core.model.Resources;
import io.edgebid.lab.record.HistoryLine.Answer;
import io.edgebid.lab.record.RequestOutcome;
import io.edgebid.lab.recorder.ExecutionLine.Reason;
import io.edgebid.lab.recorder.LedgerLine;
import io.edgebid.lab.scenario.City.MachineGroup;
import io.edgebid.lab.scenario.MachineSelector;
import io.edgebid.lab.scenario.WorkloadEvent.Isolate;
import io.edgebid.lab.scenario.WorkloadEvent.Kill;
import io.edgebid.lab.scenario.WorkloadEvent.Offload;
import io.edgebid.lab.scenario.WorkloadEvent.Restart;
import io.edgebid.lab.scenario.WorkloadEvent.SetLink;
import io.edgebid.lab.scenario.WorkloadEvent.Shed;
import java.util.List;
import org.junit.jupiter.api.Test;

class AnswerCheckTest extends CheckerFixture {
    @Test
    void detectsLateMissingAndUnknownAnswers() {
        record.addSubmit(1000, "a", createRefused(3000));
        assertNoViolation();
        record.addSubmit(1000, "b", createRefused(3001))
                .addRequest(new Shed(1000.0, ORIGIN, 2), Answer.NONE)
                .addSubmit(1000, "c", Answer.of(1_500_000, RequestOutcome.UNKNOWN, null));
        assertBrokenRules(Rule.ANSWER_DEADLINE, Rule.ANSWER_DEADLINE, Rule.ANSWER_DEADLINE);
    }

    @Test
    void excusesMissingAnswerOnlyWithoutMajorityAtOrigin() {
        record.addSubmit(1000, "a", Answer.NONE)
                .addCrash(ORIGIN, 0, 900, 9000)
                .addFault(new Kill(900.0, ORIGIN, new MachineSelector.Index(2)), List.of(2), false)
                .addPartition(ORIGIN, 900, 9000)
                .addSitePause(HOST, 900, 9000);
        assertBrokenRules(Rule.ANSWER_DEADLINE);
        record.addFault(new Isolate(2500.0, ORIGIN, MachineSelector.Role.LEADER), 1);
        assertNoViolation();
    }

    @Test
    void acceptsObservedQuorumOutageOnlyAsFarAsFaultsExplainIt() {
        record.setObservedQuorumOutage(ORIGIN, 900, END_MS)
                .addSubmit(1000, "a", Answer.NONE)
                .addCrash(ORIGIN, 0, 100, 200)
                .addCrash(ORIGIN, 0, 900, 2000);
        assertBrokenRules(Rule.ANSWER_DEADLINE);
        record.addCrash(ORIGIN, 1, 900, 2000);
        assertNoViolation();
        record.addSubmit(7001, "b", Answer.NONE);
        assertBrokenRules(Rule.ANSWER_DEADLINE);
    }

    @Test
    void countsMachinesOfOneProcessAsOneVoter() {
        record.addSubmit(1000, "a", Answer.NONE).addFault(new Kill(900.0, ORIGIN, MachineSelector.Role.LEADER), 0, 2);
        assertBrokenRules(Rule.ANSWER_DEADLINE);
    }

    @Test
    void ignoresOutagesOutsideRequest() {
        record.addSubmit(1000, "a", Answer.NONE).addSitePause(ORIGIN, 100, 999).addSitePause(ORIGIN, 3001, 9000);
        assertBrokenRules(Rule.ANSWER_DEADLINE);
    }

    @Test
    void endsExcuseOnceSiteCommitsAgain() {
        record.addCrash(ORIGIN, 0, 100, 2000).addCrash(ORIGIN, 1, 100, 2000).addSubmit(4000, "a", Answer.NONE);
        assertNoViolation();
        record.addHold("b", ORIGIN, 3000, 3100);
        assertBrokenRules(Rule.ANSWER_DEADLINE);
    }

    @Test
    void countsRestartOfLiveVotersAsOutage() {
        record.addSubmit(1000, "a", Answer.NONE)
                .addFault(new Restart(900.0, ORIGIN, MachineSelector.Role.ALL, null), 0, 1, 2);
        assertNoViolation();
    }

    @Test
    void excusesSiteThatWaitsForLastVoter() {
        record.addCrash(ORIGIN, 0, 100, 2000).addCrash(ORIGIN, 1, 100, 15_000).addSubmit(10_000, "a", Answer.NONE);
        assertNoViolation();
        record.addSubmit(21_000, "b", Answer.NONE);
        assertBrokenRules(Rule.ANSWER_DEADLINE);
    }

    @Test
    void excusesLatencyOnlyIfLinkChangedDuringRequest() {
        record.addSubmit(1000, "a", createPlaced(1300, DISTANT, true))
                .addRun("a", DISTANT, 0, 1200, END_MS, null)
                .addFault(new SetLink(5000.0, ORIGIN, DISTANT, 10, null));
        assertBrokenRules(Rule.LATENCY_LIMIT);
        record.addFault(new SetLink(1001.0, DISTANT, ORIGIN, 10, null));
        assertNoViolation();
    }

    @Test
    void comparesMeanRoundTripOfChangedLink() {
        record.addSubmit(1000, "a", createPlaced(1300, HOST, true))
                .addRun("a", HOST, 0, 1200, END_MS, null)
                .addFault(new SetLink(500.0, ORIGIN, HOST, 49, 2.0));
        assertNoViolation();
        record.addFault(new SetLink(999.0, ORIGIN, HOST, 49, 2.2));
        assertBrokenRules(Rule.LATENCY_LIMIT);
    }

    @Test
    void checksLatencyOfRecovery() {
        record.addPreload("a", 0, 1000, null)
                .addConfirmedHold("a", DISTANT, 5000, 5100)
                .addRun("a", DISTANT, 0, 5100, END_MS, null);
        assertBrokenRules(Rule.LATENCY_LIMIT);
    }

    @Test
    void detectsRefusedSubmissionThatRan() {
        record.addSubmit(1000, "a", createRefused(1100)).addRun("a", HOST, 0, 1050, 1060, Reason.CANCELLED);
        assertBrokenRules(Rule.REFUSED_SUBMISSION_RAN);
    }

    @Test
    void acceptsRefusedOffloadThatResumes() {
        record.addPreload("a", 0, 1010, Reason.SUSPENDED)
                .addRequest(new Offload(1000.0, "a", ORIGIN), createRefused(1100))
                .addRun("a", ORIGIN, 0, 1090, END_MS, null);
        assertNoViolation();
    }

    @Test
    void detectsRefusedOffloadThatMovedWithoutOtherRequest() {
        record.addPreload("a", 0, 1210, Reason.SUSPENDED)
                .addRequest(new Offload(1000.0, "a", ORIGIN), createRefused(1100))
                .addRun("a", HOST, 0, 1220, END_MS, null);
        assertBrokenRules(Rule.REFUSED_OFFLOAD_MOVED);
        record.addRequest(new Offload(1200.0, "a", ORIGIN), createPlaced(1230, HOST, true));
        assertNoViolation();
    }

    @Test
    void acceptsRecoveryAfterRefusedOffload() {
        record.addPreload("a", 0, 2000, null)
                .addRequest(new Offload(1000.0, "a", ORIGIN), createRefused(1100))
                .addCrash(ORIGIN, 0, 2000, 9000)
                .addRun("a", HOST, 0, 6000, END_MS, null);
        assertNoViolation();
    }

    @Test
    void loweredSlotsExcuseAMoveOnlyIfTheRestartNeededOneOfThem() {
        record.addPreload("a", 0, 1210, Reason.SUSPENDED)
                .addRequest(new Offload(1000.0, "a", ORIGIN), createRefused(1200))
                .redeclareSlots(ORIGIN, 1, 1100)
                .setCause(LedgerLine.Cause.RECOVERY)
                .addRun("a", HOST, 0, 1500, END_MS, null)
                .setCause(null);
        assertBrokenRules(Rule.REFUSED_OFFLOAD_MOVED);
        record.addPreload("b", 0, END_MS, null);
        assertNoViolation();
    }

    @Test
    void changedDevicesExcuseNoMoveOfATaskThatCanSpanThem() {
        List<Device> devices = List.of(new Device("0", 1), new Device("1", 1), new Device("2", 1));
        // The second commitment gives task a two slots, and task b has none.
        record.addPreload("a", 0, 1210, Reason.SUSPENDED)
                .addCommitment("a", ORIGIN, 0, 1, 1210)
                .addChange(ORIGIN, 1200, Kind.HOLD, "b", "b", 0, new Resources(0, 0, 1))
                .addChange(ORIGIN, 1300, Kind.RELEASE, "b", "b", 0, new Resources(0, 0, 1))
                .addRequest(new Offload(1000.0, "a", ORIGIN), createRefused(1200))
                .redeclareMachines(ORIGIN, new MachineGroup(3, 3, 1000, devices), 1100)
                .setCause(LedgerLine.Cause.RECOVERY)
                .addRun("a", HOST, 0, 1500, END_MS, null)
                .setCause(null);
        assertBrokenRules(Rule.REFUSED_OFFLOAD_MOVED);
    }

    @Test
    void changedDevicesExcuseAMoveIfAnotherTaskMayUseAnyOfThem() {
        List<Device> devices = List.of(new Device("0", 1), new Device("1", 1));
        record.addPreload("a", 0, 1210, Reason.SUSPENDED)
                .addPreload("b", 0, END_MS, null)
                .addRequest(new Offload(1000.0, "a", ORIGIN), createRefused(1200))
                .redeclareMachines(ORIGIN, new MachineGroup(3, 2, 1000, devices), 1100)
                .setCause(LedgerLine.Cause.RECOVERY)
                .addRun("a", HOST, 0, 1500, END_MS, null);
        assertNoViolation();
    }

    @Test
    void acceptsLatencyMoveAfterRefusedOffloadOnlyIfTheLinkIsOverTheLimit() {
        record.addSubmit(0, "a", createPlaced(0, HOST, true))
                .addRun("a", HOST, 0, 0, 4000, Reason.SUSPENDED)
                .addRun("a", HOST, 0, 5000, 9000, Reason.SUSPENDED)
                .addRequest(new Offload(8000.0, "a", ORIGIN), createRefused(8100))
                .setCause(LedgerLine.Cause.LATENCY)
                .addRun("a", ORIGIN, 0, 9010, END_MS, null)
                .addFault(new SetLink(1000.0, ORIGIN, HOST, 49, null));
        assertBrokenRules(Rule.REFUSED_OFFLOAD_MOVED);
        record.addFault(new SetLink(2000.0, ORIGIN, HOST, 51, null));
        assertNoViolation();
    }

    @Test
    void rejectsFailoverAsCauseOfMove() {
        record.addPreload("a", 0, 1010, Reason.SUSPENDED)
                .addRequest(new Offload(1000.0, "a", ORIGIN), createRefused(1500))
                .addCrash(ORIGIN, 1, 1015, 9000)
                .addRun("a", HOST, 0, 1020, END_MS, null);
        assertBrokenRules(Rule.REFUSED_OFFLOAD_MOVED);
    }

    @Test
    void detectsOffloadPlacedAtItsSource() {
        record.addPreload("a", 0, 1010, Reason.SUSPENDED)
                .addRequest(new Offload(1000.0, "a", ORIGIN), createPlaced(1030, ORIGIN, true))
                .addRun("a", ORIGIN, 1, 1020, END_MS, null);
        assertBrokenRules(Rule.OFFLOAD_TO_SAME_SITE);
    }
}
