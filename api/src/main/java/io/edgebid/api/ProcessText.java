package io.edgebid.api;

import java.nio.charset.StandardCharsets;
import java.util.regex.Pattern;

/** A failure may end with text that a process wrote, which only an operator may read. */
public final class ProcessText {
    public static final String LAST_LINE_PREFIX = "; its last line: ";
    public static final String SERVER_REPORT_PREFIX = "the model server reported: ";

    private static final String CHARACTER = "(?:[^\"\\\\]|\\\\.)";
    private static final String PREFIXES = "(?:" + LAST_LINE_PREFIX + "|" + SERVER_REPORT_PREFIX + ")";
    /** The value of each key that can have a failure, up to the prefix, and the rest of it. */
    private static final Pattern FAILURE = Pattern.compile("(\"(?:last_failure|detail|\\w+_reason)\":\"(?:(?!"
            + PREFIXES + ")" + CHARACTER + ")*+" + PREFIXES + ")" + CHARACTER + "*+");

    private ProcessText() {}

    /** Replaces that text in a response, or in a part of one that has whole values. So no route can forget to. */
    public static byte[] hideInJson(byte[] json) {
        // One character for each byte, which keeps the others as they are.
        String text = new String(json, StandardCharsets.ISO_8859_1);
        return text.contains(LAST_LINE_PREFIX) || text.contains(SERVER_REPORT_PREFIX)
                ? FAILURE.matcher(text)
                        .replaceAll("$1(needs an operator token)")
                        .getBytes(StandardCharsets.ISO_8859_1)
                : json;
    }
}
