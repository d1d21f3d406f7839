package io.edgebid.lab.profile;

import io.edgebid.lab.check.RunIndex;
import io.edgebid.lab.report.CountFormatter;
import io.edgebid.lab.report.Report;
import io.edgebid.lab.usage.RunSetup;
import io.edgebid.lab.usage.RunUsage;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Formats a run's {@link TimeProfile} as the tables of {@code profile.md}, or as a short text for a terminal. */
public final class ProfileText {
    private static final int MAX_COMPACT_CAUSE_COUNT = 4;

    private final TimeProfile profile;
    private final Report report;
    private final RunSetup setup;

    public ProfileText(RunIndex run, RunUsage usage, Report report) {
        profile = TimeProfile.measure(run, usage);
        this.report = report;
        setup = usage.setup();
    }

    public String formatMarkdown() {
        return Stream.of(
                        Stream.of("# Where the time went", formatRun(), "## The limit"),
                        formatLimits(),
                        Stream.of("## Phases", formatPhases()),
                        profile.usageTables().stream().flatMap(ProfileText::formatUsage),
                        formatTail(),
                        setup.jvmOptions().stream().map(options -> "JVM options: `" + String.join(" ", options) + "`"))
                .flatMap(paragraphs -> paragraphs)
                .collect(Collectors.joining("\n\n", "", "\n"));
    }

    /** Returns about 1,500 characters, with no final line terminator. */
    public String formatCompact() {
        Limits limits = profile.limits();
        List<String> lines = new ArrayList<>();
        lines.add(formatRun());
        lines.add(format(
                "Wait p99 %.0f ms (limit %.0f), with penalties %.0f; gap p99 %.0f ms (limit %.0f)",
                report.waitMs().p99(),
                limits.computeWaitMs(),
                report.penalizedWaitMs().p99(),
                report.serviceGapMs().total().p99(),
                limits.computeGapMs()));
        if (report.stateCost() != null) {
            lines.add(report.stateCost().formatSummary());
        }
        lines.add(format("%-19s %5s %6s %6s %6s %6s", "ms", "p50", "p99", "half", "90%", "last"));
        for (PhaseTimes times : profile.listPhases()) {
            lines.add(format(
                    "%-19s %5.0f %6.0f %6.0f %6.0f %6.0f",
                    times.phase().label,
                    times.requestMs().p50(),
                    times.requestMs().p99(),
                    times.halfMs(),
                    times.ninetyPercentMs(),
                    times.lastMs()));
        }
        profile.usageTables().stream().limit(1).forEach(table -> addCompactUsage(table, lines));
        lines.add("Slowest 1%: " + formatTopCauses(profile.tail().slowestByCause()));
        lines.add("Last ready: " + formatTopCauses(profile.tail().lastReadyByCause()));
        return String.join(System.lineSeparator(), lines);
    }

    private static void addCompactUsage(UsageTable table, List<String> lines) {
        lines.add("% until 90% answered cpu send runq  gc idle disk sync ms");
        for (TimeShares shares : table.groups()) {
            lines.add(format(
                    "%-20s %3.0f %4.0f %4.0f %3.0f %4.0f %4.0f %7.1f",
                    shares.group(),
                    100 * shares.computing(),
                    100 * shares.sending(),
                    100 * shares.waitingForCore(),
                    100 * shares.gcPause(),
                    100 * shares.idle(),
                    100 * shares.diskBusy(),
                    shares.meanSyncMs()));
        }
        lines.add(formatHosts(table));
    }

