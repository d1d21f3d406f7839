package io.edgebid.gateway.metrics;

import io.prometheus.metrics.core.metrics.Counter;
import io.prometheus.metrics.core.metrics.GaugeWithCallback;
import io.prometheus.metrics.core.metrics.Histogram;
import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.prometheus.metrics.model.snapshots.Unit;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Map;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/** A gateway's Prometheus metrics. An ordinary token updates none of them. Thread-safe. */
public final class GatewayMetrics {
    public static final String CONTENT_TYPE = PrometheusTextFormatWriter.CONTENT_TYPE;

    private static final String PREFIX = "edgebid_gateway_";

    private final PrometheusRegistry registry = new PrometheusRegistry();
    private final Counter requests = Counter.builder()
            .name(PREFIX + "requests")
            .help("Ended requests to /v1/, by the status of their result.")
            .labelNames("status")
            .withoutExemplars()
            .register(registry);
    private final Histogram firstTokenDelays =
            registerHistogram("first_token_seconds", "Time from a request to the first part of its reply.");
    private final Histogram pauses =
            registerHistogram("reply_pause_seconds", "Time from a reply's interruption to its next part.");

    public void countRequest(int status) {
        requests.labelValues(Integer.toString(status)).inc();
    }

    public void recordFirstToken(long delayNanos) {
        firstTokenDelays.observe(Unit.nanosToSeconds(delayNanos));
    }

    public void recordPause(long durationNanos) {
        pauses.observe(Unit.nanosToSeconds(durationNanos));
    }

    public void registerGauge(String name, String help, LongSupplier value) {
        GaugeWithCallback.builder()
                .name(PREFIX + name)
                .help(help)
                .callback(callback -> callback.call((double) value.getAsLong()))
                .register(registry);
    }

    public void registerGauge(String name, String help, String label, Supplier<Map<String, Integer>> valuesByLabel) {
        GaugeWithCallback.builder()
                .name(PREFIX + name)
                .help(help)
                .labelNames(label)
                .callback(callback -> valuesByLabel.get().forEach((text, value) -> callback.call(value, text)))
                .register(registry);
    }

    public byte[] formatText() {
        ByteArrayOutputStream output = new ByteArrayOutputStream();
        try {
            PrometheusTextFormatWriter.create().write(output, registry.scrape());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return output.toByteArray();
    }

    private Histogram registerHistogram(String name, String help) {
        return Histogram.builder()
                .name(PREFIX + name)
                .help(help)
                .classicOnly()
                .classicUpperBounds(0.01, 0.03, 0.1, 0.3, 1, 3, 10, 30, 100)
                .withoutExemplars()
                .register(registry);
    }
}
