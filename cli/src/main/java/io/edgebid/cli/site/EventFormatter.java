package io.edgebid.cli.site;

import io.edgebid.api.PlacementAnswer;
import io.edgebid.api.TaskEvent;
import io.edgebid.api.json.Json;
import io.edgebid.cli.output.TerminalText;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Formats events for a terminal. */
final class EventFormatter {
    private EventFormatter() {}

    /** Returns one line. */
    static String formatSummary(TaskEvent event) {
        TaskEvent.Move move = event.move();
        String line = event.time()
                + " " + TerminalText.formatConstant(event.type())
                + formatField("task", event.task())
                + formatField("reason", event.reason())
                + (move == null ? "" : formatField("cause", move.cause()) + formatField("from_site", move.fromSite()))
                + formatField("site", event.site())
                + formatField("machine", event.machine())
                + formatField("delay", event.delay())
                + formatField("forced", event.forced())
                + formatField("fencing_token", event.fencingToken())
                + formatField("endpoint", event.endpoint())
                + (move == null
                        ? formatField("wait_ms", event.waitMs())
                        : formatField("rtt_ms", move.rttMs())
                                + formatField("latency_limit_ms", move.latencyLimitMs())
                                + formatField("decision_ms", move.decisionMs()))
                + formatField("slots", event.slots() == null ? null : ResultFormatter.formatIndexes(event.slots()))
                + formatField("failure_count", event.failureCount())
                + formatField("detail", event.detail() == null ? null : Json.toText(event.detail()));
        return TerminalText.escapeControlCharacters(line);
    }

    /** Returns each event's summary, followed by a line for each of its offers and candidates. */
    static String formatDetails(List<TaskEvent> events) {
        List<String> lines = new ArrayList<>();
        for (TaskEvent event : events) {
            lines.add(formatSummary(event));
            if (event.move() != null) {
                event.move().offers().forEach(offer -> lines.add(formatOffer(offer)));
                event.move().candidates().forEach(candidate -> lines.add(formatCandidate(candidate)));
            }
        }
        return lines.stream().map(TerminalText::escapeControlCharacters).collect(Collectors.joining("\n"));
    }

    private static String formatOffer(TaskEvent.Offer offer) {
        return "  round " + offer.round() + ", " + offer.site() + ": " + TerminalText.formatConstant(offer.result())
                + formatField("price", offer.price())
                + formatField("reason", offer.reason())
                + formatField("rtt_ms", offer.rttMs())
                + formatField("asked_ms", offer.askedMs())
                + formatField("replied_ms", offer.repliedMs());
    }

    private static String formatCandidate(PlacementAnswer.Candidate candidate) {
        return "  candidate " + candidate.site() + ": " + candidate.reason() + formatField("rtt_ms", candidate.rttMs())
                + ShortageFormatter.formatShortages(candidate)
                        .map(text -> "; " + text)
                        .orElse("");
    }

    private static String formatField(String name, @Nullable Object value) {
        if (value == null) {
            return "";
        }
        return " " + name + "=" + (value instanceof Double number ? String.format(Locale.ROOT, "%.2f", number) : value);
    }
}
