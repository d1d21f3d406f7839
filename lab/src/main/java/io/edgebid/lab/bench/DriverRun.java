package io.edgebid.lab.bench;

import io.edgebid.api.json.JsonFiles;
import io.edgebid.core.model.Directory;
import io.edgebid.lab.record.HistoryLine;
import io.edgebid.lab.report.Percentiles;
import io.edgebid.lab.scenario.City;
import io.edgebid.lab.scenario.Scenario;
import io.edgebid.lab.usage.RunSetup;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;

/** The load driver's part of a run record. All times are on the driver's clock. */
public record DriverRun(City city, List<HistoryLine> history, Summary summary) {
    static final String SUMMARY_FILE = "driver.json";
    static final String HISTORY_FILE = "driver-history.jsonl";

    /**
     * The content of {@code driver.json}.
     *
     * @param hosts empty if the nodes ran on the driver's host
     * @param jvmOptions as in {@link RunSetup}
     */
    public record Summary(
            int processesPerSite, long endUs, Overhead overhead, List<HostClock> hosts, List<List<String>> jvmOptions) {
        RunSetup toSetup() {
            return new RunSetup(
                    hosts.stream().collect(Collectors.toMap(HostClock::host, HostClock::nodes)),
                    Percentiles.of(hosts.stream().mapToDouble(host -> host.roundTripUs() / 1e3))
                            .p50(),
                    jvmOptions);
        }
    }

    /** The driver's own share of the waits: how late requests left, and how long its garbage collector paused it. */
    public record Overhead(Percentiles sendLagMs, long gcPauseMs) {
        public String formatSummary() {
            return "driver send lag: " + sendLagMs.formatMilliseconds() + "; GC pauses: " + gcPauseMs + " ms";
        }
    }

    public static DriverRun read(Path directory) {
        return new DriverRun(
                City.read(directory.resolve(Scenario.CITY_FILE)),
                JsonFiles.readLog(directory.resolve(HISTORY_FILE), HistoryLine.class),
                JsonFiles.read(directory.resolve(SUMMARY_FILE), Summary.class));
    }

    void write(Path directory) {
        JsonFiles.write(directory.resolve(Scenario.CITY_FILE), city);
        JsonFiles.writeLines(directory.resolve(HISTORY_FILE), history);
        writeSummary(directory);
    }

    void writeSummary(Path directory) {
        JsonFiles.write(directory.resolve(SUMMARY_FILE), summary);
    }

    DriverRun withHosts(List<HostClock> hosts) {
        return new DriverRun(
                city,
                history,
                new Summary(
                        summary.processesPerSite(), summary.endUs(), summary.overhead(), hosts, summary.jvmOptions()));
    }

    Directory createDirectory() {
        return city.toDirectory(summary.processesPerSite());
    }
}
