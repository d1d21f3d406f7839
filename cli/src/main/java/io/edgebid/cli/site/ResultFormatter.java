package io.edgebid.cli.site;

import io.edgebid.api.HoldListing;
import io.edgebid.api.Outcome;
import io.edgebid.api.PlacementAnswer;
import io.edgebid.api.ShedAnswer;
import io.edgebid.api.SiteStatus;
import io.edgebid.api.TaskStatus;
import io.edgebid.cli.output.TerminalText;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.StringJoiner;
import java.util.TreeMap;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Formats the API's answers for a terminal. */
final class ResultFormatter {
    private ResultFormatter() {}

    static String formatAnswer(PlacementAnswer answer) {
        String outcome = switch (answer.outcome()) {
            case PLACED ->
                String.format(
                        Locale.ROOT,
                        "placed at %s, machine %d%s (round trip %.1f ms, rounds %d, fencing token %d%s)",
                        answer.site(),
                        answer.machine(),
                        Boolean.TRUE.equals(answer.started()) ? "" : ", not yet started",
                        answer.rttMs(),
                        answer.roundCount(),
                        answer.fencingToken(),
                        answer.endpoint() == null ? "" : ", endpoint " + answer.endpoint());
            case REFUSED -> "refused: " + answer.reason() + summarizeCandidates(answer.candidates());
            case UNKNOWN -> "outcome unknown: " + answer.detail();
        };
        return TerminalText.escapeControlCharacters(answer.id() + ": " + outcome);
    }

    static String formatShedAnswer(ShedAnswer answer, int requestedCount) {
        StringBuilder text = new StringBuilder();
        answer.results().forEach(result -> text.append(formatAnswer(result)).append('\n'));
        text.append("Placed ")
                .append(answer.countOutcomes(Outcome.PLACED))
                .append(" of ")
                .append(requestedCount);
        if (answer.results().size() < requestedCount) {
            text.append("; movable tasks at the site: ").append(answer.results().size());
        }
        return text.toString();
    }

    static String formatTask(TaskStatus task) {
        return formatTasks(List.of(task));
    }

    static String formatTasks(List<TaskStatus> tasks) {
        return TerminalText.formatTable(
                List.of(
                        "TASK",
                        "STATE",
                        "SITE",
                        "MACHINE",
                        "READY",
                        "MODEL",
                        "LIMIT_MS",
                        "FENCING_TOKEN",
                        "ENDPOINT",
                        "FAILURES"),
                tasks,
                task -> List.of(
                        task.id(),
                        TerminalText.formatConstant(task.state()),
                        Objects.toString(task.site(), "-"),
                        Objects.toString(task.machine(), "-"),
                        task.ready(),
                        task.model(),
                        task.latencyLimitMs(),
                        task.fencingToken(),
                        Objects.toString(task.endpoint(), "-"),
                        task.failureCount() + (task.lastFailure() == null ? "" : " (" + task.lastFailure() + ")")));
    }

    static String formatSite(SiteStatus site) {
        return formatSites(List.of(site));
    }

    static String formatSites(List<SiteStatus> sites) {
        return TerminalText.formatTable(
                List.of(
                        "SITE",
                        "LEADER",
                        "VOTERS",
                        "TOLERANCE",
                        "MACHINES",
                        "SLOTS",
                        "MEMORY_MIB",
                        "UPLINK_MBPS",
                        "PENDING",
                        "SHEDDING",
                        "DRAINING"),
                sites,
                site -> List.of(
                        site.id(),
                        site.leader(),
                        site.voters().stream().map(String::valueOf).collect(Collectors.joining(",")),
                        site.failureTolerance(),
                        site.availableMachineCount() + "/" + site.machineCount(),
                        formatUsage(site, SiteStatus.Amounts::acceleratorSlots),
                        formatUsage(site, SiteStatus.Amounts::memoryMib),
                        formatUsage(site, SiteStatus.Amounts::uplinkMbps),
                        site.pendingTaskCount(),
                        site.shedding(),
                        formatDraining(site)));
    }

    private static String formatDraining(SiteStatus site) {
        StringJoiner targets = new StringJoiner(",").setEmptyValue("-");
        if (site.draining()) {
            targets.add("site");
        }
        site.drainingMachines().forEach(index -> targets.add(index.toString()));
        return targets.toString();
    }

    static String formatHolds(HoldListing listing) {
        return TerminalText.formatTable(
                List.of("HOLD", "ORIGIN", "TASK", "MACHINE", "AWARDED", "EXPIRES_IN_MS"),
                listing.holds(),
                hold -> List.of(
                        hold.id(), hold.origin(), hold.task(), hold.machine(), hold.awarded(), hold.expiresInMs()));
    }

    private static String summarizeCandidates(@Nullable List<PlacementAnswer.Candidate> candidates) {
        if (candidates == null || candidates.isEmpty()) {
            return "";
        }
        Map<String, Long> countsByReason = candidates.stream()
                .collect(Collectors.groupingBy(PlacementAnswer.Candidate::reason, TreeMap::new, Collectors.counting()));
        return countsByReason.entrySet().stream()
                .map(entry -> entry.getValue() + " " + entry.getKey())
                .collect(Collectors.joining(", ", " (sites by reason: ", ")"));
    }

    private static String formatUsage(SiteStatus site, ToLongFunction<SiteStatus.Amounts> resource) {
        long held = resource.applyAsLong(site.held());
        return resource.applyAsLong(site.committed()) + (held == 0 ? "" : "+" + held) + "/"
                + resource.applyAsLong(site.capacity());
    }
}
