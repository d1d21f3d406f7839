package io.edgebid.node.http;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.edgebid.api.Problem;
import io.edgebid.api.ProblemType;
import io.edgebid.node.config.TokenFile.Role;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOption;
import io.netty.channel.ChannelPipeline;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.DefaultHttpHeadersFactory;
import io.netty.handler.codec.http.DefaultHttpRequest;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMessage;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpRequestDecoder;
import io.netty.handler.codec.http.HttpResponseEncoder;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.codec.http2.Http2CodecUtil;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.timeout.IdleStateEvent;
import io.netty.handler.timeout.IdleStateHandler;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Receives the requests of one HTTP/1 connection. It hands over a connection that starts with the HTTP/2 preface. */
final class ApiConnection extends SimpleChannelInboundHandler<HttpObject> {
    static final int MAX_PIPELINED_REQUEST_COUNT = 128;
    static final int MAX_LINE_BYTES = 4 << 10;
    static final int MAX_HEADER_BYTES = 8 << 10;
    /** A decoded header occupies 30 times the bytes of the shortest one. */
    private static final int MAX_HEADER_COUNT = 100;

    private static final ByteBuf HTTP2_PREFACE = Http2CodecUtil.connectionPrefaceBuf();

    private static final Logger LOG = LoggerFactory.getLogger(ApiConnection.class);

    private record PartialRequest(HttpRequest head, IncomingRequest request) {}

    private final ApiServer server;
    private final Channel channel;
    private final ApiServer.Limits limits;
    private final ResponseQueue responses;
    private final InputClock clock;

    /** Null between requests, and while the body of a rejected request is discarded. */
    private @Nullable PartialRequest partialRequest;

    private @Nullable Future<?> requestTimer;
    private int headerCount;
    private int requestByteCount;
    private boolean receivingRequest;
    /** The last response is queued, so further input is discarded. */
    private boolean closing;

    ApiConnection(ApiServer server, Channel channel, ApiServer.Limits limits, InputClock clock) {
        super(HttpObject.class);
        this.server = server;
        this.channel = channel;
        this.limits = limits;
        this.clock = clock;
        this.responses = new ResponseQueue(server, channel);
        channel.config().setOption(ChannelOption.ALLOW_HALF_CLOSURE, true);
        ChannelHandlerContext tls = channel.pipeline().context(SslHandler.class);
        if (tls != null) {
            channel.pipeline().addBefore(tls.name(), null, new CloseNotifyDelayHandler(responses, clock));
        }
        channel.pipeline()
                .addLast(
                        new IdleStateHandler(0, 0, limits.idleTimeout().toNanos(), NANOSECONDS),
                        new RequestDecoder(),
                        new HttpResponseEncoder(),
                        this);
    }

    /** Closes the connection at once, after sending {@code problem} if no other response is due. */
    void abortConnection(Problem problem) {
        sendLastResponse(problem);
        var _ = channel.close();
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, HttpObject message) {
        if (closing) {
            return;
        }
        if (message.decoderResult().isFailure()) {
            sendLastResponse(ProblemType.INVALID_REQUEST.createProblem(
                    "malformed HTTP request: " + message.decoderResult().cause().getMessage()));
        } else if (message instanceof HttpRequest head) {
            receiveHead(head);
        } else if (message instanceof HttpContent content) {
            receiveContent(content.content());
            if (content instanceof LastHttpContent) {
                finishRequest();
            }
        }
    }

    /** Starts the timer only when a read ends inside a request, so that the usual request needs none. */
    @Override
    public void channelReadComplete(ChannelHandlerContext context) {
        if (receivingRequest && requestTimer == null) {
            server.limitBuffering(channel);
            requestTimer = context.executor()
                    .schedule(
                            () -> abortConnection(limits.createTimeoutProblem()),
                            limits.requestTimeout().toNanos(),
                            NANOSECONDS);
        }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        cancelRequestTimer();
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
        if (event instanceof IdleStateEvent) {
            var _ = context.close();
        } else if (event instanceof ChannelInputShutdownEvent) {
            endInput();
        }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        closeAfterFailure(context, cause);
    }

    static void closeAfterFailure(ChannelHandlerContext context, Throwable cause) {
        if (!(cause instanceof IOException
                || cause instanceof Http2Exception
                || cause.getCause() instanceof SSLException)) {
            LOG.warn("Closing the API connection from {}", context.channel().remoteAddress(), cause);
        }
        var _ = context.close();
    }

    private void endInput() {
        if (partialRequest != null && !closing) {
            sendLastResponse(ProblemType.INVALID_REQUEST.createProblem("the connection ended inside the request body"));
        }
        receivingRequest = false;
        cancelRequestTimer();
        responses.endInput();
    }

