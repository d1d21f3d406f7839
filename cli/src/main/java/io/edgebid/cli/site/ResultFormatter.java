package io.edgebid.cli.site;

import static java.util.Objects.requireNonNullElse;

import io.edgebid.api.GuestListing;
import io.edgebid.api.HoldListing;
import io.edgebid.api.MachineListing;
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
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Formats the API's answers for a terminal. */
final class ResultFormatter {
    private ResultFormatter() {}

    static String formatAnswer(PlacementAnswer answer) {
        String outcome = switch (answer.outcome()) {
            case PLACED -> formatPlacement(answer);
            case REFUSED ->
                "refused: " + formatRefusal(answer.reason(), answer.model()) + summarizeCandidates(answer.candidates())
                        + formatNearestShortages(answer);
            case UNKNOWN -> "outcome unknown: " + answer.detail();
        };
        return TerminalText.escapeControlCharacters(answer.id() + ": " + outcome);
    }

    /** One site keeps the answer on one line. A dry run and the history list all of them. */
    private static String formatNearestShortages(PlacementAnswer answer) {
        return Stream.ofNullable(answer.candidates())
                .flatMap(List::stream)
                .flatMap(candidate ->
                        ShortageFormatter.formatShortages(candidate)
                                .map(text -> "; at " + candidate.site() + " it " + text)
                                .stream())
                .findFirst()
                .orElse("");
    }

    private static String formatPlacement(PlacementAnswer answer) {
        return String.format(
                Locale.ROOT,
                "placed at %s, machine %d%s (round trip %.1f ms, rounds %d%s%s)",
                answer.site(),
                answer.machine(),
                Boolean.TRUE.equals(answer.started()) ? "" : ", not yet started, delay: " + answer.delay(),
                answer.rttMs(),
                answer.roundCount(),
                answer.fencingToken() == null ? "" : ", fencing token " + answer.fencingToken(),
                answer.endpoint() == null ? "" : ", endpoint " + answer.endpoint());
    }

