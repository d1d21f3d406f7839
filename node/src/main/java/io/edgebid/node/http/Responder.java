package io.edgebid.node.http;

import io.edgebid.api.Problem;
import io.edgebid.api.json.Json;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpVersion;

/** Sends the one response to a request. */
@FunctionalInterface
interface Responder {
    void sendResponse(FullHttpResponse response);

    default void sendJson(Object body) {
        sendJson(HttpResponseStatus.OK, Json.toBytes(body));
    }

    default void sendJson(HttpResponseStatus status, byte[] json) {
        sendResponse(createResponse(status, HttpHeaderValues.APPLICATION_JSON, json));
    }

    default void sendProblem(Problem problem) {
        sendResponse(createResponse(
                HttpResponseStatus.valueOf(problem.status()), "application/problem+json", Json.toBytes(problem)));
    }

    default Responder withHeader(CharSequence name, String value) {
        return response -> {
            response.headers().set(name, value);
            sendResponse(response);
        };
    }

    private static FullHttpResponse createResponse(HttpResponseStatus status, CharSequence contentType, byte[] body) {
        FullHttpResponse response =
                new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, status, Unpooled.wrappedBuffer(body));
        response.headers()
                .add(HttpHeaderNames.CONTENT_TYPE, contentType)
                .addInt(HttpHeaderNames.CONTENT_LENGTH, body.length);
        return response;
    }
}
