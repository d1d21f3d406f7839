package io.edgebid.cli.output;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** Lays out text from users for a terminal. */
public final class TerminalText {
    private static final Pattern CONTROL_CHARACTER = Pattern.compile("\\p{Cc}");

    private TerminalText() {}

    /** Keeps text from users on one line, and keeps the terminal from interpreting it. */
    public static String escapeControlCharacters(String text) {
        return CONTROL_CHARACTER
                .matcher(text)
                .replaceAll(match -> "\\\\x%02x".formatted((int) match.group().charAt(0)));
    }

    /** Returns the constant as JSON spells it. */
    public static String formatConstant(Enum<?> constant) {
        return constant.name().toLowerCase(Locale.ROOT);
    }

    public static <T> String formatTable(List<String> headings, List<T> items, Function<T, List<?>> cellExtractor) {
        List<List<String>> rows = new ArrayList<>(List.of(headings));
        for (T item : items) {
            rows.add(cellExtractor.apply(item).stream()
                    .map(cell -> escapeControlCharacters(cell.toString()))
                    .toList());
        }
        int[] widths = new int[headings.size()];
        for (List<String> row : rows) {
            Arrays.setAll(
                    widths, column -> Math.max(widths[column], row.get(column).length()));
        }
        String rowFormat =
                Arrays.stream(widths).mapToObj(width -> "%-" + width + "s").collect(Collectors.joining("  "));
        return rows.stream()
                .map(row -> rowFormat.formatted(row.toArray()).stripTrailing())
                .collect(Collectors.joining("\n"));
    }
}
