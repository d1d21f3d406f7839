package io.edgebid.node.config;

import io.edgebid.api.ApiLimits;
import java.net.URI;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How a model server's load is measured (docs/policy.md).
 *
 * @param url with {@code name}: where the server has its Prometheus metrics. Without them, it reports its load
 * @param high above it, the server declines and sheds tasks
 * @param low at or below it, the server has recovered
 */
public record LoadMetric(
        @Nullable String url,
        @Nullable String name,
        double high,
        @Nullable Double low) {
    /** As for a site's watermarks. */
    private static final double DEFAULT_LOW_FRACTION = 0.85;

    private static final double MAX_LOAD = 1e9;

    public LoadMetric {
        ApiLimits.checkDecimalRange("high", high, 0, MAX_LOAD);
        ApiLimits.checkDecimalRange("low", low, 0, high);
        if ((url == null) != (name == null)) {
            throw new IllegalArgumentException("url and name must be set together");
        }
        if (name != null && !name.matches("[a-zA-Z_:][\\w:]*")) {
            throw new IllegalArgumentException("name must be a Prometheus metric name without labels, got " + name);
        }
        if (url != null) {
            Placeholders.checkServerTemplate("url", url);
            URI example = URI.create(new Placeholders("host", 1, List.of(), List.of(), 0).expandText(url));
            if (!"http".equalsIgnoreCase(example.getScheme()) || example.getHost() == null) {
                throw new IllegalArgumentException("url must be http://HOST:PORT/PATH, got " + url);
            }
        }
    }

    public double resolveLow() {
        return low == null ? DEFAULT_LOW_FRACTION * high : low;
    }
}
