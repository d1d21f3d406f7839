package io.edgebid.lab.report;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;

/** A distribution of durations, and its parts by the task's kind and by the operation. A part without samples is absent. */
public record Breakdown(
        @JsonUnwrapped Percentiles total,
        Map<String, Percentiles> byKind,
        Map<String, Percentiles> byOp,
        Map<String, Map<String, Percentiles>> byOpAndKind) {
    record Sample(String op, String kind, double durationMs) {}

    static Breakdown of(List<Sample> samples) {
        return new Breakdown(
                computePercentiles(samples),
                groupSamples(samples, Sample::kind, Breakdown::computePercentiles),
                groupSamples(samples, Sample::op, Breakdown::computePercentiles),
                groupSamples(
                        samples,
                        Sample::op,
                        group -> groupSamples(group, Sample::kind, Breakdown::computePercentiles)));
    }

    private static Percentiles computePercentiles(List<Sample> samples) {
        return Percentiles.of(samples.stream().mapToDouble(Sample::durationMs));
    }

    private static <T> Map<String, T> groupSamples(
            List<Sample> samples, Function<Sample, String> getKey, Function<List<Sample>, T> summarize) {
        return samples.stream()
                .collect(Collectors.groupingBy(
                        getKey, TreeMap::new, Collectors.collectingAndThen(Collectors.toList(), summarize)));
    }

    /** Returns the total, and below it a line for each operation and kind if there are several. */
    List<String> formatLines() {
        List<String> parts = new ArrayList<>();
        byOpAndKind.forEach((op, byKind) -> byKind.forEach((kind, part) -> parts.add(String.format(
                Locale.ROOT, "%s %s: p95 %.1f ms, p99 %.1f ms (%d)", kind, op, part.p95(), part.p99(), part.count()))));
        if (parts.size() == 1) {
            parts.clear();
        }
        parts.addFirst(total.formatMilliseconds());
        return parts;
    }
}
