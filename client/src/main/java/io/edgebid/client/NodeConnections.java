package io.edgebid.client;

import static io.edgebid.client.NodeDialer.onSuccess;

import io.edgebid.api.ApiHeaders;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoop;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.DefaultFullHttpRequest;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpClientCodec;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.util.concurrent.Future;
import io.netty.util.concurrent.Promise;
import java.io.IOException;
import java.net.URI;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/**
 * Sends requests to one node: over a single HTTP/2 connection, or over a pool of HTTP/1.1 connections
 * if a proxy in front of the node lacks HTTP/2. Confined to one event loop.
 */
final class NodeConnections {
    static final int MAX_RESPONSE_BYTES = 256 << 20;

    /** As long as Netty waits for a TLS handshake. */
    private static final int PREFACE_TIMEOUT_MS = 10_000;

    @SuppressWarnings("ArrayRecordComponent") // Never compared or modified.
    record Response(int status, boolean leader, byte[] body) {}

    /** A reused connection failed, which does not show that the node is down: its host may have rebooted since. */
    static final class StaleConnectionException extends IOException {
        private static final long serialVersionUID = 1;

        StaleConnectionException(Throwable cause) {
            super(cause.getMessage(), cause);
        }
    }

    /** The request's factory returned null, which says nothing about the node. */
    static final class UnsentRequestException extends IOException {
        private static final long serialVersionUID = 1;
    }

    private final URI url;
    private final HostAddresses addresses;
    private final EventLoop loop;
    private final Http2Session.Observer observer;
    private final NodeDialer dialer;
    private final ConnectionPool pool;

    private @Nullable Http2Session session;
    /** Completes when the first connection has shown which version the node speaks. */
    private Future<?> negotiation;

    NodeConnections(
            ClientTransport transport,
            EventLoop loop,
            URI url,
            @Nullable SiteAuthority authority,
            Http2Session.Observer observer) {
        this.observer = observer;
        this.url = url;
        addresses = transport.getAddresses(url.getHost());
        this.loop = loop;
        dialer = new NodeDialer(transport, loop, url, authority);
        pool = new ConnectionPool(loop, this::openPooledChannel);
        negotiation = loop.newSucceededFuture(true);
    }

    URI getUrl() {
        return url;
    }

    /** Opens a connection of its own for a streamed response. The caller adds the HTTP/1.1 handlers. */
    Future<Channel> openChannel() {
        return dialer.openChannel(/* offersHttp2= */ false);
    }

    /**
     * Creates the request once a connection is ready, and sends nothing if that gives null. Cancelling the result closes a connection that may be broken.
     *
     * @param newConnectionRequired applies only to HTTP/1.1
     */
    Future<Response> sendRequest(
            Supplier<@Nullable Request> requestFactory, RetryPolicy policy, boolean newConnectionRequired) {
        Promise<Response> response = loop.newPromise();
        Runnable sender = () -> sendOnAnyConnection(requestFactory, newConnectionRequired, response);
        if (addresses.isKnown()) {
            sender.run();
        } else {
            onSuccess(addresses.resolveAddresses(loop, policy.lookupTimeoutMs), response, _ -> sender.run());
        }
        return response;
    }

    /** Pings over the connection of the open requests. HTTP/1.1 has no ping, so such a node counts as responsive. */
    void sendPing() {
        negotiation.addListener(_ -> {
            if (session != null) {
                session.sendPing();
            } else if (!pool.isEmpty()) {
                observer.onActivity().run();
            }
        });
    }

    /** Negotiates again whenever no connection is left, since another server may answer at the URL. */
    private void sendOnAnyConnection(
            Supplier<@Nullable Request> requestFactory, boolean newConnectionRequired, Promise<Response> response) {
        if (session != null && !session.isAcceptingRequests()) {
            session.closeIfDrained();
            session = null;
        }
        if (session == null && pool.isEmpty() && negotiation.isDone()) {
            negotiation = negotiateVersion();
        }
        Runnable sender = () -> {
            if (response.isDone()) {
                return;
            }
            if (session != null) {
                session.sendRequest(requestFactory, response);
            } else {
                sendOnPooledChannel(requestFactory, newConnectionRequired, response);
            }
        };
        if (session != null || !pool.isEmpty()) {
            sender.run();
        } else {
            onSuccess(negotiation, response, _ -> sender.run());
        }
    }

