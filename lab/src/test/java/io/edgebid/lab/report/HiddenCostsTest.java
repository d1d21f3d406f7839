package io.edgebid.lab.report;

import static io.edgebid.lab.record.RecordBuilder.END_MS;
import static io.edgebid.lab.record.RecordBuilder.HOST;
import static io.edgebid.lab.record.RecordBuilder.ORIGIN;
import static io.edgebid.lab.record.RecordBuilder.createPlaced;
import static org.assertj.core.api.Assertions.assertThat;

import io.edgebid.lab.check.RunIndex;
import io.edgebid.lab.record.HistoryLine.Answer;
import io.edgebid.lab.record.RecordBuilder;
import io.edgebid.lab.record.RequestOutcome;
import io.edgebid.lab.recorder.ExecutionLine.Reason;
import io.edgebid.lab.scenario.WorkloadEvent.Cancel;
import io.edgebid.lab.usage.RunSetup;
import io.edgebid.lab.usage.RunUsage;
import io.edgebid.node.executor.DeclaredWork;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The figures that a p99 of the whole city can hide. */
class HiddenCostsTest {
    private final RecordBuilder record = new RecordBuilder();

    @ParameterizedTest
    @CsvSource({
        "REFUSED, overloaded, 5000, 2000",
        "REFUSED, deadline_exceeded, 5000, 2000",
        "REFUSED, overloaded, 900, 30",
        "REFUSED, no_capacity, 5000, 30",
        "UNKNOWN, , 900, 2000"
    })
    void penalizesARefusalForTimeOrOverloadUntilTheFirstFault(
            RequestOutcome outcome, String reason, double faultMs, double expectedMs) {
        record.addSubmit(1000, "a", Answer.of(1_030_000, outcome, reason)).addCrash(HOST, 0, faultMs, 6000);

        Report report = createReport();

        assertThat(report.waitMs().max()).isEqualTo(30);
        assertThat(report.penalizedWaitMs().max()).isEqualTo(expectedMs);
    }

    @Test
    void summarizesEachSiteAsOriginAndAsWinner() {
        record.addSubmit(1000, "a", createPlaced(1040, HOST, true))
                .addSubmit(1000, "b", Answer.of(1_010_000, RequestOutcome.REFUSED, "overloaded"))
                .addSubmit(1000, "c", Answer.NONE);

        var sites = createReport().sites();

        assertThat(sites).extracting(SiteSummary::site).startsWith(ORIGIN, HOST).hasSize(3);
        assertThat(sites.getFirst())
                .extracting(SiteSummary::placedCount, SiteSummary::unknownCount, SiteSummary::refusalsByReason)
                .containsExactly(1L, 1L, Map.of("overloaded", 1L));
        assertThat(sites.getFirst().waitMs().max()).isEqualTo(40);
        assertThat(sites.get(1).requestCount()).isZero();
        assertThat(sites.get(1).wonWaitMs()).isEqualTo(new Percentiles(1, 40, 40, 40, 40));
    }

    @Test
    void addsUpTheTimeWithoutService() {
        record.addSubmit(1000, "new", createPlaced(1030, HOST, true))
                .addRun("new", HOST, 0, 1020, END_MS, null)
                .addReady(1250);
        record.addPreload("moved", 0, 2000, Reason.SUSPENDED)
                .addReady(500)
                .addRun("moved", ORIGIN, 1, 2010, 2200, Reason.SUSPENDED)
                .addRun("moved", HOST, 1, 2210, END_MS, null)
                .addReady(2500);
        record.addPreload("lost", 1, 20_000, Reason.SHUTDOWN).addReady(500);
        record.addPreload("cancelled", 2, 3000, Reason.SHUTDOWN)
                .addReady(500)
                .addRequest(
                        new Cancel(5000.0, "cancelled", ORIGIN), Answer.of(5_010_000, RequestOutcome.CANCELLED, null));
        record.addPreload("completed", 2, 3000, Reason.COMPLETED).addReady(500);

        assertThat(createReport().taskSecondsWithoutService()).isEqualTo(new LostService(0.5, 10 + 2, 0.25));
    }

    @Test
    void groupsGapsByStateSizeAndCountsBytesUntilTheLastMoveEnds(@TempDir Path directory) throws IOException {
        addMove("small", 4096, 10);
        addMove("large", 5904, 1000);
        RunUsage.writeSetup(directory, RunSetup.NONE);
        Files.writeString(directory.resolve("usage/origin.0.0.jsonl"), """
                {"time_us":0}
                {"time_us":10000000,"wan_sent_bytes":100000,"lan_sent_bytes":200000,"disk_written_bytes":400000}
                """);

        Report report = Reporter.createReport(new RunIndex(record.build()), RunUsage.read(directory), _ -> true);

        assertThat(report.serviceGapMsByStateSize())
                .containsExactly(
                        Map.entry("up to 4 KiB", new Percentiles(1, 10, 10, 10, 10)),
                        Map.entry("up to 64 KiB", new Percentiles(1, 1000, 1000, 1000, 1000)));
        assertThat(report.stateCost()).isEqualTo(new StateCost(10_000, 2, 4, 8));
    }

    private void addMove(String task, int stateBytes, long gapMs) {
        record.addRequest(
                        RecordBuilder.createSubmit(1000.0, task, null).withWork(new DeclaredWork(stateBytes, 0, 0)),
                        createPlaced(1010, ORIGIN, true))
                .addRun(task, ORIGIN, 0, 1005, 2000, Reason.SUSPENDED)
                .addReady(1005)
                .addRun(task, HOST, 0, 2005, END_MS, null)
                .addReady(2000 + gapMs);
    }

    private Report createReport() {
        return Reporter.createReport(record.build());
    }
}
