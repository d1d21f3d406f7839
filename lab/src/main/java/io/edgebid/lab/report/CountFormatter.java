package io.edgebid.lab.report;

import java.util.Map;
import java.util.stream.Collectors;

/** Formats counts of the API's codes as words. */
public final class CountFormatter {
    private CountFormatter() {}

    /** Returns a text such as "no capacity 5, task busy 3", with the highest count first. */
    public static String formatCounts(Map<String, Long> countsByCode) {
        return countsByCode.isEmpty()
                ? "none"
                : countsByCode.entrySet().stream()
                        .sorted(Map.Entry.<String, Long>comparingByValue().reversed())
                        .map(entry -> entry.getKey().replace('_', ' ') + " " + entry.getValue())
                        .collect(Collectors.joining(", "));
    }
}
