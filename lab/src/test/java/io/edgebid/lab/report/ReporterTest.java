package io.edgebid.lab.report;

import static io.edgebid.lab.record.RecordBuilder.END_MS;
import static io.edgebid.lab.record.RecordBuilder.HOST;
import static io.edgebid.lab.record.RecordBuilder.ORIGIN;
import static io.edgebid.lab.record.RecordBuilder.createPlaced;
import static io.edgebid.lab.record.RecordBuilder.createRefused;
import static org.assertj.core.api.Assertions.assertThat;

import io.edgebid.api.PlacementAnswer;
import io.edgebid.api.TaskKind;
import io.edgebid.lab.record.HistoryLine.Answer;
import io.edgebid.lab.record.RecordBuilder;
import io.edgebid.lab.record.RequestOutcome;
import io.edgebid.lab.recorder.ExecutionLine.Reason;
import io.edgebid.lab.recorder.LedgerLine;
import io.edgebid.lab.scenario.WorkloadEvent.Offload;
import io.edgebid.lab.scenario.WorkloadEvent.Shed;
import io.edgebid.lab.scenario.WorkloadEvent.Submit;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ReporterTest {
    private final RecordBuilder record = new RecordBuilder();

    @Test
    void measuresRequests() {
        record.addPreload("a", 0, 1020, Reason.SUSPENDED)
                .addPreload("b", 0, END_MS, null)
                .addRequest(new Shed(1000.0, ORIGIN, 2), Answer.of(1_035_000, RequestOutcome.OK, null))
                .addRequest(new Offload(1000.0, "a", ORIGIN), createPlaced(1035, HOST, true))
                .addConfirmedHold("a", HOST, 1005, 1027)
                .addRun("a", HOST, 0, 1027, END_MS, null)
                .addSubmit(2000, "c", createRefused(2100))
                .addHold("c", HOST, 2005, 2090);
        Report report = Reporter.createReport(record.build());
        assertThat(report.violations()).isEmpty();
        assertThat(List.of(report.requestCount(), report.placedCount(), report.refusedCount()))
                .containsExactly(3, 1, 2);
        assertThat(report.refusalsByReason()).isEqualTo(Map.of("no_capacity", 1L, "shed_shortfall", 1L));
        assertThat(report.waitMs()).isEqualTo(new Percentiles(3, 35, 100, 100, 100));
        assertThat(report.waitOverTwoRoundTripsMs().p50()).isEqualTo(15);
        assertThat(report.interruptionMs()).isEqualTo(new Percentiles(1, 7, 7, 7, 7));
        assertThat(report.cityRttMs()).isEqualTo(new Percentiles(3, 60, 70, 70, 70));
        assertThat(report.messagesPerRequest()).isEqualTo(4);
        assertThat(report.backgroundMessagesPerSitePerSecond()).isEqualTo(1);
        assertThat(report.holdsPerPlacement()).isEqualTo(2);
        assertThat(report.quality().avoidableRefusalCount()).isEqualTo(2);
        assertThat(report.quality().shareByLatencyLimitMs())
                .isEqualTo(Map.of("50.0", new PlacementQuality.Share(3, 1, 3, 1.0 / 3)));
        assertThat(report.formatSummary()).contains("1 placed, 2 refused, 0 unknown", "33.3%");
    }

    @Test
    void countsTheRequestsThatTheClientNeverSent() {
        String detail = "no node of the site answered";
        record.addSubmit(1000, "sent", Answer.of(3_000_000, PlacementAnswer.createUnknown("sent", detail)))
                .addSubmit(
                        1000,
                        "unsent",
                        Answer.of(
                                3_000_000,
                                PlacementAnswer.createUnknown(
                                        "unsent", detail + PlacementAnswer.UNSENT_DETAIL_SUFFIX)));

        assertThat(Reporter.createReport(record.build()).formatSummary()).contains("2 unknown; 1 never sent");
    }

    @Test
    void countsRefusalAsAvoidableOnlyWithRoomThroughout() {
        record.addPreload("a", 0, END_MS, null).addRequest(new Offload(1000.0, "a", ORIGIN), createRefused(1100));
        for (int index = 0; index < 5; index++) {
            assertThat(Reporter.createReport(record.build()).quality().avoidableRefusalCount())
                    .isEqualTo(1);
            record.addCommitment("other-" + index, HOST, index % 3, 1040, 1050);
        }
        assertThat(Reporter.createReport(record.build()).quality().avoidableRefusalCount())
                .isZero();
    }

    @Test
    void excludesOffloadToSheddingSite() {
        record.addPreload("a", 0, 1020, Reason.SUSPENDED)
                .addRequest(new Offload(1000.0, "a", ORIGIN), createPlaced(1035, HOST, true))
                .addRequest(new Shed(2000.0, HOST, 1), Answer.NONE);
        PlacementQuality quality = Reporter.createReport(record.build()).quality();
        assertThat(List.of(quality.countedCount(), quality.centralReference(), quality.lpBound()))
                .containsOnly(0);
    }

    @Test
    void takesBetterOfNearestAndFarthestFirst() {
        for (int index = 0; index < 18; index++) {
            addRefusedTask(index, 10, index < 10 ? 100 : 50, 3600);
        }
        PlacementQuality quality = Reporter.createReport(record.build()).quality();
        assertThat(List.of(
                        quality.nearestFirstCount(),
                        quality.farthestFirstCount(),
                        quality.centralReference(),
                        quality.lpBound()))
                .containsExactly(10, 15, 15, 15);
    }

    @Test
    void boundsSchedulerThatSkipsLargeTasks() {
        for (int index = 0; index < 14; index++) {
            addRefusedTask(index, index < 2 ? 50 : 10, 50, 3600);
        }
        PlacementQuality quality = Reporter.createReport(record.build()).quality();
        assertThat(List.of(quality.centralReference(), quality.lpBound())).containsExactly(2, 10);
    }

    @Test
    void reusesCapacityOfCompletedTasks() {
        for (int index = 0; index < 6; index++) {
            addRefusedTask(index, 50, 50, 0.003);
        }
        assertThat(Reporter.createReport(record.build()).quality().centralReference())
                .isEqualTo(4);
    }

    @Test
    void separatesCausesOfDowntime() {
        record.addPreload("a", 0, 950, null)
                .addCrash(ORIGIN, 0, 1000, 2000)
                .addRun("a", ORIGIN, 1, 4500, END_MS, null)
                .addReady(5100);
        record.addSubmit(0, "b", createPlaced(0, HOST, true))
                .addRun("b", HOST, 0, 0, 4500, Reason.LEASE_EXPIRED)
                .addPartition(HOST, 1000, 9000)
                .addRun("b", ORIGIN, 1, 6200, END_MS, null);
        record.addSubmit(15_000, "c", createPlaced(15_000, HOST, true))
                .addRun("c", HOST, 0, 15_000, 23_000, Reason.LEASE_EXPIRED)
                .addSitePause(ORIGIN, 20_000, 25_000);
        Report report = Reporter.createReport(record.build());
        assertThat(report.recovery())
                .isEqualTo(new Recovery(
                        new Percentiles(1, 3500, 3500, 3500, 3500),
                        new Percentiles(0, 0, 0, 0, 0),
                        new Percentiles(1, 5200, 5200, 5200, 5200),
                        new Percentiles(0, 0, 0, 0, 0),
                        new Percentiles(0, 0, 0, 0, 0),
                        Breakdown.of(List.of(new Breakdown.Sample("machine_loss", "camera", 4100))),
                        1,
                        0));
        assertThat(report.inherentLimits()).isEqualTo(new InherentLimits(3, 0, 0, 0, 0, 0, 1));
    }

    @Test
    void ignoresExecutionsThatStartDuringShutdown() {
        record.addPreload("a", 0, END_MS + 1000, null)
                .addRun("a", ORIGIN, 1, END_MS + 4000, END_MS + 5000, Reason.LEASE_EXPIRED);
        assertThat(Reporter.createReport(record.build()).recovery().stoppedWithoutFaultCount())
                .isZero();
    }

    @Test
    void separatesHostSiteLossWhileTheOriginIsDown() {
        record.addSubmit(0, "a", createPlaced(0, HOST, true))
                .addRun("a", HOST, 0, 0, 4500, Reason.LEASE_EXPIRED)
                .addPartition(HOST, 1000, 9000)
                .addSitePause(ORIGIN, 2000, 4000)
                .addRun("a", ORIGIN, 1, 8400, END_MS, null);
        Recovery recovery = Reporter.createReport(record.build()).recovery();
        assertThat(recovery.hostSiteLossMs().count()).isZero();
        assertThat(recovery.hostAndOriginLossMs()).isEqualTo(new Percentiles(1, 7400, 7400, 7400, 7400));
    }

    @Test
    void separatesMachineLossThatWaitsForThePausedOrigin() {
        record.addCrash(HOST, 0, 1000, 9000).addSitePause(ORIGIN, 1300, 7300);
        for (String task : List.of("restarted", "returned")) {
            record.addSubmit(0, task, createPlaced(0, HOST, true)).addRun(task, HOST, 0, 0, 950, null);
        }
        record.addRun("restarted", HOST, 1, 4500, END_MS, null).addRun("returned", ORIGIN, 0, 7700, END_MS, null);

        Recovery recovery = Reporter.createReport(record.build()).recovery();

        assertThat(recovery.machineLossMs()).isEqualTo(new Percentiles(1, 3500, 3500, 3500, 3500));
        assertThat(recovery.machineAndOriginLossMs()).isEqualTo(new Percentiles(1, 6700, 6700, 6700, 6700));
    }

    @Test
    void reportsBackgroundMovesApartFromRequests() {
        record.addSubmit(0, "a", createPlaced(0, ORIGIN, true))
                .addRun("a", ORIGIN, 0, 0, 1020, Reason.SUSPENDED)
                .setCause(LedgerLine.Cause.WATERMARK)
                .addConfirmedHold("a", HOST, 1005, 1027)
                .addRun("a", HOST, 0, 1027, END_MS, null);

        Report report = Reporter.createReport(record.build());

        assertThat(report.moves())
                .isEqualTo(new MoveSummary(Map.of("watermark", 1L), 1, new Percentiles(1, 7, 7, 7, 7), 1, 256, 1, 0));
        assertThat(report.holdsPerPlacement()).isZero();
        assertThat(report.interruptionMs().count()).isZero();
        assertThat(report.formatSummary()).contains("512.00 messages per request", "256.00 per request or move");
    }

    private void addRefusedTask(double atMs, int uplinkMbps, double latencyLimitMs, double durationS) {
        record.addRequest(
                new Submit(
                        atMs,
                        "task-" + atMs,
                        ORIGIN,
                        TaskKind.CHAT,
                        "m",
                        1,
                        100,
                        uplinkMbps,
                        latencyLimitMs,
                        durationS,
                        null,
                        null,
                        null,
                        null,
                        null),
                createRefused(100));
    }
}
