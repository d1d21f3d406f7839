package io.edgebid.gateway.http;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.edgebid.api.json.Json;
import io.edgebid.gateway.chat.ClientResponse;
import io.edgebid.gateway.protocol.ApiError;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoop;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.DefaultHttpResponse;
import io.netty.handler.codec.http.DefaultLastHttpContent;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import java.util.function.IntConsumer;

/** One request's response and its share of the memory budget. Confined to the connection's event loop. */
final class HttpExchange implements ClientResponse {
    private static final String CRLF = "\r\n";

    /** The status that nginx logs for a client that has disconnected. */
    private static final int DISCONNECTED_STATUS = 499;

    private final ChannelHandlerContext context;
    private final ChannelHandlerContext codecContext;
    private final MemoryBudget.Reservation reservation;
    private final boolean chunked;
    private final IntConsumer onEnded;
    private long requestBytes;
    private boolean keepsAlive;
    private boolean streaming;
    private boolean flushScheduled;
    private boolean ended;
    private Runnable onWritable = () -> {};
    private Runnable onDisconnected = () -> {};

    /** {@code onEnded} gets the status of the result, even if an error ends a stream that began with 200. */
    HttpExchange(ChannelHandlerContext context, HttpRequest request, MemoryBudget budget, IntConsumer onEnded) {
        this.context = context;
        this.codecContext = context.pipeline().context(HttpServerCodec.class);
        this.reservation = budget.new Reservation();
        this.chunked = request.protocolVersion().equals(HttpVersion.HTTP_1_1);
        this.keepsAlive = chunked && HttpUtil.isKeepAlive(request);
        this.onEnded = onEnded;
    }

    Channel getChannel() {
        return context.channel();
    }

    @Override
    public boolean hasEnded() {
        return ended;
    }

    void disableKeepAlive() {
        keepsAlive = false;
    }

    boolean reserveRequestMemory(long sizeBytes) {
        requestBytes = sizeBytes;
        return reserveMemory(0);
    }

    void handleWritable() {
        if (!ended) {
            onWritable.run();
        }
    }

    void handleDisconnection() {
        if (!ended) {
            ended = true;
            onDisconnected.run();
            onEnded.accept(DISCONNECTED_STATUS);
        }
        reservation.releaseMemory();
    }

    @Override
    public EventLoop getLoop() {
        return context.channel().eventLoop();
    }

    @Override
    public boolean isWritable() {
        return context.channel().isWritable();
    }

    @Override
    public boolean reserveMemory(long sizeBytes) {
        return reservation.growTo(requestBytes + sizeBytes);
    }

    @Override
    public void setCallbacks(Runnable newOnWritable, Runnable newOnDisconnected) {
        onWritable = newOnWritable;
        onDisconnected = newOnDisconnected;
    }

    private void startStream() {
        if (!streaming) {
            streaming = true;
            HttpResponse response = new DefaultHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.OK);
            response.headers()
                    .set(HttpHeaderNames.CONTENT_TYPE, HttpHeaderValues.TEXT_EVENT_STREAM)
                    .set(HttpHeaderNames.CACHE_CONTROL, HttpHeaderValues.NO_CACHE)
                    // Keeps nginx from buffering the stream.
                    .set("x-accel-buffering", "no");
            HttpUtil.setTransferEncodingChunked(response, chunked);
            HttpUtil.setKeepAlive(response, keepsAlive);
            var _ = context.write(response);
        }
    }

    @Override
    public void sendLastEvents(byte[]... parts) {
        endStream(HttpResponseStatus.OK.code(), parts);
    }

    private void endStream(int status, byte[]... parts) {
        startStream();
        endResponse(status, context.writeAndFlush(new DefaultLastHttpContent(Unpooled.wrappedBuffer(parts))));
    }

    /**
     * The path of every token. The HTTP encoder would make three buffers of a chunk. The flush waits for the loop's other
     * input, so a gateway that falls behind sends several tokens of a reply in one system call (journal/gateway.md).
     */
    @Override
    public void sendEvents(byte[]... parts) {
        startStream();
        int sizeBytes = 0;
        for (byte[] part : parts) {
            sizeBytes += part.length;
        }
        String header = chunked ? Integer.toHexString(sizeBytes) + CRLF : "";
        ByteBuf chunk = context.alloc().ioBuffer(header.length() + sizeBytes + CRLF.length());
        chunk.writeCharSequence(header, US_ASCII);
        for (byte[] part : parts) {
            chunk.writeBytes(part);
        }
        chunk.writeCharSequence(chunked ? CRLF : "", US_ASCII);
        var _ = codecContext.write(chunk, codecContext.voidPromise());
        if (!flushScheduled) {
            flushScheduled = true;
            context.executor().execute(this::flushChunks);
        }
    }

    private void flushChunks() {
        flushScheduled = false;
        codecContext.flush();
    }

    @Override
    public void sendJson(Object body) {
        sendBody(HttpResponseStatus.OK, HttpHeaderValues.APPLICATION_JSON, Json.toBytes(body));
    }

    @Override
    public void sendError(ApiError error) {
        if (streaming) {
            endStream(error.status(), "data: ".getBytes(UTF_8), error.formatBody(), "\n\n".getBytes(UTF_8));
        } else {
            sendBody(HttpResponseStatus.valueOf(error.status()), HttpHeaderValues.APPLICATION_JSON, error.formatBody());
        }
    }

    void sendBody(HttpResponseStatus status, CharSequence contentType, byte[] body) {
        if (ended) {
            return;
        }
        FullHttpResponse response =
                new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, status, Unpooled.wrappedBuffer(body));
        response.headers()
                .set(HttpHeaderNames.CONTENT_TYPE, contentType)
                .setInt(HttpHeaderNames.CONTENT_LENGTH, body.length);
        if (status.equals(HttpResponseStatus.SERVICE_UNAVAILABLE)
                || status.equals(HttpResponseStatus.TOO_MANY_REQUESTS)) {
            response.headers().setInt(HttpHeaderNames.RETRY_AFTER, 1);
        } else if (status.equals(HttpResponseStatus.UNAUTHORIZED)) {
            response.headers().set(HttpHeaderNames.WWW_AUTHENTICATE, "Bearer");
        }
        HttpUtil.setKeepAlive(response, keepsAlive);
        endResponse(status.code(), context.writeAndFlush(response));
    }

    /** The memory stays reserved until the client has read the response, or the connection's timeout has closed it. */
    private void endResponse(int status, ChannelFuture written) {
        ended = true;
        onEnded.accept(status);
        written.addListener(_ -> {
            reservation.releaseMemory();
            if (!keepsAlive) {
                var _ = context.close();
            }
        });
    }
}
