package io.edgebid.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.databind.JsonNode;
import io.edgebid.api.json.Json;
import java.net.URI;
import java.net.URLEncoder;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A model's {@code http_calls}: what the {@code http} adapter sends to its server (docs/adapters.md).
 *
 * @param loaded succeeds once the server can take tasks; by default, any response to {@code GET /} shows that
 * @param checkpoint answers with the task's state. If it is set, {@code stop} answers with the last state
 */
public record HttpCalls(
        @Nullable Call loaded,
        @Nullable Call prepare,
        Call start,
        @Nullable Call checkpoint,
        Call stop) {
    /** {@code path} and the texts in {@code body} may have placeholders. */
    public record Call(
            @Nullable String method, String path, @Nullable JsonNode body) {
        private static final Pattern PLACEHOLDER = Pattern.compile("\\{([a-z_]+)}");
        private static final List<String> NAMES =
                List.of("id", "task", "origin", "parameters", "fencing_token", "host", "port", "checkpoint");

        public Call {
            if (method != null && !method.matches("GET|POST|PUT|PATCH|DELETE")) {
                throw new IllegalArgumentException("method must be GET, POST, PUT, PATCH or DELETE, got " + method);
            }
            if (!path.startsWith("/")) {
                throw new IllegalArgumentException("path must start with /, got " + path);
            }
            var _ = URI.create(expandText(path, Map.of(), value -> value));
            var _ = expandText(body == null ? "" : Json.toText(body), Map.of(), value -> value);
        }

        public String getMethod() {
            return requireNonNullElse(method, body == null || body.isNull() ? "GET" : "POST");
        }

        public String expandPath(Map<String, String> values) {
            return expandText(
                    path, values, value -> URLEncoder.encode(value, UTF_8).replace("+", "%20"));
        }

        public byte[] expandBody(Map<String, String> values) {
            String template = body == null || body.isNull() ? "" : Json.toText(body);
            return expandText(template, values, value -> {
                        String quoted = Json.toText(value);
                        return quoted.substring(1, quoted.length() - 1);
                    })
                    .getBytes(UTF_8);
        }

        private static String expandText(String template, Map<String, String> values, UnaryOperator<String> escape) {
            return PLACEHOLDER.matcher(template).replaceAll(match -> {
                if (!NAMES.contains(match.group(1))) {
                    throw new IllegalArgumentException(
                            "unknown placeholder " + match.group() + ": expected one of " + NAMES);
                }
                return Matcher.quoteReplacement(escape.apply(values.getOrDefault(match.group(1), "")));
            });
        }
    }
}
