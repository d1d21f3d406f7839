package io.edgebid.node.http;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.socket.DuplexChannel;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.DefaultHttpContent;
import io.netty.handler.codec.http.DefaultHttpHeaders;
import io.netty.handler.codec.http.DefaultHttpResponse;
import io.netty.handler.codec.http.EmptyHttpHeaders;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.ssl.SslHandler;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Runs the requests of one HTTP/1 connection one at a time, as RFC 9112 requires of pipelined requests with side effects.
 * Each starts once the previous response is written, so a client that does not read accumulates no responses.
 */
final class ResponseQueue {
    private final ApiServer server;
    private final Channel channel;
    private final Queue<Exchange> exchanges = new ArrayDeque<>(1);
    private Runnable noResponseDueCallback = () -> {};
    private boolean inputEnded;
    private boolean outputEnded;

    ResponseQueue(ApiServer server, Channel channel) {
        this.server = server;
        this.channel = channel;
    }

    int size() {
        return exchanges.size();
    }

    void addExchange(HttpRequest head, Consumer<Responder> handler) {
        exchanges.add(new Exchange(head, handler));
        if (exchanges.size() == 1) {
            exchanges.element().start();
        }
    }

    boolean isResponseDue() {
        return !exchanges.isEmpty() && !outputEnded;
    }

    /** Sets what runs whenever the last due response has been written to a connection that stays open. */
    void onNoResponseDue(Runnable callback) {
        noResponseDueCallback = callback;
    }

    /** The client sends nothing more, but may still read. Closes the connection once no response is due. */
    void endInput() {
        inputEnded = true;
        if (!isResponseDue()) {
            var _ = channel.close();
        }
    }

    private void finishExchange(boolean keepAlive, boolean written) {
        if (written && keepAlive) {
            exchanges.remove();
            if (!exchanges.isEmpty()) {
                exchanges.element().start();
            } else if (inputEnded) {
                var _ = channel.close();
            } else {
                noResponseDueCallback.run();
            }
        } else if (written && !inputEnded && channel instanceof DuplexChannel socket) {
            outputEnded = true;
            // Closing with unread input would reset the connection before the client has read the response.
            SslHandler tls = channel.pipeline().get(SslHandler.class);
            (tls == null ? channel.newSucceededFuture() : tls.closeOutbound()).addListener(_ -> {
                var _ = socket.shutdownOutput();
            });
            noResponseDueCallback.run();
        } else {
            var _ = channel.close();
        }
    }

    /** Keeps nothing of a started request but what its response needs: each young collection copies the open ones. */
    private final class Exchange implements Responder.Writer, ResponseStream.Sink {
        private final HttpVersion version;
        private final boolean bodyOmitted;
        private boolean keepAlive;
        private @Nullable Consumer<Responder> handler;
        private @Nullable HttpHeaders responseHeaders;

        Exchange(HttpRequest head, Consumer<Responder> handler) {
            this.version = head.protocolVersion();
            this.bodyOmitted = head.method().equals(HttpMethod.HEAD);
            this.keepAlive = HttpUtil.isKeepAlive(head);
            this.handler = handler;
        }

        void start() {
            Consumer<Responder> started = requireNonNull(handler);
            handler = null;
            Responder.runHandler(started, server, this);
        }

        private HttpHeaders getHeaders() {
            if (responseHeaders == null) {
                responseHeaders = new DefaultHttpHeaders();
            }
            return responseHeaders;
        }

        @Override
        public void setHeader(CharSequence name, CharSequence value) {
            getHeaders().set(name, value);
        }

        @Override
        public void writeResponse(HttpResponseStatus status, byte[] body) {
            HttpUtil.setKeepAlive(getHeaders(), version, keepAlive);
            ByteBuf content = bodyOmitted ? Unpooled.EMPTY_BUFFER : Unpooled.wrappedBuffer(body);
            writeLastPart(new DefaultFullHttpResponse(
                    HttpVersion.HTTP_1_1, status, content, getHeaders(), EmptyHttpHeaders.INSTANCE));
        }

        @Override
        public ResponseStream startStream() {
            HttpResponse response = new DefaultHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.OK, getHeaders());
            if (version.equals(HttpVersion.HTTP_1_0)) {
                // HTTP/1.0 has no chunks, so only closing the connection ends the body.
                keepAlive = false;
            } else if (!bodyOmitted) {
                HttpUtil.setTransferEncodingChunked(response, true);
            }
            HttpUtil.setKeepAlive(getHeaders(), version, keepAlive);
            channel.writeAndFlush(response).addListener(ChannelFutureListener.CLOSE_ON_FAILURE);
            ResponseStream stream = new ResponseStream(channel.eventLoop(), this);
            ChannelFutureListener closeListener = _ -> stream.markClosed();
            channel.closeFuture().addListener(closeListener);
            stream.onClose(() -> channel.closeFuture().removeListener(closeListener));
            if (bodyOmitted) {
                stream.end();
            }
            return stream;
        }

        @Override
        public ChannelFuture writeContent(byte[] content) {
            return channel.writeAndFlush(new DefaultHttpContent(Unpooled.wrappedBuffer(content)));
        }

        @Override
        public void endBody() {
            writeLastPart(LastHttpContent.EMPTY_LAST_CONTENT);
        }

        @Override
        public void abortBody() {
            var _ = channel.close();
        }

        private void writeLastPart(LastHttpContent part) {
            channel.writeAndFlush(part).addListener(write -> finishExchange(keepAlive, write.isSuccess()));
        }
    }
}
