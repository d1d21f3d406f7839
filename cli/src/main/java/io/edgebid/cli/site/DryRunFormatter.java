package io.edgebid.cli.site;

import io.edgebid.api.DryRunAnswer;
import io.edgebid.api.PlacementAnswer.Candidate;
import io.edgebid.cli.output.TerminalText;
import java.util.List;
import java.util.Locale;

/** Formats a dry run as one row per site. */
final class DryRunFormatter {
    private static final List<String> HEADINGS = List.of("SITE", "RTT_MS", "RESULT", "SHORTAGES");

    private DryRunFormatter() {}

    static String formatAnswer(DryRunAnswer answer) {
        String result = answer.fits()
                ? "would be placed"
                : "would be refused: " + ResultFormatter.formatRefusal(answer.reason(), answer.model());
        return TerminalText.formatTable(HEADINGS, answer.candidates(), DryRunFormatter::listCells) + "\n"
                + TerminalText.escapeControlCharacters(answer.id() + ": " + result);
    }

    private static List<String> listCells(Candidate candidate) {
        return List.of(
                candidate.site(),
                candidate.rttMs() == null ? "-" : String.format(Locale.ROOT, "%.1f", candidate.rttMs()),
                candidate.reason(),
                ShortageFormatter.formatShortages(candidate).orElse("-"));
    }
}
