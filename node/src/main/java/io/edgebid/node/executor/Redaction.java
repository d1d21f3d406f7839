package io.edgebid.node.executor;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.function.IntUnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Replaces texts in one line of output, also where a program has escaped them as in JSON or a string literal. */
final class Redaction {
    /** A text that was escaped again has several backslashes. */
    private static final Pattern ESCAPE = Pattern.compile("\\\\++(?:u(\\p{XDigit}{4})|([bfnrt]))?");

    private static final int MIN_PREFIX_LENGTH = 64;

    private record Match(int start, int end, String label) {}

    private final String line;
    /** The index in {@code line} of each character of {@code unescapedLine}, and of its end. */
    private final int[] offsets;

    private final String unescapedLine;
    private final List<Match> matches = new ArrayList<>();

    Redaction(String line) {
        this.line = line;
        offsets = new int[line.length() + 1];
        unescapedLine = unescapeText(line, offsets);
    }

    void markText(String text, String label) {
        markCopies(line, index -> index, text, label);
        if (line.contains("\\")) {
            markCopies(unescapedLine, index -> offsets[index], unescapeText(text, new int[text.length() + 1]), label);
        }
    }

    /** A long text may have been cut off, so its prefix alone hides the rest of the line. */
    private void markCopies(String content, IntUnaryOperator toLineIndex, String text, String label) {
        String prefix = text.substring(0, Math.min(text.length(), MIN_PREFIX_LENGTH));
        int start = prefix.isEmpty() ? -1 : content.indexOf(prefix);
        while (start >= 0) {
            boolean whole = content.startsWith(text, start);
            int end = whole ? toLineIndex.applyAsInt(start + text.length()) : line.length();
            matches.add(new Match(toLineIndex.applyAsInt(start), end, label));
            start = content.indexOf(prefix, start + (whole ? text : prefix).length());
        }
    }

    /** Overlapping matches become one, with the label of the first and longest. */
    String formatLine() {
        matches.sort(Comparator.comparingInt(Match::start).thenComparingInt(match -> -match.end()));
        StringBuilder result = new StringBuilder();
        int end = 0;
        for (Match match : matches) {
            if (match.start() >= end) {
                result.append(line, end, match.start()).append(match.label());
            }
            end = Math.max(end, match.end());
        }
        return result.append(line, end, line.length()).toString();
    }

    /** Decodes the escapes of characters, drops every other backslash, and fills {@code offsets}. */
    private static String unescapeText(String text, int[] offsets) {
        Arrays.fill(offsets, text.length());
        StringBuilder result = new StringBuilder();
        Matcher escape = ESCAPE.matcher(text);
        for (int index = 0; index < text.length(); ) {
            offsets[result.length()] = Math.min(offsets[result.length()], index);
            if (text.charAt(index) != '\\' || !escape.find(index)) {
                result.append(text.charAt(index++));
                continue;
            }
            index = escape.end();
            if (escape.group(1) != null) {
                result.append((char) HexFormat.fromHexDigits(escape.group(1)));
            } else if (escape.group(2) != null) {
                result.append(("\\" + escape.group(2)).translateEscapes());
            }
        }
        return result.toString();
    }
}
