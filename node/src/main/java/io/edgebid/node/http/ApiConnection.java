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
import io.netty.handler.codec.http.QueryStringDecoder;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.timeout.IdleStateEvent;
import io.netty.handler.timeout.IdleStateHandler;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Receives the requests of one connection. It checks the token, the route and the size before it stores any of a
 * body, which Netty's aggregator cannot do.
 */
final class ApiConnection extends SimpleChannelInboundHandler<HttpObject> {
    static final int MAX_PIPELINED_REQUEST_COUNT = 128;
    /** A decoded header occupies 30 times the bytes of the shortest one. */
    private static final int MAX_HEADER_COUNT = 100;

    /** The scheme and authority of a target in absolute form (RFC 9112, section 3.2.2). */
    private static final Pattern ORIGIN_PATTERN = Pattern.compile("(?i)^https?://[^/?#]*/?");

    private static final Logger LOG = LoggerFactory.getLogger(ApiConnection.class);

    private record PartialRequest(
            HttpRequest head, QueryStringDecoder target, String encodedId, Route route, ByteArrayOutputStream body) {}

    private final ApiServer server;
    private final Channel channel;
    private final Router router;
    private final Duration requestTimeout;
    private final ResponseQueue responses;

    /** Null between requests, and while the body of a rejected request is discarded. */
    private @Nullable PartialRequest partialRequest;

    private @Nullable Future<?> requestTimer;
    private int headerCount;
    private boolean receivingRequest;
    /** The last response is queued, so further input is discarded. */
    private boolean closing;

