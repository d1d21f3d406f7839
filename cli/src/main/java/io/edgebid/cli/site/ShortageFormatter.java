package io.edgebid.cli.site;

import io.edgebid.api.PlacementAnswer.Candidate;
import io.edgebid.api.Shortage;
import java.util.Optional;
import java.util.stream.Collectors;

/** Says in words what a site lacks for a task. */
final class ShortageFormatter {
    private ShortageFormatter() {}

    static Optional<String> formatShortages(Candidate candidate) {
        return Optional.ofNullable(candidate.shortages())
                .map(shortages -> shortages.stream()
                        .map(ShortageFormatter::formatShortage)
                        .collect(Collectors.joining(", ", "needs ", "")));
    }

    private static String formatShortage(Shortage shortage) {
        String scope = switch (shortage.scope()) {
            case "best_machine" -> "free on the best machine";
            case "policy" -> "allowed by policy";
            default -> "free";
        };
        String unit = shortage.required() == 1 && shortage.unit().equals("slots") ? "slot" : shortage.unit();
        return shortage.required() + " " + unit + " (" + shortage.available() + " " + scope + ")";
    }
}
