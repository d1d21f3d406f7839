package io.edgebid.lab.report;

import io.edgebid.lab.check.Violation;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The content of {@code report.json}; docs/run-record.md defines the main keys.
 *
 * <p>Counts cover timed submissions and offloads. Each task that a shed asked for but did not choose is a refusal with
 * the reason {@code shed_shortfall}.
 *
 * @param unsentCount the refused and unknown requests that never left the client
 * @param penalizedWaitMs see {@link Waits}
 * @param waitOverTwoRoundTripsMs the wait of a remote placement, less two mean round trips to the winner
 * @param interruptionMs from an offloaded task's stop to its next start
 * @param forcedCutoverCount the gaps whose next execution was not ready within 200 ms of its start
 * @param warmShare of the placed requests, those whose machine had the model loaded by the answer
 * @param messagesPerRequest negotiation and handover messages between sites, those of automatic moves included
 * @param stateCost null for a simulation, or if no state moved
 * @param requestsByRoundCount how many answers took each number of rounds
 * @param backgroundMessagesPerSitePerSecond probes, load reports and lease renewals
 * @param cityRttMs the mean round trip of each connected pair of sites
 * @param holdsPerPlacement holds until the run ends, over all placements
 * @param holdsPerRemotePlacement the same holds, over the placements away from the origin
 * @param refusalGroups refusals by reason, priority and latency limit, with their origins and why their candidates
 *     declined
 * @param jvmOptions each distinct set that a node had; empty for a simulation
 */
