package io.edgebid.client;

import io.edgebid.api.ApiHeaders;
import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpClientCodec;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.concurrent.Future;
import io.netty.util.concurrent.Promise;
import java.io.IOException;
import java.net.InetAddress;
import java.net.URI;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Supplier;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/** The keep-alive connections to one node, each with at most one request in flight. Confined to one event loop. */
final class NodeConnections {
    private static final int MAX_RESPONSE_BYTES = 256 << 20;
    private static final int CONNECT_TIMEOUT_MS = 2_000;
    /** How long a new connection waits for a lookup before it uses the last known addresses. */
    private static final int REFRESH_TIMEOUT_MS = 100;

    @SuppressWarnings("ArrayRecordComponent") // Never compared or modified.
    record Response(int status, boolean leader, byte[] body) {}

    /** A reused connection failed, which does not show that the node is down: its host may have rebooted since. */
    static final class StaleConnectionException extends IOException {
        private static final long serialVersionUID = 1;

        StaleConnectionException(Throwable cause) {
            super(cause.getMessage(), cause);
        }
    }

    private final URI url;
    private final HostAddresses addresses;
    private final EventLoop loop;
    private final @Nullable SSLContext sslContext;
    private final Bootstrap bootstrap;
    private final ConnectionPool pool;

    NodeConnections(EventLoop loop, URI url, HostAddresses addresses, @Nullable SSLContext sslContext) {
        this.url = url;
        this.addresses = addresses;
        this.sslContext = sslContext;
        this.loop = loop;
        bootstrap = new Bootstrap()
                .group(loop)
                .channelFactory(NioSocketChannel::new)
                .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MS)
                .disableResolver()
                .handler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel channel) {
                        addTls(channel);
                    }
                });
        this.pool = new ConnectionPool(loop, this::openPooledChannel);
    }

    URI getUrl() {
        return url;
    }

    /** Opens a connection outside the pool, for a streamed response. The caller adds the HTTP handlers. */
    Future<Channel> openChannel() {
        Promise<Channel> result = loop.newPromise();
        Future<List<InetAddress>> lookup = addresses.resolveAddresses(loop, REFRESH_TIMEOUT_MS);
        onSuccess(
                lookup,
                result,
                found -> new ConnectionRace(loop, found, address -> bootstrap.connect(address, url.getPort()), result)
                        .start());
        return result;
    }

    /** Completes after the TLS handshake, if there is one. */
    private Future<Channel> openPooledChannel() {
        Promise<Channel> result = loop.newPromise();
        onSuccess(openChannel(), result, channel -> {
            channel.pipeline()
                    .addLast(
                            new HttpClientCodec(), new HttpObjectAggregator(MAX_RESPONSE_BYTES), new ResponseHandler());
            SslHandler tls = channel.pipeline().get(SslHandler.class);
            onSuccess(
                    tls == null ? loop.newSucceededFuture(channel) : tls.handshakeFuture(), result, result::trySuccess);
        });
        return result;
    }

    /** Continues with the value of {@code step}, or passes its failure on to {@code result}. */
    private static <T> void onSuccess(Future<T> step, Promise<?> result, Consumer<T> continuation) {
        step.addListener(_ -> {
            if (step.isSuccess()) {
                continuation.accept(step.getNow());
            } else {
                result.tryFailure(step.cause());
            }
        });
    }

    /** The handler holds back every write, and so the token, until it has verified the node. */
    private void addTls(Channel channel) {
        if (SiteAccess.isEncrypted(url)) {
            SSLEngine engine = Objects.requireNonNull(sslContext).createSSLEngine(url.getHost(), url.getPort());
            engine.setUseClientMode(true);
            channel.pipeline().addLast(new SslHandler(engine));
        }
    }

    /** Creates the request once a connection is ready. Cancelling the result closes that connection. */
    Future<Response> sendRequest(
            Supplier<FullHttpRequest> requestFactory, RetryPolicy policy, boolean newConnectionRequired) {
        Promise<Response> response = loop.newPromise();
        if (addresses.isKnown()) {
            sendOnPooledChannel(requestFactory, newConnectionRequired, response);
        } else {
            onSuccess(
                    addresses.resolveAddresses(loop, policy.lookupTimeoutMs),
                    response,
                    _ -> sendOnPooledChannel(requestFactory, newConnectionRequired, response));
        }
        return response;
    }

    private void sendOnPooledChannel(
            Supplier<FullHttpRequest> requestFactory, boolean newConnectionRequired, Promise<Response> response) {
        Future<Channel> acquisition = pool.acquireChannel(newConnectionRequired);
        response.addListener(_ -> acquisition.cancel(false));
        onSuccess(acquisition, response, channel -> {
            if (response.isCancelled()) {
                pool.releaseChannel(channel);
            } else {
                channel.pipeline().get(ResponseHandler.class).expectResponse(channel, response);
                FullHttpRequest request = requestFactory.get();
                request.headers().add(HttpHeaderNames.HOST, url.getRawAuthority());
                channel.writeAndFlush(request).addListener(ChannelFutureListener.FIRE_EXCEPTION_ON_FAILURE);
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
