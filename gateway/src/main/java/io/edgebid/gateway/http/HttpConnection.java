package io.edgebid.gateway.http;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.edgebid.gateway.protocol.ApiError;
import io.edgebid.gateway.protocol.ReplyRequest;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.util.concurrent.Future;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads a client's requests, one at a time. It answers a rejected one at once, and then discards its body. */
final class HttpConnection extends SimpleChannelInboundHandler<HttpObject> {
    private static final Logger LOG = LoggerFactory.getLogger(HttpConnection.class);

    /** For sending a request, and for reading the end of a response and starting the next request. */
    private static final int TIMEOUT_S = 60;

    private final HttpFrontend frontend;
    private @Nullable HttpExchange exchange;
    /** Null unless a request's body is being stored. */
    private @Nullable Consumer<byte[]> handler;

    private ByteArrayOutputStream body = new ByteArrayOutputStream(0);
    private @Nullable Future<?> timer;

    HttpConnection(HttpFrontend frontend) {
        this.frontend = frontend;
    }

    @Override
    public void channelActive(ChannelHandlerContext context) {
        restartTimer(context);
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, HttpObject message) {
        try {
            if (message instanceof HttpRequest request) {
                startRequest(context, request);
            } else if (message instanceof HttpContent content && exchange != null && handler != null) {
                addContent(exchange, handler, content);
            }
        } catch (ApiError.RequestException e) {
            failRequest(e.getError());
        }
    }

    private void startRequest(ChannelHandlerContext context, HttpRequest request) {
        if (exchange != null && !exchange.hasEnded()) {
            // A client that pipelines requests must send the unanswered ones again.
            exchange.disableKeepAlive();
            return;
        }
        frontend.openRequestCount.incrementAndGet();
        HttpExchange started = new HttpExchange(context, request, frontend.budget, status -> {
            if (request.uri().startsWith("/v1/")) {
                frontend.metrics.countRequest(status);
            }
            frontend.openRequestCount.decrementAndGet();
            restartTimer(context);
        });
        exchange = started;
        restartTimer(context);
        checkSyntax(started, request);
        boolean awaitsContinue = HttpUtil.is100ContinueExpected(request);
        try {
            checkSize(HttpUtil.getContentLength(request, 0L));
            handler = frontend.routes.findHandler(request, started);
        } finally {
            if (awaitsContinue && handler == null) {
                // The client may or may not send its body after the error.
                started.disableKeepAlive();
            }
        }
        if (awaitsContinue) {
            var _ = context.writeAndFlush(
                    new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.CONTINUE));
        }
    }

    private void addContent(HttpExchange current, Consumer<byte[]> onBody, HttpContent content) {
        checkSyntax(current, content);
        long sizeBytes = (long) body.size() + content.content().readableBytes();
        checkSize(sizeBytes);
        if (!current.reserveRequestMemory(sizeBytes)) {
            throw new ApiError(503, "overloaded", "the gateway has no memory for this request; retry later")
                    .toException();
        }
        body.writeBytes(ByteBufUtil.getBytes(content.content()));
        if (content instanceof LastHttpContent) {
            byte[] bytes = body.toByteArray();
            discardRequest();
            cancelTimer();
            onBody.accept(bytes);
        }
    }

    private static void checkSyntax(HttpExchange current, HttpObject message) {
        if (message.decoderResult().isFailure()) {
            current.disableKeepAlive();
            throw new ApiError(
                            400,
                            "invalid_http",
                            "the request is not valid HTTP: "
                                    + message.decoderResult().cause().getMessage())
                    .toException();
        }
    }

    private static void checkSize(long sizeBytes) {
        if (sizeBytes > ReplyRequest.MAX_BODY_BYTES) {
            throw new ApiError(
                            413,
                            "request_too_large",
                            "the body must have at most " + ReplyRequest.MAX_BODY_BYTES + " bytes")
                    .toException();
        }
    }

    private void failRequest(ApiError error) {
        discardRequest();
        if (exchange != null) {
            exchange.sendError(error);
        }
    }

    private void discardRequest() {
        handler = null;
        body = new ByteArrayOutputStream(0);
    }

    private void restartTimer(ChannelHandlerContext context) {
        cancelTimer();
        timer = context.executor()
                .schedule(
                        () -> {
                            if (handler != null) {
                                failRequest(new ApiError(
                                        408, "timeout", "the request did not arrive within " + TIMEOUT_S + " s"));
                            }
                            var _ = context.close();
                        },
                        TIMEOUT_S,
                        SECONDS);
    }

    private void cancelTimer() {
        if (timer != null) {
            timer.cancel(false);
        }
    }

    @Override
    public void channelWritabilityChanged(ChannelHandlerContext context) {
        if (exchange != null && context.channel().isWritable()) {
            exchange.handleWritable();
        }
    }

    /** The connection has closed, or has become a tunnel. */
    @Override
    public void handlerRemoved(ChannelHandlerContext context) {
        if (exchange != null) {
            exchange.handleDisconnection();
        }
        cancelTimer();
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        if (!(cause instanceof IOException) && !(cause.getCause() instanceof IOException)) {
            LOG.warn("closing a client's connection", cause);
        }
        var _ = context.close();
    }
}
