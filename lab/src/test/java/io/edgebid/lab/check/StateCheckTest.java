package io.edgebid.lab.check;

import static io.edgebid.lab.record.RecordBuilder.createPlaced;

import io.edgebid.lab.recorder.ExecutionLine.Reason;
import io.edgebid.lab.scenario.MachineSelector;
import io.edgebid.lab.scenario.WorkloadEvent.Offload;
import io.edgebid.lab.scenario.WorkloadEvent.SlowDisk;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A task stops on machine 0 of ORIGIN with version 5,000 of its state, and starts at HOST. */
class StateCheckTest extends CheckerFixture {
    private void addMove(long restoredVersion, boolean valid) {
        record.addPreload("a", 0, 10_010, Reason.SUSPENDED)
                .setStateVersions(0, true, 5_000)
                .addRequest(new Offload(10_000.0, "a", ORIGIN), createPlaced(10_040, HOST, true))
                .addRun("a", HOST, 0, 10_030, END_MS, null)
                .setStateVersions(restoredVersion, valid, 0);
    }

    @ParameterizedTest
    @CsvSource({
        "5000, true,",
        "4999, true, STATE_OUTDATED",
        "5001, true, STATE_OUTDATED",
        "0, true, STATE_OUTDATED",
        "0, false, STATE_CORRUPT"
    })
    void requiresTheFinalStateAfterAPlannedMove(long restoredVersion, boolean valid, Rule expectedRule) {
        addMove(restoredVersion, valid);
        assertBrokenRule(expectedRule);
    }

    @ParameterizedTest
    @CsvSource({
        "0, 10020, true,",
        "0, 10020, false, STATE_CORRUPT",
        "1, 10020, true, STATE_OUTDATED",
        "0, 10031, true, STATE_OUTDATED"
    })
    void excusesAnOlderStateOnlyIfTheSourceFailedInBetween(
            int crashedMachine, double crashMs, boolean valid, Rule expectedRule) {
        addMove(3_000, valid);
        record.addCrash(ORIGIN, crashedMachine, crashMs, 12_000);
        assertBrokenRule(expectedRule);
    }

    @Test
    void doesNotExcuseAnOlderStateByASlowDisk() {
        addMove(3_000, true);
        record.addFault(new SlowDisk(9_000.0, ORIGIN, new MachineSelector.Index(0), 100, 5_000), 0);
        assertBrokenRules(Rule.STATE_OUTDATED);
    }
}
