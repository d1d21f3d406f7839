package io.edgebid.lab.report;

import static io.edgebid.lab.record.RecordBuilder.END_MS;
import static io.edgebid.lab.record.RecordBuilder.HOST;
import static io.edgebid.lab.record.RecordBuilder.ORIGIN;
import static io.edgebid.lab.record.RecordBuilder.createPlaced;
import static io.edgebid.lab.record.RecordBuilder.createRefused;
import static org.assertj.core.api.Assertions.assertThat;

import io.edgebid.dashboard.view.Activity.Statistics;
import io.edgebid.lab.check.Rule;
import io.edgebid.lab.check.RunIndex;
import io.edgebid.lab.record.RecordBuilder;
import io.edgebid.lab.recorder.ExecutionLine.Reason;
import io.edgebid.lab.scenario.WorkloadEvent.Offload;
import org.junit.jupiter.api.Test;

class HtmlReportTest {
    private final RecordBuilder record = new RecordBuilder();

    @Test
    void derivesMovesPeakLoadsAndTheTimeline() {
        record.addPreload("a", 0, 1020, Reason.SUSPENDED)
                .addPreload("b", 0, END_MS, null)
                .addRequest(new Offload(1000.0, "a", ORIGIN), createPlaced(1035, HOST, true))
                .addConfirmedHold("a", HOST, 1005, 1027)
                .addRun("a", HOST, 0, 1027, END_MS, null)
                .addSubmit(2000, "c", createRefused(2100))
                .addHold("c", HOST, 2005, 2090);

        HtmlReport.Run run = describeRun();

        assertThat(run.flows()).containsExactly(new HtmlReport.Flow(ORIGIN, HOST, 1));
        assertThat(run.sites()).extracting(HtmlReport.SiteLoad::peakLoad).containsExactly(0.4, 0.2, 0.0);
        assertThat(run.activity().bucketMs()).isEqualTo(200);
        assertThat(run.activity().startMs()).isEqualTo(1000);
        assertThat(run.activity().buckets())
                .hasSize(6)
                .startsWith(new Statistics(1, 0, 35, 35, 35))
                .endsWith(new Statistics(0, 1, 100, 100, 100));
    }

    @Test
    void listsTheFirstViolationsOfEachRule() {
        for (int index = 0; index < 150; index++) {
            record.addSubmit(1000 + index, "late-" + index, createRefused(4000));
        }
        record.addSubmit(5000, "lost", createPlaced(5010, ORIGIN, true));

        HtmlReport.Run run = describeRun();

        assertThat(run.violationCount()).isGreaterThan(150);
        assertThat(run.violations())
                .filteredOn(violation -> violation.rule() == Rule.ANSWER_DEADLINE)
                .hasSize(10);
        assertThat(run.violations()).anyMatch(violation -> violation.rule() == Rule.TASK_LOST);
    }

    @Test
    void describesARunWithoutRequests() {
        assertThat(describeRun().activity().buckets()).containsExactly(new Statistics(0, 0, 0, 0, 0));
    }

    private HtmlReport.Run describeRun() {
        return HtmlReport.describeRun(new RunIndex(record.build()), Reporter.createReport(record.build()));
    }
}
