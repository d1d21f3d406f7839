package io.edgebid.client;

import io.edgebid.api.ApiHeaders;
import io.edgebid.api.json.Json;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.util.AsciiString;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** What every attempt of one API call has in common. Each encodes {@code body}, so the caller's thread need not. */
record Call<T>(
        HttpMethod method,
        String target,
        @Nullable Object body,
        String authorization,
        String idempotencyKey,
        @Nullable String etag,
        Class<T> responseType,
        RetryPolicy policy) {
    private static final AsciiString KEY_HEADER = AsciiString.cached(ApiHeaders.IDEMPOTENCY_KEY);
    private static final AsciiString AGE_HEADER = AsciiString.cached(ApiHeaders.REQUEST_AGE_MS);

    Request createRequest(long ageMs) {
        byte[] json = body == null ? new byte[0] : Json.toBytes(body);
        Map<AsciiString, String> headers = new LinkedHashMap<>();
        headers.put(HttpHeaderNames.AUTHORIZATION, authorization);
        headers.put(KEY_HEADER, idempotencyKey);
        if (etag != null) {
            headers.put(HttpHeaderNames.IF_MATCH, etag);
        }
        if (json.length > 0) {
            headers.put(HttpHeaderNames.CONTENT_TYPE, "application/json");
        }
        if (ageMs > 0 && policy == RetryPolicy.FAILOVER) {
            headers.put(AGE_HEADER, Long.toString(Math.min(ageMs, policy.timeoutMs)));
        }
        return new Request(method, target, headers, json);
    }
}
