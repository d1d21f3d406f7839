package io.edgebid.node.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.edgebid.api.ApiException;
import io.edgebid.api.ApiHeaders;
import io.edgebid.api.ApiLimits;
import io.edgebid.api.ProblemType;
import io.edgebid.api.json.Json;
import io.edgebid.core.proto.ClientRequest;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A completely received request. Its methods throw {@link ApiException} for invalid input. */
public final class ApiRequest {
    private static final int MAX_AGE_MS = 2_000;
    private static final String ORIGIN_PARAMETER = "origin";

    /** Looks up a header by its name, in any letter case. */
    interface HeaderSource {
        @Nullable
        String findHeader(CharSequence name);
    }

    private final HeaderSource headers;
    private final QueryStringDecoder target;
    private final String encodedId;
    private final byte[] body;
    private final long receivedNanos;
    private boolean queryParsed;
    private boolean bodyParsed;
    private boolean conditionParsed;
    private boolean originParsed;

    /** {@code target} must be a result of {@link #splitTarget}. */
    ApiRequest(HeaderSource headers, QueryStringDecoder target, String encodedId, byte[] body, long receivedNanos) {
        this.headers = headers;
        this.target = target;
        this.encodedId = encodedId;
        this.body = body;
        this.receivedNanos = receivedNanos;
    }

    /** Each character of the result stands for one byte, since Netty would replace malformed UTF-8 with U+FFFD. */
    static QueryStringDecoder splitTarget(String uri) {
        return QueryStringDecoder.builder()
                .charset(ISO_8859_1)
                .semicolonIsNormalChar(true)
                .build(uri);
    }

    /** Returns the result of {@code parser}, whose argument errors are the client's and not the node's. */
    public static <T> T validateInput(Supplier<T> parser) {
        try {
            return parser.get();
        } catch (IllegalArgumentException e) {
            throw createInputError(String.valueOf(e.getMessage()));
        }
    }

    public static int parseInteger(String field, String text, int minimum, int maximum) {
        try {
            return ApiLimits.checkRange(field, Integer.parseInt(text), minimum, maximum);
        } catch (IllegalArgumentException _) {
            throw createInputError(
                    field + " must be a whole number from " + minimum + " to " + maximum + ", got " + text);
        }
    }

    public String parseId() {
        // Decoded as a path, in which a plus sign is not a space.
        return validateInput(() -> ApiLimits.checkName(
                "id", decodeUtf8("id", splitTarget(encodedId).path())));
    }

    boolean hasBody() {
        return body.length > 0;
    }

    public <T> T parseBody(Class<T> type) {
        bodyParsed = true;
        return validateInput(() -> Json.parse(body, type, "request body"));
    }

    public Map<String, String> parseQuery(List<String> knownNames) {
        queryParsed = true;
        Map<String, String> parameters = new HashMap<>();
        validateInput(target::parameters).forEach((name, values) -> {
            if (!(knownNames.contains(name) || (originParsed && name.equals(ORIGIN_PARAMETER))) || values.size() > 1) {
                throw createInputError("unknown or repeated query parameter " + name + "; expected " + knownNames);
            }
            parameters.put(name, decodeUtf8(name, values.getFirst()));
        });
        return parameters;
    }

    /** Returns the site whose failover tasks the request concerns, or an empty string. Call it before {@link #parseQuery}. */
    String parseOrigin() {
        originParsed = true;
        List<String> values = validateInput(target::parameters).get(ORIGIN_PARAMETER);
        return values == null
                ? ""
                : validateInput(
                        () -> ApiLimits.checkName(ORIGIN_PARAMETER, decodeUtf8(ORIGIN_PARAMETER, values.getFirst())));
    }

    /** Adds the header If-Match to {@code call}, if the client sent it. */
    ClientRequest.Builder parseCondition(ClientRequest.Builder call) {
        conditionParsed = true;
        String header = headers.findHeader(HttpHeaderNames.IF_MATCH);
        return header == null ? call : call.setCondition(validateInput(() -> EntityTags.parseIfMatch(header)));
    }

    /** Rejects a query, a body or a condition that the route has not parsed. Many clients send {@code {}} for no body. */
    void rejectUnparsedInput() {
        if (!conditionParsed && headers.findHeader(HttpHeaderNames.IF_MATCH) != null) {
            throw createInputError("this route takes no If-Match, since it does not address a stored task");
        }
        if (!queryParsed) {
            var _ = parseQuery(List.of());
        }
        if (hasBody() && !bodyParsed && !new String(body, ISO_8859_1).matches("\\s*+(\\{\\s*+}|null)?\\s*+")) {
            throw createInputError("this route takes no request body, got " + body.length + " bytes");
        }
    }

    /** Returns an empty string if the client sent no key. */
    public String parseIdempotencyKey() {
        String key = headers.findHeader(ApiHeaders.IDEMPOTENCY_KEY);
        return key == null ? "" : validateInput(() -> ApiLimits.checkIdempotencyKey(key));
    }

    /** Returns the age that the client states plus the time since the request arrived. */
    public long computeAgeNanos() {
        return System.nanoTime() - parseFirstSentNanos();
    }

    long parseFirstSentNanos() {
        String text = headers.findHeader(ApiHeaders.REQUEST_AGE_MS);
        int statedMs = text == null ? 0 : parseInteger(ApiHeaders.REQUEST_AGE_MS, text, 0, MAX_AGE_MS);
        return receivedNanos - TimeUnit.MILLISECONDS.toNanos(statedMs);
    }

    private static String decodeUtf8(String field, String bytes) {
        try {
            return UTF_8.newDecoder()
                    .decode(ByteBuffer.wrap(bytes.getBytes(ISO_8859_1)))
                    .toString();
        } catch (CharacterCodingException _) {
            throw createInputError(field + " must be percent-encoded UTF-8");
        }
    }

    private static ApiException createInputError(String detail) {
        return new ApiException(ProblemType.INVALID_REQUEST.createProblem(detail));
    }
}
