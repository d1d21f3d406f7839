package io.edgebid.node.metrics;

import static java.util.Objects.requireNonNull;

import io.edgebid.core.leader.MoveDurationListener;
import io.edgebid.core.proto.TaskKind;
import io.prometheus.metrics.core.datapoints.DistributionDataPoint;
import io.prometheus.metrics.core.metrics.Histogram;
import java.util.EnumMap;
import java.util.Locale;
import java.util.Map;

/** The durations of the moves that this node timed while it led their origin. */
final class MoveMetrics implements MoveDurationListener {
    private final Map<Measure, Series> seriesByMeasure = new EnumMap<>(Measure.class);

    private record Series(DistributionDataPoint camera, DistributionDataPoint chat) {}

    /** Creates the series at zero, as {@link RequestMetrics} does. */
    MoveMetrics(MetricRegistry registry) {
        for (Measure measure : Measure.values()) {
            Histogram durations = registry.addMetric(
                    measure.name().toLowerCase(Locale.ROOT) + "_seconds",
                    describeMeasure(measure),
                    Histogram.builder()
                            .withoutExemplars()
                            .classicOnly()
                            .classicUpperBounds(0.025, 0.05, 0.1, 0.25, 0.5, 1, 2.5, 5, 10, 30, 120)
                            .labelNames("kind"));
            seriesByMeasure.put(measure, new Series(durations.labelValues("camera"), durations.labelValues("chat")));
        }
    }

    @Override
    public void onDuration(Measure measure, TaskKind kind, long durationNanos) {
        Series series = requireNonNull(seriesByMeasure.get(measure));
        switch (kind) {
            case TASK_KIND_CAMERA -> series.camera().observe(durationNanos / 1e9);
            case TASK_KIND_CHAT -> series.chat().observe(durationNanos / 1e9);
            // A kind of a later release has no label.
            default -> {}
        }
    }

    private static String describeMeasure(Measure measure) {
        return switch (measure) {
            case SERVICE_GAP -> "Time from a ready task's stop for a move between sites until it is ready again.";
            case SOURCE_RELEASE ->
                "Time from an offload's first attempt until its source is told to free the capacity.";
            case TIME_TO_READY -> "Time from a placed submission's or offload's first attempt until the task is ready.";
        };
    }
}
