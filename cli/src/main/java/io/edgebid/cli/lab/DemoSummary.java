package io.edgebid.cli.lab;

import io.edgebid.lab.report.Percentiles;
import io.edgebid.lab.report.Report;
import java.util.Locale;

/** The demo's result for a reader who has not seen the docs: few figures, each with its meaning. */
final class DemoSummary {
    private DemoSummary() {}

    static String formatSummary(Report report) {
        if (!report.violations().isEmpty()) {
            return report.formatSummary();
        }
        return """

            Requests       %d: %d placed, %d refused, %d unanswered
            Wait           %-26s from a request to its answer
            Service gap    %-26s in which a moved camera gave no results
            Time to ready  %-26s from a request to results at the new site
            Violations     none: no site overcommitted, no task ran twice or was lost
            """.formatted(
                        report.requestCount(),
                        report.placedCount(),
                        report.refusedCount(),
                        report.unknownCount(),
                        formatPercentiles(report.waitMs()),
                        formatPercentiles(report.serviceGapMs().total()),
                        formatPercentiles(report.timeToReadyMs().total()));
    }

    private static String formatPercentiles(Percentiles durationsMs) {
        return durationsMs.count() == 0
                ? "no sample"
                : String.format(Locale.ROOT, "p50 %.0f ms, p99 %.0f ms", durationsMs.p50(), durationsMs.p99());
    }
}
