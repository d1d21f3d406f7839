package io.edgebid.lab.check;

import static io.edgebid.lab.record.RecordBuilder.createPlaced;

import io.edgebid.lab.recorder.ExecutionLine.Reason;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The origin is cut off from 10 s to 25 s. */
class FailoverCheckTest extends CheckerFixture {
    @BeforeEach
    void cutOffTheOrigin() {
        record.enableFailover().addPartition(ORIGIN, 10_000, 25_000);
    }

    @Test
    void acceptsAStartElsewhereWithinTwelveSeconds() {
        addRestart(ORIGIN, 21_900);
        assertNoViolation();
    }

    @Test
    void rejectsALaterStart() {
        addRestart(ORIGIN, 22_100);
        assertBrokenRules(Rule.FAILOVER_OVERDUE);
    }

    @Test
    void faultAtAWitnessExcusesALaterStart() {
        addRestart(ORIGIN, 22_100);
        record.addCrash(HOST, 2, 12_000, 13_000);
        assertNoViolation();
    }

    @Test
    void rejectsAStopAtAnotherSite() {
        addRestart(HOST, 20_000);
        assertBrokenRules(Rule.STOPPED_BY_ORIGIN_OUTAGE);
    }

    private void addRestart(String firstSite, long restartMs) {
        record.addSubmit(1000, "camera", createPlaced(1100, firstSite, true))
                .addRun("camera", firstSite, 0, 1050, 18_000, Reason.LEASE_EXPIRED)
                .addRun("camera", HOST, 1, restartMs, END_MS, null);
    }
}