    private Future<?> negotiateVersion() {
        Promise<Boolean> result = loop.newPromise();
        onSuccess(dialer.openChannel(/* offersHttp2= */ true), result, channel -> {
            if (!SiteAccess.isEncrypted(url)) {
                tryPlainHttp2(channel, result);
                return;
            }
            observer.onActivity().run();
            if (NodeDialer.hasNegotiatedHttp2(channel)) {
                session = new Http2Session(channel, url, observer);
            } else {
                pool.addChannel(addHttp1Handlers(channel));
            }
            result.trySuccess(true);
        });
        return result;
    }

    /** Without TLS there is no ALPN. A proxy without HTTP/2 rejects the preface, which ends this connection. */
    private void tryPlainHttp2(Channel channel, Promise<Boolean> result) {
        Http2Session candidate = new Http2Session(channel, url, observer);
        Future<?> timer = loop.schedule(
                () -> {
                    result.tryFailure(new IOException("no response within " + PREFACE_TIMEOUT_MS + " ms"));
                    var _ = channel.close();
                },
                PREFACE_TIMEOUT_MS,
                TimeUnit.MILLISECONDS);
        onSuccess(candidate.getConfirmation(), result, confirmed -> {
            timer.cancel(false);
            session = confirmed ? candidate : null;
            result.trySuccess(true);
        });
    }

    private Future<Channel> openPooledChannel() {
        Promise<Channel> result = loop.newPromise();
        onSuccess(openChannel(), result, channel -> result.trySuccess(addHttp1Handlers(channel)));
        return result;
    }

    private Channel addHttp1Handlers(Channel channel) {
        channel.pipeline()
                .addLast(new HttpClientCodec(), new HttpObjectAggregator(MAX_RESPONSE_BYTES), new ResponseHandler());
        return channel;
    }

    private FullHttpRequest toHttp1Request(Request request) {
        FullHttpRequest message = new DefaultFullHttpRequest(
                HttpVersion.HTTP_1_1, request.method(), request.target(), Unpooled.wrappedBuffer(request.body()));
        request.headers().forEach(message.headers()::add);
        message.headers()
                .add(HttpHeaderNames.HOST, url.getRawAuthority())
                .addInt(HttpHeaderNames.CONTENT_LENGTH, request.body().length);
        return message;
    }

    private void sendOnPooledChannel(
            Supplier<@Nullable Request> requestFactory, boolean newConnectionRequired, Promise<Response> response) {
        Future<Channel> acquisition = pool.acquireChannel(newConnectionRequired);
        response.addListener(_ -> acquisition.cancel(false));
        onSuccess(acquisition, response, channel -> {
            Request request = response.isCancelled() ? null : requestFactory.get();
            if (request == null) {
                response.tryFailure(new UnsentRequestException());
                pool.releaseChannel(channel);
            } else {
                channel.pipeline().get(ResponseHandler.class).expectResponse(channel, response);
                channel.writeAndFlush(toHttp1Request(request))
                        .addListener(ChannelFutureListener.FIRE_EXCEPTION_ON_FAILURE);
            }
        });
    }

    private final class ResponseHandler extends SimpleChannelInboundHandler<FullHttpResponse> {
        private @Nullable Promise<Response> expectedResponse;
        private boolean reused;

        ResponseHandler() {
            super(FullHttpResponse.class);
        }

        void expectResponse(Channel channel, Promise<Response> response) {
            expectedResponse = response;
            response.addListener(_ -> {
                expectedResponse = null;
                if (!response.isSuccess()) {
                    var _ = channel.close();
                }
                // The pool discards a closed channel.
                pool.releaseChannel(channel);
            });
        }

        @Override
        protected void channelRead0(ChannelHandlerContext context, FullHttpResponse message) throws IOException {
            Promise<Response> response = expectedResponse;
            if (response == null || message.decoderResult().isFailure()) {
                throw new IOException("malformed, truncated or unsolicited HTTP response");
            }
            expectedResponse = null;
            reused = true;
            if (!HttpUtil.isKeepAlive(message)) {
                var _ = context.close();
            }
            response.trySuccess(new Response(
                    message.status().code(),
                    Boolean.parseBoolean(message.headers().get(ApiHeaders.LEADER)),
                    ByteBufUtil.getBytes(message.content())));
        }

        @Override
        public void channelInactive(ChannelHandlerContext context) {
            failResponse(new IOException("connection closed"));
        }

        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
            var _ = context.close();
            failResponse(cause.getCause() instanceof SSLException failure ? failure : cause);
        }

        private void failResponse(Throwable cause) {
            Promise<Response> response = expectedResponse;
            if (response == null) {
                return;
            }
            if (reused) {
                // A power loss closes no connection, so each of the others would fail one more attempt.
                pool.closeIdleChannels();
            }
            response.tryFailure(reused ? new StaleConnectionException(cause) : cause);
        }
    }
}