    private static String formatTopCauses(Map<String, Long> countByCause) {
        return CountFormatter.formatCounts(countByCause.entrySet().stream()
                .sorted(Map.Entry.<String, Long>comparingByValue().reversed())
                .limit(MAX_COMPACT_CAUSE_COUNT)
                .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue)));
    }

    private String formatRun() {
        return format(
                "%,d requests, placed share %.1f%%, %d violations; %,d processes, %,d of them sampled.",
                report.requestCount(),
                100 * report.placedShare(),
                report.violations().size(),
                report.processCount(),
                profile.sampledNodeCount());
    }

    private Stream<String> formatLimits() {
        Limits limits = profile.limits();
        return Stream.of(
                formatTable(
                        List.of("ms", "Measured", "Limit", "Ratio"),
                        Stream.of(
                                formatLimit("Wait p99", report.waitMs().p99(), limits.computeWaitMs()),
                                formatLimit(
                                        "Wait p99, with penalties",
                                        report.penalizedWaitMs().p99(),
                                        limits.computeWaitMs()),
                                formatLimit(
                                        "Service gap p99",
                                        report.serviceGapMs().total().p99(),
                                        limits.computeGapMs()),
                                formatLimit(
                                        "All answered",
                                        profile.getPhase(Phase.ANSWERED).lastMs(),
                                        limits.computeAnsweredMs()),
                                formatLimit(
                                        "All sources released",
                                        profile.getPhase(Phase.RELEASED).lastMs(),
                                        limits.computeReleasedMs()))),
                format(
                        """
                        99%% of the slots that can be placed fit within a round trip of %d ms (a maximum flow). The client's round trip took %.1f ms, \
                        and the median voter's sync %.1f ms.
                        The limit of a wait is two round trips at that radius, the client's round trip, and three syncs. \
                        That of a gap is one way at that radius, and two syncs. The last request was due at %,.0f ms, \
                        and the sites' bandwidth lets the last state leave at %,.0f ms. Each of these and one wait is the limit of the whole.
                        The round trip to the actual winner was %.0f ms at p50, and %.0f at p99.""",
                        limits.radiusMs(),
                        limits.networkRttMs(),
                        limits.syncMs(),
                        limits.lastRequestMs(),
                        limits.lastTransferMs(),
                        profile.winnerRttMs().p50(),
                        profile.winnerRttMs().p99()));
    }

    private static List<String> formatLimit(String label, double measuredMs, double limitMs) {
        return List.of(
                label,
                format("%,.0f", measuredMs),
                format("%,.0f", limitMs),
                limitMs > 0 ? format("%.1f", measuredMs / limitMs) : "");
    }

    private String formatPhases() {
        return formatTable(
                List.of(
                        "ms",
                        "Since its request: p50",
                        "p99",
                        "Participants",
                        "Since the first request: half finished",
                        "90%",
                        "Last",
                        "Who was last",
                        "Never finished"),
                profile.listPhases().stream()
                        .map(times -> List.of(
                                times.phase().label,
                                format("%,.0f", times.requestMs().p50()),
                                format("%,.0f", times.requestMs().p99()),
                                format("%,d %s", times.participantCount(), times.phase().participants),
                                format("%,.0f", times.halfMs()),
                                format("%,.0f", times.ninetyPercentMs()),
                                format("%,.0f", times.lastMs()),
                                times.lastParticipant(),
                                format("%,d", times.unfinishedCount()))));
    }

    private static Stream<String> formatUsage(UsageTable table) {
        return Stream.of(
                format(
                        "## Until 90%% of the %s were %s, at %,.0f ms",
                        table.phase().participants, table.phase().label.toLowerCase(Locale.ROOT), table.durationMs()),
                "The first five shares are the event loop's. It is idle while it waits for a message, a timer or the disk.",
                formatTable(
                        prependCells(listShareHeadings(), "% of the time", "Nodes"),
                        table.groups().stream()
                                .map(shares -> prependCells(
                                        formatShares(shares), shares.group(), format("%,d", shares.nodeCount())))),
                formatHosts(table));
    }

    private static String formatHosts(UsageTable table) {
        return format(
                "Hosts: %d, the median one %.0f%% busy, the busiest %.0f%%; at most %.0f%% stolen. Sites that several nodes led: %s.",
                table.hostBusy().count(),
                100 * table.hostBusy().p50(),
                100 * table.hostBusy().max(),
                100 * table.hostStolen().max(),
                CountFormatter.formatCounts(table.leaderCountBySite()));
    }

    private Stream<String> formatTail() {
        Tail tail = profile.tail();
        return Stream.of(
                "## Why the last were last",
                "The slowest 1% of the answers: " + CountFormatter.formatCounts(tail.slowestByCause()) + ".",
                formatTable(
                        prependCells(
                                listShareHeadings(),
                                "Site",
                                "Slowest answers",
                                "% of all requests",
                                "Leader meanwhile",
                                "Stolen"),
                        tail.sites().stream()
                                .map(site -> prependCells(
                                        formatShares(site.leader()),
                                        site.site() + " as " + site.role(),
                                        format("%,d", site.slowCount()),
                                        formatPercent(site.requestShare()),
                                        site.leader().group(),
                                        formatPercent(site.hostStolen())))),
                "The tasks that became ready after 90% of the machines had finished: "
                        + CountFormatter.formatCounts(tail.lastReadyByCause()) + ".");
    }

    private static List<String> listShareHeadings() {
        return List.of(
                "Computing",
                "Sending",
                "Waiting for a core",
                "GC pause",
                "Idle",
                "Disk busy",
                "API thread",
                "Compiler",
                "All threads",
                "Mean sync, ms");
    }

    private static List<String> formatShares(TimeShares shares) {
        return Stream.concat(
                        Stream.of(
                                        shares.computing(),
                                        shares.sending(),
                                        shares.waitingForCore(),
                                        shares.gcPause(),
                                        shares.idle(),
                                        shares.diskBusy(),
                                        shares.apiThread(),
                                        shares.compiler(),
                                        shares.allThreads())
                                .map(ProfileText::formatPercent),
                        Stream.of(format("%.1f", shares.meanSyncMs())))
                .map(cell -> shares.nodeCount() == 0 ? "" : cell)
                .toList();
    }

    private static String formatPercent(double share) {
        return format(share < 0.0995 ? "%.1f" : "%.0f", 100 * share);
    }

    private static List<String> prependCells(List<String> cells, String... firstCells) {
        return Stream.concat(Arrays.stream(firstCells), cells.stream()).toList();
    }

    private static String formatTable(List<String> headings, Stream<List<String>> rows) {
        return Stream.concat(
                        Stream.of(formatRow(headings), "|---".repeat(headings.size()) + "|"),
                        rows.map(ProfileText::formatRow))
                .collect(Collectors.joining("\n"));
    }

    /** Escapes what Markdown would interpret in a site's id. */
    private static String formatRow(List<String> cells) {
        return cells.stream()
                .map(cell -> cell.replaceAll("[\\\\|<\\[*`]", "\\\\$0"))
                .collect(Collectors.joining(" | ", "| ", " |"));
    }

    @SuppressWarnings("AnnotateFormatMethod")
    private static String format(String template, Object... arguments) {
        return String.format(Locale.ROOT, template, arguments);
    }
}
