package io.edgebid.gateway.adapter;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.edgebid.api.json.InvalidInputException;
import io.edgebid.api.json.Json;
import io.edgebid.gateway.protocol.ApiError;
import io.edgebid.gateway.protocol.ResponseLines;
import io.edgebid.gateway.protocol.Sockets;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.EventLoop;
import io.netty.handler.codec.http.DefaultFullHttpRequest;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.HttpClientCodec;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.timeout.ReadTimeoutHandler;
import io.netty.util.concurrent.Future;
import java.io.ByteArrayOutputStream;
import java.util.Arrays;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Calls an OpenAI-compatible server on loopback. Confined to {@code loop}. */
record ChatServer(EventLoop loop, int port) {
    /** A request may wait this long in the server's queue and for its prefill. */
    private static final int SILENCE_TIMEOUT_S = 600;

    private static final int MAX_DOCUMENT_BYTES = 1 << 20;
    private static final byte[] DATA_PREFIX = "data:".getBytes(UTF_8);

    /**
     * Starts a streaming completion.
     *
     * @param onEnd gets null after a whole response
     */
    Call streamCompletion(ObjectNode request, Consumer<JsonNode> onChunk, Consumer<@Nullable ApiError> onEnd) {
        return new Call(HttpMethod.POST, "/v1/chat/completions", Json.toBytes(request), onChunk, onEnd);
    }

    Call listModels(Consumer<JsonNode> onListing, Consumer<@Nullable ApiError> onEnd) {
        return new Call(HttpMethod.GET, "/v1/models", new byte[0], onListing, onEnd);
    }

    /** Servers differ in whether they nest an error, and in the type of its code. */
    private static ApiError convertError(int status, JsonNode body) {
        JsonNode error = body.path("error").isObject() ? body.path("error") : body;
        int code = error.path("code").asInt();
        int errorStatus = status == 200 ? (code >= 400 && code < 500 ? code : 502) : status;
        return new ApiError(
                errorStatus,
                error.path("message").asText(body.path("error").asText("the model's server answered " + errorStatus)),
                error.path("param").textValue(),
                error.path("code").textValue());
    }

    /** One request, on a connection of its own: closing that is how a client cancels a completion. */
    final class Call implements ResponseLines.Listener {
        private final boolean streaming;
        private final Consumer<JsonNode> onValue;
        private final Consumer<@Nullable ApiError> onEnd;
        private final Future<Channel> connection;
        private final ByteArrayOutputStream document = new ByteArrayOutputStream();
        private int status;
        private boolean ended;

        private Call(
                HttpMethod method,
                String path,
                byte[] body,
                Consumer<JsonNode> onValue,
                Consumer<@Nullable ApiError> onEnd) {
            this.streaming = method.equals(HttpMethod.POST);
            this.onValue = onValue;
            this.onEnd = onEnd;
            FullHttpRequest request =
                    new DefaultFullHttpRequest(HttpVersion.HTTP_1_1, method, path, Unpooled.wrappedBuffer(body));
            request.headers()
                    .set(HttpHeaderNames.HOST, "127.0.0.1:" + port)
                    .set(HttpHeaderNames.CONTENT_TYPE, HttpHeaderValues.APPLICATION_JSON)
                    .setInt(HttpHeaderNames.CONTENT_LENGTH, body.length);
            connection = Sockets.openConnection(loop, "127.0.0.1", port, channel -> {
                channel.pipeline().addLast(new ReadTimeoutHandler(SILENCE_TIMEOUT_S), new HttpClientCodec());
                ResponseLines.addHandlers(channel.pipeline(), this);
            });
            connection.addListener(_ -> {
                if (!connection.isSuccess()) {
                    onEnd(connection.cause().toString());
                } else if (!ended) {
                    var _ = connection.getNow().writeAndFlush(request);
                }
            });
        }

        /** No callback runs afterwards. */
        void cancelCall() {
            ended = true;
            connection.addListener(_ -> {
                if (connection.isSuccess()) {
                    var _ = connection.getNow().close();
                }
            });
        }

        @Override
        public void onStatus(int newStatus) {
            status = newStatus;
        }

        @Override
        public void onLine(byte[] line) {
            if (ended) {
                return;
            }
            if (!streaming || status != 200) {
                document.write(line, 0, Math.min(line.length, MAX_DOCUMENT_BYTES - document.size()));
            } else if (Arrays.equals(
                    line, 0, Math.min(line.length, DATA_PREFIX.length), DATA_PREFIX, 0, DATA_PREFIX.length)) {
                handleData(Arrays.copyOfRange(line, DATA_PREFIX.length, line.length));
            }
        }

        private void handleData(byte[] data) {
            if (data.length < 10 && new String(data, UTF_8).strip().equals("[DONE]")) {
                endCall(null);
                return;
            }
            JsonNode chunk = Json.parse(data, JsonNode.class, "the server's chunk");
            if (chunk.hasNonNull("error")) {
                endCall(convertError(status, chunk));
            } else {
                onValue.accept(chunk);
            }
        }

        @Override
        public void onEnd(@Nullable String failure) {
            if (ended) {
                return;
            }
            if (failure != null) {
                endCall(new ApiError(502, "server_failed", "the model's server failed: " + failure));
            } else if (status != 200) {
                endCall(convertError(status, parseDocument()));
            } else {
                if (!streaming) {
                    onValue.accept(parseDocument());
                }
                endCall(null);
            }
        }

        private JsonNode parseDocument() {
            try {
                return Json.parse(document.toByteArray(), JsonNode.class, "the server's response");
            } catch (InvalidInputException _) {
                return MissingNode.getInstance();
            }
        }

        private void endCall(@Nullable ApiError error) {
            cancelCall();
            onEnd.accept(error);
        }
    }
}
