package io.edgebid.cli.lab;

import io.edgebid.api.ExitCodes;
import io.edgebid.cli.output.OutputOptions;
import io.edgebid.lab.check.RunIndex;
import io.edgebid.lab.record.RunDirectory;
import io.edgebid.lab.report.Report;
import io.edgebid.lab.report.Reporter;
import io.edgebid.lab.usage.RunUsage;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
        name = "check",
        description = "Checks a run record against the promises. It changes no file.",
        footer = "%nExample:%n  edgebid check runs/stadium")
public final class CheckCommand implements Callable<Integer> {

    @Parameters(paramLabel = "DIR", description = "The output directory of bench or simulate.")
    Path directory;

    @Mixin
    OutputOptions outputOptions;

    @Override
    public Integer call() {
        Report report = Reporter.createReport(
                new RunIndex(new RunDirectory(directory).readRecord()), RunUsage.read(directory), _ -> true);
        outputOptions.printResult(report, Report::formatSummary);
        return report.violations().isEmpty() ? ExitCodes.SUCCESS : ExitCodes.FAILURE;
    }
}
