package io.edgebid.client;

import io.edgebid.api.ApiHeaders;
import io.edgebid.api.json.Json;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.DefaultFullHttpRequest;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpVersion;
import org.jspecify.annotations.Nullable;

/** What every attempt of one API call has in common. Each encodes {@code body}, so the caller's thread need not. */
record Call<T>(
        HttpMethod method,
        String target,
        @Nullable Object body,
        String authorization,
        String idempotencyKey,
        Class<T> responseType,
        RetryPolicy policy) {
    FullHttpRequest createRequest(long ageMs) {
        byte[] json = body == null ? new byte[0] : Json.toBytes(body);
        FullHttpRequest request =
                new DefaultFullHttpRequest(HttpVersion.HTTP_1_1, method, target, Unpooled.wrappedBuffer(json));
        request.headers()
                .add(HttpHeaderNames.AUTHORIZATION, authorization)
                .add(ApiHeaders.IDEMPOTENCY_KEY, idempotencyKey)
                .addInt(HttpHeaderNames.CONTENT_LENGTH, json.length);
        if (json.length > 0) {
            request.headers().add(HttpHeaderNames.CONTENT_TYPE, "application/json");
        }
        if (ageMs > 0 && policy == RetryPolicy.FAILOVER) {
            request.headers().add(ApiHeaders.REQUEST_AGE_MS, Long.toString(Math.min(ageMs, policy.timeoutMs)));
        }
        return request;
    }
}
