package io.edgebid.lab.check;

import static io.edgebid.lab.record.RecordBuilder.createPlaced;

import io.edgebid.core.model.SitePolicy;
import io.edgebid.core.model.SitePolicy.OnOriginUnreachable;
import io.edgebid.lab.recorder.ExecutionLine.Reason;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ContinuityCheckTest extends CheckerFixture {
    private static final SitePolicy RETURNING = SitePolicy.NONE.withOnOriginUnreachable(OnOriginUnreachable.RETURN);

    @Test
    void acceptsAReturnWithinSixSeconds() {
        addReturn(RETURNING, 15_900);
        assertNoViolation();
    }

    @Test
    void rejectsALaterReturn() {
        addReturn(RETURNING, 16_100);
        assertBrokenRules(Rule.RETURN_OVERDUE);
    }

    @Test
    void otherTasksNeedNotReturn() {
        addReturn(SitePolicy.NONE, 16_100);
        assertNoViolation();
    }

    @Test
    void fullOriginExcusesALateReturn() {
        addReturn(RETURNING, 16_100);
        for (int index = 0; index < 5; index++) {
            record.addRun("other-" + index, ORIGIN, index / 2, 0, 16_000, Reason.COMPLETED);
        }
        assertNoViolation();
    }

    @Test
    void secondFaultExcusesALateReturn() {
        addReturn(RETURNING, 16_100);
        record.addCrash(ORIGIN, 2, 12_000, 13_000);
        assertNoViolation();
    }

    @ParameterizedTest
    @CsvSource({"5, 2, true", "5, 3, false", "4, 2, false"})
    void ownTaskMustOutliveTwoFailuresOfFive(int machineCount, int failedCount, boolean violated) {
        record.setMachineCountOfEverySite(machineCount)
                .addPreload("camera", machineCount - 1, 12_500, Reason.LEASE_EXPIRED);
        for (int machine = 0; machine < failedCount; machine++) {
            record.addCrash(ORIGIN, machine, 10_000, END_MS);
        }
        assertBrokenRules(violated ? new Rule[] {Rule.STOPPED_BY_TWO_FAILURES} : new Rule[0]);
    }

    /** The origin is cut off from 10 s to 25 s. */
    private void addReturn(SitePolicy policy, long returnMs) {
        record.setPolicyOfEverySite(policy)
                .addSubmit(1000, "camera", createPlaced(1100, HOST, true))
                .addRun("camera", HOST, 0, 1050, 13_500, Reason.LEASE_EXPIRED)
                .addRun("camera", ORIGIN, 0, returnMs, END_MS, null)
                .addPartition(ORIGIN, 10_000, 25_000);
    }
}