public record Report(
        int requestCount,
        int placedCount,
        int refusedCount,
        int unknownCount,
        int unsentCount,
        double placedShare,
        Percentiles waitMs,
        Percentiles penalizedWaitMs,
        Percentiles waitOverTwoRoundTripsMs,
        Percentiles interruptionMs,
        Breakdown serviceGapMs,
        Map<String, Percentiles> serviceGapMsByStateSize,
        @Nullable StateCost stateCost,
        Breakdown sourceReleaseMs,
        Breakdown timeToReadyMs,
        LostService taskSecondsWithoutService,
        int forcedCutoverCount,
        double warmShare,
        Percentiles cityRttMs,
        double messagesPerRequest,
        double backgroundMessagesPerSitePerSecond,
        double busiestSiteBackgroundMessagesPerSecond,
        double holdsPerPlacement,
        double holdsPerRemotePlacement,
        Map<String, Long> refusalsByReason,
        List<RefusalGroup> refusalGroups,
        List<SiteSummary> sites,
        Map<Integer, Long> requestsByRoundCount,
        PlacementQuality quality,
        MoveSummary moves,
        Recovery recovery,
        InherentLimits inherentLimits,
        int processCount,
        long clockErrorUs,
        List<List<String>> jvmOptions,
        List<Violation> violations) {
    private static final int MAX_LISTED_VIOLATIONS = 10;
    private static final int MAX_LISTED_ORIGINS = 3;
    private static final int LABEL_WIDTH = 15;

    /** Returns the main figures for a terminal, with no final line terminator. */
    public String formatSummary() {
        Map<String, String> rows = new LinkedHashMap<>();
        rows.put(
                "Requests",
                requestCount + " on " + processCount + " processes: " + placedCount + " placed, " + refusedCount
                        + " refused, " + unknownCount + " unknown"
                        + (unsentCount > 0 ? "; " + unsentCount + " never sent" : ""));
        rows.put(
                "Placed share",
                String.format(
                        Locale.ROOT,
                        "%.1f%% of what a central first-fit scheduler places (%d of %d, LP bound %s)",
                        100 * placedShare,
                        quality.countedCount(),
                        quality.centralReference(),
                        Objects.toString(quality.lpBound(), "not computed")));
        if (quality.countedCount() < placedCount) {
            rows.put(
                    "Not in share",
                    placedCount - quality.countedCount()
                            + " offloads that were placed at a site that sheds tasks itself");
        }
        if (refusedCount > 0) {
            rows.put(
                    "Refusals",
                    CountFormatter.formatCounts(refusalsByReason) + "; " + quality.avoidableRefusalCount()
                            + " avoidable");
        }
        rows.put("Wait", waitMs.formatMilliseconds());
        String lineSeparator = System.lineSeparator() + " ".repeat(LABEL_WIDTH + 3);
        if (!penalizedWaitMs.equals(waitMs)) {
            rows.put("With penalties", penalizedWaitMs.formatMilliseconds());
        }
        List<SiteSummary> origins =
                sites.stream().filter(site -> site.requestCount() > 0).toList();
        if (origins.size() > 1) {
            rows.put(
                    "Slowest origins",
                    origins.stream()
                            .limit(MAX_LISTED_ORIGINS)
                            .map(SiteSummary::formatOrigin)
                            .collect(Collectors.joining(lineSeparator)));
        }
        rows.put("Service gap", String.join(lineSeparator, serviceGapMs.formatLines()));
        if (serviceGapMsByStateSize.size() > 1) {
            rows.put(
                    "Gap by state",
                    serviceGapMsByStateSize.entrySet().stream()
                            .map(size -> size.getKey() + ": " + size.getValue().formatMilliseconds())
                            .collect(Collectors.joining(lineSeparator)));
        }
        if (stateCost != null) {
            rows.put("State", stateCost.formatSummary());
        }
        rows.put("No service", taskSecondsWithoutService.formatSummary());
        rows.put("Wait - 2 RTT", waitOverTwoRoundTripsMs.formatMilliseconds());
        rows.put("Interruption", interruptionMs.formatMilliseconds());
        rows.put("Source release", sourceReleaseMs.total().formatMilliseconds());
        rows.put("Time to ready", String.join(lineSeparator, timeToReadyMs.formatLines()));
        rows.put(
                "Preparation",
                String.format(
                        Locale.ROOT,
                        "%.1f%% of placements warm, %d forced cutovers",
                        100 * warmShare,
                        forcedCutoverCount));
        rows.put(
                "Cost",
                String.format(
                        Locale.ROOT,
                        "%.2f messages per request, %.2f holds per placement, %.1f background messages/s per site",
                        messagesPerRequest,
                        holdsPerPlacement,
                        backgroundMessagesPerSitePerSecond));
        rows.put(
                "Moves",
                CountFormatter.formatCounts(moves.countByCause()) + "; " + moves.awayAtEndCount()
                        + " tasks away from their origin at the end");
        if (moves.displacedPreloadCount() > 0) {
            rows.put(
                    "Preload",
                    moves.displacedPreloadCount()
                            + " tasks were refused by their site, and started elsewhere or not at all");
        }
        if (moves.messagesPerRequestOrMove() != messagesPerRequest) {
            rows.put(
                    "Background",
                    String.format(
                            Locale.ROOT,
                            "the cost includes these moves' messages (%.2f per request or move), but not their %d holds",
                            moves.messagesPerRequestOrMove(),
                            moves.backgroundHoldCount()));
        }
        if (inherentLimits.stoppedByFaultCount()
                        + recovery.stoppedWithoutFaultCount()
                        + inherentLimits.notRunningAtEndCount()
                > 0) {
            rows.put("Machine loss", recovery.machineLossMs().formatMilliseconds());
            rows.put("Host site loss", recovery.hostSiteLossMs().formatMilliseconds());
            rows.put(
                    "Ready again",
                    String.join(lineSeparator, recovery.timeToReadyMs().formatLines()));
            rows.put(
                    "Stopped tasks",
                    inherentLimits.stoppedByFaultCount() + " by faults (" + recovery.stoppedByOriginLossCount()
                            + " by origin loss), " + recovery.stoppedWithoutFaultCount() + " without a fault, "
                            + inherentLimits.notRunningAtEndCount() + " not running at the end");
        }
        rows.put(
                "Violations",
                violations.isEmpty()
                        ? "none"
                        : violations.size() + ": "
                                + CountFormatter.formatCounts(Reporter.countValues(violations.stream()
                                        .map(violation ->
                                                violation.rule().name().toLowerCase(Locale.ROOT)))));
        return Stream.concat(
                        rows.entrySet().stream()
                                .map(row -> ("%-" + LABEL_WIDTH + "s %s").formatted(row.getKey(), row.getValue())),
                        violations.stream().limit(MAX_LISTED_VIOLATIONS).map(violation -> "  " + violation))
                .collect(Collectors.joining(System.lineSeparator()));
    }
}