    private void receiveHead(HttpRequest head) {
        Role role = server.authenticateRequest(channel, head.headers().get(HttpHeaderNames.AUTHORIZATION));

        if (role == null && responses.size() > 0) {
            // Only a client with a token may keep many requests in memory.
            HttpUtil.setKeepAlive(head, false);
            server.limitBuffering(channel);
        }
        if (responses.size() >= MAX_PIPELINED_REQUEST_COUNT) {
            sendLastResponse(ProblemType.TOO_MANY_REQUESTS.createProblem(
                    "a connection may have at most " + MAX_PIPELINED_REQUEST_COUNT + " unanswered requests"));
            return;
        }
        IncomingRequest request = new IncomingRequest(
                server.getRouter(),
                head.method(),
                head.uri(),
                head.headers()::get,
                role,
                HttpUtil.getContentLength(head, 0L));
        if (request.isRejected()) {
            rejectRequest(head, request);
        } else {
            partialRequest = new PartialRequest(head, request);
            // Behind pipelined requests it would be out of order; the client then sends the body after a delay.
            if (HttpUtil.is100ContinueExpected(head) && responses.size() == 0) {
                var _ = channel.writeAndFlush(
                        new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.CONTINUE));
            }
        }
    }

    private void receiveContent(ByteBuf content) {
        PartialRequest partial = partialRequest;
        if (partial == null) {
            return;
        }
        countRequestBytes(content.readableBytes());
        partial.request().appendContent(content);
        if (partial.request().isRejected()) {
            partialRequest = null;
            rejectRequest(partial.head(), partial.request());
        }
    }

    private void finishRequest() {
        PartialRequest received = partialRequest;
        partialRequest = null;
        receivingRequest = false;
        cancelRequestTimer();
        if (received != null) {
            addExchange(
                    received.head(),
                    received.request().createHandler(clock.getArrival().nanos()));
        }
    }

    private void rejectRequest(HttpRequest head, IncomingRequest request) {
        if (HttpUtil.is100ContinueExpected(head)) {
            // The body may or may not follow, so the start of the next request is unknown.
            HttpUtil.setKeepAlive(head, false);
        }
        addExchange(head, request.createHandler(System.nanoTime()));
    }

    private void sendLastResponse(Problem problem) {
        HttpRequest placeholder = new DefaultHttpRequest(HttpVersion.HTTP_1_1, HttpMethod.GET, "/");
        HttpUtil.setKeepAlive(placeholder, false);
        addExchange(placeholder, responder -> responder.sendProblem(problem));
    }

    private void addExchange(HttpRequest head, Consumer<Responder> handler) {
        closing = !HttpUtil.isKeepAlive(head);
        if (responses.size() > 0) {
            countRequestBytes(MAX_LINE_BYTES + MAX_HEADER_BYTES);
        }
        int byteCount = requestByteCount;
        requestByteCount = 0;
        responses.addExchange(head, responder -> {
            server.getBuffers().countBytes(channel, -byteCount);
            handler.accept(responder);
        });
    }

    /** A request counts until its handler starts. */
    private void countRequestBytes(int byteCount) {
        requestByteCount += byteCount;
        server.getBuffers().countBytes(channel, byteCount);
    }

    private void cancelRequestTimer() {
        if (requestTimer != null) {
            requestTimer.cancel(false);
            requestTimer = null;
        }
    }

    /** Removing {@code decoder} passes its unread input, which starts with the preface, to the next handler. */
    private void switchToHttp2(RequestDecoder decoder) {
        cancelRequestTimer();
        channel.config().setOption(ChannelOption.ALLOW_HALF_CLOSURE, false);
        ChannelPipeline pipeline = channel.pipeline();
        if (pipeline.get(CloseNotifyDelayHandler.class) != null) {
            pipeline.remove(CloseNotifyDelayHandler.class);
        }
        pipeline.remove(this).remove(HttpResponseEncoder.class);
        var _ = new Http2ApiConnection(server, channel, limits, clock);
        pipeline.remove(decoder);
    }

    private HttpDecoderConfig createDecoderConfig() {
        return new HttpDecoderConfig()
                .setMaxInitialLineLength(MAX_LINE_BYTES)
                .setMaxHeaderSize(MAX_HEADER_BYTES)
                .setHeadersFactory(limitHeaderCount(DefaultHttpHeadersFactory.headersFactory()))
                .setTrailersFactory(limitHeaderCount(DefaultHttpHeadersFactory.trailersFactory()));
    }

    private DefaultHttpHeadersFactory limitHeaderCount(DefaultHttpHeadersFactory factory) {
        return factory.withNameValidator(name -> {
            if (++headerCount > MAX_HEADER_COUNT) {
                throw new IllegalArgumentException("it must have at most " + MAX_HEADER_COUNT + " headers");
            }
            factory.getNameValidator().validateName(name);
        });
    }

    /** Reports the first bytes of a request, for which the decoder emits nothing until the headers are complete. */
    private final class RequestDecoder extends HttpRequestDecoder {
        private boolean versionKnown;

        RequestDecoder() {
            super(createDecoderConfig());
        }

        @Override
        protected HttpMessage createMessage(String[] initialLine) throws Exception {
            headerCount = 0;
            return super.createMessage(initialLine);
        }

        @Override
        protected void decode(ChannelHandlerContext context, ByteBuf buffer, List<Object> messages) throws Exception {
            receivingRequest = true;
            int prefixLength = Math.min(buffer.readableBytes(), HTTP2_PREFACE.readableBytes());
            if (versionKnown || !ByteBufUtil.equals(buffer, buffer.readerIndex(), HTTP2_PREFACE, 0, prefixLength)) {
                versionKnown = true;
                super.decode(context, buffer, messages);
            } else if (prefixLength == HTTP2_PREFACE.readableBytes() && !closing) {
                switchToHttp2(this);
            }
        }
    }
}
