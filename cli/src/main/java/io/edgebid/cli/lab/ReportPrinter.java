package io.edgebid.cli.lab;

import io.edgebid.api.ExitCodes;
import io.edgebid.cli.output.OutputOptions;
import io.edgebid.lab.record.RunDirectory;
import io.edgebid.lab.record.RunRecord;
import io.edgebid.lab.report.HtmlReport;
import io.edgebid.lab.report.Report;
import io.edgebid.lab.report.Reporter;
import java.nio.file.Path;
import java.util.function.Function;

/** The last step of every command that produces a run record. */
final class ReportPrinter {
    private ReportPrinter() {}

    /** Checks {@code record}, writes its report to {@code output}, prints the summary and returns the exit code. */
    static int printReport(OutputOptions options, RunRecord record, Path output) {
        return printReport(options, record, output, Report::formatSummary);
    }

    static int printReport(
            OutputOptions options, RunRecord record, Path output, Function<Report, String> textFormatter) {
        Report report = Reporter.writeReport(record, new RunDirectory(output));
        options.printResult(report, textFormatter);
        options.printProgress("Charts and map: " + HtmlReport.writeReport(record, report, output));
        return report.violations().isEmpty() ? ExitCodes.SUCCESS : ExitCodes.FAILURE;
    }
}