    ApiConnection(ApiServer server, Channel channel, Router router, ApiServer.Limits limits) {
        super(HttpObject.class);
        this.server = server;
        this.channel = channel;
        this.router = router;
        this.requestTimeout = limits.requestTimeout();
        this.responses = new ResponseQueue(channel, server::isLeader, router.getObserver());
        channel.config().setOption(ChannelOption.ALLOW_HALF_CLOSURE, true);
        if (channel.pipeline().get(SslHandler.class) != null) {
            channel.pipeline().addFirst(new CloseNotifyDelayHandler(responses));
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
            Problem problem = ProblemType.REQUEST_TIMEOUT.createProblem(
                    "a request must arrive completely within " + requestTimeout.toMillis() + " ms");
            requestTimer =
                    context.executor().schedule(() -> abortConnection(problem), requestTimeout.toNanos(), NANOSECONDS);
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
        if (!(cause instanceof IOException || cause.getCause() instanceof SSLException)) {
            LOG.warn("Closing the API connection from {}", channel.remoteAddress(), cause);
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
        String uri = head.uri();
        QueryStringDecoder target = new QueryStringDecoder(
                uri.startsWith("/") ? uri : ORIGIN_PATTERN.matcher(uri).replaceFirst("/"));
        Router.Match match = router.matchPath(target.rawPath());
        Route route = match.routesByMethod().get(head.method());
        Role role = server.authenticateRequest(channel, head.headers().get(HttpHeaderNames.AUTHORIZATION));

        if (role == null && responses.size() > 0) {
            // Only a client with a token may keep many requests in memory.
            HttpUtil.setKeepAlive(head, false);
            server.limitBuffering(channel);
        }
        if (responses.size() >= MAX_PIPELINED_REQUEST_COUNT) {
            sendLastResponse(ProblemType.TOO_MANY_REQUESTS.createProblem(
                    "a connection may have at most " + MAX_PIPELINED_REQUEST_COUNT + " unanswered requests"));
        } else if (role == null && (route == null || route.requiredRole() != null)) {
            Problem problem = ProblemType.UNAUTHORIZED.createProblem(
                    "the API token is missing or wrong; expected 'Authorization: Bearer TOKEN'");
            rejectRequest(
                    head,
                    responder -> responder
                            .withHeader(HttpHeaderNames.WWW_AUTHENTICATE, "Bearer")
                            .sendProblem(problem));
        } else if (match.routesByMethod().isEmpty()) {
            Problem problem = ProblemType.ROUTE_NOT_FOUND.createProblem("no route matches " + target.rawPath());
            rejectRequest(head, responder -> responder.sendProblem(problem));
        } else if (route == null) {
            String methods = match.routesByMethod().keySet().stream()
                    .map(HttpMethod::name)
                    .collect(Collectors.joining(", "));
            Problem problem =
                    ProblemType.METHOD_NOT_ALLOWED.createProblem("expected " + methods + ", got " + head.method());
            rejectRequest(
                    head,
                    responder ->
                            responder.withHeader(HttpHeaderNames.ALLOW, methods).sendProblem(problem));
        } else if (route.requiredRole() == Role.OPERATOR && role != Role.OPERATOR) {
            Problem problem = ProblemType.FORBIDDEN.createProblem(
                    "the token is read-only, and this request needs an operator token");
            rejectRequest(head, responder -> responder.sendProblem(problem));
        } else if (HttpUtil.getContentLength(head, 0L) > route.maxBodyBytes()) {
            rejectOversizedBody(head, route);
        } else {
            partialRequest = new PartialRequest(head, target, match.encodedId(), route, new ByteArrayOutputStream(0));
            // Behind pipelined requests it would be out of order; the client then sends the body after a delay.
            if (HttpUtil.is100ContinueExpected(head) && responses.size() == 0) {
                var _ = channel.writeAndFlush(
                        new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.CONTINUE));
            }
        }
    }

    private void receiveContent(ByteBuf content) {
        PartialRequest request = partialRequest;
        if (request == null) {
            return;
        }
        if (request.body().size() + content.readableBytes() > request.route().maxBodyBytes()) {
            partialRequest = null;
            rejectOversizedBody(request.head(), request.route());
        } else {
            request.body().writeBytes(ByteBufUtil.getBytes(content));
        }
    }

    private void finishRequest() {
        PartialRequest received = partialRequest;
        partialRequest = null;
        receivingRequest = false;
        cancelRequestTimer();
        if (received != null) {
            ApiRequest request = new ApiRequest(
                    received.head().headers(),
                    received.target(),
                    received.encodedId(),
                    received.body().toByteArray(),
                    ApiRequest.readArrivalNanos(channel));
            addExchange(received.head(), responder -> received.route().handler().accept(request, responder));
        }
    }

    private void rejectOversizedBody(HttpRequest head, Route route) {
        Problem problem = ProblemType.BODY_TOO_LARGE.createProblem(
                "the request body must be at most " + route.maxBodyBytes() + " bytes");
        rejectRequest(head, responder -> responder.sendProblem(problem));
    }

    private void rejectRequest(HttpRequest head, Consumer<Responder> handler) {
        if (HttpUtil.is100ContinueExpected(head)) {
            // The body may or may not follow, so the start of the next request is unknown.
            HttpUtil.setKeepAlive(head, false);
        }
        addExchange(head, handler);
    }

    private void sendLastResponse(Problem problem) {
        HttpRequest placeholder = new DefaultHttpRequest(HttpVersion.HTTP_1_1, HttpMethod.GET, "/");
        HttpUtil.setKeepAlive(placeholder, false);
        addExchange(placeholder, responder -> responder.sendProblem(problem));
    }

    private void addExchange(HttpRequest head, Consumer<Responder> handler) {
        closing = !HttpUtil.isKeepAlive(head);
        responses.addExchange(head, handler);
    }

    private void cancelRequestTimer() {
        if (requestTimer != null) {
            requestTimer.cancel(false);
            requestTimer = null;
        }
    }

    private HttpDecoderConfig createDecoderConfig() {
        return new HttpDecoderConfig()
                .setMaxInitialLineLength(4 << 10)
                .setMaxHeaderSize(8 << 10)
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
            super.decode(context, buffer, messages);
        }
    }
}
