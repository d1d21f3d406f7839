package io.edgebid.lab.report;

import static io.edgebid.lab.record.RecordBuilder.END_MS;
import static io.edgebid.lab.record.RecordBuilder.HOST;
import static io.edgebid.lab.record.RecordBuilder.ORIGIN;
import static io.edgebid.lab.record.RecordBuilder.createPlaced;
import static io.edgebid.lab.record.RecordBuilder.createPreparing;
import static org.assertj.core.api.Assertions.assertThat;

import io.edgebid.api.json.Json;
import io.edgebid.lab.record.RecordBuilder;
import io.edgebid.lab.recorder.ExecutionLine.Reason;
import io.edgebid.lab.recorder.LedgerLine.Cause;
import io.edgebid.lab.scenario.WorkloadEvent.Offload;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ServiceTimesTest {
    private final RecordBuilder record = new RecordBuilder();

    @Test
    void measuresAPreparedOffloadAndAWarmSubmission() {
        record.addPreload("a", 0, 4000, Reason.SUSPENDED)
                .addReady(500)
                .setCause(Cause.OFFLOAD)
                .addRequest(new Offload(1000.0, "a", ORIGIN), createPreparing(1040, HOST))
                .addCommitment("a", HOST, 0, 1030, END_MS)
                .addExecution("a", HOST, 0, 4010, END_MS, null, 1_000_000)
                .addModel("detector", 100, HOST, 0, 1030, 3900, END_MS)
                .addReady(4012)
                .addSubmit(5000, "b", createPlaced(5030, HOST, true))
                .addRun("b", HOST, 0, 5020, END_MS, null)
                .addReady(5020);

        Report report = Reporter.createReport(record.build());

        assertThat(report.serviceGapMs().byOp()).isEqualTo(Map.of("offload", createSingle(12)));
        assertThat(report.sourceReleaseMs().byKind()).isEqualTo(Map.of("camera", createSingle(3000)));
        assertThat(report.timeToReadyMs().byOpAndKind())
                .isEqualTo(Map.of(
                        "offload", Map.of("camera", createSingle(3012)), "submit", Map.of("camera", createSingle(20))));
        assertThat(report.forcedCutoverCount()).isZero();
        assertThat(report.warmShare()).isEqualTo(0.5);
        assertThat(Json.toText(report)).contains("\"time_to_ready_ms\":{\"count\":2,\"p50\":20", "\"p95\":3012");
    }

    @Test
    void extendsAGapOverAnExecutionThatWasNeverReady() {
        record.addPreload("a", 0, 1000, Reason.SUSPENDED)
                .addReady(500)
                .setCause(Cause.DRAIN)
                .addRun("a", ORIGIN, 1, 1010, 2000, Reason.SUSPENDED)
                .addRun("a", HOST, 0, 2010, END_MS, null)
                .addReady(4000);

        Report report = Reporter.createReport(record.build());

        assertThat(report.serviceGapMs().byOp()).isEqualTo(Map.of("drain", createSingle(3000)));
        assertThat(report.forcedCutoverCount()).isOne();
    }

    @Test
    void leavesOutARecoveryFromAFault() {
        record.addPreload("a", 0, 1000, Reason.LEASE_EXPIRED)
                .addReady(500)
                .addRun("a", HOST, 0, 5000, END_MS, null)
                .addReady(6000);

        assertThat(Reporter.createReport(record.build()).serviceGapMs().total().count())
                .isZero();
    }

    @Test
    void followsTheSourcesCapacityAcrossAReplacedReservation() {
        record.addPreload("a", 0, 1500, Reason.SUSPENDED)
                .addCommitment("a", ORIGIN, 0, 1500, 1800)
                .addRequest(new Offload(1000.0, "a", ORIGIN), createPlaced(1700, HOST, true))
                .addRun("a", HOST, 0, 1600, 9000, Reason.SUSPENDED)
                .addRun("a", ORIGIN, 0, 9010, END_MS, null);

        assertThat(Reporter.createReport(record.build()).sourceReleaseMs().total())
                .isEqualTo(createSingle(800));
    }

    private static Percentiles createSingle(double durationMs) {
        return new Percentiles(1, durationMs, durationMs, durationMs, durationMs);
    }
}