    static String formatRefusal(@Nullable String reason, @Nullable String model) {
        return reason + (model == null ? "" : " \"" + model + "\"");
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
                        "FAILURES",
                        "DETAIL"),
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
                        task.failureCount() + (task.lastFailure() == null ? "" : " (" + task.lastFailure() + ")"),
                        formatDetail(task)));
    }

    private static String formatDetail(TaskStatus task) {
        StringJoiner details = new StringJoiner("; ").setEmptyValue("-");
        if (task.hostUnreachableSince() != null) {
            details.add("host unreachable since " + task.hostUnreachableSince());
        }
        if (task.delay() != null) {
            details.add(task.delayedMove() + " delayed (" + task.delay() + ")");
        }
        TaskStatus.Move move = task.move();
        if (move != null) {
            details.add("%s to %s: %s%s"
                    .formatted(move.cause(), move.site(), move.forced() ? "forced " : "", move.phase()));
        }
        if (task.notReadyReason() != null) {
            details.add("not ready: " + task.notReadyReason());
        }
        if (task.checkpointError() != null) {
            details.add("checkpoint not stored: " + task.checkpointError());
        }
        return details.toString();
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
                        "RACK_TOLERANCE",
                        "MACHINES",
                        "SLOTS",
                        "MEMORY_MIB",
                        "UPLINK_MBPS",
                        "PENDING",
                        "SHEDDING",
                        "DRAINING",
                        "PROBLEMS"),
                sites,
                site -> List.of(
                        site.id(),
                        site.leader(),
                        formatIndexes(site.voters()),
                        site.failureTolerance(),
                        site.rackTolerance() == null ? "-" : site.rackTolerance(),
                        site.availableMachineCount() + "/" + site.machineCount(),
                        formatUsage(site, SiteStatus.Amounts::acceleratorSlots),
                        formatUsage(site, SiteStatus.Amounts::memoryMib),
                        formatUsage(site, SiteStatus.Amounts::uplinkMbps),
                        site.pendingTaskCount(),
                        site.shedding(),
                        formatDraining(site),
                        formatProblems(site)));
    }

    private static String formatProblems(SiteStatus site) {
        StringJoiner problems = new StringJoiner("; ").setEmptyValue("-");
        Stream.of(
                        Map.entry("failing tasks", site.failingTaskCount()),
                        Map.entry("unreachable tasks", site.unreachableTaskCount()),
                        Map.entry("delayed moves", site.delayedMoveCount()),
                        Map.entry("quarantined machines", site.quarantinedMachineCount()),
                        Map.entry("quarantined slots", site.quarantinedSlotCount()))
                .filter(count -> count.getValue() > 0)
                .forEach(count -> problems.add(count.getKey() + ": " + count.getValue()));
        for (SiteStatus.FailoverTable table :
                requireNonNullElse(site.failoverTables(), List.<SiteStatus.FailoverTable>of())) {
            if (table.acting() != table.home()) {
                problems.add((table.acting() ? "acts" : "does not act") + " for " + table.origin());
            }
        }
        return problems.toString();
    }

    private static String formatDraining(SiteStatus site) {
        StringJoiner targets = new StringJoiner(",").setEmptyValue("-");
        if (site.draining()) {
            targets.add("site");
        }
        site.drainingMachines().forEach(index -> targets.add(index.toString()));
        return targets.toString();
    }

    static String formatMachines(MachineListing listing) {
        return TerminalText.formatTable(
                List.of(
                        "MACHINE",
                        "NODE",
                        "AVAILABLE",
                        "DRAINING",
                        "FREE_SLOTS",
                        "FREE_MEMORY_MIB",
                        "QUARANTINED",
                        "MODELS"),
                listing.machines(),
                machine -> List.of(
                        machine.index(),
                        machine.node(),
                        machine.available(),
                        machine.draining(),
                        machine.freeAcceleratorSlots() + "/" + machine.acceleratorSlots() + formatDevices(machine),
                        machine.freeMemoryMib() + "/" + machine.memoryMib(),
                        formatQuarantine(machine),
                        formatModels(machine)));
    }

    private static String formatDevices(MachineListing.Machine machine) {
        StringJoiner devices = new StringJoiner(", ", " (", ")").setEmptyValue("");
        Objects.requireNonNullElse(machine.devices(), List.<MachineListing.Device>of())
                .forEach(device -> devices.add(device.id() + (device.type() == null ? "" : " " + device.type()) + ": "
                        + device.freeSlots() + "/" + device.slots()
                        + (device.memoryMib() == null
                                ? ""
                                : " and " + device.freeMemoryMib() + "/" + device.memoryMib() + " MiB")));
        return devices.toString();
    }

    private static String formatModels(MachineListing.Machine machine) {
        StringJoiner models = new StringJoiner(", ").setEmptyValue("-");
        for (MachineListing.Model model :
                Objects.requireNonNullElse(machine.models(), List.<MachineListing.Model>of())) {
            models.add(model.model()
                    + (model.devices() == null ? "" : " on " + String.join("+", model.devices()))
                    + (model.loaded() ? "" : " (loading)")
                    + (model.load() == null ? "" : formatLoad(model.load())));
        }
        return models.toString();
    }

    private static String formatLoad(MachineListing.Load load) {
        return String.format(
                Locale.ROOT,
                " (load %.2f%s%s)",
                load.value(),
                load.overloaded() ? "; overloaded" : "",
                load.taskLimit() == null ? "" : "; task limit " + load.taskLimit());
    }

    private static String formatQuarantine(MachineListing.Machine machine) {
        String reason = machine.quarantineReason() == null ? "" : " (" + machine.quarantineReason() + ")";
        if (machine.quarantined()) {
            return "machine" + reason;
        }
        return machine.quarantinedSlots() == null ? "-" : "slots " + formatIndexes(machine.quarantinedSlots()) + reason;
    }

    static String formatIndexes(List<Integer> indexes) {
        return indexes.stream().map(String::valueOf).collect(Collectors.joining(","));
    }

    static String formatGuests(GuestListing listing) {
        return TerminalText.formatTable(
                List.of(
                        "ORIGIN",
                        "TASK",
                        "MODEL",
                        "PRIORITY",
                        "MACHINE",
                        "SLOTS",
                        "MEMORY_MIB",
                        "UPLINK_MBPS",
                        "RUNNING"),
                listing.guests(),
                guest -> List.of(
                        guest.origin(),
                        guest.task(),
                        guest.model(),
                        guest.priority(),
                        guest.machine(),
                        guest.acceleratorSlots(),
                        guest.memoryMib(),
                        guest.uplinkMbps(),
                        guest.running()));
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
