package io.edgebid.client;

import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.ssl.ApplicationProtocolNames;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.concurrent.Future;
import io.netty.util.concurrent.Promise;
import java.net.URI;
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLParameters;
import org.jspecify.annotations.Nullable;

/** Opens connections to one node. Confined to one event loop. */
final class NodeDialer {
    private static final int CONNECT_TIMEOUT_MS = 2_000;
    /** How long a new connection waits for a lookup before it uses the last known addresses. */
    private static final int REFRESH_TIMEOUT_MS = 100;

    private final EventLoop loop;
    private final URI url;
    private final HostAddresses addresses;
    private final @Nullable SiteAuthority authority;
    private final Executor handshakeExecutor;
    private final Bootstrap bootstrap;

    NodeDialer(ClientTransport transport, EventLoop loop, URI url, @Nullable SiteAuthority authority) {
        this.loop = loop;
        this.url = url;
        addresses = transport.getAddresses(url.getHost());
        handshakeExecutor = transport.getHandshakeExecutor();
        this.authority = authority;
        bootstrap = new Bootstrap()
                .group(loop)
                .channelFactory(NioSocketChannel::new)
                .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MS)
                // After an orderly close, the kernel would still deliver a failed call's request once a cut has healed.
                .option(ChannelOption.SO_LINGER, 0)
                .disableResolver()
                .handler(new FailureHandler());
    }

    /** Completes once the TLS handshake, if there is one, has verified the node. The caller adds the HTTP handlers. */
    Future<Channel> openChannel(boolean offersHttp2) {
        Promise<Channel> connection = loop.newPromise();
        Promise<Channel> result = loop.newPromise();
        Promise<Boolean> reloaded = loop.newPromise();
        if (authority == null) {
            reloaded.setSuccess(true);
        } else {
            authority.reloadFile(() -> reloaded.setSuccess(true));
        }
        onSuccess(
                reloaded,
                result,
                _ -> onSuccess(
                        addresses.resolveAddresses(loop, REFRESH_TIMEOUT_MS),
                        result,
                        found -> new ConnectionRace(
                                        loop, found, address -> bootstrap.connect(address, url.getPort()), connection)
                                .start()));
        onSuccess(connection, result, channel -> {
            result.addListener(_ -> {
                if (result.isCancelled()) {
                    var _ = channel.close();
                }
            });
            if (SiteAccess.isEncrypted(url)) {
                SiteAuthority verifier = Objects.requireNonNull(authority);
                SSLContext context = verifier.getContext();
                SslHandler tls = new SslHandler(createEngine(context, offersHttp2), handshakeExecutor);
                channel.pipeline().addFirst(tls);
                onSuccess(tls.handshakeFuture(), result, _ -> {
                    verifier.watchChannel(channel, tls.engine().getSession(), context);
                    result.trySuccess(channel);
                });
            } else {
                result.trySuccess(channel);
            }
        });
        return result.addListener(_ -> {
            if (result.isSuccess()) {
                result.getNow().pipeline().remove(FailureHandler.class);
            }
        });
    }

    /** Returns whether the TLS handshake of {@code channel} chose HTTP/2. */
    static boolean hasNegotiatedHttp2(Channel channel) {
        SSLEngine engine = channel.pipeline().get(SslHandler.class).engine();
        return ApplicationProtocolNames.HTTP_2.equals(engine.getApplicationProtocol());
    }

    /** Continues with the value of {@code step}, or passes its failure on to {@code result}. */
    static <T> void onSuccess(Future<T> step, Promise<?> result, Consumer<T> continuation) {
        step.addListener(_ -> {
            if (step.isSuccess()) {
                continuation.accept(step.getNow());
            } else {
                result.tryFailure(step.cause());
            }
        });
    }

    private SSLEngine createEngine(SSLContext context, boolean offersHttp2) {
        SSLEngine engine = context.createSSLEngine(url.getHost(), url.getPort());
        engine.setUseClientMode(true);
        if (offersHttp2) {
            SSLParameters parameters = engine.getSSLParameters();
            parameters.setApplicationProtocols(
                    new String[] {ApplicationProtocolNames.HTTP_2, ApplicationProtocolNames.HTTP_1_1});
            engine.setSSLParameters(parameters);
        }
        return engine;
    }

    /** Keeps Netty from logging a failed handshake, which its future reports. */
    @ChannelHandler.Sharable
    private static final class FailureHandler extends ChannelInboundHandlerAdapter {
        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
            var _ = context.close();
        }
    }
}
