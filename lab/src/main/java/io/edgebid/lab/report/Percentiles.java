package io.edgebid.lab.report;

import java.util.Locale;
import java.util.stream.DoubleStream;

/** Nearest-rank percentiles; all 0 if there are no samples. */
public record Percentiles(int count, double p50, double p95, double p99, double max) {
    public static Percentiles of(DoubleStream samples) {
        double[] sorted = samples.sorted().toArray();
        return new Percentiles(
                sorted.length,
                selectRank(sorted, 50),
                selectRank(sorted, 95),
                selectRank(sorted, 99),
                selectRank(sorted, 100));
    }

    public static double selectRank(double[] sorted, long percent) {
        return sorted.length == 0 ? 0 : sorted[(int) Math.ceilDiv(sorted.length * percent, 100) - 1];
    }

    public String formatMilliseconds() {
        return count == 0
                ? "none"
                : String.format(
                        Locale.ROOT, "p50 %.1f ms, p99 %.1f ms, max %.1f ms (%d samples)", p50, p99, max, count);
    }
}
