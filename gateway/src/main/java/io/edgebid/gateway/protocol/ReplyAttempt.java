package io.edgebid.gateway.protocol;

import io.edgebid.api.json.Json;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.DefaultFullHttpRequest;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http2.Http2StreamChannel;
import io.netty.util.concurrent.Future;
import java.nio.ByteBuffer;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/** One request for the rest of a reply, to one execution. */
public final class ReplyAttempt implements ResponseLines.Listener {
    private static final int NO_STATUS = 0;

    public final long fencingToken;

    private final Consumer<TextLine> onText;
    private final Consumer<ReplyEvent> onEvent;
    private final IntConsumer onEnd;
    private @Nullable Future<Http2StreamChannel> stream;
    private int status = NO_STATUS;
    private boolean closed;

    /** {@code onEnd} gets the adapter's HTTP status, or 0 without one, unless the attempt was closed first. */
    public ReplyAttempt(long fencingToken, Consumer<TextLine> onText, Consumer<ReplyEvent> onEvent, IntConsumer onEnd) {
        this.fencingToken = fencingToken;
        this.onText = onText;
        this.onEvent = onEvent;
        this.onEnd = onEnd;
    }

    public void sendRequest(
            AdapterConnections connections,
            AdapterEndpoint endpoint,
            String authorization,
            ReplyRequest prior,
            ByteBuffer body) {
        byte[] firstLine = Json.toBytes(prior);
        Future<Http2StreamChannel> opening = connections.openStream(endpoint, this);
        stream = opening;
        opening.addListener(_ -> {
            if (!opening.isSuccess()) {
                onEnd(opening.cause().toString());
            } else if (!closed) {
                FullHttpRequest request = new DefaultFullHttpRequest(
                        HttpVersion.HTTP_1_1,
                        HttpMethod.POST,
                        endpoint.path(),
                        Unpooled.wrappedBuffer(
                                Unpooled.wrappedBuffer(firstLine, new byte[] {'\n'}), Unpooled.wrappedBuffer(body)));
                request.headers()
                        .set(HttpHeaderNames.HOST, "adapter")
                        .set(HttpHeaderNames.AUTHORIZATION, authorization);
                opening.getNow().writeAndFlush(request).addListener(written -> {
                    if (!written.isSuccess()) {
                        onEnd(written.cause().toString());
                    }
                });
            }
        });
    }

    /** No callback runs afterwards. The adapter cancels an unfinished reply. */
    public void closeAttempt() {
        Future<Http2StreamChannel> opening = stream;
        closed = true;
        stream = null;
        if (opening != null) {
            opening.addListener(_ -> {
                if (opening.isSuccess()) {
                    // Later, so that a frame which ends the stream is read to its end, and needs no reset.
                    opening.getNow().eventLoop().execute(() -> {
                        var _ = opening.getNow().close();
                    });
                }
            });
        }
    }

    @Override
    public void onStatus(int newStatus) {
        status = newStatus;
    }

    @Override
    public void onLine(byte[] line) {
        if (closed) {
            return;
        }
        TextLine text = TextLine.parseLine(line);
        if (text != null) {
            onText.accept(text);
        } else {
            onEvent.accept(Json.parse(line, ReplyEvent.class, "the adapter's event", Json.UnknownKeys.IGNORE));
        }
    }

    @Override
    public void onEnd(@Nullable String failure) {
        if (!closed) {
            closeAttempt();
            onEnd.accept(status);
        }
    }
}
