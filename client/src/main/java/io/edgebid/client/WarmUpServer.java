package io.edgebid.client;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoop;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http2.DefaultHttp2Headers;
import io.netty.handler.codec.http2.Http2ConnectionHandler;
import io.netty.handler.codec.http2.Http2ConnectionHandlerBuilder;
import io.netty.handler.codec.http2.Http2FrameAdapter;
import io.netty.handler.codec.http2.Http2Headers;
import io.netty.handler.ssl.ApplicationProtocolNames;
import io.netty.handler.ssl.SslHandler;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.util.function.Supplier;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.TrustManager;
import org.jspecify.annotations.Nullable;

/** Answers every HTTP/2 request of {@link ClientWarmUp} with the same body, on loopback, until its event loop ends. */
final class WarmUpServer extends ChannelInitializer<Channel> {
    private final Supplier<@Nullable SSLContext> sslContext;
    private final Supplier<byte[]> body;

    private WarmUpServer(Supplier<@Nullable SSLContext> sslContext, Supplier<byte[]> body) {
        this.sslContext = sslContext;
        this.body = body;
    }

    /** Returns the port on 127.0.0.1. The suppliers may block until other threads have prepared their values. */
    static int startServer(EventLoop loop, Supplier<@Nullable SSLContext> sslContext, Supplier<byte[]> body) {
        Channel listener = new ServerBootstrap()
                .group(loop)
                .channelFactory(NioServerSocketChannel::new)
                .childHandler(new WarmUpServer(sslContext, body))
                .bind(InetAddress.ofLiteral("127.0.0.1"), 0)
                .syncUninterruptibly()
                .channel();
        return ((InetSocketAddress) listener.localAddress()).getPort();
    }

    static SSLContext createSslContext(WarmUpCredential credential) throws GeneralSecurityException, IOException {
        char[] password = new char[0];
        KeyStore store = KeyStore.getInstance("JKS");
        store.load(null, null);
        store.setKeyEntry("node", credential.key(), password, new Certificate[] {credential.certificate()});
        KeyManagerFactory factory = KeyManagerFactory.getInstance("SunX509");
        factory.init(store, password);
        SSLContext context = SSLContext.getInstance("TLSv1.3");
        context.init(factory.getKeyManagers(), new TrustManager[0], null);
        return context;
    }

    @Override
    protected void initChannel(Channel channel) {
        RequestListener listener = new RequestListener();
        SSLContext context = sslContext.get();
        if (context != null) {
            SSLEngine engine = context.createSSLEngine();
            engine.setUseClientMode(false);
            engine.setHandshakeApplicationProtocolSelector((_, _) -> ApplicationProtocolNames.HTTP_2);
            channel.pipeline().addLast(new SslHandler(engine));
        }
        channel.pipeline().addLast(listener.codec, new ChannelInboundHandlerAdapter() {
            @Override
            public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
                var _ = context.close();
            }
        });
    }

    private final class RequestListener extends Http2FrameAdapter {
        final Http2ConnectionHandler codec = new Http2ConnectionHandlerBuilder()
                .frameListener(this)
                .gracefulShutdownTimeoutMillis(0)
                .build();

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
            ByteBuf content = Unpooled.wrappedBuffer(body.get());
            Http2Headers response = new DefaultHttp2Headers()
                    .status(HttpResponseStatus.OK.codeAsText())
                    .addInt(HttpHeaderNames.CONTENT_LENGTH, content.readableBytes());
            var _ = codec.encoder().writeHeaders(context, streamId, response, 0, false, context.newPromise());
            var _ = codec.encoder().writeData(context, streamId, content, 0, true, context.newPromise());
        }
    }
}
