package io.edgebid.node.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.edgebid.api.ApiHeaders;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http2.DefaultHttp2Headers;
import io.netty.handler.codec.http2.Http2ConnectionHandler;
import io.netty.handler.codec.http2.Http2ConnectionHandlerBuilder;
import io.netty.handler.codec.http2.Http2FrameAdapter;
import io.netty.handler.codec.http2.Http2Headers;
import io.netty.handler.ssl.SslHandler;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** The client of one in-memory HTTP/2 connection of {@link ApiWarmUp}. */
final class Http2WarmUp extends Http2FrameAdapter implements AutoCloseable {
    private final EmbeddedChannel serverChannel;
    private final EmbeddedChannel clientChannel;
    private final Http2ConnectionHandler codec = new Http2ConnectionHandlerBuilder()
            .server(false)
            .frameListener(this)
            .gracefulShutdownTimeoutMillis(0)
            .build();
    private int unansweredCount;

    /** {@code tls} must be null unless {@code server} requires TLS. */
    Http2WarmUp(ApiServer server, @Nullable SslHandler tls) {
        serverChannel = new EmbeddedChannel(server);
        clientChannel = tls == null ? new EmbeddedChannel(codec) : new EmbeddedChannel(tls, codec);
    }

    void addRequest(String path, String body) {
        ChannelHandlerContext context = clientChannel.pipeline().context(codec);
        int streamId = codec.connection().local().incrementAndGetNextStreamId();
        Http2Headers headers = new DefaultHttp2Headers()
                .method("POST")
                .scheme("http")
                .path(path)
                .add(HttpHeaderNames.AUTHORIZATION, "Bearer token")
                .addInt(ApiHeaders.IDEMPOTENCY_KEY.toLowerCase(Locale.ROOT), streamId)
                .addInt(ApiHeaders.REQUEST_AGE_MS.toLowerCase(Locale.ROOT), 0)
                .addInt(ApiHeaders.SENT_MS.toLowerCase(Locale.ROOT), 0);
        var _ = codec.encoder().writeHeaders(context, streamId, headers, 0, body.isEmpty(), context.newPromise());
        if (!body.isEmpty()) {
            var _ = codec.encoder()
                    .writeData(context, streamId, Unpooled.copiedBuffer(body, UTF_8), 0, true, context.newPromise());
        }
        unansweredCount++;
    }

    /** Sends the added requests and a ping, and reads the responses. */
    void exchangeFrames() {
        ChannelHandlerContext context = clientChannel.pipeline().context(codec);
        var _ = codec.encoder().writePing(context, false, 0, context.newPromise());
        clientChannel.flush();
        while (transferBytes(clientChannel, serverChannel)) {
            transferBytes(serverChannel, clientChannel);
        }
        if (unansweredCount != 0) {
            throw new IllegalStateException(
                    "warm-up over HTTP/2 expected status 200, and lacks it for " + unansweredCount + " requests");
        }
    }

    @Override
    public void onHeadersRead(
            ChannelHandlerContext context,
            int streamId,
            Http2Headers headers,
            int dependency,
            short weight,
            boolean exclusive,
            int padding,
            boolean endOfStream) {
        if ("200".contentEquals(headers.status())) {
            unansweredCount--;
        }
    }

    @Override
    public void close() {
        serverChannel.finishAndReleaseAll();
        clientChannel.finishAndReleaseAll();
    }

    /** Returns whether there were any. */
    private static boolean transferBytes(EmbeddedChannel source, EmbeddedChannel destination) {
        ByteBuf bytes = destination.alloc().ioBuffer();
        for (Object message : source.outboundMessages()) {
            bytes.writeBytes((ByteBuf) message);
        }
        source.releaseOutbound();
        boolean transferred = bytes.isReadable();
        destination.writeInbound(bytes);
        return transferred;
    }
}
