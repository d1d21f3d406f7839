package io.edgebid.cli.lab;

import io.edgebid.api.ExitCodes;
import io.edgebid.cli.output.OutputOptions;
import io.edgebid.lab.profile.ReportFiles;
import io.edgebid.lab.record.RunRecord;
import io.edgebid.lab.report.Report;
import java.io.IOException;
import java.nio.file.Path;
import java.util.function.Function;

/** The last step of every command that produces a run record. */
final class ReportPrinter {
    private ReportPrinter() {}

    /** Checks {@code record}, writes its report to {@code output}, prints the summary and returns the exit code. */
    static int printReport(OutputOptions options, RunRecord record, Path output, Function<Report, String> textFormatter)
            throws IOException {
        return printFiles(options, ReportFiles.write(record, output, _ -> true), textFormatter);
    }

    /** Also prints where the time went. That comes last, so that the end of the output alone describes the run. */
    static int printBenchmark(OutputOptions options, RunRecord record, Path output) throws IOException {
        ReportFiles files = ReportFiles.write(record, output, _ -> true);
        int exitCode = printFiles(options, files, Report::formatSummary);
        options.getTextWriter().println(files.profile().formatCompact());
        return exitCode;
    }

    private static int printFiles(OutputOptions options, ReportFiles files, Function<Report, String> textFormatter) {
        options.printResult(files.report(), textFormatter);
        files.listDescriptions().forEach(options::printProgress);
        return files.report().violations().isEmpty() ? ExitCodes.SUCCESS : ExitCodes.FAILURE;
    }
}
