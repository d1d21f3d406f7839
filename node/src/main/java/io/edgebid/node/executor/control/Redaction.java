package io.edgebid.node.executor.control;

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
    private static final Pattern ESCAPE = Pattern.compile(
            "\\\\++(?:u(?<hex4>\\p{XDigit}{4})|x(?<hex2>\\p{XDigit}{2})|U000(?<hex5>\\p{XDigit}{5})|(?<simple>[bfnrt]|[0-3][0-7]{2}))?");

    /** Stands for each run of characters beyond ASCII, since their escapes may be of bytes in any encoding. */
    private static final char NON_ASCII = '\uFFFD';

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
        boolean afterBackslash = false;
        for (int index = 0; index < text.length(); ) {
            // A backslash belongs to the character after it, and the rest of a run to the character before.
            if (!afterBackslash) {
                offsets[result.length()] = index;
            }
            afterBackslash = false;
            if (text.charAt(index) != '\\' || !escape.find(index)) {
                appendCodePoint(result, text.charAt(index++));
                continue;
            }
            index = escape.end();
            afterBackslash = text.charAt(index - 1) == '\\';
            for (String digits : Arrays.asList(escape.group("hex2"), escape.group("hex4"), escape.group("hex5"))) {
                if (digits != null) {
                    appendCodePoint(result, HexFormat.fromHexDigits(digits));
                }
            }
            if (escape.group("simple") != null) {
                appendCodePoint(
                        result,
                        ("\\" + escape.group("simple")).translateEscapes().charAt(0));
            }
        }
        if (!afterBackslash) {
            offsets[result.length()] = text.length();
        }
        return result.toString();
    }

    private static void appendCodePoint(StringBuilder result, int codePoint) {
        if (codePoint <= Byte.MAX_VALUE) {
            result.append((char) codePoint);
        } else if (result.isEmpty() || result.charAt(result.length() - 1) != NON_ASCII) {
            result.append(NON_ASCII);
        }
    }
}
