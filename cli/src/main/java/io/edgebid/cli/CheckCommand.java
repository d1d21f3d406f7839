package io.edgebid.cli;

import io.edgebid.api.json.Json;
import io.edgebid.lab.record.RunDirectory;
import io.edgebid.lab.report.Report;
import io.edgebid.lab.report.Reporter;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
        name = "check",
        description = "Checks a run record against the promises. It changes no file.",
        footer = "%nExample:%n  edgebid check runs/stadium")
final class CheckCommand implements Callable<Integer> {
    @Spec
    CommandSpec spec;

    @Parameters(paramLabel = "DIR", description = "The output directory of bench or simulate.")
    Path directory;

    @Option(names = "--json", description = "Print the whole report as JSON.")
    boolean json;

    @Override
    public Integer call() {
        Report report = Reporter.createReport(new RunDirectory(directory).readRecord());
        spec.commandLine().getOut().println(json ? Json.toPrettyText(report) : report.formatSummary());
        return report.violations().isEmpty() ? ExitCodes.SUCCESS : ExitCodes.FAILURE;
    }
}
