package io.edgebid.lab.profile;

import io.edgebid.api.json.JsonFiles;
import io.edgebid.lab.check.RunIndex;
import io.edgebid.lab.check.Violation;
import io.edgebid.lab.record.RunDirectory;
import io.edgebid.lab.record.RunRecord;
import io.edgebid.lab.report.HtmlReport;
import io.edgebid.lab.report.Report;
import io.edgebid.lab.report.Reporter;
import io.edgebid.lab.usage.RunUsage;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Predicate;

/** Everything that is derived from a run record and saved beside it. */
public record ReportFiles(Report report, ProfileText profile, Path htmlFile, Path profileFile) {
    public static final String PROFILE_FILE = "profile.md";

    /** Leaves out the violations that {@code violationFilter} rejects. */
    public static ReportFiles write(RunRecord record, Path directory, Predicate<Violation> violationFilter)
            throws IOException {
        RunIndex run = new RunIndex(record);
        RunUsage usage = RunUsage.read(directory);
        Report report = Reporter.createReport(run, usage, violationFilter);
        JsonFiles.write(new RunDirectory(directory).getReportFile(), report);
        Path htmlFile = HtmlReport.writeReport(run, report, directory);
        ProfileText profile = new ProfileText(run, usage, report);
        return new ReportFiles(
                report,
                profile,
                htmlFile,
                Files.writeString(directory.resolve(PROFILE_FILE), profile.formatMarkdown()));
    }

    /** Returns a line for each file that is meant for reading. */
    public List<String> listDescriptions() {
        return List.of("Where the time went: " + profileFile, "Charts and map: " + htmlFile);
    }
}
