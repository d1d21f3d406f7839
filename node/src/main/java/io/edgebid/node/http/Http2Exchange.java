package io.edgebid.node.http;

import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http2.DefaultHttp2Headers;
import io.netty.handler.codec.http2.Http2ConnectionEncoder;
import io.netty.handler.codec.http2.Http2Error;
import io.netty.handler.codec.http2.Http2Headers;
import io.netty.util.AsciiString;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/** Writes the response on one HTTP/2 stream. */
final class Http2Exchange implements Responder.Writer, ResponseStream.Sink {
    private static final int HEADER_COUNT_HINT = 8;

    private final ChannelHandlerContext context;
    private final Http2ConnectionEncoder encoder;
    private final int streamId;
    private final boolean bodyOmitted;
    private final IntConsumer bufferedBytesCounter;
    private final Http2Headers headers = new DefaultHttp2Headers(/* validate= */ false, HEADER_COUNT_HINT);
    private @Nullable ResponseStream bodyStream;
    private boolean closed;

    /** {@code bufferedBytesCounter} gets the size of each write, and its negative once that write has ended. */
    Http2Exchange(
            ChannelHandlerContext context,
            Http2ConnectionEncoder encoder,
            int streamId,
            boolean bodyOmitted,
            IntConsumer bufferedBytesCounter) {
        this.context = context;
        this.encoder = encoder;
        this.streamId = streamId;
        this.bodyOmitted = bodyOmitted;
        this.bufferedBytesCounter = bufferedBytesCounter;
    }

    boolean isClosed() {
        return closed;
    }

    /** A write to a closed stream would be an error of the whole connection. */
    void markClosed() {
        closed = true;
        if (bodyStream != null) {
            bodyStream.markClosed();
        }
    }

    @Override
    public void setHeader(CharSequence name, CharSequence value) {
        headers.set(AsciiString.of(name).toLowerCase(), value);
    }

    @Override
    public void writeResponse(HttpResponseStatus status, byte[] body) {
        if (writeHeaders(status)) {
            var _ = writeData(body, /* last= */ true);
        }
    }

    @Override
    public ResponseStream startStream() {
        ResponseStream stream = new ResponseStream(context.channel().eventLoop(), this);
        bodyStream = stream;
        if (!writeHeaders(HttpResponseStatus.OK)) {
            stream.markClosed();
        }
        return stream;
    }

    @Override
    public ChannelFuture writeContent(byte[] content) {
        return writeData(content, /* last= */ false);
    }

    @Override
    public void endBody() {
        var _ = writeData(new byte[0], /* last= */ true);
    }

    @Override
    public void abortBody() {
        var _ = encoder.writeRstStream(context, streamId, Http2Error.CANCEL.code(), context.newPromise());
        context.channel().flush();
    }

    /** Returns whether a body must follow. */
    private boolean writeHeaders(HttpResponseStatus status) {
        if (closed) {
            return false;
        }
        var _ = encoder.writeHeaders(
                context, streamId, headers.status(status.codeAsText()), 0, bodyOmitted, context.newPromise());
        context.channel().flush();
        return !bodyOmitted;
    }

    private ChannelFuture writeData(byte[] content, boolean last) {
        int byteCount = content.length;
        ChannelFuture write =
                encoder.writeData(context, streamId, Unpooled.wrappedBuffer(content), 0, last, context.newPromise());
        bufferedBytesCounter.accept(byteCount);
        write.addListener(_ -> bufferedBytesCounter.accept(-byteCount));
        context.channel().flush();
        return write;
    }
}
